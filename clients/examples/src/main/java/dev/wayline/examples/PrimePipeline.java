package dev.wayline.examples;

import com.google.protobuf.ByteString;
import dev.wayline.api.v1.FailureCode;
import dev.wayline.api.v1.State;
import dev.wayline.client.Completion;
import dev.wayline.client.Handler;
import dev.wayline.client.Outcome;
import dev.wayline.client.ReceivedMessage;
import dev.wayline.client.StateSource;
import dev.wayline.client.WaylineClient;
import dev.wayline.client.Worker;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Scanner;
import java.util.stream.LongStream;

/**
 * Counts and sums the primes below 10,000,000 in three stages: plan, scan and aggregate.
 *
 * <p>The aggregation adds blindly, so one lost or repeated task would make the report wrong. No
 * handler deduplicates: a completion commits its checkpoint and its follow-ups exactly once.
 */
public final class PrimePipeline {
  static final String PLAN_QUEUE = "primes/plan";
  static final String SCAN_QUEUE = "primes/scan";
  static final String AGGREGATE_QUEUE = "primes/aggregate";
  static final long LIMIT = 10_000_000;
  static final Totals EXPECTED_REPORT = new Totals(LIMIT, 664_579, 3_203_324_994_356L);

  private static final String PLAN_KEY = "primes/plan";
  private static final String REPORT_KEY = "primes/report";
  private static final long RANGE_SIZE = 200_000;
  private static final long CHECKPOINT_INTERVAL = 10_000;

  private PrimePipeline() {}

  /** The primes among {@code numberCount} scanned numbers. Stored as three decimal numbers. */
  record Totals(long numberCount, long primeCount, long primeSum) {
    static final Totals ZERO = new Totals(0, 0, 0);

    static Totals parseFrom(ByteString data) {
      try (Scanner fields = new Scanner(data.toStringUtf8())) {
        return new Totals(fields.nextLong(), fields.nextLong(), fields.nextLong());
      }
    }

    Totals plus(Totals other) {
      return new Totals(
          numberCount + other.numberCount,
          primeCount + other.primeCount,
          primeSum + other.primeSum);
    }

    ByteString toByteString() {
      return ByteString.copyFromUtf8(numberCount + " " + primeCount + " " + primeSum);
    }
  }

  public static void main(String[] arguments) throws InterruptedException {
    String endpoints =
        System.getenv()
            .getOrDefault("WAYLINE_ENDPOINTS", "127.0.0.1:7400,127.0.0.1:7401,127.0.0.1:7402");
    try (WaylineClient client = new WaylineClient(endpoints)) {
      switch (String.join(" ", arguments)) {
        case "work" -> runWorkers(client);
        case "run" -> System.exit(runPipeline(client) ? 0 : 1);
        default -> {
          System.err.println("usage: PrimePipeline work|run");
          System.exit(2);
        }
      }
    }
  }

  /** Fans out into one task for each range. Its checkpoint makes a second submission a no-op. */
  private static Completion planRanges(ReceivedMessage task) {
    Completion completion = new Completion();
    if (task.getCheckpoint().getGrantedState().isPresent()) {
      return completion;
    }
    for (long start = 0; start < LIMIT; start += RANGE_SIZE) {
      completion.addTask(
          SCAN_QUEUE, "primes/range/" + start, ByteString.copyFromUtf8(Long.toString(start)));
    }
    return completion.setState(StateSource.ofUtf8("planned"));
  }

  /** Scans one range. After a crash, the next attempt resumes from the last checkpoint. */
  private static Completion scanRange(ReceivedMessage task)
      throws IOException, InterruptedException {
    long rangeStart = Long.parseLong(task.getBody().toStringUtf8());
    Totals totals = parseTotals(task.getCheckpoint().getProgress());
    while (totals.numberCount() < RANGE_SIZE) {
      totals = totals.plus(findPrimes(rangeStart + totals.numberCount(), CHECKPOINT_INTERVAL));
      task.getCheckpoint().putState(StateSource.of(totals.toByteString())).getOrThrow();
    }
    return new Completion().addTask(AGGREGATE_QUEUE, REPORT_KEY, totals.toByteString());
  }

  /** Adds one range to the report. These tasks share a key, so they run one at a time. */
  private static Completion aggregateRange(ReceivedMessage task) throws InterruptedException {
    Totals report =
        parseTotals(task.getCheckpoint().getState()).plus(Totals.parseFrom(task.getBody()));
    return new Completion().setState(StateSource.of(report.toByteString()));
  }

  private static Totals parseTotals(Outcome<Optional<State>> checkpoint) {
    return checkpoint
        .getOrThrow()
        .map(state -> Totals.parseFrom(state.getData()))
        .orElse(Totals.ZERO);
  }

  private static Totals findPrimes(long start, long numberCount) {
    var primes =
        LongStream.range(start, start + numberCount)
            .filter(PrimePipeline::isPrime)
            .summaryStatistics();
    return new Totals(numberCount, primes.getCount(), primes.getSum());
  }

  private static boolean isPrime(long number) {
    for (long divisor = 2; divisor * divisor <= number; divisor++) {
      if (number % divisor == 0) {
        return false;
      }
    }
    return number >= 2;
  }

  private static void runWorkers(WaylineClient client) throws InterruptedException {
    List<Worker> workers =
        List.of(
            startWorker(client, PLAN_QUEUE, PrimePipeline::planRanges),
            startWorker(client, SCAN_QUEUE, PrimePipeline::scanRange),
            startWorker(client, AGGREGATE_QUEUE, PrimePipeline::aggregateRange));
    for (Worker worker : workers) {
      worker.awaitTermination();
    }
  }

  private static Worker startWorker(WaylineClient client, String queue, Handler handler) {
    return Worker.newBuilder(client.getQueue(queue), handler)
        .setVisibility(Duration.ofSeconds(3))
        .start();
  }

  /** Returns whether the report equals the known answer. */
  private static boolean runPipeline(WaylineClient client) throws InterruptedException {
    submitPlan(client);
    Totals report = readReport(client);
    while (report.numberCount() < LIMIT) {
      System.out.printf("%,d of %,d numbers aggregated%n", report.numberCount(), LIMIT);
      Thread.sleep(1_000);
      report = readReport(client);
    }
    System.out.printf("report:   %s%nexpected: %s%n", report, EXPECTED_REPORT);
    return report.equals(EXPECTED_REPORT);
  }

  static void submitPlan(WaylineClient client) throws InterruptedException {
    client.getQueue(PLAN_QUEUE).enqueueTask(PLAN_KEY, ByteString.EMPTY).getOrThrow();
  }

  static Totals readReport(WaylineClient client) throws InterruptedException {
    Outcome<State> report = client.getState(REPORT_KEY);
    return report.isRefusedWith(FailureCode.NOT_FOUND)
        ? Totals.ZERO
        : Totals.parseFrom(report.getOrThrow().getData());
  }
}
