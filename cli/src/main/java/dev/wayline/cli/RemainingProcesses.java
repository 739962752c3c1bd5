package dev.wayline.cli;

import static java.util.stream.Collectors.joining;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermission;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Ends the processes that remain after a command's exit. Output filters, as in {@code exec > >(gzip
 * >log)}, may finish, because they end by themselves once their writers have. The others are
 * killed.
 */
final class RemainingProcesses {
  /** A filter that has just been forked has not yet made its pipe its standard input. */
  private static final Duration KILL_DELAY = Duration.ofSeconds(1);

  private static final Duration NOTICE_DELAY = Duration.ofSeconds(10);
  private static final int FILE_TYPE_MASK = 0xF000;
  private static final int FIFO_TYPE = 0x1000;

  private final ProcessTree tree;
  private final long startNanos = System.nanoTime();
  private final Set<Integer> filterIds = new HashSet<>();
  private final Set<Integer> killedIds = new HashSet<>();
  private boolean hasPrintedNotice;

  RemainingProcesses(ProcessTree tree) {
    this.tree = tree;
  }

  /** Returns whether no process is left to wait for. */
  boolean pollEnd() throws IOException {
    List<ProcessStatus> processes =
        ProcessStatus.sortAncestorsFirst(tree.listProcesses()).stream()
            .filter(process -> !process.hasExited())
            .toList();
    filterIds.retainAll(processes.stream().map(ProcessStatus::id).toList());
    for (ProcessStatus process : processes) {
      if (filterIds.contains(process.parentId())
          || (isInCommandSession(process.id())
              && (readsOwnPipe(process.id()) || readsNamedPipe(process.id())))) {
        filterIds.add(process.id());
      }
    }
    Duration elapsed = Duration.ofNanos(System.nanoTime() - startNanos);
    if (elapsed.compareTo(KILL_DELAY) < 0) {
      return processes.isEmpty();
    }
    List<ProcessStatus> targets =
        processes.stream().filter(process -> !filterIds.contains(process.id())).toList();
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
    } else if (!filterIds.isEmpty() && !hasPrintedNotice && elapsed.compareTo(NOTICE_DELAY) > 0) {
      hasPrintedNotice = true;
      printNotice("the command has exited; waiting for the readers of its pipes", processes);
    }
    return filterIds.isEmpty();
  }

  /** A daemon can have a pipe as its input too, but has a session of its own. */
  private boolean isInCommandSession(int processId) {
    int sessionId = LibC.callFunction("getsid", processId);
    return sessionId == tree.leaderId() || sessionId == LibC.callFunction("getsid", 0);
  }

  /** Returns whether standard input is a pipe that the process has not inherited from this one. */
  private static boolean readsOwnPipe(int processId) {
    Path input = Path.of("/proc/" + processId + "/fd/0");
    try {
      return isPipe(input) && !Files.isSameFile(input, Path.of("/proc/self/fd/0"));
    } catch (IOException _) {
      return false;
    }
  }

  /** Returns whether the process has opened a named pipe, as {@code gzip -c fifo} does. */
  private static boolean readsNamedPipe(int processId) {
    try (Stream<Path> descriptors = Files.list(Path.of("/proc/" + processId + "/fd"))) {
      return descriptors.anyMatch(RemainingProcesses::isOwnNamedPipeReader);
    } catch (IOException | UncheckedIOException _) {
      return false;
    }
  }

  /** A descriptor that also writes never reaches the end of its input. */
  private static boolean isOwnNamedPipeReader(Path descriptor) {
    try {
      Path target = Files.readSymbolicLink(descriptor);
      Path inherited = Path.of("/proc/self/fd").resolve(descriptor.getFileName());
      return target.isAbsolute()
          && isPipe(descriptor)
          && !Files.getPosixFilePermissions(descriptor, LinkOption.NOFOLLOW_LINKS)
              .contains(PosixFilePermission.OWNER_WRITE)
          && !(Files.exists(inherited) && Files.isSameFile(descriptor, inherited));
    } catch (IOException _) {
      return false;
    }
  }

  private static boolean isPipe(Path file) throws IOException {
    return ((int) Files.getAttribute(file, "unix:mode") & FILE_TYPE_MASK) == FIFO_TYPE;
  }

  private static void printNotice(String text, List<ProcessStatus> processes) {
    String names =
        processes.stream()
            .map(process -> process.name() + " (" + process.id() + ")")
            .collect(joining(", "));
    System.err.println("wayline: " + text + ": " + Output.escapeControls(names));
  }
}
