package dev.wayline.bench;

import com.fasterxml.jackson.databind.JsonNode;
import dev.wayline.bench.measure.StorePrices;
import java.io.PrintWriter;
import java.util.Locale;

/** Prints what {@code wayline prove} shows of a run's report. */
final class ProofSummary {
  private static final double HOURS_PER_MONTH = 730;

  private ProofSummary() {}

  static void printSummary(JsonNode report, StorePrices prices, PrintWriter output) {
    output.printf(
        "Violations: %s in %s checked events; %s unreadable keys; %s undrained queues%n",
        report.path("violations"),
        report.path("checked_events"),
        report.path("unreadable_keys"),
        report.path("undrained_queues"));
    output.printf("Throttled store requests: %s%n", report.path("store_throttled_requests"));
    printLatencies("Whole run", report, output);
    JsonNode calm = report.path("calm");
    if (calm.path("seconds").asInt() > 0) {
      printLatencies("Outside faults", calm, output);
    }
    JsonNode billed = calm.path("seconds").asInt() > 0 ? calm : report;
    double usdPerHour =
        billed
            .path(prices.equals(StorePrices.S3_EXPRESS) ? "express_usd_per_hour" : "usd_per_hour")
            .asDouble();
    output.printf(
        Locale.ROOT,
        "Projected bill for requests at this load: $%.2f an hour, $%.0f a month, at the prices of %s%n",
        usdPerHour,
        usdPerHour * HOURS_PER_MONTH,
        prices.name());
    if (report.path("generator_limited").asBoolean()) {
      output.println("This machine delayed the load generator, so the latencies are too high.");
    }
  }

  private static void printLatencies(String label, JsonNode figures, PrintWriter output) {
    output.printf(
        Locale.ROOT,
        "%s: %.0f job cycles/s; a task's wait p50 %.0f ms, p99 %.0f ms; a message's delivery p99 %.0f ms%n",
        label,
        figures.path("cycles_per_second").asDouble(),
        figures.path("wait_p50_ms").asDouble(Double.NaN),
        figures.path("wait_p99_ms").asDouble(Double.NaN),
        figures.path("delivery_p99_ms").asDouble(Double.NaN));
  }
}
