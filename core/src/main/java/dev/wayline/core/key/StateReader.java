package dev.wayline.core.key;

import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.SetMultimap;
import dev.wayline.api.Limits;
import dev.wayline.api.v1.FailureCode;
import dev.wayline.api.v1.ListStateVersionsResponse;
import dev.wayline.core.objectstore.Digests;
import dev.wayline.core.proto.Command;
import dev.wayline.core.proto.Entry;
import dev.wayline.core.proto.Reply;
import dev.wayline.core.proto.StateValue;
import dev.wayline.core.runtime.CallView;
import dev.wayline.core.runtime.Effects;
import dev.wayline.core.runtime.Outcomes;
import dev.wayline.core.runtime.RootView;
import dev.wayline.core.table.RowKey;
import java.util.List;
import java.util.function.BiConsumer;

/** Answers the reads of one root's states, and holds those that wait for a newer version. */
final class StateReader {
  private static final long POLICY_POLL_MILLIS = 20;
  private static final long MAX_POLICY_WAIT_MILLIS = 2000;

  private final RootView root;
  private final Effects effects;
  private final KeyWriter writer;
  private final SetMultimap<RowKey, CallView> waitersByKey = LinkedHashMultimap.create();

  StateReader(RootView root, KeyWriter writer) {
    this.root = root;
    this.effects = root.getEffects();
    this.writer = writer;
  }

  /** For a read of a {@code version}, the key's history must be loaded. */
  void readState(KeyRow key, CallView call) {
    Command.ReadState read = call.getCommand().getGetState();
    if (read.hasVersion()) {
      readVersion(key, call, read.getVersion());
    } else if (!read.hasAfterVersion() || isModified(key, call)) {
      KeyReplies.confirmRead(root, key, call);
    } else if (KeyRules.isLostVersion(
        key.getState(), read.getAfterVersion(), root.getNumberFloor())) {
      confirmLostVersion(key, call, read.getAfterVersion());
    } else if (call.getRemainingWaitMillis() > 0) {
      awaitChange(key.getRowKey(), call);
    } else {
      confirmFailure(
          call, FailureCode.NOT_MODIFIED, "has no state after version", read.getAfterVersion());
    }
  }

  void listVersions(KeyRow key, CallView call) {
    List<Entry> entries = writer.listVersions(key);
    if (entries == null) {
      awaitPolicies(key.getRowKey(), call, this::listVersions);
      return;
    }
    ListStateVersionsResponse.Builder versions = ListStateVersionsResponse.newBuilder();
    for (Entry entry : entries.reversed()) {
      StateValue value = entry.getKey().getValue();
      versions
          .addVersionsBuilder()
          .setVersion(entry.getKey().getVersion())
          .setSize(value.getSize())
          .setSha256(Digests.formatHex(value.getSha256()));
    }
    effects.confirmReply(call, Reply.newBuilder().setStateVersions(versions).build());
  }

  /** Answers the key's waiters in the commit of its new version. */
  void onVersionChanged(KeyRow key) {
    for (CallView call : List.copyOf(waitersByKey.get(key.getRowKey()))) {
      if (isModified(key, call)) {
        waitersByKey.remove(key.getRowKey(), call);
        KeyReplies.confirmRead(root, key, call);
      }
    }
  }

  private void readVersion(KeyRow key, CallView call, long version) {
    List<Entry> entries = writer.listVersions(key);
    if (entries == null) {
      awaitPolicies(key.getRowKey(), call, this::readState);
      return;
    }
    for (Entry entry : entries) {
      if (entry.getKey().getVersion() == version) {
        KeyReplies.confirmWithValue(root, entry, call, Reply.newBuilder());
        return;
      }
    }
    confirmFailure(call, FailureCode.NOT_FOUND, "has no stored version", version);
  }

  /** The reader's state is not the key's, but clients reject a state that is not newer. */
  private void confirmLostVersion(KeyRow key, CallView call, long version) {
    if (key.getState().hasValue()) {
      confirmFailure(
          call,
          FailureCode.VERSION_MISMATCH,
          "must be read again without after_version, because a restore or recovery has lost version",
          version);
    } else {
      KeyReplies.confirmRead(root, key, call);
    }
  }

  private void awaitPolicies(RowKey rowKey, CallView call, BiConsumer<KeyRow, CallView> retry) {
    if (!call.isLive()
        || call.getMillisUntil(root.getMonotonicMillis()) >= MAX_POLICY_WAIT_MILLIS) {
      effects.sendFailure(
          call,
          FailureCode.UNAVAILABLE,
          "needs the key policies, which its owner has not confirmed yet");
      return;
    }
    String name = call.getCommand().getKey();
    effects.scheduleTask(
        POLICY_POLL_MILLIS,
        () ->
            KeyRow.loadWithHistory(
                root,
                rowKey,
                name,
                key -> retry.accept(key, call),
                effects.createFailureHandler(call)));
  }

  private void awaitChange(RowKey rowKey, CallView call) {
    if (waitersByKey.get(rowKey).size() >= Limits.MAX_WAITER_COUNT) {
      effects.sendFailure(
          call,
          FailureCode.OVERLOADED,
          "exceeds the limit of " + Limits.MAX_WAITER_COUNT + " waiters");
      return;
    }
    effects.checkFreshness(call);
    waitersByKey.put(rowKey, call);
    effects.awaitWaitEnd(call, () -> endWait(rowKey, call));
  }

  private void endWait(RowKey rowKey, CallView call) {
    waitersByKey.remove(rowKey, call);
    if (call.isLive()) {
      String name = call.getCommand().getKey();
      KeyRow.loadRow(
          root, rowKey, name, key -> readState(key, call), effects.createFailureHandler(call));
    }
  }

  private void confirmFailure(CallView call, FailureCode code, String predicate, long version) {
    String message =
        "The %s %s %s".formatted(call.describeSubject(), predicate, Long.toUnsignedString(version));
    effects.confirmReply(call, Outcomes.createFailureReply(code, message));
  }

  private static boolean isModified(KeyRow key, CallView call) {
    return KeyRules.isModifiedAfter(
        key.getState(), call.getCommand().getGetState().getAfterVersion());
  }
}
