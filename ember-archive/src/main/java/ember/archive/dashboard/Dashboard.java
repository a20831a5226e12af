package ember.archive.dashboard;

import ember.archive.index.IndexDatabase;
import ember.archive.index.IndexReader;
import ember.archive.index.Indexer;
import ember.archive.request.Requester;
import ember.archive.source.ArchiveSource;
import ember.archive.source.DamageException;
import ember.archive.source.Unsealer;
import ember.disk.Disk;
import ember.disk.LocalDisk;
import ember.link.HostPort;
import ember.server.ServerDirectory;
import ember.server.task.DaemonThreads;
import io.javalin.Javalin;
import io.javalin.config.RoutesConfig;
import io.javalin.http.Context;
import io.javalin.http.HttpResponseException;
import io.javalin.http.HttpStatus;
import io.javalin.util.JavalinException;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Clock;
import java.util.Objects;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;

/** The dashboard's web server, and the thread that keeps its index current. */
public final class Dashboard implements Closeable {
  private static final int POLL_SECONDS = 5;

  private final Closeable lock;
  private final Pages pages = new Pages();
  private final LoginGuard guard;
  private final StoreMonitor monitor;
  private final Javalin server;
  private final HostPort address;
  private final ScheduledExecutorService poller =
      Executors.newSingleThreadScheduledExecutor(DaemonThreads.createFactory("ember-indexer"));

  record ErrorView(String message, boolean isLoginRequired) {}

  private Dashboard(ServerDirectory directory, Path cache, Closeable lock, HostPort listenAddress)
      throws IOException {
    this.lock = lock;
    Disk disk = new LocalDisk();
    ArchiveSource source = new ArchiveSource(directory);
    Unsealer unsealer = source.createUnsealer();
    IndexDatabase database = new IndexDatabase(cache);
    IndexReader index = new IndexReader(database);
    Indexer indexer = new Indexer(source, unsealer, database);
    guard = new LoginGuard(disk, cache.resolve("login.token"));
    monitor = new StoreMonitor(indexer, directory.openMembership());
    GalleryPage gallery = new GalleryPage(index, monitor, pages);
    ReportPage report =
        new ReportPage(source, unsealer, index, new Requester(directory, Clock.systemUTC()), pages);
    ReportImages images = new ReportImages(disk, cache.resolve("thumbnails"), unsealer);
    NetworkPage network = new NetworkPage(directory.getProfile(), index, monitor, pages);
    server =
        Javalin.create(
            config -> {
              config.startup.showJavalinBanner = false;
              config.startup.showOldJavalinVersionWarning = false;
              RoutesConfig routes = config.routes;
              addCommonRoutes(routes, guard, pages);
              routes.get("/", gallery::showGallery);
              routes.get("/reports/{id}", report::showReport);
              routes.post("/reports/{id}/request", report::requestOriginal);
              routes.get("/reports/{id}/download", report::downloadOriginal);
              routes.get(
                  "/reports/{id}/thumbnail",
                  context -> images.sendThumbnail(context, report.getReport(context)));
              routes.get(
                  "/reports/{id}/image",
                  context -> images.sendDetailImage(context, report.getReport(context)));
              routes.get("/network", network::showNetwork);
              routes.get("/health", network::showHealth);
              routes.get("/metrics", network::showMetrics);
            });
    try {
      server.start(listenAddress.host(), listenAddress.port());
    } catch (JavalinException e) {
      throw new IOException("cannot listen on " + listenAddress + ": " + e.getMessage(), e);
    }
    address = new HostPort(listenAddress.host(), server.port());
    var unused =
        poller.scheduleWithFixedDelay(monitor::pollStore, 0, POLL_SECONDS, TimeUnit.SECONDS);
  }

  /**
   * Starts serving at once, and indexes in the background. Does not own {@code directory}.
   *
   * @param listenAddress port 0 picks a free one
   */
  public static Dashboard startDashboard(ServerDirectory directory, HostPort listenAddress)
      throws IOException {
    Disk disk = new LocalDisk();
    Path cache = directory.getPath().resolve("dashboard");
    disk.createDirectory(cache);
    Closeable lock = disk.tryLockFile(cache.resolve("lock"));
    if (lock == null) {
      throw new IOException("a dashboard is already running on " + directory.getPath());
    }
    try {
      return new Dashboard(directory, cache, lock, listenAddress);
    } catch (IOException | RuntimeException e) {
      lock.close();
      throw e;
    }
  }

  public String getBaseUrl() {
    return "http://" + address;
  }

  /** Returns a secret URL that logs a browser in. */
  public String getLoginUrl() {
    return getBaseUrl() + "/login?token=" + getToken();
  }

  public String getToken() {
    return guard.getToken();
  }

  /** Returns once the index holds what the store held at the call. */
  public void pollStore() {
    monitor.pollStore();
  }

  @Override
  public void close() throws IOException {
    server.stop();
    monitor.getIndexer().cancelUpdates();
    poller.shutdown();
    try (lock) {
      poller.awaitTermination(Long.MAX_VALUE, TimeUnit.SECONDS);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private static void addCommonRoutes(RoutesConfig routes, LoginGuard guard, Pages pages) {
    routes.before(guard::checkRequest);
    routes.get("/login", guard::handleLogin);
    routes.post("/login", guard::handleLogin);
    routes.get("/style.css", context -> sendResource(context, "style.css", "text/css"));
    routes.get("/no-image.svg", context -> sendResource(context, "no-image.svg", "image/svg+xml"));
    routes.exception(
        HttpResponseException.class,
        (error, context) -> {
          boolean isLoginRequired = error.getStatus() == HttpStatus.UNAUTHORIZED.getCode();
          ErrorView view = new ErrorView(String.valueOf(error.getMessage()), isLoginRequired);
          pages.renderPage(context.status(error.getStatus()), "error", view);
        });
    routes.exception(
        DamageException.class,
        (error, context) -> {
          ErrorView view =
              new ErrorView("The stored report is damaged: " + error.getMessage(), false);
          pages.renderPage(context.status(HttpStatus.INTERNAL_SERVER_ERROR), "error", view);
        });
  }

  private static void sendResource(Context context, String name, String contentType) {
    context
        .contentType(contentType)
        .result(Objects.requireNonNull(Dashboard.class.getResourceAsStream(name)));
  }
}
