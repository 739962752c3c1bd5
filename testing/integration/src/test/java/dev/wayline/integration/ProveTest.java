package dev.wayline.integration;

import static org.assertj.core.api.Assertions.assertThat;

import dev.wayline.cluster.LocalCluster;
import dev.wayline.simulator.control.StoreControl;
import dev.wayline.simulator.model.ObjectSummary;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Runs {@code wayline prove} on the simulator, beside an object that it must leave alone. */
@Timeout(900)
final class ProveTest {
  @TempDir Path directory;
  @AutoClose private LocalCluster simulator;
  @AutoClose private Shell shell;

  @BeforeEach
  void startStore() throws Exception {
    simulator = LocalCluster.newBuilder().setServerCount(0).start();
    shell = new Shell(directory, Shell.DISTRIBUTION);
    shell.setStore(simulator);
    shell.runScript(
        "curl -sf -X PUT -d kept \"$WAYLINE_STORE_ENDPOINT/${WAYLINE_STORE#s3://}/wayline-temporary-other/format\"");
  }

  @Test
  void passesOnADirectoryBucketAndLeavesNoObject() throws Exception {
    String bucket = "data--use1-az4--x-s3";
    URI endpoint = simulator.getStoreAccess().endpoints().getFirst();
    shell.setVariable("WAYLINE_STORE", "s3://" + bucket);
    shell.setVariable("WAYLINE_STORE_ENDPOINT", "http://localhost:" + endpoint.getPort());

    String output = shell.runScript(formatCommand(4, "kill_server", 1));

    assertThat(output)
        .contains(
            "is safe",
            "Violations: 0 in",
            "Throttled store requests: 0",
            "at the prices of S3 Express One Zone",
            "PASSED",
            "is empty again");
    try (StoreControl store = new StoreControl(List.of(endpoint), bucket + "/")) {
      assertThat(store.listObjects("")).isEmpty();
    }
  }

  @Test
  void stopsAtItsBudget() throws Exception {
    Shell.Result result =
        shell.startScript(formatCommand(3600, "kill_server", 0.031)).awaitResult();

    assertThat(result.output())
        .contains("would exceed --budget-dollars", "is empty again")
        .doesNotContain("PASSED");
    assertThat(result.status()).isEqualTo(3);
    assertOnlyTheOtherObjectRemains();
  }

  @Test
  void cleansUpAfterSigterm() throws Exception {
    Shell.Script script = shell.startScript(formatCommand(3600, "kill_server", 100));
    script.awaitOutput("Running the workload");
    shell.runScript(
        "until grep -qs '^Running' run/bench.log; do kill -0 %d; sleep 0.1; done"
            .formatted(script.process().pid()));
    List<ProcessHandle> servers = script.process().children().toList();

    shell.sendSignal(script, "TERM");

    assertThat(script.awaitResult().output()).contains("STOPPED", "is empty again");
    assertThat(servers).noneMatch(ProcessHandle::isAlive);
    assertOnlyTheOtherObjectRemains();
  }

  @Test
  void rejectsInvalidInputBeforeAnyWrite() throws Exception {
    shell.assertFailure("wayline prove", 2, "--budget-dollars");
    shell.assertFailure(formatCommand(4, "kill_server", 0), 2, "it must be above");
    shell.assertFailure(formatCommand(4, "store_outage", 1), 2, "the fault store_outage");

    assertThat(simulator.getStore().getCounters().writes()).isOne();
  }

  private String formatCommand(int durationSeconds, String fault, double budgetUsd)
      throws IOException {
    String workload =
        """
      {"name": "short", "seed": 1, "warmup_seconds": 1, "duration_seconds": %d, "workers": 10, "connections": 3,
       "rate": [{"at_second": 0, "cycles_per_second": 10}],
       "keys": {"count": 100, "zipf_exponent": 0, "preloaded_fraction": 0.25}, "hot_leases": [],
       "job": {"work_millis": [{"weight": 1, "min": 10, "max": 50}], "lease_ttl_millis": 3000,
         "checkpoints_per_cycle": [{"weight": 1, "min": 1, "max": 1}],
         "checkpoint_bytes": [{"weight": 1, "min": 200, "max": 100000}],
         "messages_per_cycle": [{"weight": 1, "min": 0, "max": 2}],
         "crash_fraction": 0, "pause_fraction": 0, "pause_millis": 0},
       "queues": {"count": 1, "zipf_exponent": 0, "message_bytes": [{"weight": 1, "min": 100, "max": 600}],
         "visibility_millis": 3000, "initial_backlog": 0, "consumers": 2, "dequeue_batch": 10},
       "state_reads_per_second": 1,
       "store": {"profile": "instant", "read_lag_millis": 0, "stale_read_fraction": 0, "list_lag_millis": 0,
         "slow_fraction": 0, "slow_millis": 0, "unknown_write_fraction": 0, "error_fraction": 0},
       "faults": [{"at_second": 2, "kind": "%s", "duration_seconds": 1}]}
      """
            .formatted(durationSeconds, fault);
    Files.writeString(directory.resolve("workload.json"), workload);
    return "exec wayline prove --workload workload.json --output run --budget-dollars " + budgetUsd;
  }

  private void assertOnlyTheOtherObjectRemains() {
    assertThat(simulator.getStore().listObjects(""))
        .map(ObjectSummary::name)
        .containsExactly("wayline-temporary-other/format");
  }
}
