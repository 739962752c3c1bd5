package dev.wayline.cli;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.util.Comparator.comparingInt;

import com.google.common.annotations.VisibleForTesting;
import com.google.common.primitives.Ints;
import java.io.File;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.ToIntFunction;
import java.util.stream.Stream;

/**
 * Has the Linux kernel kill a session's process groups when this object is closed or this process
 * ends, however it ends.
 *
 * <p>For each group this process holds both ends of a pipe, set to send SIGKILL to the group on an
 * I/O event. Whichever end is closed first is such an event for the other.
 *
 * <p>The kernel continues a stopped group whose parent exits, so newer groups are always killed
 * first. See journal/process-group-kill.md.
 */
final class SessionKiller implements AutoCloseable {
  private record Pipe(int lowerDescriptor, int higherDescriptor) {}

  static final int SIGTERM = 15;
  static final int SIGKILL = 9;

  private static final int F_SETFL = 4;
  private static final int F_SETOWN = 8;
  private static final int F_SETSIG = 10;
  private static final int O_ASYNC = 0x2000;
  private static final int O_CLOEXEC = 0x80000;

  private static final MethodHandle CLOSE =
      linkFunction("close", FunctionDescriptor.of(JAVA_INT, JAVA_INT));
  private static final MethodHandle GETSID =
      linkFunction("getsid", FunctionDescriptor.of(JAVA_INT, JAVA_INT));
  private static final MethodHandle KILL =
      linkFunction("kill", FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT));
  private static final MethodHandle PIPE2 =
      linkFunction("pipe2", FunctionDescriptor.of(JAVA_INT, ADDRESS, JAVA_INT));
  private static final MethodHandle FCNTL =
      linkFunction(
          "fcntl",
          FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT, JAVA_INT),
          Linker.Option.firstVariadicArg(2));

  private final int sessionId;

  /** Newest first. */
  private final List<Integer> groupIds = new ArrayList<>();

  private final List<Pipe> pipes = new ArrayList<>();

  /** The process {@code leaderId} need not have created its session yet. */
  SessionKiller(long leaderId) {
    sessionId = Math.toIntExact(leaderId);
  }

  void guardLeader() throws IOException {
    guardGroup(sessionId);
  }

  /** Guards the groups that programs such as {@code timeout} create. Returns true if one is new. */
  boolean guardNewGroups() throws IOException {
    Set<Integer> emptyGroupIds = new HashSet<>(groupIds);
    emptyGroupIds.remove(sessionId);
    boolean hasNewGroup = false;
    for (ProcessStatus process : ProcessStatus.sortAncestorsFirst(listProcesses())) {
      emptyGroupIds.remove(process.groupId());
      if (process.groupId() > 0 && !groupIds.contains(process.groupId())) {
        guardGroup(process.groupId());
        hasNewGroup = true;
      }
    }
    for (int groupId : emptyGroupIds) {
      // The listing misses a group whose only process forked and exited meanwhile.
      if (callFunction(KILL, -groupId, 0) < 0) {
        removeGroup(groupId);
      }
    }
    return hasNewGroup;
  }

  /** A process that has exited does not count, because its parent may never reap it. */
  boolean hasLiveProcess() throws IOException {
    return listProcesses().stream().anyMatch(process -> !process.hasExited());
  }

  /** Returns the IDs of the live processes that this one may not signal, as under sudo. */
  List<Integer> listUnkillableProcessIds() throws IOException {
    return listProcesses().stream()
        .filter(process -> !process.hasExited())
        .map(ProcessStatus::id)
        // kill also fails for a process that has been reaped since.
        .filter(id -> callFunction(KILL, id, 0) < 0 && callFunction(GETSID, id) == sessionId)
        .toList();
  }

  @VisibleForTesting
  List<Integer> listDescriptors() {
    return pipes.stream()
        .flatMap(pipe -> Stream.of(pipe.lowerDescriptor, pipe.higherDescriptor))
        .sorted()
        .toList();
  }

  void signalGroups(int signal) {
    groupIds.forEach(groupId -> callFunction(KILL, -groupId, signal));
  }

  /** Kills the session. */
  @Override
  public void close() throws IOException {
    try {
      do {
        signalGroups(SIGKILL);
      } while (guardNewGroups());
    } finally {
      signalGroups(SIGKILL);
      pipes.forEach(SessionKiller::closePipe);
    }
  }

  private List<ProcessStatus> listProcesses() throws IOException {
    String[] names = new File("/proc").list();
    if (names == null) {
      throw new IOException("/proc could not be listed");
    }
    List<ProcessStatus> processes = new ArrayList<>();
    for (String name : names) {
      int processId = Character.isDigit(name.charAt(0)) ? Integer.parseInt(name) : 0;
      if (processId > 0 && callFunction(GETSID, processId) == sessionId) {
        // It may have left the session since.
        ProcessStatus.readStatus(processId)
            .filter(process -> process.sessionId() == sessionId)
            .ifPresent(processes::add);
      }
    }
    return processes;
  }

  private void guardGroup(int groupId) throws IOException {
    int[] pipe;
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment descriptors = arena.allocate(JAVA_INT, 2);
      if (callFunction(PIPE2, descriptors, O_CLOEXEC) < 0) {
        throw new IOException("pipe2 failed; too many files are open");
      }
      pipe = descriptors.toArray(JAVA_INT);
    }
    pipes.add(new Pipe(Ints.min(pipe), Ints.max(pipe)));
    groupIds.addFirst(groupId);
    for (int descriptor : pipe) {
      if (callFunction(FCNTL, descriptor, F_SETSIG, SIGKILL) < 0
          || callFunction(FCNTL, descriptor, F_SETFL, O_ASYNC) < 0) {
        throw new IOException("fcntl failed to set SIGKILL for process group " + groupId);
      }
    }
    assignOwners();
  }

  private void removeGroup(Integer groupId) {
    groupIds.remove(/* element */ groupId);
    Pipe surplus = pipes.removeLast();
    assignOwners();
    closePipe(surplus);
  }

  /**
   * Closing one end signals the owner of the other. Depending on its version, Linux releases a
   * process's descriptors in ascending or in descending order, and both orders follow {@code
   * groupIds}.
   */
  private void assignOwners() {
    assignOwners(comparingInt(Pipe::lowerDescriptor), Pipe::higherDescriptor);
    assignOwners(comparingInt(Pipe::higherDescriptor).reversed(), Pipe::lowerDescriptor);
  }

  private void assignOwners(Comparator<Pipe> closingOrder, ToIntFunction<Pipe> getSignalledEnd) {
    pipes.sort(closingOrder);
    for (int index = 0; index < pipes.size(); index++) {
      int descriptor = getSignalledEnd.applyAsInt(pipes.get(index));
      // F_SETOWN fails only if the group has ended.
      if (callFunction(FCNTL, descriptor, F_SETOWN, -groupIds.get(index)) < 0) {
        callFunction(FCNTL, descriptor, F_SETOWN, 0);
      }
    }
  }

  /** Closes {@code pipe} without a signal. */
  private static void closePipe(Pipe pipe) {
    callFunction(FCNTL, pipe.higherDescriptor, F_SETOWN, 0);
    callFunction(FCNTL, pipe.lowerDescriptor, F_SETOWN, 0);
    callFunction(CLOSE, pipe.lowerDescriptor);
    callFunction(CLOSE, pipe.higherDescriptor);
  }

  @SuppressWarnings("restricted")
  static MethodHandle linkFunction(
      String name, FunctionDescriptor descriptor, Linker.Option... options) {
    Linker linker = Linker.nativeLinker();
    return linker.downcallHandle(linker.defaultLookup().findOrThrow(name), descriptor, options);
  }

  static int callFunction(MethodHandle function, Object... arguments) {
    try {
      return (int) function.invokeWithArguments(arguments);
    } catch (Throwable e) {
      throw new LinkageError("a call of the C library failed", e);
    }
  }
}
