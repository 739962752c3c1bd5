package dev.wayline.cli;

import static com.google.common.collect.Comparators.min;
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
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CancellationException;
import java.util.concurrent.TimeoutException;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Runs one command whose processes run only while a lease is valid: they are stopped while the
 * lease is suspended, and killed when the lease is lost.
 *
 * <p>This process can be killed or frozen, so a watchdog process holds the lease's deadline. The
 * deadline is absolute, because a duration would be too long after a pause before its transmission.
 * If both are killed, the {@link SessionKiller} remains. See
 * journal/decisions/process-group-kill.md.
 */
final class GuardedCommand implements AutoCloseable {
  /** The command was killed through no fault of its own. */
  static final class WatchdogEndedException extends IOException {
    private static final long serialVersionUID = 1;

    WatchdogEndedException() {
      super("the watchdog process ended, so the command was killed");
    }
  }

  /**
   * What to run.
   *
   * @param inputFile replaces standard input. Without one, the command may also use the terminal.
   * @param isCancelled once it holds, the command is stopped as at its timeout
   */
  record Invocation(
      List<String> arguments,
      Map<String, String> environment,
      Optional<Path> inputFile,
      BooleanSupplier isCancelled) {}

  private interface EndPoll {
    /** Returns whether the supervision may end. */
    boolean hasEnded() throws IOException;
  }

  private static final Path UPTIME_FILE = Path.of("/proc/uptime");
  private static final Duration POLL_INTERVAL = Duration.ofMillis(50);
  private static final Duration MIN_POLL_INTERVAL = Duration.ofMillis(1);
  private static final Duration GROUP_SCAN_INTERVAL = Duration.ofMillis(200);
  private static final Duration FILE_ACCESS_INTERVAL = Duration.ofSeconds(1);

  /** With relatime, a file that is being read has an access time from the last day. */
  private static final Duration MAX_FILE_IDLE_TIME = Duration.ofDays(2);

  private final Supplier<Optional<Duration>> remainingTime;
  private final long marginCentis;
  private final Path directory;
  private final File permitFile;
  private final File statusFile;
  private final Process watchdog;
  private final PrintStream deadlines;
  private final DeadlineChain deadlineChain;
  private final Optional<Cgroup> cgroup;
  private final PipeReaders pipeReaders = new PipeReaders();
  private long pipeScanNanos = System.nanoTime();
  private volatile long deadlineCentis;
  private @Nullable RemainingProcesses remainingProcesses;
  private int exitStatus;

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
    // The dot keeps it from a command's `rm -rf "$TMPDIR"/*`.
    directory = Files.createTempDirectory(Input.selectTemporaryDirectory(), ".wayline-");
    permitFile = Files.createFile(directory.resolve("permit")).toFile();
    statusFile = directory.resolve("status").toFile();
    deadlineChain = new DeadlineChain(directory.toFile());
    // Only the directory is hidden.
    cgroup = Cgroup.selectChild(directory.toFile().getName().substring(1));
    watchdog = startWatchdog(resumeTimeout);
    deadlines = new PrintStream(watchdog.getOutputStream(), /* autoFlush= */ true, UTF_8);
  }

  /** Makes this process ready to run commands. */
  static void prepareProcess() {
    if (!Files.exists(UPTIME_FILE)) {
      throw new IllegalArgumentException("this command needs Linux: /proc/uptime does not exist");
    }
    if (Caller.isLauncher()) {
      Signals.installExitHandlers();
      JobControl.installHandlers();
      Subreaper.startReapingChildren();
    }
  }

  /** Returns a private directory. The watchdog deletes it when this object or process ends. */
  Path getDirectory() {
    return directory;
  }

  /**
   * Runs the command and returns its exit status. However this method ends, its processes are
   * killed.
   *
   * @param timeout the limit on the command's running time, which leaves out suspensions
   * @param gracePeriod the time between SIGTERM and SIGKILL after an interrupt or the timeout
   * @throws WaylineException with {@code FENCED} if the lease could not be kept
   */
  int runCommand(Invocation invocation, Duration timeout, Duration gracePeriod)
      throws IOException, InterruptedException, TimeoutException {
    Map<String, String> environment = new HashMap<>(invocation.environment);
    deadlineChain.linkGuards(environment);
    // Not earlier, because the download of a large checkpoint can take longer than the TTL.
    extendDeadline();
    checkLease();
    boolean sharesTerminal = invocation.inputFile.isEmpty() && JobControl.canShareTerminal();
    int reaperId =
        Subreaper.startProcess(
            createReaperCommand(invocation, sharesTerminal),
            environment,
            Caller.BLOCKED_SIGNAL_MASK,
            /* createsGroup= */ sharesTerminal);
    try {
      ProcessTree tree = awaitProcessIds(reaperId);
      try (JobControl jobControl =
          new JobControl(tree, sharesTerminal, this::requestContinuation)) {
        superviseCommand(tree, jobControl, invocation.isCancelled, timeout, gracePeriod);
        jobControl.relayInterrupt(exitStatus);
      }
    } finally {
      // The kernel may soon reuse the IDs, so the watchdog must not signal them later.
      var _ = new File(directory.toFile(), ProcessTree.IDS_FILE_NAME).delete();
      if (isRunning(reaperId)) {
        LibC.sendSignal(reaperId, LibC.SIGKILL);
        LibC.sendSignal(-reaperId, LibC.SIGKILL);
      }
      LibC.callFunction("waitpid", reaperId, MemorySegment.NULL, 0);
    }
    checkLease();
    return exitStatus;
  }

  /** Returns whether the command's program may have been executed. */
  boolean hasStarted() {
    return Files.exists(directory.resolve("guarded"))
        && !Files.exists(directory.resolve("not-started"));
  }

  @Override
  public void close() {
    deadlines.close();
    // After the exit, onExit would wait for any process that has reused the ID.
    if (watchdog.isAlive()) {
      watchdog.onExit().join();
    }
  }

  private List<String> createReaperCommand(Invocation invocation, boolean sharesTerminal)
      throws IOException {
    String processId = Long.toString(ProcessHandle.current().pid());
    List<String> command = new ArrayList<>(sharesTerminal ? List.of() : List.of("setsid"));
    command.addAll(createScriptCommand("reaper.sh", "wayline"));
    Collections.addAll(
        command,
        processId,
        Long.toString(watchdog.pid()),
        Caller.DESCRIPTORS,
        invocation.inputFile.map(Path::toString).orElse(""),
        sharesTerminal ? "group" : "session");
    command.addAll(createScriptCommand("start-command.sh", "wayline"));
    Collections.addAll(
        command,
        processId,
        invocation.environment.getOrDefault("SHELLOPTS", ""),
        invocation.environment.getOrDefault("BASHOPTS", ""),
        Caller.formatIgnoredSignals(),
        Caller.OPEN_FILE_LIMIT);
    command.addAll(invocation.arguments);
    return command;
  }

  /** No interrupt ends this short wait, because only the IDs let the caller kill the processes. */
  private ProcessTree awaitProcessIds(int reaperId) throws IOException {
    while (isRunning(reaperId) && !statusFile.exists()) {
      Optional<ProcessTree> tree = ProcessTree.readIds(directory.toFile());
      if (tree.isPresent()) {
        return tree.get();
      }
      extendDeadline();
      checkLease();
      Uninterruptibles.sleepUninterruptibly(MIN_POLL_INTERVAL);
    }
    throw new IOException("bash or setsid failed to start the command in " + directory);
  }

  private void superviseCommand(
      ProcessTree tree,
      JobControl jobControl,
      BooleanSupplier isCancelled,
      Duration timeout,
      Duration gracePeriod)
      throws IOException, InterruptedException, TimeoutException {
    try (SessionKiller session = new SessionKiller(tree)) {
      try {
        session.guardLeader();
        cgroup.ifPresent(group -> group.addProcess(tree.leaderId()));
        Files.createFile(directory.resolve("guarded"));
        if (superviseSession(
            session,
            () -> pollCommandEnd(tree, jobControl, isCancelled),
            timeout,
            this::isPermitted)) {
          throw new TimeoutException(
              "the command exceeded --task-timeout of " + timeout.toMillis() + " ms");
        }
      } catch (InterruptedException | TimeoutException | CancellationException e) {
        // A stopped process gets the signal only if the watchdog continues it.
        session.guardNewGroups();
        session.signalGroups(LibC.SIGTERM);
        // A shell ends at once, and its children need the grace period.
        superviseSession(session, () -> !session.hasLiveProcess(), gracePeriod, () -> true);
        throw e;
      } finally {
        cgroup.ifPresent(Cgroup::killProcesses);
        session.signalGroups(LibC.SIGKILL);
        awaitUnkillableProcesses(session);
      }
    }
  }

  private boolean pollCommandEnd(
      ProcessTree tree, JobControl jobControl, BooleanSupplier isCancelled) throws IOException {
    jobControl.pollStops(this::isPermitted);
    if (System.nanoTime() - pipeScanNanos >= GROUP_SCAN_INTERVAL.toNanos()) {
      pipeScanNanos = System.nanoTime();
      pipeReaders.recordReaders(tree.listProcesses().stream().map(ProcessStatus::id).toList());
    }
    if (remainingProcesses == null && statusFile.length() > 0) {
      exitStatus = Integer.parseInt(SmallFiles.readText(statusFile).strip());
      remainingProcesses = new RemainingProcesses(tree, pipeReaders);
    }
    if (remainingProcesses == null && !isRunning(tree.reaperId())) {
      throw new WatchdogEndedException();
    }
    if (remainingProcesses == null && isCancelled.getAsBoolean()) {
      throw new CancellationException("the command was stopped, because its group was cancelled");
    }
    return remainingProcesses != null && remainingProcesses.pollEnd();
  }

  /** Returns whether {@code timeout} ended. It advances only while {@code isTimed} holds. */
  private boolean superviseSession(
      SessionKiller session, EndPoll endPoll, Duration timeout, BooleanSupplier isTimed)
      throws IOException, InterruptedException {
    Duration elapsed = Duration.ZERO;
    long polledNanos = System.nanoTime();
    long scannedNanos = polledNanos;
    long accessedNanos = polledNanos;
    for (int pollCount = 0; isGuarded() && !endPoll.hasEnded(); pollCount++) {
      long nowNanos = System.nanoTime();
      elapsed = isTimed.getAsBoolean() ? elapsed.plusNanos(nowNanos - polledNanos) : elapsed;
      polledNanos = nowNanos;
      if (elapsed.compareTo(timeout) >= 0) {
        return true;
      }
      extendDeadline();
      if (nowNanos - scannedNanos >= GROUP_SCAN_INTERVAL.minus(POLL_INTERVAL).toNanos()) {
        scannedNanos = nowNanos;
        session.guardNewGroups();
      }
      if (nowNanos - accessedNanos >= FILE_ACCESS_INTERVAL.toNanos()) {
        accessedNanos = nowNanos;
        updateAccessTimes();
      }
      // The interval grows, so that the end of a short command is noticed early.
      Thread.sleep(min(MIN_POLL_INTERVAL.multipliedBy(1 + pollCount / 4), POLL_INTERVAL));
    }
    return false;
  }

  /** Has the watchdog continue the command, as soon as the lease is valid. */
  private void requestContinuation() {
    try (Arena arena = Arena.ofConfined()) {
      // Unlike a stream, this does not create a permit that the watchdog has deleted.
      LibC.callFunction("truncate", arena.allocateFrom(permitFile.getPath()), MemorySegment.NULL);
    }
    deadlines.print(deadlineCentis + "\n");
  }

  private boolean isPermitted() {
    return permitFile.length() > 0;
  }

  private static boolean isRunning(int processId) {
    return ProcessStatus.readStatus(processId).filter(status -> !status.hasExited()).isPresent();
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
    // A cgroup's processes take a moment to exit.
    if (!processIds.isEmpty() && cgroup.isPresent()) {
      Uninterruptibles.sleepUninterruptibly(GROUP_SCAN_INTERVAL);
      processIds = session.listUnkillableProcessIds();
    }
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
      session.signalGroups(LibC.SIGKILL);
      Uninterruptibles.sleepUninterruptibly(GROUP_SCAN_INTERVAL);
    }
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

  /**
   * dash would drop variables whose names are not identifiers. With -p, bash passes on exported
   * functions and BASH_ENV without using them.
   */
  private List<String> createScriptCommand(String resourceName, String processName)
      throws IOException {
    String script =
        Resources.toString(Resources.getResource(GuardedCommand.class, resourceName), UTF_8);
    return List.of("bash", "--norc", "-p", "-c", script, processName, directory.toString());
  }

  private Process startWatchdog(Duration resumeTimeout) throws IOException {
    // In its own session, it does not get the signals that are sent to this process's group.
    ProcessBuilder builder = new ProcessBuilder("setsid");
    builder.command().addAll(createScriptCommand("watchdog.sh", "watchdog"));
    builder.command().add(Long.toString(toCentis(resumeTimeout)));
    builder.command().add(cgroup.map(group -> group.directory().toString()).orElse(""));
    // Variables such as BASH_ENV and TMOUT would change what the shell does.
    builder.environment().keySet().removeIf(name -> !name.equals("PATH"));
    return builder.redirectOutput(Redirect.DISCARD).redirectError(Redirect.DISCARD).start();
  }

  private static long toCentis(Duration duration) {
    return duration.toMillis() / 10;
  }
}
