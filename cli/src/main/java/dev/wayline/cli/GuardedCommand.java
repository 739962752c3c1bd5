package dev.wayline.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.io.Resources;
import dev.wayline.api.Failures;
import dev.wayline.api.v1.FailureCode;
import dev.wayline.client.BootClock;
import dev.wayline.client.WaylineException;
import java.io.IOException;
import java.io.PrintStream;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;

/**
 * Runs one command in a session that does not outlive a lease.
 *
 * <p>This process can be killed or frozen, so a watchdog process holds the lease's deadline. The
 * deadline is absolute, because a duration would be too long after a pause before its transmission.
 * If both are killed, the {@link SessionKiller} remains. See journal/process-group-kill.md.
 */
final class GuardedCommand implements AutoCloseable {
  private static final Path UPTIME_FILE = Path.of("/proc/uptime");
  private static final Duration POLL_INTERVAL = Duration.ofMillis(50);
  private static final int POLLS_PER_GROUP_SCAN = 4;

  /** Its arguments are the directory, this process's ID and the command. */
  private static final String START_SCRIPT =
      """
      until test -e "$1/guarded"; do kill -0 "$2" && sleep 0.01 || exit; done
      echo $$ >"$1/session" && test -e "$1/permit" && shift 2 && exec "$@"
      """;

  private final Supplier<Duration> remainingTime;
  private final long marginCentis;
  private final Path directory;
  private final Process watchdog;
  private final PrintStream deadlines;
  private long deadlineCentis;

  /**
   * Starts the watchdog. It kills the command a tenth of {@code ttl} before the lease ends.
   *
   * @param remainingTime how long the lease stays valid without a renewal; zero once it is lost
   */
  GuardedCommand(Supplier<Duration> remainingTime, Duration ttl) throws IOException {
    this.remainingTime = remainingTime;
    marginCentis = toCentis(ttl) / 10;
    directory = Files.createTempDirectory("wayline-");
    Files.createFile(directory.resolve("permit"));
    watchdog = startWatchdog(directory);
    deadlines = new PrintStream(watchdog.getOutputStream(), /* autoFlush= */ true, UTF_8);
  }

  static void checkPlatform() {
    if (!Files.exists(UPTIME_FILE)) {
      throw new IllegalArgumentException("this command needs Linux: /proc/uptime does not exist");
    }
  }

  /** Returns a private directory. The watchdog deletes it when this object or process ends. */
  Path getDirectory() {
    return directory;
  }

  /**
   * Runs the command and returns its exit status. However this method ends, the session is killed.
   *
   * @param gracePeriod the time between SIGTERM and SIGKILL when the thread is interrupted
   * @throws WaylineException with {@code FENCED} if the lease could not be kept
   */
  int runCommand(ProcessBuilder builder, Duration gracePeriod)
      throws IOException, InterruptedException {
    List<String> command =
        new ArrayList<>(
            List.of("setsid", "sh", "-c", START_SCRIPT, "wayline", directory.toString()));
    command.add(Long.toString(ProcessHandle.current().pid()));
    command.addAll(builder.command());
    // Not earlier, because the download of a large checkpoint can take longer than the TTL.
    extendDeadline();
    checkLease();
    Process process = builder.command(command).start();
    try (SessionKiller session = new SessionKiller(process.pid())) {
      try {
        session.guardLeader();
        Files.createFile(directory.resolve("guarded"));
        superviseProcess(process, session, Long.MAX_VALUE);
      } catch (InterruptedException e) {
        session.guardNewGroups();
        session.signalGroups(SessionKiller.SIGTERM);
        superviseProcess(process, session, gracePeriod.toNanos());
        throw e;
      } finally {
        // The leader is killed by its ID, in case it has not yet created the session.
        process.destroyForcibly();
      }
    } finally {
      // The kernel may now reuse the session's ID, so the watchdog must not signal it later.
      Files.deleteIfExists(directory.resolve("session"));
    }
    checkLease();
    return process.waitFor();
  }

  @Override
  public void close() {
    deadlines.close();
    watchdog.onExit().join();
  }

  private void superviseProcess(Process process, SessionKiller session, long timeoutNanos)
      throws IOException, InterruptedException {
    long startNanos = System.nanoTime();
    int pollCount = 0;
    while (isGuarded()
        && System.nanoTime() - startNanos < timeoutNanos
        && !process.waitFor(POLL_INTERVAL)) {
      extendDeadline();
      if (pollCount++ % POLLS_PER_GROUP_SCAN == 0) {
        session.guardNewGroups();
      }
    }
  }

  private void checkLease() throws IOException {
    if (!watchdog.isAlive()) {
      throw new IOException("the watchdog process ended, so the command was killed");
    }
    if (!isGuarded()) {
      throw new WaylineException(
          Failures.create(
              FailureCode.FENCED,
              "the lease was revoked or not renewed in time; the command was"
                  + " killed and its result discarded"));
    }
  }

  private boolean isGuarded() {
    return remainingTime.get().isPositive()
        && watchdog.isAlive()
        && Files.exists(directory.resolve("permit"));
  }

  private void extendDeadline() throws IOException {
    // The clock is read first, so that a pause between the two reads makes the deadline earlier.
    long nowCentis = BootClock.readUptimeMillis() / 10;
    long newDeadlineCentis = nowCentis + toCentis(remainingTime.get()) - marginCentis;
    if (newDeadlineCentis > deadlineCentis) {
      deadlineCentis = newDeadlineCentis;
      deadlines.print(deadlineCentis + "\n");
    }
  }

  private static Process startWatchdog(Path directory) throws IOException {
    String script =
        Resources.toString(Resources.getResource(GuardedCommand.class, "watchdog.sh"), UTF_8);
    // In its own session, it does not get the signals that are sent to this process's group.
    ProcessBuilder builder =
        new ProcessBuilder("setsid", "bash", "-c", script, "watchdog", directory.toString());
    // Variables such as BASH_ENV and TMOUT would change what the shell does.
    builder.environment().keySet().removeIf(name -> !name.equals("PATH"));
    return builder.redirectOutput(Redirect.DISCARD).redirectError(Redirect.DISCARD).start();
  }

  private static long toCentis(Duration duration) {
    return duration.toMillis() / 10;
  }
}
