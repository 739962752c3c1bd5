package dev.wayline.core.runtime;

import dev.wayline.core.memory.LoadLimit;
import dev.wayline.core.port.Cancellable;
import dev.wayline.core.port.Loop;

/**
 * One root's position among those that wait for the {@link LoadLimit}. It keeps the position until
 * its load has succeeded. It polls, because any loop can free memory.
 */
final class MemoryWait implements Cancellable {
  private final Loop loop;
  private final LoadLimit limit;
  private final Runnable onTurn;
  private Cancellable timer = Cancellable.NONE;

  MemoryWait(Loop loop, LoadLimit limit, Runnable onTurn) {
    this.loop = loop;
    this.limit = limit;
    this.onTurn = onTurn;
  }

  void awaitTurn(long neededBytes) {
    limit.putWaiter(this, neededBytes);
    schedulePoll();
  }

  @Override
  public void cancel() {
    timer.cancel();
    limit.removeWaiter(this);
  }

  private void schedulePoll() {
    timer =
        loop.schedule(
            LoadLimit.POLL_MILLIS,
            () -> {
              if (limit.tryAdmitWaiter(this, loop.getMonotonicMillis())) {
                onTurn.run();
              } else {
                schedulePoll();
              }
            });
  }
}
