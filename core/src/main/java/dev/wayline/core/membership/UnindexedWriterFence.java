package dev.wayline.core.membership;

import com.google.protobuf.ByteString;
import dev.wayline.core.async.Backoff;
import dev.wayline.core.async.Priority;
import dev.wayline.core.objectstore.FeatureLevel;
import dev.wayline.core.objectstore.ObjectNames;
import dev.wayline.core.objectstore.Storage;
import dev.wayline.core.port.ObjectStore.Failed;
import dev.wayline.core.port.ObjectStore.Found;
import dev.wayline.core.port.ObjectStore.IfAbsent;
import dev.wayline.core.port.ObjectStore.IfMatch;
import dev.wayline.core.port.ObjectStore.Precondition;
import dev.wayline.core.port.ObjectStore.Written;
import dev.wayline.core.proto.Members.Member;
import java.util.Set;
import java.util.TreeSet;

/**
 * Keeps a silent server of release 0.2.0 from acknowledging anything once feature level 2 is
 * agreed. It indexes no names, and a new key has no root whose level would stop it.
 *
 * <p>A server that resumes holds its replies until it has extended its witness, which it cannot do
 * with an unreadable one. The marker of a recovery would make it raise the bucket's alarm.
 */
final class UnindexedWriterFence {
  private static final ByteString UNREADABLE_WITNESS = ByteString.copyFromUtf8("fenced");

  private final Storage storage;
  private final Set<Long> processIds = new TreeSet<>();

  UnindexedWriterFence(Storage storage) {
    this.storage = storage;
  }

  void onMemberAbandoned(Member member) {
    if (member.getMaxFeatureLevel() < FeatureLevel.RELEASE_0_3) {
      processIds.add(member.getProcessId());
    }
  }

  /** Below level 2, such a server may still join again. */
  void onFeatureLevelAgreed(int level) {
    if (level >= FeatureLevel.RELEASE_0_3) {
      processIds.forEach(this::replaceWitnesses);
      processIds.clear();
    }
  }

  private void replaceWitnesses(long processId) {
    for (int index = 0; index < storage.store().getEndpointCount(); index++) {
      readWitness(ObjectNames.getWitnessName(index, processId), 0);
    }
  }

  private void readWitness(String name, int failureCount) {
    storage
        .store()
        .getObject(
            name,
            Priority.URGENT,
            (result, _) -> {
              if (result instanceof Failed) {
                return false;
              }
              if (!(result instanceof Found found)) {
                writeWitness(name, new IfAbsent(), failureCount);
              } else if (!found.body().equals(UNREADABLE_WITNESS)) {
                writeWitness(name, new IfMatch(found.tag()), failureCount);
              }
              return true;
            });
  }

  private void writeWitness(String name, Precondition precondition, int failureCount) {
    storage
        .store()
        .putObject(
            name,
            UNREADABLE_WITNESS,
            precondition,
            Priority.URGENT,
            (result, _) -> {
              if (!(result instanceof Written)) {
                Backoff.scheduleRetry(
                    storage.loop(), failureCount + 1, () -> readWitness(name, failureCount + 1));
              }
              return true;
            });
  }
}
