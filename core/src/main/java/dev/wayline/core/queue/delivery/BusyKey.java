package dev.wayline.core.queue.delivery;

import static java.util.Objects.requireNonNull;

import dev.wayline.core.port.Cancellable;
import dev.wayline.core.proto.BlockedKey;
import dev.wayline.core.queue.storage.KeySubqueues;
import org.jspecify.annotations.Nullable;

/** A key for which a partition has a delivery, or tasks in subqueues of the key's own. */
final class BusyKey extends PriorityQueues.Node<BusyKey> {
  final String name;
  State state = State.FREE;

  /** The sequence number of the task that has the key while that is {@code LOCKED}. */
  long lockingSequence;

  /** Null while no task waits, which only a {@code LOCKED} key allows, or while they are closed. */
  @Nullable KeySubqueues subqueues;

  /** The content of a {@code DEFERRED} key's row, while its subqueues are closed. */
  @Nullable BlockedKey closedSubqueues;

  /** The tasks added since the key was last held or charged to the {@link TurnDebts}. */
  int unchargedTaskCount;

  Cancellable watch = Cancellable.NONE;

  /** The monotonic time since which the partition has waited for the key's present turn. */
  long watchStartMillis;

  /** The monotonic time at which a {@code CHECKING} key began to delay lower priorities. */
  long checkStartMillis;

  /**
   * Whether its priority has spent its credits on it, until that task's delivery ends. It then
   * wakes at the high priority, since a contended key would be held again at each later turn.
   */
  boolean isPromoted;

  enum State {
    /** Before its first task, and after its last. */
    FREE,
    /** One of this partition's tasks has it. */
    LOCKED,
    /** It waits for the memory to be checked, and takes little more than its row meanwhile. */
    DEFERRED,
    /** Its owner has not yet said whether it is held. */
    CHECKING,
    /** It was held, and a long poll waits for its release. */
    WATCHED,
    /** The last query of its owner has failed. */
    UNREACHABLE,
    /** Its next task may be taken. */
    UNBLOCKED;

    boolean mayPrecede(State next) {
      return switch (next) {
        case FREE, LOCKED -> this != next;
        case DEFERRED -> this != LOCKED && this != UNBLOCKED && this != DEFERRED;
        case CHECKING -> this != UNBLOCKED;
        case WATCHED, UNBLOCKED -> this != UNBLOCKED && this != FREE && this != DEFERRED;
        case UNREACHABLE -> this == CHECKING || this == WATCHED || this == UNREACHABLE;
      };
    }
  }

  BusyKey(String name) {
    this.name = name;
  }

  boolean isLockedBy(long sequence) {
    return state == State.LOCKED && lockingSequence == sequence;
  }

  KeySubqueues getSubqueues() {
    return requireNonNull(subqueues);
  }
}
