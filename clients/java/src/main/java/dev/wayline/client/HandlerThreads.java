package dev.wayline.client;

import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The non-daemon threads that one handler call starts. They inherit the thread group of the
 * worker's thread, which must have its own. A library or a shared pool can start a thread during a
 * call too, so only a thread whose entry point is the application's code counts as the handler's.
 */
final class HandlerThreads {
  /** The group of one worker thread. */
  static final class Group extends ThreadGroup {
    private volatile @Nullable HandlerThreads currentCall;

    Group(String name) {
      super(name);
    }
  }

  /** Reports each thread's construction, so that a call without one lists no threads. */
  private static final InheritableThreadLocal<HandlerThreads> CREATOR =
      new InheritableThreadLocal<>() {
        @Override
        protected HandlerThreads childValue(HandlerThreads creator) {
          creator.recordConstruction();
          return creator;
        }
      };

  private static final int MAX_ENTRY_POINT_READS = 1_000;
  private static final List<String> THREAD_WRAPPERS =
      List.of(
          "java.lang.Thread",
          "java.util.concurrent.FutureTask",
          "java.util.concurrent.Executors$RunnableAdapter",
          "java.util.concurrent.CompletableFuture$AsyncRun",
          "java.util.concurrent.CompletableFuture$AsyncSupply");

  private static final List<String> POOL_WORKERS =
      List.of(
          "java.util.concurrent.ThreadPoolExecutor$Worker",
          "java.util.concurrent.ForkJoinWorkerThread");

  private final Group group;
  private final String handlerClassName;
  private volatile @Nullable Set<Thread> earlierThreads;

  /** Whether a thread that an earlier call left has added a thread to the group during this one. */
  private volatile boolean hasForeignThreads;

  /** Begins a call on the current thread, which is in {@code group}. */
  HandlerThreads(Group group, Handler handler) {
    this.group = group;
    handlerClassName = handler.getClass().getName();
    group.currentCall = this;
    CREATOR.set(this);
  }

  /** Returns the running threads that are known to be the handler's. */
  List<Thread> listRunning() {
    return hasForeignThreads ? List.of() : listNewThreads().filter(this::isEntryPointOwn).toList();
  }

  /** Returns the threads that run the application's code, possibly for another handler. */
  List<Thread> listUnattributed() {
    return listNewThreads().filter(this::isBusy).toList();
  }

  /** Returns the threads of pools that have started during the call, busy or not. */
  List<Thread> listPoolThreads() {
    return hasForeignThreads
        ? List.of()
        : listNewThreads()
            .filter(thread -> listStackClassNames(thread).stream().anyMatch(POOL_WORKERS::contains))
            .toList();
  }

  /** A thread that is starting, or is between two jobs of a pool, has only the JDK's frames. */
  private boolean isBusy(Thread thread) {
    boolean isRunnable = thread.getState() == Thread.State.RUNNABLE;
    // The frames below a pool's own are those of its thread factory.
    List<String> classNames =
        listStackClassNames(thread).stream()
            .takeWhile(name -> !POOL_WORKERS.contains(name))
            .toList();
    return classNames.stream().anyMatch(this::isApplicationClass)
        || (isRunnable && classNames.stream().allMatch(HandlerThreads::isCoreClass));
  }

  private synchronized void recordConstruction() {
    if (!group.parentOf(Thread.currentThread().getThreadGroup())) {
      return;
    }
    HandlerThreads currentCall = group.currentCall;
    if (currentCall != null && currentCall != this) {
      currentCall.hasForeignThreads = true;
    } else if (earlierThreads == null) {
      earlierThreads = Set.copyOf(listGroupThreads());
    }
  }

  private Stream<Thread> listNewThreads() {
    Set<Thread> earlier = earlierThreads;
    return earlier == null
        ? Stream.empty()
        : listGroupThreads().stream()
            .filter(thread -> !earlier.contains(thread) && !thread.isDaemon())
            .filter(thread -> !thread.getName().startsWith("wayline-"));
  }

  private List<Thread> listGroupThreads() {
    for (int capacity = 16; ; capacity *= 2) {
      Thread[] threads = new Thread[capacity];
      int threadCount = group.enumerate(threads);
      if (threadCount < capacity) {
        return Arrays.asList(threads).subList(0, threadCount);
      }
    }
  }

  private boolean isEntryPointOwn(Thread thread) {
    for (int attempt = 0; attempt < MAX_ENTRY_POINT_READS; attempt++) {
      List<String> classNames = listStackClassNames(thread);
      if (classNames.stream().anyMatch(POOL_WORKERS::contains)) {
        return false;
      }
      Optional<String> entryClassName =
          classNames.stream()
              .filter(name -> !THREAD_WRAPPERS.contains(name))
              .reduce((callee, caller) -> caller);
      if (entryClassName.isPresent() || thread.getState() != Thread.State.RUNNABLE) {
        return entryClassName.filter(this::isApplicationClass).isPresent();
      }
      // The thread has not reached its entry point yet.
      LockSupport.parkNanos(1_000_000);
    }
    return false;
  }

  private boolean isApplicationClass(String className) {
    return getRootPackage(className).equals(getRootPackage(handlerClassName));
  }

  /** Returns the first two components of the package, such as {@code [com, example]}. */
  private static List<String> getRootPackage(String className) {
    List<String> components = List.of(className.split("\\.", -1));
    return components.subList(0, Math.min(2, components.size() - 1));
  }

  private static boolean isCoreClass(String className) {
    return Stream.of("java.lang.", "java.util.", "jdk.internal.").anyMatch(className::startsWith);
  }

  private static List<String> listStackClassNames(Thread thread) {
    return Stream.of(thread.getStackTrace()).map(StackTraceElement::getClassName).toList();
  }
}
