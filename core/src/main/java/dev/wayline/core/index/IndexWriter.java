package dev.wayline.core.index;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import dev.wayline.core.objectstore.RootId;
import dev.wayline.core.port.Cancellable;
import dev.wayline.core.port.Loop;
import dev.wayline.core.proto.Command;
import dev.wayline.core.proto.KeyNames;
import dev.wayline.core.runtime.CommandSender;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Stores the names of one loop's new keys in an index root, while the keys' own roots are written.
 * Any index root may have a name, so it prefers one of this server, and hedges to the others.
 */
public final class IndexWriter {
  /** Applies while a batch is open, because the index root is then being written anyway. */
  private static final long BATCH_MILLIS = 5;

  private static final long FIRST_HEDGE_MILLIS = 500;
  private static final int MAX_ATTEMPT_COUNT = 5;

  /** How long a root that has answered a hedge gets the first attempts. */
  private static final long FALLBACK_MILLIS = 10_000;

  private final Loop loop;
  private final CommandSender sender;
  private final Predicate<RootId> isOwned;
  private @Nullable Batch nextBatch;
  private int openAttemptCount;
  private int fallbackIndex;
  private long fallbackEndMillis = Long.MIN_VALUE;

  private static final class Batch {
    final KeyNames.Builder names = KeyNames.newBuilder();

    /** Empty once the names are stored. */
    final List<Runnable> listeners = new ArrayList<>();

    Cancellable hedgeTimer = Cancellable.NONE;
  }

  public IndexWriter(Loop loop, CommandSender sender, Predicate<RootId> isOwned) {
    this.loop = loop;
    this.sender = sender;
    this.isOwned = isOwned;
  }

  /** Runs {@code onStored} once {@code name} is durable, and never if every attempt fails. */
  public void addName(ByteString name, Runnable onStored) {
    if (nextBatch == null) {
      nextBatch = new Batch();
      if (openAttemptCount == 0) {
        loop.execute(this::sendNextBatch);
      } else {
        loop.schedule(BATCH_MILLIS, this::sendNextBatch);
      }
    }
    nextBatch.names.addNames(name);
    nextBatch.listeners.add(onStored);
  }

  private void sendNextBatch() {
    Batch batch = requireNonNull(nextBatch);
    nextBatch = null;
    sendAttempt(batch, selectFirstRoot(), 0);
  }

  private RootId selectFirstRoot() {
    if (loop.getMonotonicMillis() < fallbackEndMillis) {
      return RootId.forIndex(fallbackIndex);
    }
    return IntStream.range(0, NameRows.INDEX_ROOT_COUNT)
        .mapToObj(RootId::forIndex)
        .filter(isOwned)
        .findFirst()
        .orElseGet(() -> NameRows.selectIndexRoot(loop.getRandom().nextInt()));
  }

  private void sendAttempt(Batch batch, RootId root, int attemptIndex) {
    openAttemptCount++;
    sender.sendCommand(
        root,
        Command.newBuilder().setIndexKeys(Command.IndexKeys.newBuilder().setNames(batch.names)),
        reply -> {
          openAttemptCount--;
          if (!reply.hasFailure() && !batch.listeners.isEmpty()) {
            finishBatch(batch, root, attemptIndex > 0);
          }
        });
    if (attemptIndex + 1 < MAX_ATTEMPT_COUNT) {
      RootId nextRoot = NameRows.selectIndexRoot(root.index() + 1L);
      batch.hedgeTimer =
          loop.schedule(
              FIRST_HEDGE_MILLIS << attemptIndex,
              () -> sendAttempt(batch, nextRoot, attemptIndex + 1));
    }
  }

  private void finishBatch(Batch batch, RootId root, boolean isHedge) {
    batch.hedgeTimer.cancel();
    if (isHedge) {
      fallbackIndex = root.index();
      fallbackEndMillis = loop.getMonotonicMillis() + FALLBACK_MILLIS;
    }
    batch.listeners.forEach(Runnable::run);
    batch.listeners.clear();
  }
}
