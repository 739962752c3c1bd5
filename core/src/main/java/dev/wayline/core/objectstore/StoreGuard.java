package dev.wayline.core.objectstore;

import dev.wayline.core.port.Loop;
import dev.wayline.core.port.ObjectStore.Failed;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether a commit's result may be believed, and whether a deletion may be sent. All loops
 * share one instance.
 */
public interface StoreGuard {
  /** Part of the storage format: see {@link #getRollbackCommitId}. */
  long ROLLBACK_COMMIT_ID_BASE = 0x414c_4152_4d00_0000L;

  /** For commands that commit no root. */
  StoreGuard NONE =
      new StoreGuard() {
        @Override
        public @Nullable Failed getAlarm() {
          return null;
        }

        @Override
        public @Nullable Barrier findBarrier(String name) {
          return null;
        }

        @Override
        public void awaitAllEndpoints(Loop loop, Runnable task) {
          task.run();
        }

        @Override
        public void recordCommit() {}

        @Override
        public void recordPeerCommit() {}

        @Override
        public void recordRollback() {}

        @Override
        public long getRollbackCommitId() {
          return ROLLBACK_COMMIT_ID_BASE;
        }
      };

  /** Sees the requests to one endpoint, and holds back results until a check has passed. */
  interface Barrier {
    /** Precedes each attempt of a commit. */
    void prepareCommit(long nowMillis);

    /** Follows each {@link #prepareCommit}, whatever the result. */
    void finishCommit();

    void recordAnswer(long nowMillis);

    void recordFailure();

    /** Returns whether every interruption has had its verdict. */
    boolean isOpen();

    /**
     * Returns how often the endpoint may have restarted. It rises before the first result from
     * after a restart is passed on.
     */
    long getOutageCount();

    /** Returns whether a CAS on a version that this process wrote so long ago replaces a check. */
    boolean isCheckedByCas(long baseAgeMillis);

    /** Returns the number of a check that starts after this call. */
    long requestCheck();

    /** Starts a check that writes, unless one has started after {@code startMillis}. */
    void requestWriteCheckSince(long startMillis);

    boolean hasVerdict(long checkNumber);

    /** Runs {@code task} on {@code loop} once {@link #hasVerdict} is true. */
    void awaitVerdict(long checkNumber, Loop loop, Runnable task);

    /**
     * As {@link #awaitVerdict}, for a commit or a deletion. A store that was interrupted meanwhile
     * may still return the lost rollback marker to a read, so then only a write check counts.
     */
    void awaitWriteVerdict(long checkNumber, Loop loop, Runnable task);

    /** Is positive while every request is slow. A hedge then only risks another CAS and check. */
    long getMinHedgeDelayMillis();

    /** Runs {@code task} on {@code loop} once every earlier interruption has had its verdict. */
    void awaitCheck(Loop loop, Runnable task);
  }

  /** Returns the result of every commit and deletion from now on, or null if there is no alarm. */
  @Nullable Failed getAlarm();

  /** Returns the barrier of the endpoint that has {@code name}, or null before the start. */
  @Nullable Barrier findBarrier(String name);

  /** Returns {@link Barrier#getOutageCount} of the endpoint that has {@code name}. */
  default long getOutageCount(String name) {
    Barrier barrier = findBarrier(name);
    return barrier == null ? 0 : barrier.getOutageCount();
  }

  /** Runs {@code task} once a new check of each endpoint, and each interruption, has a verdict. */
  void awaitAllEndpoints(Loop loop, Runnable task);

  /**
   * A commit may reference new objects on any endpoint, so each endpoint's rollback marker follows
   * it.
   */
  void recordCommit();

  /** An idle server inherits an alarmed peer's roots, so its rollback markers must be as recent. */
  void recordPeerCommit();

  /** Raises the alarm, after a write has proved that an object went back. */
  void recordRollback();

  /** Returns the {@code commit_id} that marks a root as rolled back in the current generation. */
  long getRollbackCommitId();
}
