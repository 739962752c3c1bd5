package dev.wayline.cli;

import static dev.wayline.cli.LibC.SIGCONT;
import static dev.wayline.cli.LibC.SIGINT;
import static dev.wayline.cli.LibC.SIGQUIT;
import static dev.wayline.cli.LibC.SIGSTOP;
import static dev.wayline.cli.LibC.SIGTSTP;
import static dev.wayline.cli.LibC.SIGTTIN;
import static dev.wayline.cli.LibC.SIGTTOU;
import static dev.wayline.cli.LibC.SIGUSR1;
import static dev.wayline.cli.LibC.SIGUSR2;
import static dev.wayline.cli.LibC.SIGWINCH;
import static dev.wayline.cli.LibC.callFunction;
import static dev.wayline.cli.LibC.sendSignal;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import java.util.function.IntConsumer;

/**
 * Makes a command's process group follow this process's, as if a shell had started both as one job.
 *
 * <p>They cannot be one group: {@code fg} would continue a command whose lease has lapsed. So only
 * the watchdog continues a command. It gets the terminal when it first needs it, which leaves the
 * terminal to a pager in the same pipeline otherwise.
 */
final class JobControl implements AutoCloseable {
  private static final Set<JobControl> JOBS = ConcurrentHashMap.newKeySet();
  private static final int NO_TERMINAL = -1;

  private final ProcessTree tree;
  private final Runnable requestContinuation;
  private final int terminal;
  private volatile boolean isStopping;

  /**
   * Starts to relay signals.
   *
   * @param sharesTerminal whether the command is in this process's session
   */
  JobControl(ProcessTree tree, boolean sharesTerminal, Runnable requestContinuation) {
    this.tree = tree;
    this.requestContinuation = requestContinuation;
    try (Arena arena = Arena.ofConfined()) {
      terminal =
          sharesTerminal
              ? callFunction("open", arena.allocateFrom("/dev/tty"), LibC.O_CLOEXEC, 0)
              : NO_TERMINAL;
    }
    JOBS.add(this);
  }

  /** Returns whether this process has a terminal, and can guard a command in its own session. */
  static boolean canShareTerminal() {
    return Caller.isLauncher()
        && Subreaper.IS_SUPPORTED
        && ProcessTree.canListChildren()
        && ProcessStatus.readOwnStatus().hasTerminal();
  }

  static void installHandlers() {
    handleSignal("USR1", SIGUSR1, JobControl::signalLeaders);
    handleSignal("USR2", SIGUSR2, JobControl::signalLeaders);
    handleSignal(
        "WINCH", SIGWINCH, signal -> JOBS.forEach(job -> sendSignal(-job.tree.leaderId(), signal)));
    handleSignal("TSTP", SIGTSTP, JobControl::stopJobs);
    handleSignal("TTIN", SIGTTIN, JobControl::handleTerminalAccess);
    handleSignal("TTOU", SIGTTOU, JobControl::handleTerminalAccess);
    // The JVM would print its threads into the command's output. SIG_DFL is 0, and SIG_IGN is 1.
    callFunction("signal", SIGQUIT, MemorySegment.ofAddress(Caller.ignoresSignal(SIGQUIT) ? 1 : 0));
  }

  /** Reacts to a stop by the terminal. {@code isPermitted} is false during the watchdog's stops. */
  void pollStops(BooleanSupplier isPermitted) throws IOException {
    if (terminal == NO_TERMINAL || isStopping || !isPermitted.getAsBoolean()) {
      return;
    }
    boolean isInForeground = isInForeground(tree.leaderId());
    List<ProcessStatus> stopped =
        tree.listProcesses().stream()
            .filter(process -> process.groupId() == tree.leaderId() && process.isStopped())
            // Some programs handle Ctrl-Z, and then send themselves SIGSTOP.
            .filter(
                process ->
                    process.stopSignal() != SIGSTOP
                        || (isInForeground && process.id() == tree.leaderId()))
            .toList();
    if (stopped.isEmpty() || isStopping || !isPermitted.getAsBoolean()) {
      return;
    }
    if (stopped.getFirst().stopSignal() != SIGTSTP && isInForeground(callFunction("getpgrp"))) {
      setForegroundGroup(tree.leaderId());
      requestContinuation.run();
    } else if (!Caller.ignoresSignal(SIGTSTP)) {
      isStopping = true;
      reclaimTerminal();
      sendSignal(0, SIGTSTP);
    }
  }

  /** Passes on a Ctrl-C that only the command got, so that a calling script ends too. */
  void relayInterrupt(int status) {
    if (status == Signals.toExitStatus(SIGINT) && reclaimTerminal()) {
      Signals.recordSignal(SIGINT);
      sendSignal(0, SIGINT);
    }
  }

  @Override
  public void close() {
    JOBS.remove(this);
    if (terminal != NO_TERMINAL) {
      reclaimTerminal();
      callFunction("close", terminal);
    }
  }

  private static void handleSignal(String name, int signal, IntConsumer handler) {
    if (!Caller.ignoresSignal(signal)) {
      Signals.setHandler(name, () -> handler.accept(signal));
    }
  }

  private static void signalLeaders(int signal) {
    JOBS.forEach(job -> sendSignal(job.tree.leaderId(), signal));
  }

  /** Another process of this group needs the terminal. */
  private static synchronized void handleTerminalAccess(int signal) {
    if (JOBS.stream().anyMatch(JobControl::reclaimTerminal)) {
      sendSignal(0, SIGCONT);
    } else if (!ProcessStatus.readOwnStatus().isInForeground()) {
      stopJobs(signal);
    }
  }

  private static synchronized void stopJobs(int signal) {
    for (JobControl job : JOBS) {
      job.isStopping = true;
      job.reclaimTerminal();
      // The kernel discards SIGTSTP for the group of a session's leader.
      sendSignal(-job.tree.leaderId(), job.terminal == NO_TERMINAL ? SIGSTOP : SIGTSTP);
    }
    LibC.raiseUnhandled(signal);
    for (JobControl job : JOBS) {
      job.requestContinuation.run();
      job.isStopping = false;
    }
  }

  /** Returns whether the command had the terminal. */
  private boolean reclaimTerminal() {
    boolean hadTerminal = isInForeground(tree.leaderId());
    if (hadTerminal) {
      setForegroundGroup(callFunction("getpgrp"));
    }
    return hadTerminal;
  }

  private boolean isInForeground(int groupId) {
    return terminal != NO_TERMINAL && callFunction("tcgetpgrp", terminal) == groupId;
  }

  private void setForegroundGroup(int groupId) {
    // A background process may do this only while it blocks SIGTTOU.
    LibC.callWithSignalMask(
        LibC.toMask(SIGTTOU), () -> callFunction("tcsetpgrp", terminal, groupId));
  }
}
