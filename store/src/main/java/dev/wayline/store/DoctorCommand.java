package dev.wayline.store;

import static java.util.Objects.requireNonNull;

import com.google.gson.FieldNamingPolicy;
import com.google.gson.GsonBuilder;
import dev.wayline.core.port.ObjectStore.Failed;
import dev.wayline.store.ProbeResult.Safe;
import dev.wayline.store.ProbeResult.Unreachable;
import dev.wayline.store.ProbeResult.Unsafe;
import dev.wayline.store.StoreMeasurement.Summary;
import dev.wayline.store.http.BucketSettings;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code wayline doctor}. */
@Command(
    name = "doctor",
    mixinStandardHelpOptions = true,
    description = "Check whether an object store is safe to use, and measure its latency.",
    exitCodeListHeading = "%nExit status:%n",
    exitCodeList = {
      "0:The store is safe.",
      "1:It is unsafe or unreachable, or an operation always fails.",
      "2:Invalid options."
    })
public final class DoctorCommand implements Callable<Integer> {
  /** Twice the time for which a starting server takes a missing format object for read lag. */
  private static final Duration NOT_FOUND_TIMEOUT = Duration.ofSeconds(60);

  /** What {@code --json} prints. */
  record Report(
      String store,
      String status,
      @Nullable String reason,
      @Nullable Boolean hasMd5Tags,
      List<Summary> operations,
      List<String> warnings) {
    boolean hasBrokenOperation() {
      return operations.stream()
          .anyMatch(
              row ->
                  row.successCount() == 0 && row.failureCount() >= StoreMeasurement.WORKER_COUNT);
    }
  }

  private final Duration notFoundTimeout;

  @Spec private @Nullable CommandSpec command;
  @Mixin private StoreOptions storeOptions = new StoreOptions();
  @Mixin private StoreRisk.Options riskOptions = new StoreRisk.Options();

  @Option(names = "--json", description = "Print the report as one JSON object.")
  private boolean printsJson;

  public DoctorCommand() {
    this(NOT_FOUND_TIMEOUT);
  }

  DoctorCommand(Duration notFoundTimeout) {
    this.notFoundTimeout = notFoundTimeout;
  }

  @Override
  public Integer call() throws InterruptedException {
    StoreConfig config = storeOptions.toConfig();
    try (StandaloneStore standalone = new StandaloneStore(config)) {
      Report report = checkStore(config.getUrl(), standalone);
      PrintWriter output = getCommandLine().getOut();
      output.println(printsJson ? formatJson(report) : formatText(report));
      output.flush();
      return report.reason() == null && !report.hasBrokenOperation() ? 0 : 1;
    }
  }

  private Report checkStore(String url, StandaloneStore standalone) throws InterruptedException {
    StoreProbe probe = StoreProbe.start(standalone.getStore());
    probe.awaitCleanup();
    return switch (probe.awaitResult()) {
      case Safe safe -> {
        Optional<String> refusal = riskOptions.findRefusal(safe.risks());
        yield refusal.isPresent()
            ? new Report(url, "unsafe", refusal.get(), null, List.of(), List.of())
            : measureStore(url, safe, standalone);
      }
      case Unsafe(String reason) -> new Report(url, "unsafe", reason, null, List.of(), List.of());
      case Unreachable(String reason) ->
          new Report(url, "unreachable", reason, null, List.of(), List.of());
    };
  }

  private Report measureStore(String url, Safe result, StandaloneStore standalone)
      throws InterruptedException {
    ScratchObjects objects = new ScratchObjects(standalone.getStore());
    List<Summary> summaries = new ArrayList<>();
    Set<String> warnings = new LinkedHashSet<>();
    result.risks().forEach(risk -> warnings.add(risk.getDescription()));
    for (int index = 0; index < standalone.getStore().getEndpointCount(); index++) {
      summaries.addAll(
          new StoreMeasurement(standalone.getStore(), objects, index, notFoundTimeout)
              .measureOperations());
      String name = objects.createName(objects.selectShard(index, 0));
      StoreQueries.fetchBucketSettings(standalone.getStore(), name)
          .join()
          .map(BucketSettings::warnings)
          .ifPresent(warnings::addAll);
    }
    if (objects.deleteObjects() instanceof Failed failed) {
      getCommandLine()
          .getErr()
          .println("Cannot delete the objects under */probe/: " + failed.reason());
    }
    return new Report(url, "safe", null, result.hasMd5Tags(), summaries, List.copyOf(warnings));
  }

  private CommandLine getCommandLine() {
    return requireNonNull(command).commandLine();
  }

  private static String formatJson(Report report) {
    return new GsonBuilder()
        .setFieldNamingPolicy(FieldNamingPolicy.LOWER_CASE_WITH_UNDERSCORES)
        .disableHtmlEscaping()
        .create()
        .toJson(report);
  }

  private static String formatText(Report report) {
    StringBuilder text = new StringBuilder(report.store() + " is " + report.status() + ": ");
    if (report.reason() != null) {
      return text.append(report.reason()).toString();
    }
    text.append("its conditional writes passed every check.\nVersion tags are ")
        .append(requireNonNull(report.hasMd5Tags()) ? "the MD5 of the body.\n" : "opaque.\n")
        .append(formatRow("Operation", "Succeeded", "Failed", "Median ms", "Max ms"));
    Integer endpointIndex = null;
    for (Summary row : report.operations()) {
      if (!Objects.equals(row.endpointIndex(), endpointIndex)) {
        endpointIndex = row.endpointIndex();
        text.append("\n\nEndpoint at index ").append(endpointIndex);
      }
      text.append(
          formatRow(
              row.operation(),
              row.successCount(),
              row.failureCount(),
              formatMillis(row.medianMs()),
              formatMillis(row.maxMs())));
      if (row.lastFailure() != null) {
        text.append("  last failure: ").append(row.lastFailure());
      }
    }
    if (report.hasBrokenOperation()) {
      text.append(
          "\n\nAn operation never succeeded. Check the permissions and the bucket policy; see docs/stores.md.");
    }
    report.warnings().forEach(warning -> text.append("\n\nWarning: ").append(warning));
    return text.toString();
  }

  private static String formatRow(Object... cells) {
    return String.format("\n%-22s %10s %7s %10s %8s", cells);
  }

  private static String formatMillis(@Nullable Double millis) {
    return millis == null ? "-" : String.format(Locale.ROOT, "%.1f", millis);
  }
}
