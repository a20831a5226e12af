package ember.simulator.runner;

import com.google.protobuf.ByteString;
import ember.core.buffer.NodeEnvironment;
import ember.core.buffer.PhoneNode;
import ember.core.buffer.ReportState;
import ember.core.meeting.Meeting;
import ember.core.network.ReportKind;
import ember.core.receipt.VerifiedBatch;
import ember.core.report.ReportId;
import ember.core.report.VerifiedManifest;
import ember.core.routing.HeldReport;
import ember.core.routing.PhoneRole;
import ember.core.token.Token;
import ember.simulator.model.ModelNetwork;
import ember.simulator.model.VirtualClock;
import ember.simulator.scenario.Capture;
import ember.simulator.scenario.Role;
import ember.simulator.scenario.ScenarioPhone;
import java.util.List;
import java.util.Random;
import java.util.function.Consumer;

/** One run of the real {@link PhoneNode} on a modelled disk, and what an app does around it. */
final class HonestProcess {
  /** The age header, the ZIP records and the metadata of a sealed report. */
  private static final int CONTAINER_BYTES = 700;

  /** age adds a 16-byte tag to each 64 KiB. */
  private static final int BYTES_PER_TAG_BYTE = 4096;

  private final World world;
  private final PhoneDisk disk;
  private final PhoneNode node;

  HonestProcess(
      World world,
      ScenarioPhone phone,
      PhoneDisk disk,
      Consumer<VerifiedBatch> batchObserver,
      VirtualClock clock,
      Random random) {
    this.world = world;
    this.disk = disk;
    ModelNetwork network = world.network;
    NodeEnvironment environment =
        world.options.phoneDecorator.apply(
            new NodeEnvironment(
                disk.reports(),
                disk.receipts(),
                disk.requests(),
                network,
                network,
                network,
                network::estimatePriceBytes,
                clock::getMillis,
                random));
    boolean isCourier = phone.role() == Role.COURIER && disk.isEnrolled();
    node =
        new PhoneNode(
            isCourier ? PhoneRole.COURIER : PhoneRole.RELAY,
            phone.bufferBytes(),
            world.policy.createFactory(this::evictReport),
            observeReceipts(environment, batchObserver));
  }

  /** Shows {@code observer} each batch that passes the phone's verifier. */
  private static NodeEnvironment observeReceipts(
      NodeEnvironment inner, Consumer<VerifiedBatch> observer) {
    return new NodeEnvironment(
        inner.reportStore(),
        inner.receiptStore(),
        inner.requestStore(),
        inner.manifestVerifier(),
        statement -> {
          VerifiedBatch batch = inner.receiptVerifier().verifyBatch(statement);
          observer.accept(batch);
          return batch;
        },
        inner.requestVerifier(),
        inner.priceEstimator(),
        inner.elapsedMillis(),
        inner.random());
  }

  Meeting startMeeting(boolean isServerVisit) {
    return isServerVisit ? node.startUpload() : node.startMeeting();
  }

  /** Seals, pays for and stores a row of {@code reports.csv}. Returns false if it is over quota. */
  boolean captureReport(int captureIndex) {
    Capture capture = world.scenario.captures().get(captureIndex);
    long sizeBytes =
        capture.sizeBytes() + capture.sizeBytes() / BYTES_PER_TAG_BYTE + CONTAINER_BYTES;
    List<Token> tokens =
        capture.urgent() ? disk.wallet().spendTokens(sizeBytes, ReportKind.URGENT) : null;
    tokens = tokens != null ? tokens : disk.wallet().spendTokens(sizeBytes, ReportKind.NORMAL);
    if (tokens == null) {
      return false;
    }
    world.captures.addCapture(captureIndex, storeReport(sizeBytes, captureIndex, tokens));
    if (world.options.hasPreviews && capture.sizeBytes() > ReportKind.PREVIEW_THRESHOLD_BYTES) {
      capturePreview(captureIndex);
    }
    return true;
  }

  private void capturePreview(int captureIndex) {
    List<Token> tokens =
        disk.wallet().spendTokens(ReportKind.MAX_PREVIEW_BYTES, ReportKind.PREVIEW);
    if (tokens != null) {
      world.captures.addPreview(
          captureIndex, storeReport(ReportKind.MAX_PREVIEW_BYTES, ~captureIndex, tokens));
    }
  }

  /** {@code contentNumber} stands for the ciphertext's bytes. */
  private ReportId storeReport(long sizeBytes, long contentNumber, List<Token> tokens) {
    ByteString merkleRoot = new ReportId(0, 0, 0, contentNumber).toByteString();
    VerifiedManifest manifest = world.network.signManifest(sizeBytes, merkleRoot, tokens);
    ReportState state = node.createCaptureState(manifest.getSummary().kind());
    disk.reports().storeCapture(manifest, state);
    node.addCapture(manifest.getSummary(), state);
    return manifest.getSummary().id();
  }

  /** The core has no eviction, so this deletes with a receipt that the server never signed. */
  private void evictReport(ReportId id) {
    node.deleteReport(world.network.forgeReceipt(id));
  }

  boolean holdsOwnReport(ReportId id) {
    HeldReport report = node.findReport(id);
    return report != null && report.isOwn();
  }
}
