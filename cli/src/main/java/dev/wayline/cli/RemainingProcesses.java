package dev.wayline.cli;

import static java.util.stream.Collectors.joining;

import com.google.common.collect.Sets;
import java.io.IOException;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Ends the processes that remain after a command's exit. Output filters, as in {@code exec > >(gzip
 * >log)}, may finish, because they end by themselves once their writers have. The others are
 * killed.
 */
final class RemainingProcesses {
  /** A filter that has just been forked has not yet made its pipe its standard input. */
  private static final Duration KILL_DELAY = Duration.ofSeconds(1);

  private static final Duration NOTICE_DELAY = Duration.ofSeconds(10);

  private final ProcessTree tree;
  private final PipeReaders pipeReaders;
  private final long startNanos = System.nanoTime();
  private final Set<Integer> filterIds = new HashSet<>();
  private final Set<Integer> killedIds = new HashSet<>();
  private boolean hasPrintedNotice;

  RemainingProcesses(ProcessTree tree, PipeReaders pipeReaders) {
    this.pipeReaders = pipeReaders;
    this.tree = tree;
  }

  /** Returns whether no process is left to wait for. */
  boolean pollEnd() throws IOException {
    List<ProcessStatus> processes =
        ProcessStatus.sortAncestorsFirst(tree.listProcesses()).stream()
            .filter(process -> !process.hasExited())
            .toList();
    filterIds.retainAll(processes.stream().map(ProcessStatus::id).toList());
    Set<Integer> formerReaderIds = new HashSet<>();
    for (ProcessStatus process : processes) {
      boolean isInSession = isInCommandSession(process.id());
      if (filterIds.contains(process.parentId())
          || (isInSession && PipeReaders.isReader(process.id()))) {
        filterIds.add(process.id());
      } else if (formerReaderIds.contains(process.parentId())
          || (isInSession && pipeReaders.hasClosedPipe(process.id()))) {
        formerReaderIds.add(process.id());
      }
    }
    // A loop that opens its pipe again, itself or in a child, would wait without limit.
    Set<Integer> blockedIds = new HashSet<>();
    for (ProcessStatus process : processes.reversed()) {
      if (formerReaderIds.contains(process.id())
          && (blockedIds.contains(process.id()) || PipeReaders.isOpeningPipe(process.id()))) {
        formerReaderIds.remove(process.id());
        blockedIds.add(process.parentId());
      }
    }
    Set<Integer> awaitedIds = Sets.union(filterIds, formerReaderIds);
    Duration elapsed = Duration.ofNanos(System.nanoTime() - startNanos);
    if (elapsed.compareTo(KILL_DELAY) < 0) {
      return processes.isEmpty();
    }
    List<ProcessStatus> targets =
        processes.stream().filter(process -> !awaitedIds.contains(process.id())).toList();
    // A running shell would start its next command when its child is killed.
    targets.forEach(process -> LibC.sendSignal(process.id(), LibC.SIGSTOP));
    // The kernel continues a stopped group whose parent exits, so children are killed first.
    List<ProcessStatus> killed =
        targets.reversed().stream()
            .filter(process -> LibC.sendSignal(process.id(), LibC.SIGKILL))
            .filter(process -> killedIds.add(process.id()))
            .toList();
    if (!killed.isEmpty()) {
      printNotice("killed the processes that the command left running", killed);
    } else if (!awaitedIds.isEmpty() && !hasPrintedNotice && elapsed.compareTo(NOTICE_DELAY) > 0) {
      hasPrintedNotice = true;
      printNotice("the command has exited; waiting for the readers of its pipes", processes);
    }
    return awaitedIds.isEmpty();
  }

  /** A daemon can have a pipe as its input too, but has a session of its own. */
  private boolean isInCommandSession(int processId) {
    int sessionId = LibC.callFunction("getsid", processId);
    return sessionId == tree.leaderId() || sessionId == LibC.callFunction("getsid", 0);
  }

  private static void printNotice(String text, List<ProcessStatus> processes) {
    String names =
        processes.stream()
            .map(process -> process.name() + " (" + process.id() + ")")
            .collect(joining(", "));
    System.err.println("wayline: " + text + ": " + Output.escapeControls(names));
  }
}
