package dev.wayline.cli;

import dev.wayline.api.v1.ClusterStatus;
import dev.wayline.api.v1.ContendedLease;
import dev.wayline.api.v1.GetQueueResponse;
import dev.wayline.api.v1.ServerStatus;
import dev.wayline.core.queue.admin.QueueCounts;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import picocli.CommandLine.Command;

/** The {@code wayline cluster} commands. */
@Command(name = "cluster", description = "Shows the servers, their queues and contended leases.")
final class ClusterCommand extends ClientCommand {
  @Command(
      name = "status",
      description = "Prints the servers, non-empty queues and contended leases.")
  void printStatus() throws IOException, InterruptedException {
    ClusterStatus status = getClient().getClusterStatus().getOrThrow();
    printResult(status, () -> formatStatus(status));
  }

  static String formatStatus(ClusterStatus status) {
    // Each server reports only the partitions that it owns.
    Map<String, GetQueueResponse> queues = new TreeMap<>();
    List<ContendedLease> leases = new ArrayList<>();
    for (ServerStatus server : status.getServersList()) {
      for (GetQueueResponse queue : server.getQueuesList()) {
        queues.merge(queue.getQueue(), queue, QueueCounts::mergeCounts);
      }
      leases.addAll(server.getContendedLeasesList());
    }
    return "layout: "
        + status.getLayout()
        + "\n\n"
        + formatServers(status.getServersList())
        + (queues.isEmpty() ? "" : "\n" + formatQueues(List.copyOf(queues.values())))
        + (leases.isEmpty() ? "" : "\n" + formatLeases(leases));
  }

  private static String formatServers(List<ServerStatus> servers) {
    return Output.formatTable(
        List.of(
            "SERVER",
            "STATE",
            "UPTIME",
            "CACHED_ROOTS",
            "COMMITS",
            "CAS_CONFLICTS",
            "STORE_FAILURES",
            "VERSION"),
        servers,
        server ->
            List.of(
                server.getAddress(),
                describeState(server),
                formatMillis(server.getUptimeMs()),
                server.getCachedRootCount(),
                server.getCountersOrDefault("commits", 0),
                server.getCountersOrDefault("cas_conflicts", 0),
                server.getCountersOrDefault("store_failures", 0),
                server.getVersion()));
  }

  private static String formatQueues(List<GetQueueResponse> queues) {
    return Output.formatTable(
        List.of("QUEUE", "READY", "IN_FLIGHT", "DELAYED", "DEAD", "OLDEST"),
        queues,
        queue ->
            List.of(
                queue.getQueue(),
                queue.getReadyCount(),
                queue.getInFlightCount(),
                queue.getDelayedCount(),
                queue.getDeadCount(),
                formatMillis(queue.getOldestAgeMs())));
  }

  private static String formatLeases(List<ContendedLease> leases) {
    return Output.formatTable(
        List.of("CONTENDED_KEY", "OWNER", "TOKEN", "REMAINING", "WAITERS"),
        leases,
        entry ->
            List.of(
                entry.getKey(),
                entry.getLease().getOwner(),
                entry.getLease().getToken(),
                formatMillis(entry.getLease().getRemainingMs()),
                entry.getLease().getWaiterCount()));
  }

  private static String describeState(ServerStatus server) {
    if (!server.getReachable()) {
      return "unreachable";
    }
    return server.getOwning() ? "owning" : "not owning";
  }

  /** Returns text such as {@code 1h2m3s}. */
  static String formatMillis(long millis) {
    return Duration.ofSeconds(millis / 1000)
        .toString()
        .substring("PT".length())
        .toLowerCase(Locale.ROOT);
  }
}
