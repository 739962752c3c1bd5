package dev.wayline.store;

import com.google.common.collect.EnumMultiset;
import com.google.common.collect.Multiset;
import com.google.protobuf.ByteString;
import dev.wayline.core.objectstore.Digests;
import dev.wayline.core.port.ObjectStore.Failed;
import dev.wayline.core.port.ObjectStore.PutResult;
import dev.wayline.core.port.ObjectStore.Written;
import dev.wayline.store.ProbeResult.Safe;
import dev.wayline.store.ProbeResult.Unreachable;
import dev.wayline.store.ProbeResult.Unsafe;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/** Accumulates the observations of concurrent trials until they determine an endpoint's result. */
final class ProbeEvidence {
  enum Check {
    CREATE_RACE,
    UPDATE_RACE,
    REPEATED_CREATE,
    STALE_UPDATE
  }

  static final int REQUIRED_PASS_COUNT = 12;
  private static final int MAX_CONSECUTIVE_FAILURE_COUNT = 64;
  private static final Duration PROGRESS_TIMEOUT = Duration.ofSeconds(15);

  private final CompletableFuture<ProbeResult> result;
  private final Multiset<Check> passes = EnumMultiset.create(Check.class);
  private final Multiset<Check> racesWithoutWinner = EnumMultiset.create(Check.class);
  private long lastProgressNanos = System.nanoTime();
  private int consecutiveFailureCount;
  private boolean hasMd5Tags = true;

  ProbeEvidence(CompletableFuture<ProbeResult> result) {
    this.result = result;
  }

  boolean isConclusive() {
    return result.isDone();
  }

  synchronized void recordWrite(ByteString body, PutResult outcome) {
    if (outcome instanceof Failed failed) {
      if (++consecutiveFailureCount >= MAX_CONSECUTIVE_FAILURE_COUNT
          || System.nanoTime() - lastProgressNanos > PROGRESS_TIMEOUT.toNanos()) {
        result.complete(new Unreachable(failed.reason()));
      }
      return;
    }
    consecutiveFailureCount = 0;
    if (outcome instanceof Written(String tag)) {
      hasMd5Tags &= tag.equals(Digests.computeMd5Hex(body));
    }
  }

  /** Returns whether so many in a row had no winner that repeated writes cannot explain it. */
  synchronized boolean recordRaceWithoutWinner(Check check) {
    racesWithoutWinner.add(check);
    return racesWithoutWinner.count(check) >= MAX_CONSECUTIVE_FAILURE_COUNT;
  }

  synchronized void recordPass(Check check) {
    racesWithoutWinner.setCount(check, 0);
    if (passes.count(check) < REQUIRED_PASS_COUNT) {
      passes.add(check);
      lastProgressNanos = System.nanoTime();
    }
    if (passes.size() == REQUIRED_PASS_COUNT * Check.values().length) {
      result.complete(new Safe(hasMd5Tags));
    }
  }

  void recordViolation(String reason) {
    result.complete(new Unsafe(reason));
  }
}
