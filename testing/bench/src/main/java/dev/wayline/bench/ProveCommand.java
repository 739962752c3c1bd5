package dev.wayline.bench;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.wayline.bench.group.GeneratorGroup;
import dev.wayline.bench.group.Supervisor;
import dev.wayline.bench.measure.StorePrices;
import dev.wayline.bench.target.BucketTarget;
import dev.wayline.bench.target.Budget;
import dev.wayline.bench.workload.Workload;
import dev.wayline.core.port.Layout;
import dev.wayline.store.DoctorCommand;
import dev.wayline.store.StoreConfig;
import dev.wayline.store.StoreOptions;
import dev.wayline.store.StoreRisk;
import dev.wayline.store.TemporaryPrefix;
import java.io.IOException;
import java.io.InputStream;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutionException;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code wayline prove}: runs {@code doctor} and the bench on a user's bucket, and cleans up. */
@Command(
    name = "prove",
    mixinStandardHelpOptions = true,
    sortOptions = false,
    description = {
      "Run a checked workload on your bucket, under a temporary prefix and within a budget.",
      "It starts three servers, kills and pauses them, and deletes all that it wrote."
    },
    exitCodeListHeading = "%nExit status:%n",
    exitCodeList = {
      "0:No promise was violated.",
      "1:The store is unsafe or unreachable, or a promise was violated.",
      "2:Invalid flags or workload.",
      "3:The budget ended the run, which then proves nothing.",
      "4:The run or the cleanup failed."
    })
public final class ProveCommand implements Callable<Integer> {
  private static final int EXIT_BUDGET_EXHAUSTED = 3;
  private static final Duration CLEANUP_TIMEOUT = Duration.ofMinutes(5);

  @Mixin StoreOptions storeOptions = new StoreOptions();
  @Mixin StoreRisk.Options riskOptions = new StoreRisk.Options();

  @Option(
      names = "--budget-dollars",
      required = true,
      paramLabel = "X",
      description = "Stops the run before its requests cost this much, at list prices.")
  double budgetUsd;

  @Option(names = "--layout", description = "packed (default) or objects.")
  Layout layout = Layout.PACKED;

  @Option(
      names = "--workload",
      paramLabel = "FILE",
      description = "Default: 300 workers at 80 cycles/s for two minutes, with three faults.")
  @Nullable Path workloadFile;

  @Option(names = "--scale", paramLabel = "X", description = "Multiplies rates, workers and keys.")
  double scale = 1;

  @Option(
      names = "--output",
      paramLabel = "DIRECTORY",
      description = "For the report and the logs. Default: a new one in .wayline/bench.")
  @Nullable Path outputDirectory;

  @Spec CommandSpec spec = CommandSpec.create();

  @Override
  public Integer call() throws IOException, InterruptedException {
    StoreConfig parent = storeOptions.toConfig();
    StorePrices prices =
        parent.isDirectoryBucket() ? StorePrices.S3_EXPRESS : StorePrices.S3_STANDARD;
    Proof proof;
    try {
      Budget budget = new Budget(budgetUsd, prices);
      Path directory = BenchCommand.createOutputDirectory(outputDirectory);
      RunOptions options = new RunOptions();
      options.scale = scale;
      options.workloadFile = workloadFile == null ? copyDefaultWorkload(directory) : workloadFile;
      Workload workload = options.readWorkload();
      BucketTarget.checkFaults(workload);
      TemporaryPrefix prefix = new TemporaryPrefix(parent);
      proof = new Proof(prefix, prefix.getConfig(), prices, budget, options, workload, directory);
    } catch (IllegalArgumentException e) {
      throw new CommandLine.ParameterException(spec.commandLine(), e.getMessage(), e);
    }
    CountDownLatch cleanupEnd = interruptOnShutdown();
    try {
      int status = runProof(proof);
      // A signal has ended the run, and must not end the cleanup.
      var _ = Thread.interrupted();
      boolean isClean = cleanUp(proof);
      return isClean || status != 0 ? status : BenchCommand.EXIT_FAILED;
    } finally {
      cleanupEnd.countDown();
    }
  }

  private record Proof(
      TemporaryPrefix prefix,
      StoreConfig store,
      StorePrices prices,
      Budget budget,
      RunOptions options,
      Workload workload,
      Path directory) {}

  private int runProof(Proof proof) {
    PrintWriter output = spec.commandLine().getOut();
    output.printf(
        "Using the temporary prefix %s; the logs are in %s%n",
        proof.store().getUrl(), proof.directory());
    try {
      if (runDoctor(proof.store()) != 0) {
        return BenchCommand.EXIT_VIOLATION;
      }
      output.printf(
          "%nRunning the workload for %d s, and then reading everything back%n",
          proof.workload().warmupSeconds() + proof.workload().durationSeconds());
      Path logFile = proof.directory().resolve("bench.log");
      int benchStatus = runBench(proof, logFile);
      Files.readAllLines(logFile).stream()
          .filter(line -> line.startsWith("VIOLATION"))
          .forEach(output::println);
      ProofSummary.printSummary(
          new ObjectMapper().readTree(proof.directory().resolve("report.json").toFile()),
          proof.prices(),
          output);
      output.println(formatVerdict(benchStatus));
      return benchStatus == BenchCommand.EXIT_VIOLATION ? BenchCommand.EXIT_VIOLATION : 0;
    } catch (InterruptedException e) {
      output.println("STOPPED: a signal ended the run.");
      return BenchCommand.EXIT_FAILED;
    } catch (ExecutionException | IOException | RuntimeException e) {
      Throwable cause = e instanceof ExecutionException ? requireNonNull(e.getCause()) : e;
      output.println("STOPPED: " + cause.getMessage());
      return cause instanceof Budget.ExhaustedException
          ? EXIT_BUDGET_EXHAUSTED
          : BenchCommand.EXIT_FAILED;
    }
  }

  static String formatVerdict(int benchStatus) {
    return switch (benchStatus) {
      case BenchCommand.EXIT_VIOLATION -> "FAILED: see the violations above.";
      case BenchCommand.EXIT_GENERATOR_LIMITED ->
          "PASSED WITH A LIMITED GENERATOR: every promise held, but this machine could not send"
              + " the load on schedule, so the figures are not valid. Use a lower --scale.";
      default -> "PASSED: every promise held.";
    };
  }

  private int runDoctor(StoreConfig store) {
    return new CommandLine(new DoctorCommand())
        .setOut(spec.commandLine().getOut())
        .setErr(spec.commandLine().getErr())
        .execute(
            Stream.concat(store.listFlags().stream(), riskOptions.listFlags().stream())
                .toArray(String[]::new));
  }

  private int runBench(Proof proof, Path logFile)
      throws IOException, ExecutionException, InterruptedException {
    Supervisor supervisor = new Supervisor();
    try (PrintWriter log =
            new PrintWriter(Files.newBufferedWriter(logFile), /* autoFlush= */ true);
        GeneratorGroup group = GeneratorGroup.joinGroup(List.of(), 0);
        BucketTarget target =
            new BucketTarget(proof.store(), layout, proof.budget(), proof.directory())) {
      return supervisor.runMain(
          new BenchRun(
                  proof.options(),
                  proof.workload(),
                  target,
                  group,
                  supervisor,
                  proof.directory(),
                  log)
              ::runPhases);
    }
  }

  /** Returns whether the temporary prefix is empty. */
  private boolean cleanUp(Proof proof) throws InterruptedException {
    PrintWriter output = spec.commandLine().getOut();
    Optional<String> failure = proof.prefix().deleteObjects();
    output.println(
        failure
            .map(
                reason ->
                    "Delete " + proof.store().getUrl() + " yourself; the cleanup failed: " + reason)
            .orElse("The temporary prefix is empty again."));
    output.printf(Locale.ROOT, "This run cost up to about $%.2f.%n", proof.budget().getSpentUsd());
    return failure.isEmpty();
  }

  /** Makes SIGINT and SIGTERM interrupt this thread, and delays the exit until the latch opens. */
  private static CountDownLatch interruptOnShutdown() {
    Thread thread = Thread.currentThread();
    CountDownLatch cleanupEnd = new CountDownLatch(1);
    Runnable hook =
        () -> {
          if (cleanupEnd.getCount() > 0) {
            thread.interrupt();
            var _ = Uninterruptibles.awaitUninterruptibly(cleanupEnd, CLEANUP_TIMEOUT);
          }
        };
    Runtime.getRuntime().addShutdownHook(new Thread(hook));
    return cleanupEnd;
  }

  private static Path copyDefaultWorkload(Path directory) throws IOException {
    Path file = directory.resolve("workload.json");
    try (InputStream input =
        requireNonNull(ProveCommand.class.getResourceAsStream("prove-workload.json"))) {
      Files.copy(input, file, StandardCopyOption.REPLACE_EXISTING);
    }
    return file;
  }
}
