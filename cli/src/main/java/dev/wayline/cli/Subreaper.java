package dev.wayline.cli;

import static dev.wayline.cli.LibC.callFunction;
import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Splitter;
import com.google.common.primitives.Bytes;
import com.google.common.util.concurrent.Uninterruptibles;
import java.io.File;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Starts a program as a child subreaper, which adopts the orphans among its descendants.
 *
 * <p>Only the child itself can request that, and no Java code can run between fork and exec. So the
 * child runs a linked list of contexts (makecontext(3)), each of which calls one C function. Unlike
 * {@link ProcessBuilder}, this also keeps the open descriptors. See
 * journal/decisions/command-subreaper.md.
 */
final class Subreaper {
  /** Elsewhere, as with musl, the program runs as an ordinary child. */
  static final boolean IS_SUPPORTED =
      LibC.findFunction("makecontext").isPresent()
          && Set.of("amd64", "aarch64").contains(System.getProperty("os.arch"));

  private static final int PR_SET_CHILD_SUBREAPER = 36;
  private static final int CLONE_VM = 0x100;
  private static final int CLONE_VFORK = 0x4000;
  private static final int STACK_BYTES = 64 << 10;
  private static final int ALIGNMENT_BYTES = 16;

  // The layout of ucontext_t on both architectures, and an upper bound of its size.
  private static final int LINK_OFFSET = 8;
  private static final int STACK_OFFSET = 16;
  private static final int STACK_SIZE_OFFSET = 32;
  private static final int CONTEXT_BYTES = 8 << 10;

  private record Call(String function, List<Object> arguments) {}

  private Subreaper() {}

  /**
   * Returns the ID of the new process, which the caller must reap.
   *
   * @param createsGroup whether it leads a new process group; needs {@link #IS_SUPPORTED}
   */
  static int startProcess(
      List<String> command, Map<String, String> environment, long signalMask, boolean createsGroup)
      throws IOException {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment program = arena.allocateFrom(command.getFirst());
      MemorySegment arguments =
          allocateStrings(arena, command.stream().map(word -> word.getBytes(UTF_8)).toList());
      MemorySegment variables = allocateStrings(arena, encodeEnvironment(environment));
      List<Call> calls = new ArrayList<>();
      calls.add(new Call("prctl", List.of(PR_SET_CHILD_SUBREAPER, 1)));
      if (createsGroup) {
        calls.add(new Call("setpgid", List.of(0, 0)));
      }
      calls.add(new Call("execvpe", List.of(program, arguments, variables)));
      calls.add(new Call("_exit", List.of(127)));
      int processId =
          LibC.callWithSignalMask(
              signalMask,
              () ->
                  IS_SUPPORTED
                      ? cloneProcess(arena, calls)
                      : spawnProcess(arena, program, arguments, variables));
      if (processId < 0) {
        throw new IOException("no process could be created for " + command.getFirst());
      }
      return processId;
    }
  }

  /** Reaps every child from now on, because as a container's PID 1 this process adopts orphans. */
  static void startReapingChildren() {
    Thread.ofPlatform()
        .daemon()
        .name("child-reaper")
        .start(
            () -> {
              while (true) {
                if (callFunction("waitpid", -1, MemorySegment.NULL, 0) < 0) {
                  Uninterruptibles.sleepUninterruptibly(Duration.ofSeconds(1));
                }
              }
            });
  }

  private static int cloneProcess(Arena arena, List<Call> calls) {
    MemorySegment next = MemorySegment.NULL;
    for (Call call : calls.reversed()) {
      MemorySegment context = arena.allocate(CONTEXT_BYTES, ALIGNMENT_BYTES);
      callFunction("getcontext", context);
      context.set(ADDRESS, LINK_OFFSET, next);
      context.set(ADDRESS, STACK_OFFSET, arena.allocate(STACK_BYTES, ALIGNMENT_BYTES));
      context.set(JAVA_LONG, STACK_SIZE_OFFSET, STACK_BYTES);
      List<Object> arguments = new ArrayList<>();
      arguments.add(context);
      arguments.add(LibC.findFunction(call.function).orElseThrow());
      arguments.add(call.arguments.size());
      arguments.addAll(call.arguments);
      callFunction("makecontext", arguments.toArray());
      next = context;
    }
    // As in posix_spawn, the child uses this process's memory, and this thread waits for its exec.
    return callFunction(
        "clone",
        LibC.findFunction("setcontext").orElseThrow(),
        arena.allocate(STACK_BYTES, ALIGNMENT_BYTES).asSlice(STACK_BYTES),
        CLONE_VM | CLONE_VFORK | LibC.SIGCHLD,
        next);
  }

  private static int spawnProcess(
      Arena arena, MemorySegment program, MemorySegment arguments, MemorySegment variables) {
    MemorySegment processId = arena.allocate(JAVA_INT);
    MemorySegment none = MemorySegment.NULL;
    return callFunction("posix_spawnp", processId, program, none, none, arguments, variables) == 0
        ? processId.get(JAVA_INT, 0)
        : -1;
  }

  /** An inherited variable keeps its bytes, which need not be UTF-8. */
  private static List<byte[]> encodeEnvironment(Map<String, String> environment)
      throws IOException {
    Map<String, byte[]> inherited = new HashMap<>();
    String text = SmallFiles.readText(new File("/proc/self/environ"));
    for (String entry : Splitter.on('\0').split(text)) {
      byte[] bytes = entry.getBytes(ISO_8859_1);
      inherited.put(new String(bytes, UTF_8), bytes);
    }
    return environment.entrySet().stream()
        .map(variable -> variable.getKey() + "=" + variable.getValue())
        .map(entry -> inherited.getOrDefault(entry, entry.getBytes(UTF_8)))
        .toList();
  }

  /** Returns a null-terminated array of null-terminated strings. An arena's memory is zeroed. */
  private static MemorySegment allocateStrings(Arena arena, List<byte[]> strings) {
    MemorySegment array = arena.allocate(ADDRESS, strings.size() + 1L);
    for (int index = 0; index < strings.size(); index++) {
      byte[] bytes = strings.get(index);
      if (Bytes.contains(bytes, (byte) 0)) {
        throw new IllegalArgumentException("an argument or variable of the command contains NUL");
      }
      array.setAtIndex(
          ADDRESS, index, arena.allocate(bytes.length + 1L).copyFrom(MemorySegment.ofArray(bytes)));
    }
    return array;
  }
}
