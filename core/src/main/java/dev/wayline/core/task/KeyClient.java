package dev.wayline.core.task;

import static java.util.Objects.requireNonNull;

import dev.wayline.api.v1.Failure;
import dev.wayline.api.v1.State;
import dev.wayline.core.index.NameLog;
import dev.wayline.core.key.KeyReplies;
import dev.wayline.core.key.KeyRow;
import dev.wayline.core.objectstore.Digests;
import dev.wayline.core.objectstore.Digests.Digest;
import dev.wayline.core.objectstore.Payloads;
import dev.wayline.core.objectstore.RootId;
import dev.wayline.core.proto.Command;
import dev.wayline.core.proto.Command.Holder;
import dev.wayline.core.proto.Reply;
import dev.wayline.core.proto.RootRef;
import dev.wayline.core.proto.TaskId;
import dev.wayline.core.proto.TaskResult;
import dev.wayline.core.runtime.CommandSender;
import dev.wayline.core.runtime.Root;
import dev.wayline.core.table.RowKey;
import dev.wayline.core.task.TaskRules.KeyAnswer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Lets the partitions of one root reach their tasks' keys, in that root or in any other. */
public final class KeyClient {
  private static final int ACQUIRE_TIMEOUT_MILLIS = 4000;

  private final Root root;

  private final CommandSender sender;
  private final TaskKeys localKeys;
  private final NameLog nameLog;

  /**
   * A key's reply.
   *
   * @param endMillis the monotonic time until which a reported lease is valid
   * @param localKey set if the reply came from this root, without a commit and without the state
   */
  public record KeyReply(Reply reply, long endMillis, @Nullable RowKey localKey) {
    /** Accompanies a plain message. */
    public static final KeyReply NO_KEY = new KeyReply(Reply.getDefaultInstance(), 0, null);
  }

  public KeyClient(Root root, CommandSender sender, TaskKeys localKeys, NameLog nameLog) {
    this.root = root;

    this.sender = sender;
    this.localKeys = localKeys;
    this.nameLog = nameLog;
  }

  /** Acquires a key. The callback runs at once for a key of this root that is in memory. */
  public void acquireKey(String name, Command.AcquireTask request, Consumer<KeyReply> callback) {
    RowKey rowKey = findLocalKey(name);
    if (rowKey == null) {
      acquireRemoteKey(name, request, callback);
      return;
    }
    KeyRow.loadRow(
        root,
        rowKey,
        name,
        key -> {
          boolean isGranted =
              localKeys.acquireKey(key, TaskResult.getDefaultInstance(), request)
                  == KeyAnswer.GRANT;
          Reply reply =
              isGranted
                  ? Reply.newBuilder().setToken(key.getState().getToken()).build()
                  : TaskKeys.describeRefusal(key);
          callback.accept(new KeyReply(reply, isGranted ? key.reportValidity() : 0, rowKey));
        },
        failure ->
            callback.accept(
                new KeyReply(Reply.newBuilder().setFailure(failure).build(), 0, rowKey)));
  }

  /** Starts to read a key of this root, so that its task can be claimed in the next commit. */
  public void prefetchKey(String name) {
    var _ = tryLoadLocalKey(name, () -> {});
  }

  /**
   * Reads the row and the state of a key into the caches, and then runs {@code onDone}, also after
   * a failure. Returns false if the key is in another root.
   */
  public boolean tryLoadLocalKey(String name, Runnable onDone) {
    RowKey rowKey = findLocalKey(name);
    if (rowKey == null) {
      return false;
    }
    KeyRow.loadRow(
        root,
        rowKey,
        name,
        key -> root.readPayload(key.getEntry().getPayload(), _ -> onDone.run(), _ -> onDone.run()),
        _ -> onDone.run());
    return true;
  }

  /** Returns whether a lease of this root has ended since it was reported. */
  public boolean hasEnded(KeyReply grant) {
    return grant.localKey != null && findHeldKey(grant) == null;
  }

  /** Reports the state that belongs to a grant, or null if the key has none. */
  public void readState(
      KeyReply grant, Consumer<@Nullable State> onState, Consumer<Failure> onFailure) {
    if (grant.localKey == null) {
      onState.accept(grant.reply.hasState() ? grant.reply.getState() : null);
    } else {
      KeyReplies.readGrantedState(
          root, requireNonNull(findHeldKey(grant)).getEntry(), onState, onFailure);
    }
  }

  /** Returns the size of the data that {@link #readState} returns. */
  public int getStateBytes(KeyReply grant) {
    return grant.localKey == null
        ? grant.reply.getState().getData().size()
        : Payloads.getSize(requireNonNull(findHeldKey(grant)).getEntry().getPayload());
  }

  /** Ends a lease that will not be claimed. If that fails, {@link ClaimVerifier} ends it. */
  public void abandonKey(String name, TaskId task, KeyReply grant) {
    KeyRow localKey = findHeldKey(grant);
    if (localKey != null) {
      root.getScope().runTask(() -> localKeys.cancelLease(localKey));
    } else if (grant.localKey == null && grant.reply.getToken() != 0) {
      Holder.Builder holder = Holder.newBuilder().setToken(grant.reply.getToken()).setTask(task);
      sender.sendCommand(
          sender.getKeyRoot(name),
          Command.newBuilder().setKey(name).setAbandonTask(holder),
          _ -> {});
    }
  }

  /** Sends a command to a key's owner. The callback runs even if the root has been closed. */
  public void queryKey(String name, Command.Builder command, Consumer<KeyReply> callback) {
    long sentMillis = root.getMonotonicMillis();
    sender.sendCommand(
        sender.getKeyRoot(name),
        command.setKey(name),
        reply -> callback.accept(new KeyReply(reply, sentMillis + reply.getValidForMs(), null)));
  }

  private void acquireRemoteKey(
      String name, Command.AcquireTask request, Consumer<KeyReply> callback) {
    boolean isLogged = nameLog.startAcquisition();
    queryKey(
        name,
        Command.newBuilder()
            .setAcquireTask(isLogged ? request.toBuilder().setHasNameLog(true).build() : request)
            .setTimeoutMs(ACQUIRE_TIMEOUT_MILLIS),
        grant -> {
          nameLog.finishAcquisition(name, isLogged, grant.reply());
          callback.accept(grant);
        });
  }

  private @Nullable KeyRow findHeldKey(KeyReply grant) {
    KeyRow key = grant.localKey == null ? null : KeyRow.findResident(root, grant.localKey);
    return key != null
            && key.getState().hasLease()
            && key.getState().getToken() == grant.reply.getToken()
        ? key
        : null;
  }

  private @Nullable RowKey findLocalKey(String name) {
    if (root.getId().kind() != RootRef.Kind.SHARD) {
      return null;
    }
    Digest digest = Digests.hashText(name);
    return RootId.forKey(root.getFormat(), digest).equals(root.getId())
        ? KeyRow.toRowKey(digest)
        : null;
  }
}
