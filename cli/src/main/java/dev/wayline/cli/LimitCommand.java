package dev.wayline.cli;

import static com.google.common.base.Preconditions.checkArgument;

import dev.wayline.api.v1.DeleteLimitRequest;
import dev.wayline.api.v1.Limit;
import dev.wayline.api.v1.ListLimitsResponse;
import dev.wayline.api.v1.PutLimitRequest;
import dev.wayline.api.v1.Request;
import java.io.IOException;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The {@code wayline limit} commands. */
@Command(
    name = "limit",
    addMethodSubcommands = false,
    description = "Limits the concurrency or the rate of several queues together.")
final class LimitCommand extends ClientCommand {
  @Command(
      name = "put",
      description = "Creates or changes the limit NAME, for `queue configure --limits`.")
  void putLimit(
      @Parameters(paramLabel = "NAME") String name,
      @Option(names = "--max-concurrent", paramLabel = "N", description = "Deliveries at one time.")
          int maxConcurrent,
      @Option(
              names = "--rate-per-second",
              paramLabel = "RATE",
              description = "Deliveries a second, such as 200 or 0.5.")
          double ratePerSecond,
      @Option(
              names = "--burst",
              paramLabel = "N",
              description = "Deliveries beyond the rate. Default: those of one second.")
          int burst,
      @Mixin RequestId requestId)
      throws IOException, InterruptedException {
    checkArgument(
        maxConcurrent >= 0 && burst >= 0, "--max-concurrent and --burst must not be negative");
    PutLimitRequest.Builder request =
        PutLimitRequest.newBuilder()
            .setLimit(name)
            .setMaxConcurrent(maxConcurrent)
            .setRatePerSecond(ratePerSecond)
            .setBurst(burst)
            .setRequestId(requestId.value);
    printResult(sendRequest(Request.newBuilder().setPutLimit(request)).getPutLimit());
  }

  @Command(name = "list", description = "Lists the limits and their queues.")
  void listLimits() throws IOException, InterruptedException {
    List<Limit> limits = getClient().listLimits().getOrThrow();
    printResult(
        ListLimitsResponse.newBuilder().addAllLimits(limits).build(),
        () ->
            Output.formatTable(
                List.of(
                    "LIMIT", "MAX_CONCURRENT", "IN_FLIGHT", "RATE_PER_SECOND", "BURST", "QUEUES"),
                limits,
                limit -> {
                  boolean isRate = limit.getRatePerSecond() > 0;
                  return List.of(
                      limit.getLimit(),
                      isRate ? "-" : limit.getMaxConcurrent(),
                      isRate ? "-" : limit.getInFlightCount(),
                      isRate ? limit.getRatePerSecond() : "-",
                      isRate ? limit.getBurst() : "-",
                      String.join(",", limit.getQueuesList()));
                }));
  }

  @Command(name = "delete", description = "Deletes the limit NAME, which no queue may name.")
  void deleteLimit(@Parameters(paramLabel = "NAME") String name, @Mixin RequestId requestId)
      throws IOException, InterruptedException {
    DeleteLimitRequest.Builder request =
        DeleteLimitRequest.newBuilder().setLimit(name).setRequestId(requestId.value);
    printResult(sendRequest(Request.newBuilder().setDeleteLimit(request)).getDeleteLimit());
  }
}
