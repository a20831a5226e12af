package ember.phone;

import ember.core.meeting.MeetingStatistics;
import ember.link.EndReason;
import ember.link.HostPort;
import ember.link.LinkTimeouts;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/** Resumes an upload at the next server whenever a link is lost, while it makes progress. */
public final class ServerFailover {
  /** Ends the retries if the links keep failing and move no chunk, report or receipt. */
  private static final int MAX_ROUNDS_WITHOUT_PROGRESS = 3;

  /** A server whose store fails acknowledges the same report in every round, and saves nothing. */
  static final int MAX_ROUNDS_WITHOUT_STORAGE = 10;

  /** A server stores a cut transfer once it has read all of it. Until then it fetches it again. */
  private static final long RETRY_DELAY_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** With another server to try, one that hangs gets a short timeout. */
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
    REPORT_SENT,
    /** A receipt arrived, or the server holds more chunks of incomplete reports than before. */
    STORED,
    FINISHED
  }

  private final Uploader uploader;
  private boolean hasRoundSentChunks;

  /** The most chunks of incomplete reports that a server has held since the latest receipt. */
  private long maxSkippedChunkCount;

  private ServerFailover(Uploader uploader) {
    this.uploader = uploader;
  }

  /** Returns whether a connection to one of {@code serverAddresses} finished the upload. */
  public static boolean runUpload(List<HostPort> serverAddresses, Uploader uploader)
      throws IOException {
    return runUpload(serverAddresses, uploader, () -> LockSupport.parkNanos(RETRY_DELAY_NANOS));
  }

  /** {@code retryDelay} runs before the round that follows a cut transfer. */
  static boolean runUpload(List<HostPort> serverAddresses, Uploader uploader, Runnable retryDelay)
      throws IOException {
    List<HostPort> addresses = new ArrayList<>(serverAddresses);
    // Spreads couriers over the servers.
    Collections.shuffle(addresses);
    return new ServerFailover(uploader).runRounds(addresses, retryDelay);
  }

  private boolean runRounds(List<HostPort> addresses, Runnable retryDelay) throws IOException {
    LinkTimeouts timeouts = addresses.size() > 1 ? FAILOVER_TIMEOUTS : LinkTimeouts.DEFAULT;
    int roundsWithoutProgress = 0;
    int roundsWithoutStorage = 0;
    while (roundsWithoutProgress < MAX_ROUNDS_WITHOUT_PROGRESS
        && roundsWithoutStorage < MAX_ROUNDS_WITHOUT_STORAGE) {
      if (hasRoundSentChunks) {
        retryDelay.run();
        hasRoundSentChunks = false;
      }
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
      boolean hasProgressed = best.compareTo(Progress.NONE) > 0;
      roundsWithoutProgress = hasProgressed ? 0 : roundsWithoutProgress + 1;
      roundsWithoutStorage = best == Progress.STORED ? 0 : roundsWithoutStorage + 1;
      // If no server was quick, the courier's own link may be the slow part.
      timeouts = hasProgressed ? timeouts : LinkTimeouts.DEFAULT;
    }
    return false;
  }

  private Progress classifyResult(@Nullable MeetingResult result) {
    if (result == null) {
      return Progress.UNREACHABLE;
    }
    if (result.outcome().reason() == EndReason.FINISHED) {
      return Progress.FINISHED;
    }
    MeetingStatistics statistics = result.statistics();
    hasRoundSentChunks |= statistics.getSentChunkBytes() > 0;
    if (statistics.getReceivedBatchCount() > 0
        || statistics.getSkippedChunkCount() > maxSkippedChunkCount) {
      maxSkippedChunkCount = statistics.getSkippedChunkCount();
      return Progress.STORED;
    }
    return statistics.getSentReportCount() > 0 ? Progress.REPORT_SENT : Progress.NONE;
  }
}
