package dev.wayline.client;

import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.stream.Collectors.toCollection;

import dev.wayline.client.Procfs.Status;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.stream.Stream;

/**
 * The processes that one handler call starts, and their descendants. Only Linux tells which thread
 * started a process; elsewhere this stays empty.
 */
final class Subprocesses {
  /** Both the uptime and a process's start time are rounded to 10 ms. */
  private static final int START_TIME_ERROR_MILLIS = 20;

  /** What the calls on one thread share. It is created on that thread. */
  static final class ThreadState {
    private final long threadId = Procfs.readThreadId();
    private long childFaultCount = readChildFaultCount();
  }

  private final ThreadState state;
  private final List<Long> earlierChildIds;
  private final long startNanos = BootClock.SYSTEM.readNanos();

  /** A process whose parent ends is no longer a descendant, so it must be remembered. */
  private final Set<ProcessHandle> members = new LinkedHashSet<>();

  /** The pipes of members. An orphan that has inherited one is a member too. */
  private final Set<String> pipes = new HashSet<>();

  private boolean mayHaveOrphans;

  Subprocesses(ThreadState state) {
    this.state = state;
    earlierChildIds = Procfs.listThreadChildIds(state.threadId);
  }

  /**
   * Returns the running processes that are known to be of the handler or {@code threads}. Parents
   * come first, because a shell would start its next command if its child were signalled first.
   */
  Set<ProcessHandle> listRunning(Collection<Thread> threads) {
    List<Long> childIds = new ArrayList<>(Procfs.listThreadChildIds(state.threadId));
    childIds.removeAll(earlierChildIds);
    threads.forEach(thread -> childIds.addAll(listChildIds(thread)));
    mayHaveOrphans |= !childIds.isEmpty();
    childIds.forEach(id -> ProcessHandle.of(id).ifPresent(members::add));
    updateTree(members);
    if (!pipes.isEmpty()) {
      listAdoptedProcesses()
          .filter(process -> Procfs.listPipes(process.id()).anyMatch(pipes::contains))
          .forEach(process -> ProcessHandle.of(process.id()).ifPresent(members::add));
      updateTree(members);
    }
    if (!members.isEmpty()) {
      members.stream().flatMap(member -> Procfs.listPipes(member.pid())).forEach(pipes::add);
      Procfs.listPipes(Procfs.OWN_ID).forEach(pipes::remove);
    }
    return new LinkedHashSet<>(members);
  }

  /**
   * Returns the orphans that this JVM's subprocesses have left since the call began. Any thread may
   * be their origin, so they must not be killed.
   */
  Set<ProcessHandle> listUnattributedOrphans() {
    // The children of a thread that has ended pass to the first thread.
    mayHaveOrphans |= !Procfs.listThreadChildIds(Procfs.OWN_ID).isEmpty();
    long childFaultCount = readChildFaultCount();
    mayHaveOrphans |= childFaultCount != state.childFaultCount;
    state.childFaultCount = childFaultCount;
    return (mayHaveOrphans ? listAdoptedProcesses() : Stream.<Status>empty())
        .filter(Subprocesses::isOrphanOfThisJvm)
        .flatMap(process -> ProcessHandle.of(process.id()).stream())
        .collect(toCollection(HashSet::new));
  }

  /** Adds the descendants of {@code processes}, and removes those that have ended. */
  static void updateTree(Set<ProcessHandle> processes) {
    // A zombie counts as alive, and a container may have no process that reaps it.
    processes.removeIf(process -> !isRunning(process));
    Queue<ProcessHandle> parents = new ArrayDeque<>(processes);
    while (!parents.isEmpty()) {
      Procfs.listProcessChildIds(parents.remove().pid())
          .flatMap(id -> ProcessHandle.of(id).stream())
          .filter(child -> isRunning(child) && processes.add(child))
          .forEach(parents::add);
    }
  }

  private static boolean isRunning(ProcessHandle process) {
    return process.isAlive()
        && Procfs.readStatus(process.pid()).filter(status -> !status.isZombie()).isPresent();
  }

  /** Java does not tell a thread's ID in the kernel, which knows only its name. */
  private List<Long> listChildIds(Thread thread) {
    List<Status> namesakes =
        Procfs.listThreadIds(Procfs.OWN_ID)
            .flatMap(id -> Procfs.readStatus(id).stream())
            .filter(status -> status.name().equals(thread.getName()))
            .toList();
    return namesakes.size() == 1 && isStartedDuringCall(namesakes.get(0)) && thread.isAlive()
        ? Procfs.listThreadChildIds(namesakes.get(0).id())
        : List.of();
  }

  /** Returns the new children of this JVM's first thread and ancestors, which adopt its orphans. */
  private Stream<Status> listAdoptedProcesses() {
    Stream<Long> ancestorIds =
        Stream.iterate(readParentId(Procfs.OWN_ID), id -> id > 0, Subprocesses::readParentId);
    return Stream.concat(
            Procfs.listThreadChildIds(Procfs.OWN_ID).stream(),
            ancestorIds.flatMap(Procfs::listProcessChildIds))
        .filter(id -> id != Procfs.OWN_ID)
        .flatMap(id -> Procfs.readStatus(id).stream())
        .filter(this::isStartedDuringCall);
  }

  /** An orphan keeps this JVM's process group, or starts one as {@code timeout} does. */
  private static boolean isOrphanOfThisJvm(Status process) {
    Status jvm = Procfs.readStatus(Procfs.OWN_ID).orElseThrow();
    Status parent = Procfs.readStatus(process.parentId()).orElse(jvm);
    boolean isReaper = parent.id() == 1 || parent.id() == jvm.id();
    // Otherwise the parent, such as the script that started this JVM, may have forked it itself.
    return process.groupId() == jvm.groupId()
        ? isReaper || parent.groupId() != jvm.groupId()
        : process.groupId() == process.id()
            && process.sessionId() == jvm.sessionId()
            && (isReaper || parent.sessionId() != jvm.sessionId());
  }

  private boolean isStartedDuringCall(Status process) {
    long uptimeMillis = BootClock.readUptimeMillis();
    long elapsedMillis = NANOSECONDS.toMillis(BootClock.SYSTEM.readNanos() - startNanos);
    return process.startUptimeMillis() >= uptimeMillis - elapsedMillis - START_TIME_ERROR_MILLIS;
  }

  private static long readParentId(long processId) {
    return Procfs.readStatus(processId).map(Status::parentId).orElse(0L);
  }

  private static long readChildFaultCount() {
    return Procfs.readStatus(Procfs.OWN_ID).map(Status::childFaultCount).orElse(0L);
  }
}
