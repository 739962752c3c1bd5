package dev.wayline.core.queue;

import com.google.common.collect.Lists;
import dev.wayline.core.objectstore.Envelope;
import dev.wayline.core.objectstore.RootId;
import dev.wayline.core.port.Layout;
import dev.wayline.core.proto.Command;
import dev.wayline.core.proto.Command.OpenMode;
import dev.wayline.core.proto.Entry;
import dev.wayline.core.proto.NewRun;
import dev.wayline.core.proto.NewRuns;
import dev.wayline.core.proto.Reply;
import dev.wayline.core.proto.RootRef;
import dev.wayline.core.queue.RunAppender.LocatedRun;
import dev.wayline.core.runtime.Call;
import dev.wayline.core.runtime.EntryId;
import dev.wayline.core.runtime.Outcomes;
import dev.wayline.core.runtime.Root;
import java.util.ArrayList;
import java.util.List;

/**
 * Adds messages to a partition exactly once: a client's by its request record, and another
 * partition's follow-ups by a high-water mark that never expires.
 */
final class Intake {
  private final Partition partition;
  private final Root root;
  private final RunAppender appender;
  private final ItemStager stager;
  private final Runnable onTasksAdded;

  /** The new messages of one call. {@code relayMark} is the mark that they were selected under. */
  record Arrival(Call call, List<NewRun> runs, long relayMark, List<LocatedRun> stagedRuns) {}

  Intake(Partition partition, RunAppender appender, Runnable onTasksAdded) {
    this.partition = partition;
    this.root = partition.root;
    this.appender = appender;
    this.stager = new ItemStager(partition, this::onStaged);
    this.onTasksAdded = onTasksAdded;
  }

  void acceptRuns(Call call) {
    long relayMark = getRelayMark(call);
    List<NewRun> runs = selectNewRuns(call, relayMark);
    if (!runs.isEmpty() && partition.getQueue().getDeleted()) {
      recreateQueue(call);
    } else if (!runs.isEmpty() && root.getStorage().config().layout() == Layout.OBJECTS) {
      stager.addArrival(new Arrival(call, runs, relayMark, new ArrayList<>(runs.size())));
    } else {
      publishRuns(call, Lists.transform(runs, run -> new LocatedRun(run, null, 0)));
    }
  }

  private List<NewRun> selectNewRuns(Call call, long relayMark) {
    if (call.getCommand().hasEnqueue()) {
      return root.hasRecord(call) ? List.of() : call.getCommand().getEnqueue().getRunsList();
    }
    List<NewRun> runs = new ArrayList<>();
    for (Command.Relay.Part part : call.getCommand().getRelay().getPartsList()) {
      if (part.getNumber() > relayMark) {
        runs.addAll(Envelope.parseVerified(part.getRuns(), NewRuns.parser()).getRunsList());
      }
    }
    return runs;
  }

  private void recreateQueue(Call call) {
    Command.Builder command =
        QueueDirectory.newCommand(partition.getQueue().getName()).setOpenQueue(OpenMode.RECREATE);
    partition.sender.sendCommand(
        RootId.CATALOG,
        command,
        root.guardCallback(
            reply -> {
              if (reply.hasFailure()) {
                call.sendFailure(reply.getFailure());
              } else if (call.isLive()) {
                partition.updateQueue(reply.getQueues(0));
                acceptRuns(call);
              }
            }));
  }

  private void onStaged(Arrival arrival) {
    Call call = arrival.call;
    if (!call.isLive()) {
      return;
    }
    if (arrival.stagedRuns.isEmpty()
        || arrival.relayMark != getRelayMark(call)
        || partition.getQueue().getDeleted()) {
      acceptRuns(call);
    } else {
      publishRuns(call, arrival.stagedRuns);
    }
  }

  private void publishRuns(Call call, List<LocatedRun> runs) {
    if (call.getCommand().hasEnqueue()) {
      root.applyOnce(
          call,
          () -> Outcomes.createAcceptance(appendRuns(runs)),
          outcome -> root.confirmReply(call, Outcomes.createNumberReply(outcome.getValues(0))));
      return;
    }
    if (!runs.isEmpty()) {
      Command.Relay relay = call.getCommand().getRelay();
      partition.table.putEntry(
          getMarkId(relay)
              .newEntry()
              .setRelayMark(relay.getPartsList().getLast().getNumber())
              .build());
      appendRuns(runs);
    }
    root.confirmReply(call, Reply.getDefaultInstance());
  }

  /** Returns the sequence number of the first message. */
  private long appendRuns(List<LocatedRun> runs) {
    long firstSequence = appender.getNextSequence();
    for (LocatedRun located : runs) {
      appender.appendRun(located);
      if (located.run().getHasTasks()) {
        onTasksAdded.run();
      }
    }
    return firstSequence;
  }

  private long getRelayMark(Call call) {
    Command command = call.getCommand();
    Entry mark =
        command.hasRelay() ? partition.table.getEntry(getMarkId(command.getRelay())) : null;
    return mark == null ? 0 : mark.getRelayMark();
  }

  private static EntryId getMarkId(Command.Relay relay) {
    RootRef source = relay.getSource();
    return new EntryId(
        Entry.RELAY_MARK_FIELD_NUMBER, source.getHigh(), source.getLow() + source.getIndex());
  }
}
