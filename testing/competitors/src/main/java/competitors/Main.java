package competitors;

import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;

/** Entry point; run.sh starts the servers and supplies the arguments. */
public final class Main {
  private static final int RUNS = 3;
  private static final int RUN_SECONDS = 15;
  private static final int WARMUP_SECONDS = Integer.getInteger("warmup", 5);
  private static final int SWEEP_WARMUP_SECONDS = 2;
  private static final int SWEEP_SECONDS = 4;

  private Main() {}

  /** Arguments: {@code fsync DIR}, or {@code WORKLOAD PORTS SERVER_PIDS WORKER_COUNTS}. */
  public static void main(String[] args) throws Exception {
    // A failure on any thread invalidates the measurement.
    Thread.setDefaultUncaughtExceptionHandler((_, e) -> abort(e));
    if (args[0].equals("fsync")) {
      System.out.println(FsyncProbe.measure(Path.of(args[1])));
    } else {
      measure(
          connect(args[0], parseIntegers(args[1])), parseIntegers(args[2]), parseIntegers(args[3]));
    }
    System.exit(0);
  }

  static synchronized void abort(Throwable failure) {
    failure.printStackTrace();
    Runtime.getRuntime().halt(1);
  }

  private static Workload connect(String name, List<Integer> ports) throws Exception {
    return switch (name) {
      case "etcd-lease" -> new EtcdLease(new EtcdClient(ports));
      case "etcd-hot-lock" -> new EtcdHotLock(new EtcdClient(ports));
      case "postgres-cycle" -> new PostgresCycle(ports.getFirst(), Integer.getInteger("batch", 1));
      case "nats-queue" -> new NatsQueue(ports, Integer.getInteger("streams", 1));
      case "zookeeper-lease" -> new ZooKeeperLease(ports);
      default -> throw new IllegalArgumentException("unknown workload: " + name);
    };
  }

  private static void measure(Workload workload, List<Integer> pids, List<Integer> workerCounts)
      throws Exception {
    var load = new LoadGenerator(workload, pids);
    int workers =
        workerCounts.size() == 1 ? workerCounts.getFirst() : sweepWorkerCounts(load, workerCounts);
    for (var sample : load.run(workers, WARMUP_SECONDS, true, RUNS, RUN_SECONDS)) {
      System.out.println("run    " + sample);
    }
    System.out.println("verified: " + workload.verify(load.getTotalCycles()));
  }

  /** Tries each worker count briefly and returns the one with the highest throughput. */
  private static int sweepWorkerCounts(LoadGenerator load, List<Integer> workerCounts)
      throws Exception {
    // On a cold server, a sweep would favor the count that it tries last.
    load.run(workerCounts.get(workerCounts.size() / 2), 0, true, 0, 0);
    LoadGenerator.Sample best = null;
    for (int workers : workerCounts) {
      var sample = load.run(workers, SWEEP_WARMUP_SECONDS, false, 1, SWEEP_SECONDS).getFirst();
      System.out.println("sweep  " + sample);
      if (best == null || sample.getRate() > best.getRate()) {
        best = sample;
      }
    }
    return best.workers();
  }

  private static List<Integer> parseIntegers(String commaSeparated) {
    return Arrays.stream(commaSeparated.split(",")).map(Integer::valueOf).toList();
  }
}
