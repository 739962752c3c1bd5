package dev.wayline.cli;

import static dev.wayline.cli.LibC.SIGKILL;
import static dev.wayline.cli.LibC.callFunction;
import static dev.wayline.cli.LibC.sendSignal;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.util.Comparator.comparingInt;

import com.google.common.annotations.VisibleForTesting;
import com.google.common.primitives.Ints;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.ToIntFunction;
import java.util.stream.Stream;

/**
 * Has the Linux kernel kill a command's process groups when this object is closed or this process
 * ends, however it ends.
 *
 * <p>For each group this process holds both ends of a pipe, set to send SIGKILL to the group on an
 * I/O event. Whichever end is closed first is such an event for the other.
 *
 * <p>The kernel continues a stopped group whose parent exits, so newer groups are always killed
 * first. See journal/decisions/process-group-kill.md.
 */
final class SessionKiller implements AutoCloseable {
  private record Pipe(int lowerDescriptor, int higherDescriptor) {}

  private static final int F_SETFL = 4;
  private static final int F_SETOWN = 8;
  private static final int F_SETSIG = 10;
  private static final int O_ASYNC = 0x2000;

  private final ProcessTree tree;
  private final int ownGroupId = callFunction("getpgrp");

  /** Newest first. */
  private final List<Integer> groupIds = new ArrayList<>();

  private final List<Pipe> pipes = new ArrayList<>();

  SessionKiller(ProcessTree tree) {
    this.tree = tree;
  }

  void guardLeader() throws IOException {
    guardGroup(tree.leaderId());
  }

  /** Guards the groups that programs such as {@code timeout} create. Returns true if one is new. */
  boolean guardNewGroups() throws IOException {
    Set<Integer> emptyGroupIds = new HashSet<>(groupIds);
    emptyGroupIds.remove(tree.leaderId());
    boolean hasNewGroup = false;
    for (ProcessStatus process : ProcessStatus.sortAncestorsFirst(tree.listProcesses())) {
      emptyGroupIds.remove(process.groupId());
      if (process.groupId() > 0
          && process.groupId() != ownGroupId
          && !groupIds.contains(process.groupId())) {
        guardGroup(process.groupId());
        hasNewGroup = true;
      }
    }
    for (int groupId : emptyGroupIds) {
      // The listing misses a group whose only process forked and exited meanwhile.
      if (!sendSignal(-groupId, 0)) {
        removeGroup(groupId);
      }
    }
    return hasNewGroup;
  }

  /** A process that has exited does not count, because its parent may never reap it. */
  boolean hasLiveProcess() throws IOException {
    return tree.listProcesses().stream().anyMatch(process -> !process.hasExited());
  }

  /** Returns the IDs of the live processes that this one may not signal, as under sudo. */
  List<Integer> listUnkillableProcessIds() throws IOException {
    return tree.listProcesses().stream()
        .filter(process -> !process.hasExited())
        .map(ProcessStatus::id)
        // kill also fails for a process that has been reaped since.
        .filter(id -> !sendSignal(id, 0) && callFunction("getsid", id) >= 0)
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
    groupIds.forEach(groupId -> sendSignal(-groupId, signal));
  }

  /** Kills the groups. */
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

  private void guardGroup(int groupId) throws IOException {
    int[] pipe;
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment descriptors = arena.allocate(JAVA_INT, 2);
      if (callFunction("pipe2", descriptors, LibC.O_CLOEXEC) < 0) {
        throw new IOException("pipe2 failed; too many files are open");
      }
      pipe = descriptors.toArray(JAVA_INT);
    }
    pipes.add(new Pipe(Ints.min(pipe), Ints.max(pipe)));
    groupIds.addFirst(groupId);
    for (int descriptor : pipe) {
      if (callFunction("fcntl", descriptor, F_SETSIG, SIGKILL) < 0
          || callFunction("fcntl", descriptor, F_SETFL, O_ASYNC) < 0) {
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
      if (callFunction("fcntl", descriptor, F_SETOWN, -groupIds.get(index)) < 0) {
        callFunction("fcntl", descriptor, F_SETOWN, 0);
      }
    }
  }

  /** Closes {@code pipe} without a signal. */
  private static void closePipe(Pipe pipe) {
    callFunction("fcntl", pipe.higherDescriptor, F_SETOWN, 0);
    callFunction("fcntl", pipe.lowerDescriptor, F_SETOWN, 0);
    callFunction("close", pipe.lowerDescriptor);
    callFunction("close", pipe.higherDescriptor);
  }
}
