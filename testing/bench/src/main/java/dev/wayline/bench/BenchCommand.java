package dev.wayline.bench;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import com.google.common.base.Joiner;
import com.google.common.collect.Iterables;
import com.google.common.net.HostAndPort;
import dev.wayline.bench.group.GeneratorGroup;
import dev.wayline.bench.group.Supervisor;
import dev.wayline.bench.load.ConnectionPlan;
import dev.wayline.bench.target.Credentials;
import dev.wayline.bench.target.LocalOptions;
import dev.wayline.bench.target.LocalTarget;
import dev.wayline.bench.target.RemoteTarget;
import dev.wayline.bench.target.Target;
import dev.wayline.bench.workload.Workload;
import java.io.IOException;
import java.io.PrintWriter;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.stream.Stream;
import jdk.management.VirtualThreadSchedulerMXBean;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Model.OptionSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code wayline bench}: parses the flags, starts the processes, and cleans up after them. */
@Command(
    name = "bench",
    mixinStandardHelpOptions = true,
    sortOptions = false,
    description =
        "Runs a workload on a cluster, checks every answer, and prints a report whose last line is JSON.",
    exitCodeListHeading = "%nExit status:%n",
    exitCodeList = {
      "0:No promise was violated.",
      "1:A promise was violated, or the audit could not finish.",
      "2:Invalid flags or workload.",
      "3:A generator was paused, saturated or behind its schedule, so the figures are not valid.",
      "4:The run failed."
    })
public final class BenchCommand implements Callable<Integer> {
  static final int EXIT_VIOLATION = 1;
  static final int EXIT_GENERATOR_LIMITED = 3;
  static final int EXIT_FAILED = 4;
  private static final int MAX_CARRIER_THREAD_COUNT = 8;

  @Mixin(name = "run")
  RunOptions runOptions = new RunOptions();

  @Mixin(name = "local")
  LocalOptions localOptions = new LocalOptions();

  @Option(
      names = "--endpoints",
      paramLabel = "HOST:PORT",
      split = ",",
      description =
          "Uses this cluster instead of starting one. Restarts and faults are then not applied.")
  List<String> endpoints = new ArrayList<>();

  @Mixin(name = "credentials")
  Credentials credentials = new Credentials(System.getenv());

  @Option(
      names = "--output",
      paramLabel = "DIRECTORY",
      description =
          "For the timeline, the report, the logs and the unchecked history. Default: a new one in .wayline/bench.")
  @Nullable Path outputDirectory;

  @Option(
      names = "--generator-count",
      paramLabel = "N",
      description =
          "Generator processes on this machine. Default: as many as the open-file limit requires.")
  int generatorCount;

  @Option(
      names = "--generator-addresses",
      paramLabel = "HOST:PORT",
      split = ",",
      description =
          "For generators on several machines: the address on which each one listens. Needs --endpoints.")
  List<String> generatorAddresses = new ArrayList<>();

  @Option(
      names = "--generator-index",
      paramLabel = "N",
      description = "This process's index in --generator-addresses. Generator 0 prints the report.")
  int generatorIndex;

  @Spec CommandSpec spec = CommandSpec.create();

  public static void main(String[] arguments) {
    System.exit(new CommandLine(new BenchCommand()).execute(arguments));
  }

  @Override
  public Integer call() throws InterruptedException {
    PrintWriter errors = spec.commandLine().getErr();
    try {
      validateFlags();
      return runBench(runOptions.readWorkload());
    } catch (IllegalArgumentException e) {
      errors.println(e.getMessage());
      return CommandLine.ExitCode.USAGE;
    } catch (ExecutionException | IOException | RuntimeException e) {
      Throwable cause = e instanceof ExecutionException ? requireNonNull(e.getCause()) : e;
      errors.print("The run failed: ");
      cause.printStackTrace(errors);
      return EXIT_FAILED;
    }
  }

  private int runBench(Workload workload)
      throws IOException, ExecutionException, InterruptedException {
    Path directory = createOutputDirectory(outputDirectory);
    Supervisor supervisor = new Supervisor();
    try (Target target =
            endpoints.isEmpty()
                ? new LocalTarget(localOptions, workload, directory)
                : new RemoteTarget(endpoints, credentials);
        LocalGenerators children = new LocalGenerators()) {
      if (target instanceof LocalTarget local) {
        local.vacateServerCores();
      }
      List<HostAndPort> addresses =
          generatorAddresses.stream().map(HostAndPort::fromString).toList();
      int processCount =
          generatorCount > 0
              ? generatorCount
              : runOptions
                  .planConnections(workload)
                  .countProcesses(target.getEndpoints().size(), ConnectionPlan.getSocketLimit());
      if (addresses.isEmpty() && processCount > 1) {
        addresses =
            children.startProcesses(
                processCount,
                createChildFlags(target, directory),
                target.getCredentials(),
                directory,
                supervisor);
      }
      try (GeneratorGroup group = GeneratorGroup.joinGroup(addresses, generatorIndex)) {
        limitCarrierThreads(group);
        BenchRun run =
            new BenchRun(
                runOptions,
                workload,
                target,
                group,
                supervisor,
                directory,
                spec.commandLine().getOut());
        return supervisor.runMain(run::runPhases);
      }
    }
  }

  /**
   * The clients of the preload and the audit run for microseconds at a time, so more carriers only
   * add wake-ups.
   */
  private static void limitCarrierThreads(GeneratorGroup group) {
    ManagementFactory.getPlatformMXBean(VirtualThreadSchedulerMXBean.class)
        .setParallelism(group.computeThreadCount(MAX_CARRIER_THREAD_COUNT));
  }

  private void validateFlags() {
    for (OptionSpec option : spec.options()) {
      if (option.getValue() instanceof Number number && !option.longestName().equals("--seed")) {
        checkArgument(
            number.doubleValue() >= 0,
            "%s is %s; it must be at least 0",
            option.longestName(),
            number);
      }
    }
    if (!endpoints.isEmpty()) {
      List<String> names = findGivenOptions("local").map(OptionSpec::longestName).toList();
      checkArgument(names.isEmpty(), "--endpoints starts no cluster, so it excludes %s", names);
    } else {
      List<String> names = findGivenOptions("credentials").map(OptionSpec::longestName).toList();
      checkArgument(names.isEmpty(), "%s need --endpoints; a local cluster takes --secure", names);
    }
    for (String address : Iterables.concat(endpoints, generatorAddresses)) {
      checkArgument(HostAndPort.fromString(address).hasPort(), "\"%s\" is not host:port", address);
    }
    checkArgument(
        generatorAddresses.isEmpty() || !endpoints.isEmpty(),
        "--generator-addresses needs --endpoints");
    checkArgument(
        generatorIndex < Math.max(1, generatorAddresses.size()),
        "--generator-index is %s, but --generator-addresses has %s entries",
        generatorIndex,
        generatorAddresses.size());
  }

  private List<String> createChildFlags(Target target, Path directory) {
    return Stream.concat(
            findGivenOptions("run").map(BenchCommand::formatFlag),
            Stream.of(
                "--endpoints=" + String.join(",", target.getEndpoints()), "--output=" + directory))
        .toList();
  }

  private static String formatFlag(OptionSpec option) {
    Object value = option.getValue();
    return option.longestName()
        + "="
        + (value instanceof List<?> list ? Joiner.on(',').join(list) : value);
  }

  private Stream<OptionSpec> findGivenOptions(String mixinName) {
    return requireNonNull(spec.mixins().get(mixinName)).options().stream()
        .filter(
            option -> spec.commandLine().getParseResult().hasMatchedOption(option.longestName()));
  }

  static Path createOutputDirectory(@Nullable Path outputDirectory) throws IOException {
    if (outputDirectory != null) {
      return Files.createDirectories(outputDirectory);
    }
    Path parent = Files.createDirectories(Path.of(".wayline", "bench"));
    return Files.createTempDirectory(parent, Instant.now().getEpochSecond() + "-");
  }
}
