package ember.testbed.shard;

import com.google.protobuf.MessageLite;
import ember.testbed.radio.LinkEnd;
import ember.testbed.radio.MessageStream;
import ember.testbed.radio.Step;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import org.jspecify.annotations.Nullable;

/** Connects local responders to the shapers of other shards. Thread-safe. */
public final class MeetingRelay {
  private static final MeetingAnswer READY = MeetingAnswer.newBuilder().setIsReady(true).build();

  private final BitSet startedEvents;
  private final Map<Integer, CompletableFuture<MessageStream>> shapersByEvent = new HashMap<>();

  /** {@code startedEvents} holds the indexes that an earlier runner recorded. */
  public MeetingRelay(BitSet startedEvents) {
    this.startedEvents = (BitSet) startedEvents.clone();
  }

  /** Keeps a shaper's connection until the responder is ready. A retry replaces the last one. */
  synchronized void addShaper(int eventIndex, MessageStream stream) throws IOException {
    if (startedEvents.get(eventIndex)) {
      try (stream) {
        stream.writeMessage(MeetingAnswer.getDefaultInstance());
      }
    } else if (!getShaper(eventIndex).complete(stream)) {
      getShaper(eventIndex).join().close();
      getShaper(eventIndex).obtrudeValue(stream);
    }
  }

  /** Blocks until the initiator's shard has reached the event, and returns its connection. */
  public MessageStream waitForShaper(int eventIndex) throws IOException {
    CompletableFuture<MessageStream> shaper = getShaper(eventIndex);
    try {
      shaper.get();
    } catch (InterruptedException | ExecutionException e) {
      throw new InterruptedIOException("interrupted while waiting for another shard");
    }
    synchronized (this) {
      startedEvents.set(eventIndex);
      shapersByEvent.remove(eventIndex);
      return shaper.join();
    }
  }

  private synchronized CompletableFuture<MessageStream> getShaper(int eventIndex) {
    return shapersByEvent.computeIfAbsent(eventIndex, unused -> new CompletableFuture<>());
  }

  /** Relays steps until the shaper's connection ends. Only a failure of the node is thrown. */
  public static void relaySteps(MessageStream shaper, LinkEnd responder) throws IOException {
    try (shaper) {
      Step step = exchangeMessage(shaper, READY);
      while (step != null) {
        responder.sendStep(step.toBuilder().clearRole().clearIsLast().build());
        step =
            exchangeMessage(
                shaper, responder.receiveReply().toBuilder().clearObservation().build());
      }
    }
  }

  /** Lets a window start whose bytes take another path, and blocks until its connection ends. */
  public static void waitForWindowEnd(MessageStream shaper) throws IOException {
    try (shaper) {
      exchangeMessage(shaper, READY);
    }
  }

  private static @Nullable Step exchangeMessage(MessageStream shaper, MessageLite message) {
    try {
      shaper.writeMessage(message);
      return shaper.readMessage(Step.parser());
    } catch (IOException windowEnded) {
      return null;
    }
  }
}
