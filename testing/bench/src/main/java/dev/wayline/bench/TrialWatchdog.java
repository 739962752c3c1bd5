package dev.wayline.bench;

import com.sun.management.HotSpotDiagnosticMXBean;
import dev.wayline.bench.group.GeneratorGroup;
import dev.wayline.bench.group.Supervisor;
import dev.wayline.bench.target.Target;
import dev.wayline.bench.workload.Workload;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;

/**
 * Fails the run, with thread dumps, when a trial of a search outlasts its schedule by a timeout.
 */
final class TrialWatchdog implements AutoCloseable {
  /** For the dumps of the other processes, which the failure of the run kills. */
  private static final Duration DUMP_DELAY = Duration.ofSeconds(2);

  private final int timeoutSeconds;
  private final Path dumpFile;
  private final Target target;
  private final Supervisor supervisor;
  private @Nullable Thread timer;

  TrialWatchdog(
      int timeoutSeconds,
      Path outputDirectory,
      GeneratorGroup group,
      Target target,
      Supervisor supervisor) {
    this.timeoutSeconds = timeoutSeconds;
    dumpFile =
        outputDirectory.resolve("generator-" + group.getIndex() + "-threads.txt").toAbsolutePath();
    this.target = target;
    this.supervisor = supervisor;
  }

  /** Replaces the previous trial's deadline with that of {@code workload}, which starts now. */
  void watchTrial(Workload workload) {
    close();
    Duration delay =
        Duration.ofSeconds(
            (long) workload.warmupSeconds() + workload.durationSeconds() + timeoutSeconds);
    timer = supervisor.startPlatformThread("trial-watchdog", () -> failAfter(delay));
  }

  @Override
  public void close() {
    if (timer != null) {
      timer.interrupt();
    }
  }

  private void failAfter(Duration delay) {
    var failure =
        new TimeoutException(
            "A trial has not ended %d s after its schedule (--trial-timeout). Thread dumps are in %s and in the local servers' logs."
                .formatted(timeoutSeconds, dumpFile));
    try {
      Thread.sleep(delay);
    } catch (InterruptedException e) {
      return;
    }
    try {
      Files.deleteIfExists(dumpFile);
      // Unlike a signal's dump, this one includes virtual threads.
      ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class)
          .dumpThreads(dumpFile.toString(), HotSpotDiagnosticMXBean.ThreadDumpFormat.TEXT_PLAIN);
      target.dumpServerThreads();
      Thread.sleep(DUMP_DELAY);
    } catch (IOException | InterruptedException e) {
      failure.addSuppressed(e);
    }
    supervisor.failRun(failure);
  }
}
