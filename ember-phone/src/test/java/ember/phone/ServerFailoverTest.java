package ember.phone;

import static org.assertj.core.api.Assertions.assertThat;

import ember.core.chunk.ChunkLayout;
import ember.core.meeting.Endpoint;
import ember.core.meeting.Message;
import ember.link.EndReason;
import ember.link.HostPort;
import ember.link.LinkKeys;
import ember.link.LinkTimeouts;
import ember.link.MeetingOutcome;
import ember.phone.card.LocalMeeting;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** The uploaders here open no socket, so the addresses are only names. */
class ServerFailoverTest {
  private static final List<HostPort> ONE_SERVER = List.of(HostPort.parse("a:1"));
  private static final List<HostPort> TWO_SERVERS =
      List.of(HostPort.parse("a:1"), HostPort.parse("b:1"));

  private final TestNetwork network = new TestNetwork();
  private final TestPhone phone = network.enrollPhone(1_000_000);

  ServerFailoverTest() throws IOException {}

  @AfterEach
  void closeNetwork() throws IOException {
    network.close();
  }

  /** Captures a report, and returns its upload as one that ended with a lost link. */
  private MeetingResult uploadAndLoseLink(LocalMeeting.MessageFilter isDelivered)
      throws IOException {
    phone.capture(1, 100);
    return uploadHeldReports(isDelivered);
  }

  /** Returns an upload whose link is lost after {@code chunkCount} chunks. */
  private MeetingResult uploadChunks(int chunkCount) throws IOException {
    AtomicInteger sentCount = new AtomicInteger();
    return uploadHeldReports(
        message ->
            !(message instanceof Message.Chunks) || sentCount.incrementAndGet() <= chunkCount);
  }

  private MeetingResult uploadHeldReports(LocalMeeting.MessageFilter isDelivered)
      throws IOException {
    PhoneMeeting meeting = phone.getApi().openServerMeeting();
    Endpoint server =
        network
            .getServer()
            .openMeeting(LinkKeys.derivePublicKey(phone.getApi().getLinkPrivateKey()), () -> {});
    LocalMeeting.runMeeting(meeting, server, isDelivered);
    return new MeetingResult(
        new MeetingOutcome(EndReason.LINK_CLOSED, "", 0, 0), meeting.getStatistics());
  }

  /** Returns how often the failover connects if the first 100 connections give {@code result}. */
  private static int countConnections(MeetingResult result) throws IOException {
    AtomicInteger connectionCount = new AtomicInteger();
    ServerFailover.runUpload(
        ONE_SERVER,
        (address, timeouts) -> connectionCount.incrementAndGet() <= 100 ? result : null,
        () -> {});
    return connectionCount.get();
  }

  @Test
  void stopsIfServerAcknowledgesReportsAndIssuesNoReceipt() throws IOException {
    MeetingResult result = uploadAndLoseLink(message -> !(message instanceof Message.Batch));

    assertThat(countConnections(result)).isEqualTo(ServerFailover.MAX_ROUNDS_WITHOUT_STORAGE);
  }

  @Test
  void continuesWhileReceiptsArrive() throws IOException {
    assertThat(countConnections(uploadAndLoseLink(message -> true))).isEqualTo(101);
  }

  @Test
  void continuesWhileServerKeepsChunksOfOneReport() throws IOException {
    phone.capture(1, 30 * ChunkLayout.CHUNK_BYTES);
    List<String> events = new ArrayList<>();

    ServerFailover.runUpload(
        ONE_SERVER,
        (address, timeouts) -> {
          events.add("upload");
          return uploadChunks(2);
        },
        () -> events.add("delay"));

    assertThat(phone.getStatus().ownReports().get(0).progress())
        .isEqualTo(PhoneStatus.Progress.SAVED);
    assertThat(events).startsWith("upload", "delay", "upload", "delay");
  }

  @Test
  void stopsIfServerKeepsNoFurtherChunk() throws IOException {
    phone.capture(1, 3 * ChunkLayout.CHUNK_BYTES);
    uploadChunks(2);

    assertThat(countConnections(uploadChunks(0))).isEqualTo(4);
  }

  @Test
  void triesNextAddressWithoutDelay() throws IOException {
    phone.capture(1, 100);
    MeetingResult result = uploadChunks(0);
    List<String> events = new ArrayList<>();

    ServerFailover.runUpload(
        TWO_SERVERS,
        (address, timeouts) -> {
          events.add("upload");
          return result;
        },
        () -> events.add("delay"));

    assertThat(events).startsWith("upload", "upload", "delay", "upload", "upload");
  }

  @Test
  void stopsAfterThreeRoundsWithoutProgress() throws IOException {
    assertThat(countConnections(uploadAndLoseLink(message -> false))).isEqualTo(3);
  }

  @Test
  void retriesUnreachableServersOnceWithDefaultTimeouts() throws IOException {
    List<Boolean> usesDefaultTimeouts = new ArrayList<>();

    boolean isFinished =
        ServerFailover.runUpload(
            TWO_SERVERS,
            (address, timeouts) -> {
              usesDefaultTimeouts.add(timeouts.equals(LinkTimeouts.DEFAULT));
              return null;
            });

    assertThat(isFinished).isFalse();
    assertThat(usesDefaultTimeouts).containsExactly(false, false, true, true);
  }
}
