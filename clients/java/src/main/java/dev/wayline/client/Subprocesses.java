package dev.wayline.client;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.stream.Collectors.toCollection;

import dev.wayline.client.Procfs.Status;
import java.lang.management.ManagementFactory;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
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

  private static final int MAX_KERNEL_NAME_BYTES = 15;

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

  /** A pool may be shared, so a thread's children become members only once it has ended. */
  private final Map<Thread, Set<ProcessHandle>> poolChildren = new HashMap<>();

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
    listChildIds(threads).values().forEach(childIds::addAll);
    for (Thread thread : List.copyOf(poolChildren.keySet())) {
      if (!thread.isAlive()) {
        members.addAll(poolChildren.remove(thread));
      }
    }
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

  void recordPoolChildren(Collection<Thread> poolThreads) {
    for (Map.Entry<Thread, List<Long>> entry : listChildIds(poolThreads).entrySet()) {
      entry.getValue().stream()
          .flatMap(id -> ProcessHandle.of(id).stream())
          .forEach(poolChildren.computeIfAbsent(entry.getKey(), key -> new LinkedHashSet<>())::add);
    }
  }

  boolean hasPoolChildren() {
    return poolChildren.values().stream().flatMap(Set::stream).anyMatch(Subprocesses::isRunning);
  }

  /** A container's supervisor adopts orphans, but also starts programs in groups of their own. */
  static boolean mayBeSibling(ProcessHandle process) {
    return Procfs.readStatus(process.pid())
        .filter(status -> status.groupId() == status.id())
        .filter(status -> status.parentId() == readParentId(Procfs.OWN_ID))
        .isPresent();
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

  /**
   * Java does not tell a thread's ID in the kernel. One that waits has the same CPU time in both,
   * to the nanosecond. For another, the kernel knows only the start of its name.
   */
  private Map<Thread, List<Long>> listChildIds(Collection<Thread> threads) {
    if (threads.isEmpty()) {
      return Map.of();
    }
    List<Status> statuses =
        Procfs.listThreadIds(Procfs.OWN_ID).flatMap(id -> Procfs.readStatus(id).stream()).toList();
    Map<Thread, List<Long>> childIdsByThread = new HashMap<>();
    for (Status status : statuses) {
      List<Long> childIds =
          isStartedDuringCall(status) ? Procfs.listThreadChildIds(status.id()) : List.of();
      if (childIds.isEmpty()) {
        continue;
      }
      long cpuNanos = Procfs.readCpuNanos(status.id());
      boolean hasUniqueName =
          statuses.stream().filter(other -> other.name().equals(status.name())).count() == 1;
      for (Thread thread : threads) {
        boolean isSame =
            (cpuNanos > 0 && readCpuNanos(thread) == cpuNanos)
                || (hasUniqueName && getKernelName(thread).equals(status.name()));
        if (isSame && thread.isAlive()) {
          childIdsByThread.put(thread, childIds);
        }
      }
    }
    return childIdsByThread;
  }

  private static String getKernelName(Thread thread) {
    byte[] name = thread.getName().getBytes(UTF_8);
    return new String(name, 0, Math.min(name.length, MAX_KERNEL_NAME_BYTES), ISO_8859_1);
  }

  private static long readCpuNanos(Thread thread) {
    if (ModuleLayer.boot().findModule("java.management").isEmpty()) {
      return -1;
    }
    return ManagementFactory.getThreadMXBean().getThreadCpuTime(thread.getId());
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
