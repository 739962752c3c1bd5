package dev.wayline.cli;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntSupplier;

/** Calls functions of Linux's C library that take and return integers and pointers. */
final class LibC {
  static final int SIGHUP = 1;
  static final int SIGINT = 2;
  static final int SIGQUIT = 3;
  static final int SIGKILL = 9;
  static final int SIGUSR1 = 10;
  static final int SIGUSR2 = 12;
  static final int SIGTERM = 15;
  static final int SIGCHLD = 17;
  static final int SIGCONT = 18;
  static final int SIGSTOP = 19;
  static final int SIGTSTP = 20;
  static final int SIGTTIN = 21;
  static final int SIGTTOU = 22;
  static final int SIGWINCH = 28;
  static final int O_CLOEXEC = 0x80000;

  private static final int SIG_SETMASK = 2;

  /** More than the size of sigset_t and of struct sigaction. */
  private static final int SIGNAL_STRUCTURE_BYTES = 256;

  private static final Map<String, Integer> FIRST_VARIADIC_INDEXES =
      Map.of("fcntl", 2, "open", 2, "makecontext", 3, "clone", 4);
  private static final Map<List<Object>, MethodHandle> FUNCTIONS = new ConcurrentHashMap<>();

  private LibC() {}

  static Optional<MemorySegment> findFunction(String name) {
    return Linker.nativeLinker().defaultLookup().find(name);
  }

  /** Each argument is an {@link Integer} or a {@link MemorySegment}. */
  static int callFunction(String name, Object... arguments) {
    MemoryLayout[] layouts =
        Arrays.stream(arguments)
            .map(argument -> argument instanceof Integer ? JAVA_INT : ADDRESS)
            .toArray(MemoryLayout[]::new);
    MethodHandle function =
        FUNCTIONS.computeIfAbsent(
            List.of(name, List.of(layouts)), _ -> linkFunction(name, layouts));
    try {
      return (int) function.invokeWithArguments(arguments);
    } catch (Throwable e) {
      throw new LinkageError("the call of " + name + " failed", e);
    }
  }

  /** Signals a process, or the group {@code -target}. Returns whether that was possible. */
  static boolean sendSignal(int target, int signal) {
    return callFunction("kill", target, signal) == 0;
  }

  /** Returns the bit of {@code signal} in a mask of proc(5). */
  static long toMask(int signal) {
    return 1L << (signal - 1);
  }

  /** Runs {@code action} while this thread blocks exactly the signals of {@code mask}. */
  static int callWithSignalMask(long mask, IntSupplier action) {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment signals = arena.allocate(SIGNAL_STRUCTURE_BYTES, Long.BYTES);
      MemorySegment previous = arena.allocate(SIGNAL_STRUCTURE_BYTES, Long.BYTES);
      signals.copyFrom(MemorySegment.ofArray(new long[] {mask}));
      callFunction("pthread_sigmask", SIG_SETMASK, signals, previous);
      try {
        return action.getAsInt();
      } finally {
        callFunction("pthread_sigmask", SIG_SETMASK, previous, MemorySegment.NULL);
      }
    }
  }

  /** Takes the default action of {@code signal}. If that is a stop, returns after SIGCONT. */
  static void raiseUnhandled(int signal) {
    try (Arena arena = Arena.ofConfined()) {
      // A zeroed structure means SIG_DFL.
      MemorySegment defaultAction = arena.allocate(SIGNAL_STRUCTURE_BYTES, Long.BYTES);
      MemorySegment previous = arena.allocate(SIGNAL_STRUCTURE_BYTES, Long.BYTES);
      callFunction("sigaction", signal, defaultAction, previous);
      callFunction("raise", signal);
      callFunction("sigaction", signal, previous, MemorySegment.NULL);
    }
  }

  @SuppressWarnings("restricted")
  private static MethodHandle linkFunction(String name, MemoryLayout[] layouts) {
    Linker.Option[] options =
        Optional.ofNullable(FIRST_VARIADIC_INDEXES.get(name)).stream()
            .map(Linker.Option::firstVariadicArg)
            .toArray(Linker.Option[]::new);
    return Linker.nativeLinker()
        .downcallHandle(
            findFunction(name).orElseThrow(), FunctionDescriptor.of(JAVA_INT, layouts), options);
  }
}
