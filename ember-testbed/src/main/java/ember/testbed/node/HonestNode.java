package ember.testbed.node;

import com.google.protobuf.ByteString;
import ember.core.meeting.Endpoint;
import ember.core.report.ReportId;
import ember.link.LinkSession;
import ember.phone.CaptureDetails;
import ember.phone.CaptureOutcome;
import ember.phone.Phone;
import ember.phone.PhoneMeeting;
import ember.phone.Preview;
import ember.table.EnumNames;
import ember.testbed.radio.LinkRole;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The production phone, as an app would embed it. */
final class HonestNode implements RadioNode {
  private final ScenarioClock clock;
  private final Phone phone;
  private final LinkIdentity identity;
  private final Preview preview;

  HonestNode(StartCommand start, ScenarioClock clock) throws IOException {
    this.clock = clock;
    // The size of a thumbnail is all that matters, and nothing in a sealed report is compressed.
    preview =
        start.getPhone().getHasPreviews()
            ? new Preview(
                Preview.Mode.WITH_ORIGINAL,
                ByteString.copyFrom(new byte[Preview.MAX_THUMBNAIL_BYTES]))
            : Preview.NONE;
    phone = PhoneFactory.openPhone(start, clock);
    identity = new LinkIdentity(phone.getProfile(), phone.getLinkPrivateKey());
  }

  PhoneReply runCommand(PhoneCommand command) throws IOException {
    clock.advanceTo(command.getTimeMillis());
    clock.setOffsetMillis(command.getClockOffsetMillis());
    if (command.hasUpload()) {
      return PhoneReply.newBuilder()
          .setUpload(new DirectUpload(phone, clock, command.getUpload()).runUpload())
          .build();
    }
    return command.hasCapture()
        ? captureFile(command.getCapture())
        : PhoneReply.getDefaultInstance();
  }

  private PhoneReply captureFile(CaptureCommand command) throws IOException {
    Path file = Path.of(command.getPath());
    CaptureOutcome outcome;
    try (InputStream input = Files.newInputStream(file)) {
      outcome =
          phone.capture(
              input,
              CaptureDetails.of(file.getFileName().toString())
                  .withExpectedBytes(Files.size(file))
                  .withUrgency(command.getIsUrgent())
                  .withPreview(preview));
    }
    PhoneReply.Builder reply = PhoneReply.newBuilder();
    if (outcome instanceof CaptureOutcome.Captured captured) {
      setReportIds(reply, captured.id(), captured.previewId());
    } else if (outcome instanceof CaptureOutcome.AlreadyCaptured captured) {
      setReportIds(reply, captured.id(), captured.previewId());
    } else if (outcome instanceof CaptureOutcome.Refused refused) {
      reply.setRefusalReason(
          refused.reason() == CaptureOutcome.Reason.QUOTA
              ? "over-quota"
              : EnumNames.formatName(refused.reason()));
    }
    return reply.build();
  }

  private static void setReportIds(
      PhoneReply.Builder reply, ReportId id, @Nullable ReportId previewId) {
    reply.setReportId(id.toByteString());
    if (previewId != null) {
      reply.setPreviewId(previewId.toByteString());
    }
  }

  @Override
  public WindowPeer openWindow(LinkRole role, TrafficObserver observer) {
    return new WindowPeer() {
      private boolean hasConnected;

      @Override
      public LinkSession acceptConnection() {
        return new LinkSession(
            identity.createChannel(role), peerKey -> openMeeting(role, observer));
      }

      @Override
      public List<LinkSession> openConnections() {
        List<LinkSession> sessions = hasConnected ? List.of() : List.of(acceptConnection());
        hasConnected = true;
        return sessions;
      }
    };
  }

  private Endpoint openMeeting(LinkRole role, TrafficObserver observer) {
    try {
      PhoneMeeting meeting =
          role == LinkRole.LINK_ROLE_SERVER_INITIATOR
              ? phone.openServerMeeting()
              : phone.openMeeting();
      return observer.observeEndpoint(meeting, meeting.getStatistics());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
