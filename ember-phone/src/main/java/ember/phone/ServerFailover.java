package ember.phone;

import ember.core.meeting.MeetingStatistics;
import ember.link.EndReason;
import ember.link.HostPort;
import ember.link.LinkTimeouts;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Resumes an upload at the next server whenever a link is lost, while it makes progress. */
public final class ServerFailover {
  /** Ends the retries if the links keep failing with no report or receipt completed. */
  private static final int MAX_ROUNDS_WITHOUT_PROGRESS = 3;

  /** With another server to try, one that hangs is soon given up. */
  private static final LinkTimeouts FAILOVER_TIMEOUTS =
      new LinkTimeouts(5_000, LinkTimeouts.DEFAULT.minBytesPerSecond());

  /** Connects to one server and runs {@link Phone#upload}. */
  public interface Uploader {
    /** Returns null if the connection or the handshake failed. An exception ends the retries. */
    @Nullable MeetingResult uploadTo(HostPort address, LinkTimeouts timeouts) throws IOException;
  }

  /** What one connection achieved, in ascending order. */
  private enum Progress {
    UNREACHABLE,
    NONE,
    PARTIAL,
    FINISHED
  }

  private ServerFailover() {}

  /** Returns whether a connection to one of {@code serverAddresses} finished the upload. */
  public static boolean runUpload(List<HostPort> serverAddresses, Uploader uploader)
      throws IOException {
    List<HostPort> addresses = new ArrayList<>(serverAddresses);
    // Spreads couriers over the servers.
    Collections.shuffle(addresses);
    LinkTimeouts timeouts = addresses.size() > 1 ? FAILOVER_TIMEOUTS : LinkTimeouts.DEFAULT;
    for (int failedRoundCount = 0; failedRoundCount < MAX_ROUNDS_WITHOUT_PROGRESS; ) {
      Progress best = Progress.UNREACHABLE;
      for (HostPort address : addresses) {
        Progress progress = classifyResult(uploader.uploadTo(address, timeouts));
        if (progress == Progress.FINISHED) {
          return true;
        }
        best = progress.compareTo(best) > 0 ? progress : best;
      }
      if (best == Progress.UNREACHABLE && timeouts.equals(LinkTimeouts.DEFAULT)) {
        break;
      }
      failedRoundCount = best == Progress.PARTIAL ? 0 : failedRoundCount + 1;
      // If no server was quick, the courier's own link may be the slow part.
      timeouts = best == Progress.PARTIAL ? timeouts : LinkTimeouts.DEFAULT;
    }
    return false;
  }

  private static Progress classifyResult(@Nullable MeetingResult result) {
    if (result == null) {
      return Progress.UNREACHABLE;
    }
    if (result.outcome().reason() == EndReason.FINISHED) {
      return Progress.FINISHED;
    }
    MeetingStatistics statistics = result.statistics();
    boolean hasMoved = statistics.getSentReportCount() + statistics.getReceivedBatchCount() > 0;
    return hasMoved ? Progress.PARTIAL : Progress.NONE;
  }
}
