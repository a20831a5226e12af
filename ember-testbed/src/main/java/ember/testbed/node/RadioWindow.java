package ember.testbed.node;

import com.google.protobuf.UnsafeByteOperations;
import ember.link.LinkException;
import ember.link.LinkSession;
import ember.testbed.radio.LinkRole;
import ember.testbed.radio.Packet;
import ember.testbed.radio.Step;
import ember.testbed.radio.StepReply;
import java.io.UncheckedIOException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Drives a node's connections of one window through the shaper's steps. */
final class RadioWindow {
  private final TrafficObserver observer = TrafficObserver.createForOwnEnd();
  private final WindowPeer peer;

  /** In polling order: a connection moves to the end when it has sent a frame. */
  private final Map<Integer, LinkSession> sessionsById = new LinkedHashMap<>();

  /** Only the initiator opens connections, and it numbers them in ascending order. */
  private final boolean isInitiator;

  private int lastConnectionId;
  private int creditBytes;
  private StepReply.Builder reply = StepReply.newBuilder();

  RadioWindow(RadioNode node, LinkRole role) {
    peer = node.openWindow(role, observer);
    isInitiator = role != LinkRole.LINK_ROLE_RESPONDER;
  }

  StepReply runStep(Step step) {
    reply = StepReply.newBuilder();
    creditBytes = step.getCreditBytes();
    receivePackets(step.getPacketsList());
    if (step.getIsLast()) {
      sessionsById.values().forEach(session -> runOnStorage(session::close));
      runOnStorage(peer::finishWindow);
    } else {
      peer.checkTimer();
      reply.setHasMore(pollFrames());
      reply.setNeedsTimer(peer.hasTimer() && !sessionsById.isEmpty());
    }
    peer.finishStep();
    return reply.setObservation(observer.removeObservation()).build();
  }

  /**
   * A real node answers one connection before the next one's packet arrives. Without the poll
   * between them, two connections that offer the same report would both spend allowance on it.
   */
  private void receivePackets(List<Packet> packets) {
    for (int index = 0; index < packets.size(); index++) {
      Packet packet = packets.get(index);
      if (index > 0
          && creditBytes > 0
          && packets.get(index - 1).getConnectionId() != packet.getConnectionId()) {
        pollFrames();
      }
      receivePacket(packet);
    }
  }

  private void receivePacket(Packet packet) {
    int id = packet.getConnectionId();
    if (!isInitiator && id > lastConnectionId) {
      lastConnectionId = id;
      sessionsById.put(id, peer.acceptConnection());
    }
    LinkSession session = sessionsById.get(id);
    if (session == null) {
      return;
    }
    if (packet.getData().isEmpty()) {
      sessionsById.remove(id);
      runOnStorage(session::close);
      return;
    }
    try {
      session.receiveBytes(packet.getData().toByteArray(), 0, packet.getData().size());
    } catch (LinkException e) {
      closeConnection(id, session);
    } catch (UncheckedIOException e) {
      observer.recordStorageFailure(e);
      closeConnection(id, session);
    }
  }

  /** Returns true if the credit ran out before the connections had nothing more to send. */
  private boolean pollFrames() {
    boolean hasProgressed = true;
    while (hasProgressed) {
      openConnections();
      hasProgressed = false;
      for (Map.Entry<Integer, LinkSession> entry : List.copyOf(sessionsById.entrySet())) {
        if (creditBytes <= 0) {
          return true;
        }
        int id = entry.getKey();
        LinkSession session = entry.getValue();
        byte[] frame;
        try {
          frame = session.pollFrame();
        } catch (UncheckedIOException e) {
          observer.recordStorageFailure(e);
          closeConnection(id, session);
          continue;
        }
        if (frame != null) {
          reply.addPackets(
              Packet.newBuilder()
                  .setConnectionId(id)
                  .setData(UnsafeByteOperations.unsafeWrap(frame)));
          creditBytes -= frame.length;
          sessionsById.remove(id);
          sessionsById.put(id, session);
          hasProgressed = true;
        } else if (session.isFinished()) {
          closeConnection(id, session);
          hasProgressed = true;
        }
      }
    }
    return false;
  }

  private void openConnections() {
    if (isInitiator && sessionsById.isEmpty()) {
      peer.openConnections().forEach(session -> sessionsById.put(++lastConnectionId, session));
    }
  }

  private void closeConnection(int id, LinkSession session) {
    sessionsById.remove(id);
    runOnStorage(session::close);
    reply.addPackets(Packet.newBuilder().setConnectionId(id));
  }

  /** A storage failure ends a connection and not the process, as on a production link. */
  private void runOnStorage(Runnable action) {
    try {
      action.run();
    } catch (UncheckedIOException e) {
      observer.recordStorageFailure(e);
    }
  }
}
