package dev.wayline.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.io.Resources;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.wayline.api.Failures;
import dev.wayline.api.v1.FailureCode;
import dev.wayline.client.BootClock;
import dev.wayline.client.Grant;
import dev.wayline.client.WaylineException;
import java.io.File;
import java.io.IOException;
import java.io.PrintStream;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.TimeoutException;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/**
 * Runs one command in a session that runs only while a lease is valid: it is stopped while the
 * lease is suspended, and killed when the lease is lost.
 *
 * <p>This process can be killed or frozen, so a watchdog process holds the lease's deadline. The
 * deadline is absolute, because a duration would be too long after a pause before its transmission.
 * If both are killed, the {@link SessionKiller} remains. See journal/process-group-kill.md.
 */
final class GuardedCommand implements AutoCloseable {
  /** The command was killed through no fault of its own. */
  static final class WatchdogEndedException extends IOException {
    private static final long serialVersionUID = 1;

    WatchdogEndedException() {
      super("the watchdog process ended, so the command was killed");
    }
  }

  private interface EndPoll {
    /** Waits for up to one poll interval, and returns whether the supervision may end. */
    boolean awaitEnd() throws IOException, InterruptedException;
  }

  private static final Path UPTIME_FILE = Path.of("/proc/uptime");
  private static final Duration POLL_INTERVAL = Duration.ofMillis(50);
  private static final int POLLS_PER_GROUP_SCAN = 4;
  private static final int POLLS_PER_FILE_ACCESS = 20;

  /** With relatime, a file that is being read has an access time from the last day. */
  private static final Duration MAX_FILE_IDLE_TIME = Duration.ofDays(2);

  /**
   * Its arguments are the directory, this process's ID, SHELLOPTS, BASHOPTS and the command. The
   * trap runs only if {@code exec} fails, which the exit status cannot tell from a failure inside
   * the command. Bash rewrites those two variables, so it takes on their options before {@code
   * exec}. Under {@code errexit}, a refused {@code exec} outside {@code eval} would skip the trap.
   */
  private static final String START_SCRIPT =
      """
      wayline_directory=$1
      trap ': >"$wayline_directory/not-started"' EXIT
      echo $$ >"$1/session" || exit
      until test -e "$1/guarded" && test -s "$1/permit"; do kill -0 "$2" && sleep 0.01 || exit; done
      if test "$4"; then shopt -s ${4//:/ } 2>/dev/null; else shopt -s execfail; fi
      set +p ${3:+-o ${3//:/ -o }} -- "${@:5}"
      eval 'exec -- "$@"' || exit
      """;

  private final Supplier<Optional<Duration>> remainingTime;
  private final long marginCentis;
  private final Path directory;
  private final File permitFile;
  private final Process watchdog;
  private final PrintStream deadlines;
  private final DeadlineChain deadlineChain;
  private long deadlineCentis;

  /**
   * Starts the watchdog. It stops the command a tenth of {@code ttl} before the lease lapses, and
   * kills it {@code resumeTimeout} later.
   *
   * @param remainingTime see {@link Grant#peekRemainingTime}
   */
  GuardedCommand(Supplier<Optional<Duration>> remainingTime, Duration ttl, Duration resumeTimeout)
      throws IOException {
    this.remainingTime = remainingTime;
    marginCentis = toCentis(ttl) / 10;
    directory = Files.createTempDirectory("wayline-");
    permitFile = Files.createFile(directory.resolve("permit")).toFile();
    deadlineChain = new DeadlineChain(directory.toFile());
    watchdog = startWatchdog(directory, resumeTimeout);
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
   * @param timeout the limit on the command's running time, which leaves out suspensions
   * @param gracePeriod the time between SIGTERM and SIGKILL after an interrupt or the timeout
   * @throws WaylineException with {@code FENCED} if the lease could not be kept
   */
  int runCommand(ProcessBuilder builder, Duration timeout, Duration gracePeriod)
      throws IOException, InterruptedException, TimeoutException {
    // dash would drop variables whose names are not identifiers. With -p, bash passes on exported
    // functions and BASH_ENV without using them.
    List<String> command =
        new ArrayList<>(
            List.of(
                "setsid",
                "bash",
                "--norc",
                "-p",
                "-c",
                START_SCRIPT,
                "wayline",
                directory.toString()));
    command.add(Long.toString(ProcessHandle.current().pid()));
    command.add(builder.environment().getOrDefault("SHELLOPTS", ""));
    command.add(builder.environment().getOrDefault("BASHOPTS", ""));
    command.addAll(builder.command());
    deadlineChain.linkGuards(builder.environment());
    // Not earlier, because the download of a large checkpoint can take longer than the TTL.
    extendDeadline();
    checkLease();
    Process process = builder.command(command).start();
    try (SessionKiller session = new SessionKiller(process.pid())) {
      try {
        session.guardLeader();
        Files.createFile(directory.resolve("guarded"));
        if (superviseSession(
            session,
            () -> process.waitFor(POLL_INTERVAL),
            timeout,
            () -> permitFile.length() > 0)) {
          throw new TimeoutException(
              "the command exceeded --task-timeout of " + timeout.toMillis() + " ms");
        }
      } catch (InterruptedException | TimeoutException e) {
        // A stopped process gets the signal only if the watchdog continues it.
        session.guardNewGroups();
        session.signalGroups(SessionKiller.SIGTERM);
        // A shell ends at once, and its children need the grace period.
        superviseSession(session, () -> pollSessionEnd(process, session), gracePeriod, () -> true);
        throw e;
      } finally {
        session.signalGroups(SessionKiller.SIGKILL);
        // The leader is also killed by its ID, in case it has not yet created the session.
        process.destroyForcibly();
        awaitUnkillableProcesses(session);
      }
    } finally {
      // The kernel may now reuse the session's ID, so the watchdog must not signal it later.
      Files.deleteIfExists(directory.resolve("session"));
    }
    checkLease();
    return process.waitFor();
  }

  /** Returns whether the command's program may have been executed. */
  boolean hasStarted() {
    return Files.exists(directory.resolve("guarded"))
        && !Files.exists(directory.resolve("not-started"));
  }

  @Override
  public void close() {
    deadlines.close();
    watchdog.onExit().join();
  }

  /** Returns whether {@code timeout} ended. It advances only while {@code isTimed} holds. */
  private boolean superviseSession(
      SessionKiller session, EndPoll endPoll, Duration timeout, BooleanSupplier isTimed)
      throws IOException, InterruptedException {
    Duration elapsed = Duration.ZERO;
    long polledNanos = System.nanoTime();
    for (int pollCount = 0; isGuarded() && !endPoll.awaitEnd(); pollCount++) {
      long nowNanos = System.nanoTime();
      elapsed = isTimed.getAsBoolean() ? elapsed.plusNanos(nowNanos - polledNanos) : elapsed;
      polledNanos = nowNanos;
      if (elapsed.compareTo(timeout) >= 0) {
        return true;
      }
      extendDeadline();
      if (pollCount % POLLS_PER_GROUP_SCAN == 0) {
        session.guardNewGroups();
      }
      if ((pollCount + 1) % POLLS_PER_FILE_ACCESS == 0) {
        updateAccessTimes();
      }
    }
    return false;
  }

  /** Keeps a cleaner of temporary files, such as systemd-tmpfiles, from deleting them by age. */
  private void updateAccessTimes() {
    for (File file : Objects.requireNonNullElse(directory.toFile().listFiles(), new File[0])) {
      try {
        if (isIdleFile(file.toPath())) {
          Files.setAttribute(
              file.toPath(),
              "lastAccessTime",
              FileTime.from(Instant.now()),
              LinkOption.NOFOLLOW_LINKS);
        }
      } catch (IOException _) {
        // The command may have deleted the file, or given it another owner.
      }
    }
  }

  /** An update also sets the change time, which would fail a concurrent read by tar. */
  private static boolean isIdleFile(Path file) throws IOException {
    var attributes =
        Files.readAttributes(file, BasicFileAttributes.class, LinkOption.NOFOLLOW_LINKS);
    return (attributes.isRegularFile() || attributes.isSymbolicLink())
        && attributes
            .lastAccessTime()
            .toInstant()
            .isBefore(Instant.now().minus(MAX_FILE_IDLE_TIME));
  }

  /** A release would let the next holder run beside them, so no interrupt ends this wait. */
  private void awaitUnkillableProcesses(SessionKiller session) throws IOException {
    List<Integer> processIds = session.listUnkillableProcessIds();
    if (processIds.isEmpty()) {
      return;
    }
    System.err.printf(
        "wayline: no permission to kill the command's processes %s; %s%n",
        processIds,
        remainingTime.get().isPresent()
            ? "keeping the lease until they exit"
            : "they run without a lease");
    while (remainingTime.get().isPresent() && !session.listUnkillableProcessIds().isEmpty()) {
      extendDeadline();
      session.guardNewGroups();
      session.signalGroups(SessionKiller.SIGKILL);
      Uninterruptibles.sleepUninterruptibly(POLL_INTERVAL.multipliedBy(POLLS_PER_GROUP_SCAN));
    }
  }

  private static boolean pollSessionEnd(Process leader, SessionKiller session)
      throws IOException, InterruptedException {
    Thread.sleep(POLL_INTERVAL);
    return !leader.isAlive() && !session.hasLiveProcess();
  }

  private void checkLease() throws IOException {
    if (!watchdog.isAlive()) {
      throw new WatchdogEndedException();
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
    return remainingTime.get().isPresent() && watchdog.isAlive() && permitFile.exists();
  }

  private void extendDeadline() throws IOException {
    // The clock is read first, so that a pause between the two reads makes the deadline earlier.
    long nowCentis = BootClock.readUptimeMillis() / 10;
    Duration remaining = remainingTime.get().orElse(Duration.ZERO);
    long newDeadlineCentis =
        Math.min(
            nowCentis + toCentis(remaining) - marginCentis,
            deadlineChain.readOuterDeadlineCentis());
    if (remaining.isPositive() && newDeadlineCentis > deadlineCentis) {
      deadlineCentis = newDeadlineCentis;
      deadlines.print(deadlineCentis + "\n");
    }
    deadlineChain.publishDeadline(deadlineCentis);
  }

  private static Process startWatchdog(Path directory, Duration resumeTimeout) throws IOException {
    String script =
        Resources.toString(Resources.getResource(GuardedCommand.class, "watchdog.sh"), UTF_8);
    // In its own session, it does not get the signals that are sent to this process's group.
    ProcessBuilder builder =
        new ProcessBuilder("setsid", "bash", "-c", script, "watchdog", directory.toString());
    builder.command().add(Long.toString(toCentis(resumeTimeout)));
    // Variables such as BASH_ENV and TMOUT would change what the shell does.
    builder.environment().keySet().removeIf(name -> !name.equals("PATH"));
    return builder.redirectOutput(Redirect.DISCARD).redirectError(Redirect.DISCARD).start();
  }

  private static long toCentis(Duration duration) {
    return duration.toMillis() / 10;
  }
}
