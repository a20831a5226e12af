package ember.testbed.control;

import com.google.protobuf.ByteString;
import ember.core.crypto.Sha256;
import ember.simulator.attack.LinkSurvey;
import ember.simulator.scenario.Attack;
import ember.simulator.scenario.Micros;
import ember.simulator.scenario.Role;
import ember.simulator.scenario.ScenarioPhone;
import ember.testbed.history.CaptureRecord;
import ember.testbed.history.DiskListing;
import ember.testbed.history.EventRecord;
import ember.testbed.history.LinkRecord;
import ember.testbed.history.ReceiptRecord;
import ember.testbed.node.AttackSettings;
import ember.testbed.node.CaptureCommand;
import ember.testbed.node.Enrollment;
import ember.testbed.node.PhoneCommand;
import ember.testbed.node.PhoneReply;
import ember.testbed.node.PhoneSettings;
import ember.testbed.node.StartCommand;
import ember.testbed.node.UploadCommand;
import ember.testbed.node.UploadResult;
import ember.testbed.radio.ObservedBatch;
import ember.testbed.timeline.Event;
import ember.testbed.timeline.Event.CaptureEvent;
import ember.testbed.timeline.Event.FaultEvent;
import ember.testbed.timeline.Event.MeetingEvent;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.DigestInputStream;
import java.security.MessageDigest;
import java.util.List;
import org.apache.commons.io.file.PathUtils;
import org.jspecify.annotations.Nullable;

/** Controls one phone, honest or hostile. */
public final class PhoneController extends NodeController {
  private final PhoneSettings sharedSettings;
  private final PaymentAuditor payments;
  private final Path directory;
  private DiskListing listing = new DiskListing();
  private @Nullable DiskObserver observer;

  /** Whether receipts on the disk may have arrived without a record: before a crash or snapshot. */
  private boolean mayHaveUnseenBatches = true;

  PhoneController(
      int phoneIndex, RunContext context, PhoneSettings sharedSettings, PaymentAuditor payments) {
    super(phoneIndex, context);
    this.sharedSettings = sharedSettings;
    this.payments = payments;
    directory = context.directory().getPhoneDirectory(phoneIndex);
  }

  /** Starts the phone's first process, which enrolls it. */
  public void enrollPhone(Enrollment enrollment) throws IOException {
    StartCommand.Builder command = buildStartCommand();
    startProcess(command.setPhone(command.getPhone().toBuilder().setEnrollment(enrollment)), 0);
    mayHaveUnseenBatches = false;
  }

  public void captureOriginal(int eventIndex, CaptureEvent event, Originals originals)
      throws IOException {
    Path file = originals.prepareFile(event.captureIndex());
    CaptureCommand.Builder capture =
        CaptureCommand.newBuilder()
            .setPath(file.toAbsolutePath().toString())
            .setIsUrgent(context.scenario().captures().get(event.captureIndex()).urgent());
    PhoneReply reply =
        event.isPhoneAvailable()
            ? runCommand(PhoneCommand.newBuilder().setCapture(capture), event.timeMicros())
            : PhoneReply.newBuilder().setRefusalReason("phone-unavailable").build();
    EventRecord.Builder record =
        createRecord(eventIndex, event.timeMicros())
            .setCapture(
                CaptureRecord.newBuilder()
                    .setCaptureIndex(event.captureIndex())
                    .setSha256(computeSha256(file))
                    .setReply(reply));
    originals.releaseFile(file);
    observeDisk(record, false);
    context.history().appendRecord(record.build());
  }

  /** Has the phone visit external servers, and records the receipts that they gave it. */
  public void visitExternalServers(int eventIndex, MeetingEvent visit) throws IOException {
    UploadCommand.Builder window =
        UploadCommand.newBuilder()
            .setDurationMillis((visit.endMicros() - visit.timeMicros()) / Micros.MILLISECOND)
            .setBytesPerSecond(visit.bytesPerSecond());
    UploadResult result =
        runCommand(PhoneCommand.newBuilder().setUpload(window), visit.timeMicros()).getUpload();
    long endMicros = result.getEndMillis() * Micros.MILLISECOND;
    EventRecord.Builder record =
        createRecord(eventIndex, endMicros)
            .setLink(
                LinkRecord.newBuilder()
                    .setRadioBytes(result.getRadioBytes())
                    .putAllConnectionCounts(result.getConnectionCountsMap())
                    .setObservation(result.getObservation().toBuilder().clearIssuedBatches()));
    for (ObservedBatch batch : result.getObservation().getIssuedBatchesList()) {
      record.addReceipts(ReceiptRecord.newBuilder().setTimeMicros(endMicros).setBatch(batch));
    }
    observeDisk(record, false);
    context.history().appendRecord(record.build());
  }

  private PhoneReply runCommand(PhoneCommand.Builder command, long timeMicros) throws IOException {
    command
        .setTimeMillis(timeMicros / Micros.MILLISECOND)
        .setClockOffsetMillis(state.clockOffsetMicros() / Micros.MILLISECOND);
    return getProcess(timeMicros).runCommand(command.build(), PhoneReply.parser());
  }

  private static ByteString computeSha256(Path file) throws IOException {
    MessageDigest digest = Sha256.createDigest();
    try (InputStream input = new DigestInputStream(Files.newInputStream(file), digest)) {
      input.transferTo(OutputStream.nullOutputStream());
    }
    return ByteString.copyFrom(digest.digest());
  }

  @Override
  StartCommand.Builder buildStartCommand() {
    PhoneSettings.Builder settings =
        sharedSettings.toBuilder()
            .setBufferBytes(context.scenario().phones().get(node).bufferBytes())
            .setClockOffsetMillis(state.clockOffsetMicros() / Micros.MILLISECOND);
    if (!Files.exists(directory)) {
      settings.setEncodedProfile(context.profile().encode());
    }
    if (state.isHostile()) {
      settings.setAttack(buildAttackSettings());
    }
    return StartCommand.newBuilder().setDirectory(directory.toString()).setPhone(settings);
  }

  private AttackSettings.Builder buildAttackSettings() {
    List<ScenarioPhone> phones = context.scenario().phones();
    AttackSettings.Builder settings =
        AttackSettings.newBuilder()
            .setAttacks(Attack.formatSet(state.attacks()))
            .setPoolDirectory(context.directory().getPoolDirectory().toString())
            .setHasSlowLinks(
                LinkSurvey.hasSlowLinks(
                    context.scenario().meetings(), context.profile().getTokenBytes()))
            .setPoolMemberCount(countHostilePhones(phones));
    if (phones.get(node).role() == Role.HOSTILE) {
      settings.setPoolMemberIndex(countHostilePhones(phones.subList(0, node)));
    }
    return settings.setSeed(context.scenario().seed() << 32 ^ node);
  }

  private static int countHostilePhones(List<ScenarioPhone> phones) {
    return (int) phones.stream().filter(phone -> phone.role() == Role.HOSTILE).count();
  }

  @Override
  boolean applyDiskFault(FaultEvent event) throws IOException {
    Path snapshot = context.directory().getSnapshotDirectory(node);
    switch (event.fault().action()) {
      case WIPE, DESTROY -> PathUtils.delete(directory);
      case ROLLBACK -> {
        if (!Files.exists(snapshot)) {
          return false;
        }
        DirectoryTrees.copyTree(snapshot, directory, file -> false);
      }
      case SEIZE -> {}
      case SNAPSHOT -> {
        // A phone has no timer, so its process is idle and the copy is consistent.
        DirectoryTrees.copyTree(directory, snapshot, file -> false);
        return false;
      }
      case KILL, RESTART, PAUSE, RESUME, CLOCK_OFFSET -> {
        return false;
      }
    }
    listing = new DiskListing();
    observer = null;
    mayHaveUnseenBatches = true;
    return true;
  }

  @Override
  void updateClock(long timeMicros) throws IOException {
    if (!state.isHostile()) {
      runCommand(PhoneCommand.newBuilder(), timeMicros);
    }
  }

  @Override
  void observeDisk(EventRecord.Builder record, boolean verifiesContent) throws IOException {
    if (state.isHonest()) {
      if (observer == null) {
        observer = new DiskObserver(directory, payments, listing, mayHaveUnseenBatches);
      }
      observer.observeDisk(record, verifiesContent);
    }
  }

  @Override
  public void replayRecord(Event event, EventRecord record) throws IOException {
    super.replayRecord(event, record);
    listing.applyRecord(record);
  }
}
