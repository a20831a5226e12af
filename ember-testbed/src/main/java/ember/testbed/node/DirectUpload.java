package ember.testbed.node;

import ember.core.meeting.Endpoint;
import ember.link.Connection;
import ember.link.Handshake;
import ember.link.HostPort;
import ember.link.Link;
import ember.link.LinkTimeouts;
import ember.link.MeetingOutcome;
import ember.link.MeetingRunner;
import ember.link.Tcp;
import ember.phone.MeetingResult;
import ember.phone.Phone;
import ember.phone.PhoneMeeting;
import ember.phone.ServerFailover;
import ember.table.EnumNames;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.concurrent.locks.ReentrantLock;
import org.apache.commons.io.input.ProxyInputStream;
import org.apache.commons.io.output.ProxyOutputStream;
import org.jspecify.annotations.Nullable;

/**
 * One visit to external servers, with the production threads, timeouts and failover. It runs as
 * fast as the network allows, and is cut once it has moved as many bytes as its window holds.
 */
final class DirectUpload {
  private static final long RETRY_DELAY_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final Phone phone;
  private final ScenarioClock clock;
  private final UploadCommand command;
  private final long startMillis;
  private final long capacityBytes;
  private final long deadlineNanos;
  private final AtomicLong transferredBytes = new AtomicLong();
  private final TrafficObserver observer = TrafficObserver.createForBothEnds();
  private final UploadResult.Builder result = UploadResult.newBuilder();

  private static final class WindowEndedException extends IOException {
    private static final long serialVersionUID = 1;
  }

  DirectUpload(Phone phone, ScenarioClock clock, UploadCommand command) {
    this.phone = phone;
    this.clock = clock;
    this.command = command;
    startMillis = clock.getElapsedMillis();
    capacityBytes = (long) (command.getDurationMillis() / 1000.0 * command.getBytesPerSecond());
    deadlineNanos = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(command.getDurationMillis());
  }

  /** Retries until the upload finishes, for at most the window's duration in real time. */
  UploadResult runUpload() throws IOException {
    List<HostPort> addresses =
        phone.getProfile().getServerAddresses().stream().map(HostPort::parse).toList();
    try {
      while (!ServerFailover.runUpload(addresses, this::uploadTo)) {
        LockSupport.parkNanos(RETRY_DELAY_NANOS);
      }
    } catch (WindowEndedException e) {
      // The phone keeps what has no receipt, as after any lost link.
    }
    return result
        .setObservation(observer.removeObservation())
        .setRadioBytes(transferredBytes.get())
        .setEndMillis(clock.getElapsedMillis())
        .build();
  }

  private @Nullable MeetingResult uploadTo(HostPort address, LinkTimeouts timeouts)
      throws IOException {
    if (isCapacityUsed() || System.nanoTime() - deadlineNanos > 0) {
      throw new WindowEndedException();
    }
    Link link;
    try {
      link =
          Handshake.connectToServer(
              limitConnection(Tcp.connectToServer(address, (int) timeouts.idleMillis())),
              phone.getProfile().getNetworkId(),
              phone.getLinkPrivateKey(),
              phone.getProfile().getLinkKey(),
              timeouts);
    } catch (IOException e) {
      recordEnd("unreachable");
      return null;
    }
    PhoneMeeting meeting = phone.openServerMeeting();
    Endpoint endpoint = observer.observeEndpoint(meeting, meeting.getStatistics());
    MeetingOutcome outcome = new MeetingRunner(link, endpoint, new ReentrantLock()).run();
    recordEnd(EnumNames.formatName(outcome.reason()));
    return new MeetingResult(outcome, meeting.getStatistics());
  }

  private void recordEnd(String linkReason) {
    String reason = isCapacityUsed() ? "window-ended" : linkReason;
    result.putConnectionCounts(reason, result.getConnectionCountsOrDefault(reason, 0) + 1);
  }

  private boolean isCapacityUsed() {
    return transferredBytes.get() >= capacityBytes;
  }

  private Connection limitConnection(Connection connection) {
    InputStream input =
        new ProxyInputStream(connection.getInput()) {
          @Override
          protected void afterRead(int byteCount) {
            chargeBytes(connection, Math.max(0, byteCount));
          }
        };
    OutputStream output =
        new ProxyOutputStream(connection.getOutput()) {
          @Override
          protected void afterWrite(int byteCount) {
            chargeBytes(connection, byteCount);
          }
        };
    return Connection.of(input, output, connection);
  }

  /** The phone's elapsed time follows the bytes, at the window's rate. */
  private void chargeBytes(Connection connection, int byteCount) {
    long totalBytes = Math.min(capacityBytes, transferredBytes.addAndGet(byteCount));
    clock.advanceTo(startMillis + totalBytes * 1000 / command.getBytesPerSecond());
    if (isCapacityUsed()) {
      connection.close();
    }
  }
}
