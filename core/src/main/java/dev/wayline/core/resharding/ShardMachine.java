package dev.wayline.core.resharding;

import dev.wayline.core.metrics.Counters.Counter;
import dev.wayline.core.objectstore.KeyRanges;
import dev.wayline.core.proto.Command;
import dev.wayline.core.proto.KeyMove;
import dev.wayline.core.proto.Reply;
import dev.wayline.core.proto.ShardState;
import dev.wayline.core.proto.ShardState.Phase;
import dev.wayline.core.runtime.Call;
import dev.wayline.core.runtime.Root;
import dev.wayline.core.runtime.StateMachine;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Decides which keys a shard owns, and takes part in their moves. */
public final class ShardMachine implements StateMachine {
  private final Root root;
  private final Shard shard;
  private final BooleanSupplier hasAllNames;
  private final ForeignRowCleaner cleaner;

  /** The calls on keys that the destination has not accepted yet. */
  private final Deque<Call> heldCalls = new ArrayDeque<>(0);

  private final boolean isLoadedByMove;

  private @Nullable KeyCopier copier;

  /**
   * Sets the root's range of keys, so it must precede the root's other machines.
   *
   * @param hasAllNames whether each key of an earlier release has the row of its name
   */
  public ShardMachine(Root root, BooleanSupplier hasAllNames) {
    this.root = root;
    this.hasAllNames = hasAllNames;
    shard = new Shard(root);
    cleaner = new ForeignRowCleaner(shard);
    isLoadedByMove =
        Stream.of(Phase.CLOSING, Phase.FROZEN, Phase.OPENING).anyMatch(shard::isInPhase);
    switch (shard.getState().getPhase()) {
      case COPYING -> startCopier();
      case CLOSING -> KeyHandover.freezeKeys(shard);
      case OPENING -> {
        KeyImporter.openKeys(shard);
        // Only a recovery leaves foreign rows in this phase.
        cleaner.startCleaning();
      }
      case CLEANING -> cleaner.startCleaning();
      case IDLE, FROZEN, STAGING, UNRECOGNIZED -> {}
    }
    root.setKeyRange(shard.getOwnedRange());
    if (!shard.isInPhase(Phase.IDLE)) {
      KeyHandover.addTaskDeadlines(shard);
    }
    if (shard.isInPhase(Phase.FROZEN)) {
      new KeyHandover(shard, this::finishHandover).start();
    }
  }

  /** Returns whether this load is one by which keys leave or arrive. */
  public boolean isLoadedByMove() {
    return isLoadedByMove;
  }

  /** Returns whether this load owns the key of {@code call}, and otherwise takes the call. */
  public boolean tryAdmitKeyCall(Call call) {
    // Senders disagree only on which descendant of one of the format's shards has a key.
    if (root.getKeyRange().getModulus() == root.getFormat().getShardCount()
        || KeyRanges.containsKey(root.getKeyRange(), call.getCommand().getKey())) {
      return true;
    }
    // The commit keeps a stale version from passing a call back and forth.
    root.afterCommit(() -> passCall(call));
    return false;
  }

  @Override
  public void applyCall(Call call) {
    Command command = call.getCommand();
    if (command.hasMoveKeys()) {
      moveKeys(call, command.getMoveKeys());
    } else {
      boolean isFinal = command.hasHandOverKeys();
      new KeyImporter(shard, cleaner)
          .acceptPage(call, isFinal ? command.getHandOverKeys() : command.getCopyKeys(), isFinal);
    }
  }

  /** Must follow every other change of the commit. */
  @Override
  public void prepareCommit() {
    if (copier != null) {
      copier.prepareCommit();
    }
  }

  @Override
  public boolean hasBackgroundWork() {
    return switch (shard.getState().getPhase()) {
      case COPYING, CLOSING, FROZEN, OPENING -> true;
      case IDLE, STAGING, CLEANING, UNRECOGNIZED -> false;
    };
  }

  private void passCall(Call call) {
    if (shard.isInPhase(Phase.FROZEN)) {
      while (!heldCalls.isEmpty() && !heldCalls.getFirst().isLive()) {
        heldCalls.removeFirst();
      }
      heldCalls.add(call);
    } else if (!shard.isInPhase(Phase.OPENING)) {
      // In that phase, the next load gets the call.
      root.redirectCall(call);
    }
  }

  private void moveKeys(Call call, KeyMove move) {
    boolean ownsKeys = KeyRanges.containsRange(shard.getOwnedRange(), move.getRange());
    boolean isIdle = shard.isInPhase(Phase.IDLE);
    // A late command must not undo a later change of the count.
    if (ownsKeys
        && isIdle
        && move.getVersion() >= shard.getState().getMove().getVersion()
        && root.getRecords().isExportable()
        && hasAllNames.getAsBoolean()) {
      long attempt = shard.getState().getMove().getAttempt() + 1;
      shard.putState(
          ShardState.newBuilder()
              .setModulus(shard.getState().getModulus())
              .setPhase(Phase.COPYING)
              .setMove(move.toBuilder().setAttempt(attempt))
              .setScanPosition(ShardRows.KEY_PREFIX.toByteString()));
      root.getCounters().incrementCounter(Counter.STARTED_KEY_MOVES);
      startCopier();
    }
    boolean hasMovedKeys = !ownsKeys && (isIdle || shard.isInPhase(Phase.CLEANING));
    root.confirmReply(call, Reply.newBuilder().setHasMovedKeys(hasMovedKeys).build());
  }

  private void startCopier() {
    copier = new KeyCopier(shard, cleaner::startCleaning);
    copier.start();
  }

  private void finishHandover() {
    root.getCounters().incrementCounter(Counter.FINISHED_KEY_MOVES);
    cleaner.startCleaning();
    root.getTopology().getShardMap().recordRange(root.getKeyRange());
    heldCalls.forEach(root::redirectCall);
    heldCalls.clear();
  }
}
