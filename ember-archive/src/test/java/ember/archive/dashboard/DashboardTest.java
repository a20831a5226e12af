package ember.archive.dashboard;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.google.protobuf.ByteString;
import ember.archive.StoreFixture;
import ember.archive.TestStore;
import ember.archive.request.Requester;
import ember.archive.source.FileNames;
import ember.core.crypto.Sha256;
import ember.core.report.ReportId;
import ember.core.report.ReportMetadata;
import ember.link.HostPort;
import java.awt.image.BufferedImage;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.time.Clock;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class DashboardTest extends StoreFixture {
  private static final String SCRIPT = "\"><script>document.title='injected'</script><img id=x>";
  private static final String SHA256_OF_A =
      HexFormat.of().formatHex(Sha256.createDigest().digest(new byte[] {'a'}));
  private static final Pattern REPORT_LINK = Pattern.compile("<a href=\"/reports/(\\w+)\"");
  private static final Pattern NEXT_LINK = Pattern.compile("rel=\"next\" href=\"([^\"]+)\"");
  private static final HttpClient CLIENT = HttpClient.newHttpClient();
  private Dashboard dashboard;

  @BeforeEach
  void startDashboard() throws IOException {
    dashboard = Dashboard.startDashboard(store.getDirectory(), HostPort.parse(":0"));
  }

  @AfterEach
  void stopDashboard() throws IOException {
    dashboard.close();
  }

  @Test
  void everyPageButHealthNeedsTheToken() throws Exception {
    String report = "/reports/" + store.addReport("secret.txt", "secret");
    receiptAndIndex(DAY_2);
    for (String path :
        List.of(
            "/",
            "/network",
            "/metrics",
            report,
            report + "/download",
            report + "/thumbnail",
            "/login?token=0",
            "/health/../metrics")) {
      HttpResponse<byte[]> response = sendRequest(createRequest(path));
      assertThat(response.statusCode()).as(path).isEqualTo(401);
      assertThat(new String(response.body(), UTF_8)).doesNotContain("secret", "ember_archive");
    }
    assertThat(sendRequest(createRequest("/health")).statusCode()).isEqualTo(200);
  }

  @Test
  void loginFormSetsACookieUnlessAnotherSiteSentIt() throws Exception {
    HttpRequest.Builder login =
        createRequest("/login")
            .header("Content-Type", "application/x-www-form-urlencoded")
            .POST(HttpRequest.BodyPublishers.ofString("token=" + dashboard.getToken()));
    assertThat(sendRequest(login.copy().header("Origin", "http://127.0.0.1:1")).statusCode())
        .isEqualTo(403);
    String cookie =
        sendRequest(login.header("Origin", dashboard.getBaseUrl()))
            .headers()
            .firstValue("Set-Cookie")
            .orElseThrow();
    assertThat(cookie).contains("HttpOnly", "SameSite=Strict");
    String value = cookie.substring(0, cookie.indexOf(';'));
    assertThat(sendRequest(createRequest("/").header("Cookie", value)).statusCode()).isEqualTo(200);
  }

  @Test
  void searchesByTextAndByEitherTime() throws Exception {
    ReportId bridge = addNote("Smoke over the north BRIDGE, gate 7", 5000);
    receiptAndIndex(DAY_2);
    ReportId arabic = addNote("دخان فوق الجِسْر عند البوابة ٩", 1000);
    receiptAndIndex(DAY_3);

    assertThat(listReports("/")).containsExactly(arabic, bridge);
    assertThat(listReports("/?time=capture")).containsExactly(bridge, arabic);
    assertThat(searchText("bridge smoke")).containsExactly(bridge);
    assertThat(searchText("gate 7")).containsExactly(bridge);
    assertThat(searchText("7 \"NORTH  bridge\" smoke")).containsExactly(bridge);
    assertThat(searchText("“bridge north”")).isEmpty();
    assertThat(searchText("\"7 a.txt\"")).isEmpty();
    assertThat(searchText("جسر")).containsExactly(arabic);
    assertThat(searchText("\u200fبوابه 9")).containsExactly(arabic);
    assertThat(searchText(bridge.toString())).containsExactly(bridge);
    assertThat(searchText(SHA256_OF_A)).containsExactly(arabic, bridge);
    assertThat(listReports("/?since=2027-01-02&since_time=10:01")).containsExactly(arabic);
    assertThat(listReports("/?until=2027-01-03&until_time=00:01")).containsExactly(bridge);
    assertThat(searchText("smoke\" OR \"جسر NEAR( ' --")).isEmpty();
    assertThat(listReports("/?until=2027-01-02")).containsExactly(bridge);
    assertThat(listReports("/?q=smoke&since=2027-01-03")).isEmpty();
    assertThat(listReports("/?q=txt&time=capture&until=1970-01-01T00:00:02Z"))
        .containsExactly(arabic);
    for (String path :
        List.of(
            "/?since=01/02/2027", "/?q=" + "a".repeat(201), "/?since_time=10:00", "/?before=x")) {
      assertThat(fetchPath(path).statusCode()).as(path).isEqualTo(400);
    }
  }

  @Test
  void pagesListEachReportOnce() throws Exception {
    List<ReportId> ids = new ArrayList<>();
    for (int i = 0; i < 100; i++) {
      ids.add(addNote("same note", 0));
    }
    receiptAndIndex(DAY_2);
    assertThat(listReports("/")).containsExactlyInAnyOrderElementsOf(ids);
    assertThat(listReports("/?q=same&time=capture")).containsExactlyInAnyOrderElementsOf(ids);
  }

  @Test
  void galleryFiltersByKindAndMarksPreviewsWhoseOriginalIsSaved() throws Exception {
    ReportId original = addNote("clip", 0);
    ReportId pending = addPreview(new ReportId(1, 2, 3, 4));
    receiptAndIndex(DAY_2);
    ReportId fulfilled = addPreview(original);
    receiptAndIndex(DAY_3);

    assertThat(listReports("/?kind=originals")).containsExactly(original);
    assertThat(listReports("/?kind=previews&q=clip")).containsExactly(fulfilled, pending);
    assertThat(fetchText("/")).containsOnlyOnce("original saved");
    assertThat(fetchText("/?until=2027-01-02")).doesNotContain("original saved");
  }

  @Test
  void countsEachReportOnceAcrossReceiptsAndRestarts() throws Exception {
    ReportId id = store.addReport("a.txt", "abc");
    ReportId junk = store.addCiphertext(new byte[9], ByteString.copyFrom(new byte[32]));
    store.signConflictBatch(DAY_2);
    dashboard.pollStore();
    String token = dashboard.getToken();
    assertThatThrownBy(this::startDashboard).hasMessageContaining("already running");
    dashboard.close();
    startDashboard();
    receiptAndIndex(DAY_3);

    assertThat(dashboard.getToken()).isEqualTo(token);
    assertThat(listReports("/")).containsExactly(id);
    assertThat(fetchPath("/reports/" + junk).statusCode()).isEqualTo(404);
    assertThat(fetchText("/reports/" + id)).contains("also paid for another", "2027-01-02 10:00");
    assertThat(fetchText("/network")).contains("1 originals, 0 previews, 1 junk");
    assertThat(fetchText("/metrics").lines())
        .contains(
            "ember_archive_originals_total 1",
            "ember_archive_junk_total 1",
            "ember_archive_conflicts_total 2",
            "ember_archive_saved_bytes_total 3");
  }

  @Test
  void downloadIsAnInertAttachmentAndIsRefusedAfterDamage() throws Exception {
    ReportId id = store.addReport("صفحة\r\n.html", SCRIPT);
    receiptAndIndex(DAY_2);

    HttpResponse<byte[]> response = fetchPath("/reports/" + id + "/download");
    assertThat(response.body()).asString(UTF_8).isEqualTo(SCRIPT);
    assertThat(response.headers().firstValue("Content-Type")).hasValue("application/octet-stream");
    assertThat(response.headers().firstValue("Content-Disposition"))
        .hasValue("attachment; filename*=UTF-8''" + FileNames.encodePercent("صفحة__.html.bin"));
    TestStore.flipLastByte(store.getCiphertextPath(id));
    assertThat(fetchPath("/reports/" + id + "/download").statusCode()).isEqualTo(500);
  }

  @Test
  void damageFailsTheHealthCheckAndIsRetriedAtTheNextStart() throws Exception {
    ReportId damaged = store.addReport("a.txt", "a");
    ReportId intact = store.addReport("b.txt", "b");
    TestStore.flipLastByte(store.getCiphertextPath(damaged));
    receiptAndIndex(DAY_2);
    assertThat(fetchPath("/health").statusCode()).isEqualTo(503);
    assertThat(listReports("/")).containsExactly(intact);
    assertThat(fetchText("/")).contains("Reports may be missing");

    dashboard.close();
    TestStore.flipLastByte(store.getCiphertextPath(damaged));
    startDashboard();
    dashboard.pollStore();
    assertThat(listReports("/")).containsExactlyInAnyOrder(damaged, intact);
  }

  @Test
  void thumbnailsAreReencodedOrAPlaceholder() throws Exception {
    byte[] png = TestImages.encodeImage("png", 800, 600, BufferedImage.TYPE_INT_RGB);
    ReportId image =
        store.addReport(TestStore.createMetadata("a.png", ""), ByteString.copyFrom(png));
    ReportId svg = store.addReport("b.png", "<svg onload='alert(1)'/>");
    receiptAndIndex(DAY_2);

    assertThat(TestImages.readDimensions(fetchPath("/reports/" + image + "/thumbnail").body()))
        .isEqualTo("400x300");
    assertThat(fetchPath("/reports/" + svg + "/image").headers().firstValue("Location"))
        .hasValue("/no-image.svg");
  }

  @Test
  void markupInAnyFieldIsEscaped() throws Exception {
    ReportId id = addScriptReport();
    String query = FileNames.encodePercent(SCRIPT);
    for (String path : List.of("/", "/reports/" + id, "/?q=" + query, "/?since=" + query)) {
      assertThat(fetchText(path)).contains("&lt;script&gt;").doesNotContain("<script", "<img id");
    }
  }

  @Test
  void chromiumLogsInAndShowsAScriptAsText() throws Exception {
    String chromium = System.getenv("EMBER_CHROMIUM");
    assumeTrue(chromium != null, "EMBER_CHROMIUM does not name a Chromium executable");
    addScriptReport();
    Process process =
        new ProcessBuilder(
                chromium,
                "--headless",
                "--no-sandbox",
                "--disable-background-networking",
                "--user-data-dir=" + Files.createDirectory(directory.resolve("chromium")),
                "--timeout=60000",
                "--dump-dom",
                dashboard.getLoginUrl())
            .redirectError(ProcessBuilder.Redirect.DISCARD)
            .start();
    assertThat(new String(process.getInputStream().readAllBytes(), UTF_8))
        .contains("<title>Reports", "&lt;script&gt;document.title")
        .doesNotContain("<script", "<img id");
    assertThat(process.waitFor()).isZero();
  }

  @Test
  void buttonOnAPreviewRequestsTheOriginalThatItNames() throws Exception {
    ReportId originalId = new ReportId(1, 2, 3, 4);
    String page = "/reports/" + addPreview(originalId);
    String pageWithoutReport = "/reports/" + addPreview(null);
    receiptAndIndex(DAY_2);
    Requester requester = new Requester(store.getDirectory(), Clock.systemUTC());
    assertThat(fetchText(page)).contains("action=\"" + page + "/request\"");
    assertThat(fetchText(pageWithoutReport))
        .contains("Only this preview")
        .doesNotContain("<form method=\"post");

    assertThat(postRequest(page, "0")).isEqualTo(401);
    assertThat(postRequest(pageWithoutReport, dashboard.getToken())).isEqualTo(400);
    assertThat(requester.readRequests()).isEmpty();
    assertThat(postRequest(page, dashboard.getToken())).isEqualTo(303);
    assertThat(requester.readRequests()).containsOnlyKeys(originalId);
    assertThat(fetchText(page)).contains("Requested until").doesNotContain("/request");
  }

  private ReportId addPreview(ReportId originalId) throws IOException {
    ReportMetadata.PreviewTarget target =
        new ReportMetadata.PreviewTarget(originalId, ByteString.copyFrom(new byte[32]));
    return store.addReport(
        new ReportMetadata("clip.preview", 0, "", "", "", target), ByteString.EMPTY);
  }

  private int postRequest(String page, String token) throws Exception {
    return sendRequest(
            createRequest(page + "/request")
                .header("Authorization", "Bearer " + token)
                .POST(HttpRequest.BodyPublishers.noBody()))
        .statusCode();
  }

  private ReportId addScriptReport() throws IOException {
    ReportId id =
        store.addReport(
            new ReportMetadata(SCRIPT, 0, SCRIPT, SCRIPT, SCRIPT, null),
            ByteString.copyFromUtf8(SCRIPT));
    receiptAndIndex(DAY_2);
    return id;
  }

  private ReportId addNote(String note, long captureTimeMillis) throws IOException {
    return store.addReport(
        new ReportMetadata("a.txt", captureTimeMillis, note, "", "", null),
        ByteString.copyFromUtf8("a"));
  }

  private void receiptAndIndex(String time) throws IOException {
    store.signBatch(time);
    dashboard.pollStore();
  }

  private List<ReportId> searchText(String query) throws Exception {
    return listReports("/?q=" + FileNames.encodePercent(query));
  }

  /** Follows the link to the next page until there is none. */
  private List<ReportId> listReports(String path) throws Exception {
    HttpResponse<byte[]> response = fetchPath(path);
    assertThat(response.statusCode()).as(path).isEqualTo(200);
    String html = new String(response.body(), UTF_8);
    List<ReportId> ids = new ArrayList<>();
    REPORT_LINK.matcher(html).results().forEach(link -> ids.add(ReportId.fromHex(link.group(1))));
    Matcher next = NEXT_LINK.matcher(html);
    if (next.find()) {
      ids.addAll(listReports(next.group(1).replace("&#61;", "=").replace("&amp;", "&")));
    }
    return ids;
  }

  private String fetchText(String path) throws Exception {
    return new String(fetchPath(path).body(), UTF_8);
  }

  private HttpResponse<byte[]> fetchPath(String path) throws Exception {
    return sendRequest(
        createRequest(path).header("Authorization", "Bearer " + dashboard.getToken()));
  }

  private HttpRequest.Builder createRequest(String path) {
    return HttpRequest.newBuilder(URI.create(dashboard.getBaseUrl() + path));
  }

  private static HttpResponse<byte[]> sendRequest(HttpRequest.Builder request) throws Exception {
    return CLIENT.send(request.build(), HttpResponse.BodyHandlers.ofByteArray());
  }
}
