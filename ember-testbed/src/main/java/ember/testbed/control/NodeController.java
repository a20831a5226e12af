package ember.testbed.control;

import static java.util.Objects.requireNonNull;

import ember.simulator.scenario.Micros;
import ember.simulator.scenario.ProcessStatus;
import ember.testbed.history.EventRecord;
import ember.testbed.node.StartCommand;
import ember.testbed.node.StartReply;
import ember.testbed.process.NodeProcess;
import ember.testbed.radio.Observation;
import ember.testbed.timeline.Event;
import ember.testbed.timeline.Event.FaultEvent;
import ember.testbed.timeline.Event.FinishEvent;
import ember.testbed.timeline.Event.MeetingEvent;
import ember.testbed.timeline.NodeState;
import ember.testbed.timeline.TimelineBuilder;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.jspecify.annotations.Nullable;

/**
 * Applies one node's events to its process, and records what they show. The scheduler calls it for
 * one event at a time, except for the server's overlapping visits.
 */
public abstract sealed class NodeController permits PhoneController, ServerController {
  final int node;
  final RunContext context;
  NodeState state;

  /** Links that a fault is about to interrupt, or that a paused process still has open. */
  private final List<LocalParticipant> interruptedLinks = new CopyOnWriteArrayList<>();

  private @Nullable NodeProcess process;
  private int radioPort;

  NodeController(int node, RunContext context) {
    this.node = node;
    this.context = context;
    state = TimelineBuilder.getInitialState(context.scenario(), node);
  }

  /** Returns the command that starts the node on its present directory. */
  abstract StartCommand.Builder buildStartCommand();

  /** Changes the directory as a fault demands, and returns whether that replaced the disk. */
  boolean applyDiskFault(FaultEvent event) throws IOException {
    return false;
  }

  /** Tells the running process its clock offset. */
  void updateClock(long timeMicros) throws IOException {}

  /** Adds what the directory holds now. */
  void observeDisk(EventRecord.Builder record, boolean verifiesContent) throws IOException {}

  /** Called after each step of a window, before the peer sees anything of it. */
  void observeStep(int eventIndex, long timeMicros, Observation observation) throws IOException {}

  /** Called with no process running, before the first visit of the healing phase. */
  void prepareHealing(boolean isReplay) throws IOException {}

  /** Connects the shaper to the node's process. */
  public final LocalParticipant openLink(int eventIndex, MeetingEvent meeting) throws IOException {
    NodeProcess running = getProcess(meeting.timeMicros());
    return new LocalParticipant(this, running, radioPort, eventIndex, meeting);
  }

  final void keepLinkOpen(LocalParticipant link) {
    interruptedLinks.add(link);
  }

  public final void applyFault(int eventIndex, FaultEvent event) throws IOException {
    EventRecord.Builder record = createRecord(eventIndex, event.timeMicros());
    if (event.fault().action().killsProcess()) {
      stopProcess(record);
    }
    record.setIsDiskReplaced(applyDiskFault(event));
    state = event.stateAfter();
    if (state.status() == ProcessStatus.PAUSED) {
      getProcess(event.timeMicros()).pause();
    } else if (state.isRunning()) {
      getProcess(event.timeMicros()).resume();
      for (LocalParticipant link : interruptedLinks) {
        link.sendLastStep(event.timeMicros());
      }
      interruptedLinks.clear();
      updateClock(event.timeMicros());
    }
    observeDisk(record, false);
    context.history().appendRecord(record.build());
  }

  public final void finishScenario(int eventIndex, FinishEvent event) throws IOException {
    EventRecord.Builder record = createRecord(eventIndex, event.timeMicros());
    stopProcess(record);
    observeDisk(record, true);
    if (event.joinsHealing()) {
      prepareHealing(false);
    }
    context.history().appendRecord(record.build());
  }

  /** Restores what an earlier runner knew after it wrote {@code record} for {@code event}. */
  public void replayRecord(Event event, EventRecord record) throws IOException {
    if (event instanceof FaultEvent fault) {
      state = fault.stateAfter();
    } else if (event instanceof FinishEvent finish && finish.joinsHealing()) {
      prepareHealing(true);
    }
  }

  final EventRecord.Builder createRecord(int eventIndex, long timeMicros) {
    return EventRecord.newBuilder()
        .setEventIndex(eventIndex)
        .setNodeIndex(node)
        .setTimeMicros(timeMicros);
  }

  /** Returns the node's process, which it starts if there is none. */
  final synchronized NodeProcess getProcess(long timeMicros) throws IOException {
    if (process == null) {
      startProcess(buildStartCommand(), timeMicros);
    }
    return requireNonNull(process);
  }

  final StartReply startProcess(StartCommand.Builder command, long timeMicros) throws IOException {
    command
        .setStartEpochMillis(context.startEpochMillis())
        .setTimeMillis(timeMicros / Micros.MILLISECOND);
    process = context.launcher().launchNode(node);
    StartReply reply = process.runCommand(command.build(), StartReply.parser());
    radioPort = reply.getRadioPort();
    return reply;
  }

  private void stopProcess(EventRecord.Builder record) throws IOException {
    if (process != null) {
      record.setUsage(process.measureUsage().toBuilder().setIsHostile(state.isHostile()));
      process.kill();
      process = null;
    }
    for (LocalParticipant link : interruptedLinks) {
      link.closeSocket();
    }
    interruptedLinks.clear();
  }
}
