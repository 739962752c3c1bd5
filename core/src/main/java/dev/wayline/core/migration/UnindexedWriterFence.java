package dev.wayline.core.migration;

import com.google.protobuf.ByteString;
import dev.wayline.core.async.Backoff;
import dev.wayline.core.async.Pipeline;
import dev.wayline.core.async.Priority;
import dev.wayline.core.objectstore.ObjectNames;
import dev.wayline.core.objectstore.Storage;
import dev.wayline.core.port.ObjectStore.Failed;
import dev.wayline.core.port.ObjectStore.Found;
import dev.wayline.core.port.ObjectStore.IfAbsent;
import dev.wayline.core.port.ObjectStore.IfMatch;
import dev.wayline.core.port.ObjectStore.Precondition;
import dev.wayline.core.port.ObjectStore.Written;
import dev.wayline.core.proto.Members.Member;
import java.util.ArrayList;
import java.util.List;

/**
 * Keeps a silent server of release 0.2.0 from acknowledging anything after the migration. It
 * indexes no names, and a new key has no root whose level would stop it.
 *
 * <p>A server that resumes holds its replies until it has extended its rollback marker, which it
 * cannot do with an unreadable one. The marker of a recovery would make it raise the bucket's
 * alarm.
 */
record UnindexedWriterFence(Storage storage) {
  private static final int CONCURRENCY = 64;
  private static final ByteString UNREADABLE_ROLLBACK_MARKER = ByteString.copyFromUtf8("fenced");

  void fenceServers(Iterable<Member> members, Runnable onFenced) {
    List<String> names = new ArrayList<>();
    for (Member member : members) {
      for (int index = 0; index < storage.store().getEndpointCount(); index++) {
        names.add(ObjectNames.getRollbackMarkerName(index, member.getProcessId()));
      }
    }
    Pipeline.runSteps(
        names, CONCURRENCY, (name, onDone) -> readRollbackMarker(name, 0, onDone), onFenced);
  }

  private void readRollbackMarker(String name, int failureCount, Runnable onDone) {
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
                writeRollbackMarker(name, new IfAbsent(), failureCount, onDone);
              } else if (!found.body().equals(UNREADABLE_ROLLBACK_MARKER)) {
                writeRollbackMarker(name, new IfMatch(found.tag()), failureCount, onDone);
              } else {
                onDone.run();
              }
              return true;
            });
  }

  private void writeRollbackMarker(
      String name, Precondition precondition, int failureCount, Runnable onDone) {
    storage
        .store()
        .putObject(
            name,
            UNREADABLE_ROLLBACK_MARKER,
            precondition,
            Priority.URGENT,
            (result, _) -> {
              if (result instanceof Written) {
                onDone.run();
              } else {
                Backoff.scheduleRetry(
                    storage.loop(),
                    failureCount + 1,
                    () -> readRollbackMarker(name, failureCount + 1, onDone));
              }
              return true;
            });
  }
}
