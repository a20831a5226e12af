package ember.simulator.radio;

import static java.util.Objects.requireNonNullElse;

import ember.core.meeting.Endpoint;
import ember.core.meeting.LinkCosts;
import ember.core.meeting.Meeting;
import ember.core.meeting.Message;
import ember.core.meeting.Offer;
import ember.core.meeting.ProtocolViolationException;
import ember.simulator.scenario.Micros;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One window between two nodes. A frame occupies the medium for its size over the rate, and arrives
 * half a round trip later. The two directions share the rate equally while both have data.
 */
public final class RadioLink {
  private static final int[] PHONE_HANDSHAKE_BYTES = {
    LinkCosts.PHONE_HANDSHAKE_REQUEST_BYTES, LinkCosts.PHONE_HANDSHAKE_REPLY_BYTES
  };
  private static final int[] SERVER_HANDSHAKE_BYTES = {
    LinkCosts.SERVER_HANDSHAKE_REQUEST_BYTES,
    LinkCosts.SERVER_HANDSHAKE_REPLY_BYTES,
    LinkCosts.SERVER_HANDSHAKE_CONFIRMATION_BYTES
  };
  private static final double SHORT_RUN_MICROS = 300_000;

  private final long startMicros;
  private final double durationMicros;
  private final double latencyMicros;
  private final double bytesPerMicro;
  private final int[] handshakeBytes;
  private final int shortRunChunkCount;
  private final int roundTripChunkCount;
  private final Dialer dialer;
  private final Transmitter initiator;
  private final Transmitter responder;
  private final Deque<Frame> framesInFlight = new ArrayDeque<>();
  private final List<ConnectionEnd> openEnds = new ArrayList<>(2);

  /** Relative to {@link #startMicros}, which keeps rounding errors far below one byte. */
  private double nowMicros;

  /** First the last moment at which a sent byte still arrives, then the end of the window. */
  private double deadlineMicros;

  private boolean isDraining;
  private boolean isDialing = true;
  private int openInitiatorCount;
  private long radioBytes;
  private long controlBytes;
  private int repeatedBatchCount;
  private @Nullable List<Offer> firstOffersToInitiator;

  public RadioLink(LinkSettings settings, Station initiator, Station responder, Dialer dialer) {
    this.startMicros = settings.startMicros();
    this.durationMicros = (double) (settings.endMicros() - startMicros);
    this.latencyMicros = settings.roundTripMicros() / 2.0;
    this.bytesPerMicro = (double) settings.bytesPerSecond() / Micros.SECOND;
    this.handshakeBytes = settings.isServerVisit() ? SERVER_HANDSHAKE_BYTES : PHONE_HANDSHAKE_BYTES;
    this.shortRunChunkCount = Math.max(1, ChunkRuns.countChunks(SHORT_RUN_MICROS * bytesPerMicro));
    this.roundTripChunkCount = 1 + ChunkRuns.countChunks(2 * latencyMicros * bytesPerMicro);
    this.dialer = dialer;
    this.initiator = new Transmitter(this, initiator);
    this.responder = new Transmitter(this, responder);
    this.deadlineMicros = Math.max(0, durationMicros - latencyMicros);
  }

  /** Returns the first page of offers that reached the initiator, or an empty list. */
  public List<Offer> getFirstOffersToInitiator() {
    return requireNonNullElse(firstOffersToInitiator, List.of());
  }

  /** Runs the whole window. */
  public void runLink() {
    while (isAlive()) {
      runNextEvent();
    }
  }

  public boolean isAlive() {
    return isDialing || !openEnds.isEmpty();
  }

  /** Returns the scenario time of the event that {@link #runNextEvent} will run. */
  public double getNextEventMicros() {
    return (double) startMicros + (needsConnections() ? nowMicros : findNextEventMicros());
  }

  /** Runs the end of one transmission, one arrival, or the end of the window. */
  public void runNextEvent() {
    if (needsConnections()) {
      openConnections();
    } else {
      advanceMedium(findNextEventMicros());
      Frame arrived = framesInFlight.peek();
      if (arrived != null && arrived.arrivalMicros <= nowMicros) {
        deliverFrame(framesInFlight.removeFirst());
      } else if (nowMicros >= deadlineMicros) {
        passDeadline();
      }
    }
    startFrames();
  }

  /** Polls the responder's endpoints at {@code timeMicros}, which is before the next event. */
  public void wakeResponder(double timeMicros) {
    advanceMedium(
        Math.max(nowMicros, Math.min(timeMicros - (double) startMicros, findNextEventMicros())));
    for (ConnectionEnd end : openEnds) {
      if (end.transmitter == responder) {
        end.requestPoll();
      }
    }
    startFrames();
  }

  /** Returns every byte that was put on the medium. */
  public long getRadioBytes() {
    return radioBytes;
  }

  /** Returns the bytes that were not chunks, manifests, payments or new receipt batches. */
  public long getControlBytes() {
    return controlBytes;
  }

  /** Returns the number of receipt batches that crossed to a node that already listed them. */
  public int getRepeatedBatchCount() {
    return repeatedBatchCount;
  }

  private boolean needsConnections() {
    return isDialing && openInitiatorCount == 0;
  }

  private void openConnections() {
    advanceClock(initiator);
    List<Endpoint> endpoints = isDraining ? List.of() : dialer.openConnections();
    isDialing = !endpoints.isEmpty();
    for (Endpoint endpoint : endpoints) {
      ConnectionEnd end = new ConnectionEnd(this, initiator, responder, endpoint);
      openEnds.add(end);
      openEnds.add(end.peer);
      openInitiatorCount++;
      end.queueHandshake(Frame.forHandshake(end, 0, handshakeBytes[0]));
    }
  }

  private void startFrames() {
    initiator.startNextFrame();
    responder.startNextFrame();
  }

  private double getSharedBytesPerMicro() {
    return initiator.isBusy() && responder.isBusy() ? bytesPerMicro / 2 : bytesPerMicro;
  }

  private double findNextEventMicros() {
    double remainingBytes = Math.min(initiator.getRemainingBytes(), responder.getRemainingBytes());
    double next = Math.min(deadlineMicros, nowMicros + remainingBytes / getSharedBytesPerMicro());
    Frame first = framesInFlight.peek();
    return first == null ? next : Math.min(next, first.arrivalMicros);
  }

  private void advanceMedium(double timeMicros) {
    double sentBytes = (timeMicros - nowMicros) * getSharedBytesPerMicro();
    // The second bound guarantees progress where a frame takes less than a rounding error.
    double remainingBytes = Math.min(initiator.getRemainingBytes(), responder.getRemainingBytes());
    if (nowMicros + remainingBytes / getSharedBytesPerMicro() <= timeMicros) {
      sentBytes = remainingBytes;
    }
    nowMicros = timeMicros;
    launchFrame(initiator.sendBytes(sentBytes));
    launchFrame(responder.sendBytes(sentBytes));
  }

  private void launchFrame(@Nullable Frame frame) {
    if (frame != null && !isDraining) {
      frame.arrivalMicros = nowMicros + latencyMicros;
      framesInFlight.add(frame);
    }
  }

  private void passDeadline() {
    if (isDraining) {
      isDialing = false;
      while (!openEnds.isEmpty()) {
        closeEnd(openEnds.get(0));
      }
      return;
    }
    launchFrame(initiator.copySentChunks());
    launchFrame(responder.copySentChunks());
    isDraining = true;
    deadlineMicros = Math.min(durationMicros, nowMicros + latencyMicros);
    for (Frame frame : framesInFlight) {
      frame.arrivalMicros = Math.min(frame.arrivalMicros, deadlineMicros);
    }
  }

  private void deliverFrame(Frame frame) {
    ConnectionEnd receiver = frame.sender.peer;
    if (receiver.isClosed) {
      return;
    }
    advanceClock(receiver.transmitter);
    if (frame.message != null) {
      deliverMessage(receiver, frame.message, frame.sizeBytes);
    } else if (frame.handshakeStep != Frame.NOT_HANDSHAKE) {
      continueHandshake(receiver, frame.handshakeStep + 1);
    } else {
      closeEnd(receiver);
    }
  }

  private void deliverMessage(ConnectionEnd receiver, Message message, long sizeBytes) {
    if (firstOffersToInitiator == null
        && receiver.transmitter == initiator
        && message instanceof Message.Offers page) {
      firstOffersToInitiator = page.offers();
    }
    int oldBatchCount = countReceivedBatches(receiver);
    try {
      receiver.receiveMessage(message);
    } catch (ProtocolViolationException e) {
      closeEnd(receiver);
    }
    if (countReceivedBatches(receiver) > oldBatchCount) {
      controlBytes -= sizeBytes;
    } else if (message instanceof Message.Batch) {
      repeatedBatchCount++;
    }
  }

  private static int countReceivedBatches(ConnectionEnd end) {
    return end.endpoint instanceof Meeting meeting
        ? meeting.getStatistics().getReceivedBatchCount()
        : 0;
  }

  /** An end may send messages once it has sent or received the last handshake frame. */
  private void continueHandshake(ConnectionEnd end, int nextStep) {
    if (nextStep < handshakeBytes.length) {
      end.queueHandshake(Frame.forHandshake(end, nextStep, handshakeBytes[nextStep]));
    }
    if (nextStep >= handshakeBytes.length - 1) {
      if (end.transmitter == responder) {
        end.endpoint = dialer.acceptConnection();
      }
      end.markEstablished();
    }
  }

  void closeEnd(ConnectionEnd end) {
    end.isClosed = true;
    openEnds.remove(end);
    openInitiatorCount -= end.transmitter == initiator ? 1 : 0;
    end.transmitter.abortFrame(end);
    launchFrame(Frame.forClose(end));
    if (end.endpoint != null) {
      advanceClock(end.transmitter);
      end.transmitter.station.closeEndpoint(end.endpoint);
    }
  }

  void recordSentBytes(Frame frame, long sizeBytes) {
    radioBytes += sizeBytes;
    if (!(frame.message instanceof Message.Chunks || frame.message instanceof Message.Manifest)) {
      controlBytes += sizeBytes;
    }
  }

  void advanceClock(Transmitter transmitter) {
    transmitter.station.getClock().advanceTo(startMicros + (long) nowMicros);
  }

  double getNowMicros() {
    return nowMicros;
  }

  /** A long run ends just after the window does. */
  int getMaxChunkCount(boolean isShortRun) {
    return isShortRun
        ? shortRunChunkCount
        : 1 + ChunkRuns.countChunks(Math.min(1e12, (durationMicros - nowMicros) * bytesPerMicro));
  }

  int getRoundTripChunkCount() {
    return roundTripChunkCount;
  }
}
