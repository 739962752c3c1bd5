package dev.wayline.core.index;

import com.google.common.collect.Iterables;
import com.google.protobuf.ByteString;
import dev.wayline.core.lane.RunDeletions;
import dev.wayline.core.lane.Runs;
import dev.wayline.core.objectstore.Envelope;
import dev.wayline.core.proto.Entry;
import dev.wayline.core.proto.FollowUps;
import dev.wayline.core.proto.NewRun;
import dev.wayline.core.proto.NewRuns;
import java.util.function.Consumer;

/** Finds the keys of the tasks that a row holds, as pure functions. */
final class TaskKeyRules {
  private TaskKeyRules() {}

  /** Returns the key that all tasks of {@code entry} have, or else the empty string. */
  static String getCommonKey(Entry entry) {
    return entry.hasRun() ? entry.getRun().getCommonKey() : entry.getMessage().getKey();
  }

  /** Returns whether the payload of {@code entry} can have keys that the entry lacks. */
  static boolean needsPayload(Entry entry) {
    return switch (entry.getValueCase()) {
      case RUN -> entry.getRun().getCommonKey().isEmpty();
      case OUTGOING, TASK_RESULT, GROUP -> true;
      default -> false;
    };
  }

  /** Visits the keys in the {@code payload} of an entry for which {@link #needsPayload} holds. */
  static void visitKeys(Entry entry, ByteString payload, Consumer<String> visitor) {
    if (RunDeletions.hasDeletedMessages(entry)) {
      Entry compacted = RunDeletions.compactRun(entry, payload);
      visitKeys(compacted, compacted.getPayload().getData(), visitor);
    } else if (entry.hasRun()) {
      Runs.Reader reader = new Runs.Reader(payload, entry.getRun().getOffset());
      visitMessages(reader, entry.getRun().getRemainingCount(), visitor);
    } else if (entry.hasOutgoing()) {
      visitRuns(payload, visitor);
    } else {
      FollowUps followUps = Envelope.parseVerified(payload, FollowUps.parser());
      Iterables.concat(
              followUps.getBatchesList(),
              followUps.getFailureBatchesList(),
              followUps.getCancelBatchesList())
          .forEach(batch -> visitRuns(batch.getRuns(), visitor));
    }
  }

  private static void visitRuns(ByteString runs, Consumer<String> visitor) {
    for (NewRun run : Envelope.parseVerified(runs, NewRuns.parser()).getRunsList()) {
      visitMessages(new Runs.Reader(run.getData(), 0), run.getMessageCount(), visitor);
    }
  }

  private static void visitMessages(Runs.Reader reader, int count, Consumer<String> visitor) {
    for (int index = 0; index < count; index++) {
      visitor.accept(reader.readMessage().key());
    }
  }
}
