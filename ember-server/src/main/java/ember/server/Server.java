package ember.server;

import com.google.protobuf.ByteString;
import ember.core.crypto.BouncyCastleSignatures;
import ember.core.crypto.SigningKey;
import ember.core.ingest.Ingest;
import ember.core.ingest.IngestEnvironment;
import ember.core.meeting.Meeting;
import ember.core.network.NetworkProfile;
import ember.core.receipt.BatchSigner;
import ember.core.receipt.ProfileReceiptVerifier;
import ember.core.report.ProfileManifestVerifier;
import ember.core.token.TokenIssuer;
import ember.link.Connection;
import ember.link.EndReason;
import ember.link.Handshake;
import ember.link.Link;
import ember.link.LinkPurpose;
import ember.link.MeetingOutcome;
import ember.link.MeetingRunner;
import ember.server.enrollment.Couriers;
import ember.server.enrollment.EnrollmentService;
import ember.server.enrollment.Membership;
import ember.server.ledger.LedgerFollower;
import ember.server.ledger.LedgerIngest;
import ember.server.ledger.RestoreDetector;
import ember.server.request.StoredRequests;
import java.io.Closeable;
import java.io.IOException;
import java.security.SecureRandom;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.ReentrantLock;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One run of an ingest server over an open data directory. It has no socket of its own; {@link
 * ServerListener} serves it over TCP. Thread-safe.
 */
public final class Server implements Closeable {
  private static final Logger LOGGER = LoggerFactory.getLogger(Server.class);
  private static final long INGEST_TIMER_MILLIS = 100;
  private static final long UPDATE_TIMER_MILLIS = 2_000;

  private final NetworkProfile profile;
  private final ServerOptions options;
  private final ByteString linkKey;
  private final ServerThreads threads;
  private final Couriers couriers;
  private final StoredRequests requests;
  private final Ingest ingest;
  private final LedgerFollower follower;
  private final RestoreDetector restoreDetector;
  private final @Nullable EnrollmentService enrollmentService;
  private final List<CacheUpdater> cacheUpdaters;
  private final Closeable storeMonitor;
  private final Executor visitRecorder;
  private final AtomicInteger openMeetingCount = new AtomicInteger();

  private Server(ServerDirectory directory, ServerOptions options) throws IOException {
    this.options = options;
    profile = directory.getProfile();
    linkKey = directory.readKey(KeyFile.LINK);
    threads = new ServerThreads(options);
    Membership membership = directory.openMembership();
    couriers = new Couriers(membership);
    requests = new StoredRequests(directory.getStore().allowStaleReads(), profile);
    long streamId = new SecureRandom().nextLong();
    SigningKey receiptKey = SigningKey.fromPrivateKey(directory.readKey(KeyFile.RECEIPT));
    IngestEnvironment environment = threads.createEnvironment();
    LedgerIngest storage =
        new LedgerIngest(
            directory.getStore(),
            directory.getSpool(),
            profile,
            threads.createParallelIo(),
            membership::suspendForRestoreAfter,
            threads.createSerialExecutor("ember-restore"),
            streamId,
            store ->
                new Ingest(
                    store,
                    couriers,
                    new ProfileManifestVerifier(profile, BouncyCastleSignatures.INSTANCE),
                    new ProfileReceiptVerifier(profile, BouncyCastleSignatures.INSTANCE),
                    new BatchSigner(profile, receiptKey, BouncyCastleSignatures.INSTANCE),
                    streamId,
                    environment));
    ingest = storage.getIngest();
    follower = storage.getFollower();
    restoreDetector = storage.getRestoreDetector();
    cacheUpdaters =
        Stream.<CacheUpdater.Update>of(
                couriers::updateCache, follower::updateIndex, requests::updateCache)
            .map(update -> new CacheUpdater(threads.createSerialExecutor("ember-update"), update))
            .toList();
    visitRecorder = threads.createSerialExecutor("ember-visit");
    enrollmentService =
        directory.hasKey(KeyFile.ISSUING)
            ? new EnrollmentService(
                profile, membership, new TokenIssuer(profile, directory.readKey(KeyFile.ISSUING)))
            : null;
    storeMonitor = directory.getStore().startMonitor();
  }

  /** Indexes the store and starts a new receipt stream. The caller closes the directory last. */
  public static Server start(ServerDirectory directory, ServerOptions options) throws IOException {
    directory.getSpool().acquireSlot();
    Server server = new Server(directory, options);
    server.follower.loadStore();
    CacheUpdater.awaitUpdates(server.cacheUpdaters);
    server.threads.repeatTask(INGEST_TIMER_MILLIS, server.ingest::checkBatchTimer);
    server.threads.repeatTask(INGEST_TIMER_MILLIS, server.ingest::checkFetchTimer);
    server.threads.repeatTask(UPDATE_TIMER_MILLIS, server::updateInBackground);
    server.threads.repeatTask(UPDATE_TIMER_MILLIS, server.restoreDetector::scheduleChecks);
    return server;
  }

  /** Runs the handshake. Takes ownership of {@code connection}. */
  public Link acceptLink(Connection connection) throws IOException {
    return Handshake.acceptAtServer(
        connection, profile.getNetworkId(), linkKey, profile.encode(), options.timeouts());
  }

  /** Serves an enrollment or a meeting to its end, and closes the link. */
  public void serveLink(Link link) throws IOException {
    try (link) {
      if (link.getPurpose() != LinkPurpose.ENROLLMENT) {
        runMeeting(link);
      } else if (enrollmentService != null) {
        enrollmentService.serveEnrollment(link);
      } else {
        throw new IOException("a phone asked to enroll, but this server has no issuing key");
      }
    }
  }

  private void runMeeting(Link link) throws IOException {
    CompletableFuture<MeetingRunner> runner = new CompletableFuture<>();
    // The ingest wakes a meeting only after it has received a message, so the runner is set.
    Meeting meeting = openMeeting(link.getPeerPublicKey(), () -> runner.join().wakeUp());
    runner.complete(new MeetingRunner(link, meeting, new ReentrantLock()));
    MeetingOutcome outcome;
    openMeetingCount.incrementAndGet();
    try {
      outcome = runner.join().run();
    } finally {
      openMeetingCount.decrementAndGet();
    }
    if (outcome.reason() == EndReason.STORAGE_FAILURE) {
      LOGGER.error("an upload ended early because {}", outcome.detail());
    }
  }

  /**
   * Opens the server's side of a meeting, after reading what other processes have stored.
   *
   * @param wakeUpAction see {@link Ingest#openMeeting}
   */
  public Meeting openMeeting(ByteString phoneLinkKey, Runnable wakeUpAction) throws IOException {
    CacheUpdater.awaitUpdates(cacheUpdaters);
    if (couriers.queueVisit(phoneLinkKey)) {
      visitRecorder.execute(() -> recordVisit(phoneLinkKey));
    }
    return ingest.openMeeting(phoneLinkKey, requests, wakeUpAction);
  }

  private void recordVisit(ByteString phoneLinkKey) {
    try {
      couriers.recordVisit(phoneLinkKey);
    } catch (IOException e) {
      LOGGER.error("cannot record a courier's visit: {}", e.getMessage());
    }
  }

  /** An idle server does not update its caches. */
  private void updateInBackground() {
    try {
      if (openMeetingCount.get() > 0) {
        CacheUpdater.awaitUpdates(cacheUpdaters);
        follower.updateManyPartials();
      }
    } catch (IOException e) {
      LOGGER.debug("the periodic update failed: {}", e.getMessage());
    }
  }

  boolean isCourier(ByteString phoneLinkKey) {
    return couriers.getCourierBufferBytes(phoneLinkKey) > 0;
  }

  public Ingest getIngest() {
    return ingest;
  }

  /** Returns once every report that has arrived in full is durable and receipted. */
  public void flushReceipts() {
    threads.awaitReportTasks();
    ingest.flushReceipts();
  }

  @Override
  public void close() throws IOException {
    storeMonitor.close();
    threads.stopTimers();
    CompletableFuture.runAsync(() -> {}, visitRecorder).join();
    flushReceipts();
  }
}
