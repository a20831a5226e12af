package ember.testbed.node;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import ember.core.meeting.Endpoint;
import ember.core.meeting.Message;
import ember.link.LinkException;
import ember.link.LinkSession;
import ember.link.NoiseChannel;
import ember.testbed.radio.LinkRole;
import ember.testbed.radio.Packet;
import ember.testbed.radio.Step;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

final class RadioWindowTest {
  private static final ByteString NETWORK_ID = ByteString.copyFrom(new byte[16]);

  private final List<String> calls = new ArrayList<>();

  /** Answers each message, and logs both. */
  private final class EchoEndpoint implements Endpoint {
    private @Nullable Message answer;

    EchoEndpoint(@Nullable Message firstMessage) {
      answer = firstMessage;
    }

    @Override
    public void receiveMessage(Message message) {
      calls.add("receive");
      answer = message;
    }

    @Override
    public @Nullable Message pollMessage(int maxChunkCount) {
      Message message = answer;
      if (message != null) {
        calls.add("send");
      }
      answer = null;
      return message;
    }

    @Override
    public boolean isFinished() {
      return false;
    }

    @Override
    public void close() {}
  }

  @Test
  void answersOneConnectionBeforeItDeliversToTheNext() throws LinkException {
    WindowPeer responder =
        new WindowPeer() {
          @Override
          public LinkSession acceptConnection() {
            return new LinkSession(
                NoiseChannel.respondToPhone(NETWORK_ID), peerKey -> new EchoEndpoint(null));
          }
        };
    RadioWindow window =
        new RadioWindow((role, observer) -> responder, LinkRole.LINK_ROLE_RESPONDER);
    List<LinkSession> initiators = List.of(createInitiator(), createInitiator());
    for (Packet handshake : window.runStep(pollStep(initiators)).getPacketsList()) {
      initiators
          .get(handshake.getConnectionId() - 1)
          .receiveBytes(handshake.getData().toByteArray(), 0, handshake.getData().size());
    }
    Step messages = pollStep(initiators);
    calls.clear();

    window.runStep(messages);

    assertThat(calls).containsExactly("receive", "send", "receive", "send");
  }

  private LinkSession createInitiator() {
    return new LinkSession(
        NoiseChannel.initiateToPhone(NETWORK_ID), peerKey -> new EchoEndpoint(new Message.Done()));
  }

  private static Step pollStep(List<LinkSession> sessions) {
    Step.Builder step = Step.newBuilder().setCreditBytes(10_000);
    for (int index = 0; index < sessions.size(); index++) {
      ByteString frame = ByteString.copyFrom(requireNonNull(sessions.get(index).pollFrame()));
      step.addPackets(Packet.newBuilder().setConnectionId(index + 1).setData(frame));
    }
    return step.build();
  }
}
