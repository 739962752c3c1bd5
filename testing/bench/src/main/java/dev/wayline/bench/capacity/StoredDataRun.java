package dev.wayline.bench.capacity;

import static com.google.common.base.Preconditions.checkState;
import static com.google.common.util.concurrent.Uninterruptibles.sleepUninterruptibly;

import dev.wayline.api.Limits;
import dev.wayline.api.v1.NewMessage;
import dev.wayline.cluster.LocalCluster;
import java.io.IOException;
import java.time.Duration;
import java.util.List;

/** Stores a tenth of the data and then all of it, restarts the servers, and consumes the data. */
record StoredDataRun(
    LocalCluster cluster,
    BlockingClient client,
    CapacityReport report,
    Duration window,
    int itemCount) {
  private static final int OTHER_USER_COUNT = 16;

  void runPhases(StoredData data) throws IOException {
    writeAndMeasure("tenth", () -> data.writeRange(0, itemCount / 10));
    writeAndMeasure("full", () -> data.writeRange(itemCount / 10, itemCount));

    cluster.killServers();
    long previousWriteCount = cluster.getStore().getCounters().writes();
    cluster.startServers();
    report.measureDuration("cold_first_call", data::runFirstCall);
    sleepUninterruptibly(window);
    report.addFigure(
        "restart_store_writes", cluster.getStore().getCounters().writes() - previousWriteCount);
    for (int server = 0; server < cluster.getServerCount(); server++) {
      checkState(cluster.isServerRunning(server), "server %s has crashed", server);
      cluster.killServer(server);
      report.measureDuration("failover_" + server + "_first_call", data::runFirstCall);
      cluster.startServer(server);
    }

    consumeItems(data);
    measureSizes("final");
  }

  private void writeAndMeasure(String phase, Runnable write) throws IOException {
    report.measureDuration(phase + "_write", write);
    sleepUninterruptibly(window);
    measureSizes(phase);
  }

  private void measureSizes(String phase) throws IOException {
    LiveMemory.measureServers(cluster, client, report, phase);
    report.addFigure(phase + "_stored_bytes", cluster.getStore().getCounters().storedBytes());
  }

  private void consumeItems(StoredData data) {
    try (BackgroundLoad others = new BackgroundLoad()) {
      for (int index = 0; index < OTHER_USER_COUNT; index++) {
        startOtherUser(others, "other-" + index);
      }
      // The servers have just started, and their compilers would raise the control's latency.
      sleepUninterruptibly(window);
      data.consumeItems(
          (step, action) -> {
            // Calls that spanned a restart must not raise the control.
            sleepUninterruptibly(window.dividedBy(4));
            report.addFigure(step + "_control_p99_ms", others.measureP99Millis(window, () -> {}));
            report.addFigure(
                step + "_others_p99_ms",
                others.measureP99Millis(window, () -> report.measureDuration(step, action)));
          });
    }
  }

  private void startOtherUser(BackgroundLoad load, String name) {
    long token = client.acquireLease(name, Limits.MAX_TTL_MILLIS);
    CheckedQueue queue = new CheckedQueue(client, name);
    load.startThread(
        Duration.ofMillis(10),
        List.of(
            () -> client.renewLease(name, token),
            () -> queue.enqueueRange(0, 1, _ -> NewMessage.newBuilder(), _ -> {}),
            () -> client.renewLease(name, token),
            () -> queue.drainMessages(1)));
  }
}
