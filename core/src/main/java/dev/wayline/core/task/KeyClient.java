package dev.wayline.core.task;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import dev.wayline.api.v1.Failure;
import dev.wayline.api.v1.State;
import dev.wayline.core.index.NameLog;
import dev.wayline.core.key.KeyReplies;
import dev.wayline.core.key.KeyRow;
import dev.wayline.core.metrics.Counters.Counter;
import dev.wayline.core.objectstore.Digests;
import dev.wayline.core.objectstore.Digests.Digest;
import dev.wayline.core.objectstore.KeyRanges;
import dev.wayline.core.objectstore.Payloads;
import dev.wayline.core.proto.Command;
import dev.wayline.core.proto.Command.Holder;
import dev.wayline.core.proto.Reply;
import dev.wayline.core.proto.RootRef;
import dev.wayline.core.proto.TaskId;
import dev.wayline.core.proto.TaskResult;
import dev.wayline.core.runtime.CommandSender;
import dev.wayline.core.runtime.Root;
import dev.wayline.core.table.RowKey;
import dev.wayline.core.table.RowKind;
import dev.wayline.core.task.TaskRules.KeyAnswer;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Carries the messages of one root's partitions to their tasks' keys. A key of the same root gets
 * an acquisition before the next commit, which then has both the lease and its claim. Each callback
 * is a task of the root, and runs after the sending rule has returned.
 */
public final class KeyClient {
  private static final Logger logger = LoggerFactory.getLogger(KeyClient.class);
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

    private static final KeyReply ONLY_LOADED =
        new KeyReply(Reply.getDefaultInstance(), 0, RowKind.KEY.toKey());

    /**
     * Returns whether the answer has been committed, or else is part of this root's next commit.
     */
    public boolean isDurable() {
      return localKey == null;
    }

    /** Returns whether a prefetch has only loaded the key, since a later lease costs no write. */
    public boolean isOnlyLoaded() {
      return equals(ONLY_LOADED);
    }

    public KeyReply withMaxEnd(long maxEndMillis) {
      return new KeyReply(reply, Math.min(endMillis, maxEndMillis), localKey);
    }
  }

  public KeyClient(Root root, CommandSender sender, TaskKeys localKeys, NameLog nameLog) {
    this.root = root;

    this.sender = sender;
    this.localKeys = localKeys;
    this.nameLog = nameLog;
  }

  public void acquireKey(String name, Command.AcquireTask request, Consumer<KeyReply> callback) {
    root.getEffects()
        .sendLocalMessage(
            () -> {
              RowKey rowKey = findLocalKey(name);
              if (rowKey == null) {
                acquireRemoteKey(name, request, callback);
              } else if (request.getPrefetchMs() > 0) {
                loadLocalKey(rowKey, name, root.getScope().guardCallback(callback));
              } else {
                acquireLocalKey(rowKey, name, request, callback);
              }
            });
  }

  private void acquireLocalKey(
      RowKey rowKey, String name, Command.AcquireTask request, Consumer<KeyReply> callback) {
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
    RowKey rowKey = findLocalKey(name);
    if (rowKey != null) {
      loadLocalKey(rowKey, name, _ -> {});
    }
  }

  /** Has the keys' own roots read while their tasks move to other partitions. */
  public void preloadKeys(List<String> names) {
    sender.preloadKeys(Lists.transform(names, sender::getKeyRoot));
  }

  /** Reads the row and the state of a key into the caches. It also reports a failure as loaded. */
  private void loadLocalKey(RowKey rowKey, String name, Consumer<KeyReply> callback) {
    Runnable onDone = () -> callback.accept(KeyReply.ONLY_LOADED);
    KeyRow.loadRow(
        root,
        rowKey,
        name,
        key -> root.readKeyState(key.getEntry().getPayload(), _ -> onDone.run(), _ -> onDone.run()),
        _ -> onDone.run());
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
    if (grant.isDurable()) {
      Holder.Builder holder = Holder.newBuilder().setToken(grant.reply.getToken()).setTask(task);
      queryKey(name, Command.newBuilder().setAbandonTask(holder), _ -> {});
      return;
    }
    root.getEffects()
        .sendLocalMessage(
            () -> {
              KeyRow key = findHeldKey(grant);
              if (key != null) {
                localKeys.cancelLease(key);
              }
            });
  }

  /** Sends a command to a key's owner. */
  public void queryKey(String name, Command.Builder command, Consumer<KeyReply> callback) {
    long sentMillis = root.getMonotonicMillis();
    root.getEffects()
        .sendCommand(
            sender.getKeyRoot(name),
            command.setKey(name),
            reply ->
                callback.accept(new KeyReply(reply, sentMillis + reply.getValidForMs(), null)));
  }

  private void acquireRemoteKey(
      String name, Command.AcquireTask request, Consumer<KeyReply> callback) {
    if (request.getPrefetchMs() > 0) {
      root.getCounters().incrementCounter(Counter.PREFETCHED_LEASES);
    }
    boolean isLogged = nameLog.startAcquisition();
    long sentMillis = root.getMonotonicMillis();
    sender.sendCommand(
        sender.getKeyRoot(name),
        Command.newBuilder()
            .setKey(name)
            .setAcquireTask(isLogged ? request.toBuilder().setHasNameLog(true).build() : request)
            .setTimeoutMs(ACQUIRE_TIMEOUT_MILLIS),
        reply -> {
          nameLog.finishAcquisition(name, isLogged, reply);
          KeyReply grant = new KeyReply(reply, sentMillis + reply.getValidForMs(), null);
          if (root.getScope().isClosed() && reply.getToken() != 0) {
            abandonKeyAfterClose(name, request.getLease().getTask(), grant);
          }
          root.getScope().runTask(() -> callback.accept(grant));
        });
  }

  /** A closed scope contains no exception, and has no state that one could damage. */
  private void abandonKeyAfterClose(String name, TaskId task, KeyReply grant) {
    try {
      abandonKey(name, task, grant);
    } catch (RuntimeException exception) {
      logger.error("The closed root {} could not abandon a lease", root.getId(), exception);
    }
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
    return KeyRanges.containsHash(root.getKeyRange(), digest.high())
        ? KeyRow.toRowKey(digest)
        : null;
  }
}
