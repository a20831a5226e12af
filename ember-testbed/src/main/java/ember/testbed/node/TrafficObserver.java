package ember.testbed.node;

import ember.core.crypto.SignedStatement;
import ember.core.meeting.Endpoint;
import ember.core.meeting.MeetingStatistics;
import ember.core.meeting.Message;
import ember.core.meeting.MessageCodec;
import ember.core.meeting.ProtocolViolationException;
import ember.table.EnumNames;
import ember.testbed.history.Batches;
import ember.testbed.radio.Observation;
import java.io.UncheckedIOException;
import org.jspecify.annotations.Nullable;

/** Records messages between the decrypted link and the node's own code. Not thread-safe. */
final class TrafficObserver {
  private final Observation.Builder observation = Observation.newBuilder();
  private final boolean observesServer;

  private TrafficObserver(boolean observesServer) {
    this.observesServer = observesServer;
  }

  static TrafficObserver createForOwnEnd() {
    return new TrafficObserver(false);
  }

  /** For a link to an external server: also records the payload it is sent and what it issues. */
  static TrafficObserver createForBothEnds() {
    return new TrafficObserver(true);
  }

  Endpoint observeEndpoint(Endpoint endpoint, MeetingStatistics statistics) {
    return new ObservedEndpoint(endpoint, statistics);
  }

  void recordIssuedBatch(SignedStatement statement) {
    observation.addIssuedBatches(Batches.toObservedBatch(statement));
  }

  void recordStorageFailure(UncheckedIOException failure) {
    System.err.println("storage failure: " + failure.getCause());
    addRefusals("storage-failure", 1);
  }

  private void recordPayload(Message message) {
    if (message instanceof Message.Chunks || message instanceof Message.Manifest) {
      observation.setReceivedPayloadBytes(
          observation.getReceivedPayloadBytes() + MessageCodec.computeWireBytes(message));
    }
  }

  private void addRefusals(String reason, int count) {
    observation.putRefusalCounts(reason, observation.getRefusalCountsOrDefault(reason, 0) + count);
  }

  /** Returns what was recorded since the last call. */
  Observation removeObservation() {
    Observation result = observation.build();
    observation.clear();
    return result;
  }

  private final class ObservedEndpoint implements Endpoint {
    private final Endpoint endpoint;

    private final MeetingStatistics statistics;

    ObservedEndpoint(Endpoint endpoint, MeetingStatistics statistics) {
      this.statistics = statistics;
      this.endpoint = endpoint;
    }

    @Override
    public void receiveMessage(Message message) throws ProtocolViolationException {
      if (message instanceof Message.Batch batch) {
        observation.addReceivedBatchDigests(Batches.computeDigest(batch.statement()));
        if (observesServer) {
          recordIssuedBatch(batch.statement());
        }
      }
      recordPayload(message);
      endpoint.receiveMessage(message);
    }

    @Override
    public @Nullable Message pollMessage(int maxChunkCount) {
      Message message = endpoint.pollMessage(maxChunkCount);
      if (observesServer && message != null) {
        recordPayload(message);
      }
      return message;
    }

    @Override
    public boolean isFinished() {
      return endpoint.isFinished();
    }

    @Override
    public void close() {
      endpoint.close();
      statistics
          .getRefusalCounts()
          .forEach((reason, count) -> addRefusals(EnumNames.formatName(reason), count));
    }
  }
}
