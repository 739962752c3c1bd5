package dev.wayline.store;

import com.google.protobuf.ByteString;
import dev.wayline.core.port.ObjectStore.IfAbsent;
import dev.wayline.core.port.ObjectStore.IfMatch;
import dev.wayline.core.port.ObjectStore.Precondition;
import dev.wayline.core.port.ObjectStore.PreconditionFailed;
import dev.wayline.core.port.ObjectStore.PutResult;
import dev.wayline.core.port.ObjectStore.Written;
import dev.wayline.store.ProbeEvidence.Check;
import dev.wayline.transport.FutureStore;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Runs each check once, on one new object.
 *
 * <p>Every body is unique, so a correct store accepts at most one write for each precondition,
 * whatever becomes of the failed requests. A failure is never a violation; it only leaves a check
 * inconclusive. So does a race without a winner, because a gateway that repeats an applied write
 * answers 412.
 */
final class ProbeTrial {
  /** A trial that was paused for longer proves nothing: another probe may delete its object. */
  static final Duration MAX_DURATION = Duration.ofMinutes(10);

  private final FutureStore store;
  private final String name;
  private final ProbeEvidence evidence;
  private final long startNanos = System.nanoTime();
  private int passCount;

  ProbeTrial(FutureStore store, String name, ProbeEvidence evidence) {
    this.store = store;
    this.name = name;
    this.evidence = evidence;
  }

  /** Blocks until every request has ended, and returns whether all checks passed. */
  boolean runChecks() {
    String firstTag = raceWrites(Check.CREATE_RACE, new IfAbsent());
    if (firstTag == null || evidence.isConclusive()) {
      return false;
    }
    String secondTag = raceWrites(Check.UPDATE_RACE, new IfMatch(firstTag));
    if (secondTag == null) {
      return false;
    }
    expectRejection(Check.REPEATED_CREATE, new IfAbsent());
    expectRejection(Check.STALE_UPDATE, new IfMatch(firstTag));
    return passCount == Check.values().length;
  }

  /**
   * Sends two writes at once under a precondition that holds, and returns the tag of the only
   * winner. More writers would be slow: SeaweedFS 4.18 stalls for seconds on each collision.
   */
  private @Nullable String raceWrites(Check check, Precondition precondition) {
    List<CompletableFuture<PutResult>> writes =
        List.of(writeUniqueBody(precondition), writeUniqueBody(precondition));
    String tag = null;
    int rejectedCount = 0;
    int writtenCount = 0;
    for (CompletableFuture<PutResult> write : writes) {
      PutResult outcome = write.join();
      if (outcome instanceof Written written) {
        writtenCount++;
        tag = written.tag();
      } else if (outcome instanceof PreconditionFailed) {
        rejectedCount++;
      }
    }
    if (writtenCount > 1) {
      recordViolation("accepted two concurrent writes with the same condition", precondition);
      return null;
    }
    if (rejectedCount == writes.size()) {
      if (evidence.recordRaceWithoutWinner(check)) {
        recordViolation("rejected every write with a true condition", precondition);
      }
    } else if (writtenCount == 1) {
      // The loser may have failed: correct stores also answer a collision with 409, 429 or 500.
      recordPass(check);
    }
    return tag;
  }

  private void expectRejection(Check check, Precondition precondition) {
    PutResult outcome = writeUniqueBody(precondition).join();
    if (outcome instanceof Written) {
      recordViolation("accepted a write with a false condition", precondition);
    } else if (outcome instanceof PreconditionFailed) {
      recordPass(check);
    }
  }

  private CompletableFuture<PutResult> writeUniqueBody(Precondition precondition) {
    ByteString body = ByteString.copyFromUtf8("Wayline store probe " + UUID.randomUUID() + "\n");
    return store
        .put(name, body, precondition)
        .thenApply(
            outcome -> {
              evidence.recordWrite(body, outcome);
              return outcome;
            });
  }

  private void recordPass(Check check) {
    passCount++;
    evidence.recordPass(check);
  }

  private void recordViolation(String behavior, Precondition precondition) {
    if (System.nanoTime() - startNanos < MAX_DURATION.toNanos()) {
      String header = precondition instanceof IfAbsent ? "If-None-Match" : "If-Match";
      evidence.recordViolation("the store " + behavior + " (" + header + ")");
    }
  }
}
