package dev.wayline.core.key;

import dev.wayline.api.Limits;
import dev.wayline.api.v1.FailureCode;
import dev.wayline.core.port.Cancellable;
import dev.wayline.core.proto.Command;
import dev.wayline.core.proto.Reply;
import dev.wayline.core.root.Call;
import dev.wayline.core.root.Root;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The calls that wait for one key. It exists only in the owner's memory. */
final class WaiterQueue {
  /** How long a {@code waiter_id} keeps its position between two calls. */
  private static final long POSITION_RETENTION_MILLIS = 30_000;

  /** First in, first out. A position whose call is null is skipped, but not lost. */
  private final Map<String, Position> positions = new LinkedHashMap<>();

  /** Partitions that have a task for the key. */
  private final Set<Call> watchers = new LinkedHashSet<>();

  private final Root root;
  private final Consumer<WaiterQueue> onEmpty;
  private int waiterCount;

  private static final class Position {
    @Nullable Call call;
    Cancellable expiry = Cancellable.NONE;
  }

  WaiterQueue(Root root, Consumer<WaiterQueue> onEmpty) {
    this.root = root;
    this.onEmpty = onEmpty;
  }

  int getWaiterCount() {
    return waiterCount;
  }

  boolean tryAdd(Call call) {
    String waiterId = getWaiterId(call);
    if (positions.size() >= Limits.MAX_WAITER_COUNT && !positions.containsKey(waiterId)) {
      return false;
    }
    Position position = positions.computeIfAbsent(waiterId, _ -> new Position());
    Call replaced = position.call;
    position.call = call;
    position.expiry.cancel();
    if (replaced == null) {
      waiterCount++;
    } else {
      replaced.sendFailure(
          FailureCode.UNAVAILABLE, "was replaced by a later call of the same waiter");
    }
    return true;
  }

  /** Removes and returns the first waiting call. */
  @Nullable Call pollCall() {
    for (Position position : positions.values()) {
      Call call = position.call;
      if (call != null) {
        waiterCount--;
        removePosition(getWaiterId(call));
        return call;
      }
    }
    return null;
  }

  /** Removes a call whose wait has ended. Returns false when it was no longer waiting. */
  boolean suspendCall(Call call) {
    String waiterId = getWaiterId(call);
    Position position = positions.get(waiterId);
    if (position == null || !call.equals(position.call)) {
      return false;
    }
    position.call = null;
    waiterCount--;
    if (call.getCommand().getWaiterId().isEmpty()) {
      removePosition(waiterId);
    } else {
      position.expiry =
          root.scheduleTask(POSITION_RETENTION_MILLIS, () -> removePosition(waiterId));
    }
    return true;
  }

  void addWatcher(Call call) {
    watchers.add(call);
    call.awaitWaitEnd(
        () -> {
          watchers.remove(call);
          checkEmpty();
          call.sendReply(Reply.getDefaultInstance());
        });
  }

  /** Tells the watchers that the key is free. That is a hint, so it needs no commit. */
  void notifyWatchers() {
    watchers.forEach(call -> call.sendReply(Reply.getDefaultInstance()));
    watchers.clear();
    checkEmpty();
  }

  private void removePosition(String waiterId) {
    positions.remove(waiterId);
    checkEmpty();
  }

  private void checkEmpty() {
    if (positions.isEmpty() && watchers.isEmpty()) {
      onEmpty.accept(this);
    }
  }

  private static String getWaiterId(Call call) {
    Command command = call.getCommand();
    return command.getWaiterId().isEmpty()
        ? Long.toHexString(command.getRequest().getHigh())
        : command.getWaiterId();
  }
}
