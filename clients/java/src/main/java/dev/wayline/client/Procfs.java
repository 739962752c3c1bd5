package dev.wayline.client;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Reads Linux's /proc. The results are empty for a process that has ended, and on other systems.
 */
final class Procfs {
  static final long OWN_ID = ProcessHandle.current().pid();

  /** The fields of /proc/ID/stat. {@code childFaultCount} rises whenever a child is reaped. */
  record Status(
      long id,
      String name,
      boolean isZombie,
      long parentId,
      long groupId,
      long sessionId,
      long childFaultCount,
      long startUptimeMillis) {}

  private Procfs() {}

  /** Returns the status of a process or a thread. */
  static Optional<Status> readStatus(long id) {
    // The process's own file would sum over all of its threads.
    String text = readText("/proc/" + id + "/task/" + id + "/stat");
    int nameEnd = text.lastIndexOf(')');
    if (nameEnd < 0) {
      return Optional.empty();
    }
    String[] fields = text.substring(nameEnd + 2).split(" ", -1);
    return Optional.of(
        new Status(
            id,
            text.substring(text.indexOf('(') + 1, nameEnd),
            fields[0].equals("Z"),
            Long.parseLong(fields[1]),
            Long.parseLong(fields[2]),
            Long.parseLong(fields[3]),
            Long.parseLong(fields[8]),
            10 * Long.parseLong(fields[19])));
  }

  /** Returns the kernel's ID of the calling thread, or 0. */
  static long readThreadId() {
    return readLink("/proc/thread-self")
        .map(target -> Long.parseLong(target.substring(target.lastIndexOf('/') + 1)))
        .orElse(0L);
  }

  /** Returns the CPU time of a thread when it last left a processor, or -1. */
  static long readCpuNanos(long threadId) {
    String text = readText("/proc/self/task/" + threadId + "/schedstat");
    return text.isEmpty() ? -1 : Long.parseLong(text.substring(0, text.indexOf(' ')));
  }

  static Stream<Long> listThreadIds(long processId) {
    return Stream.ofNullable(new File("/proc/" + processId + "/task").list())
        .flatMap(Stream::of)
        .map(Long::valueOf);
  }

  static List<Long> listThreadChildIds(long threadId) {
    String text = readText("/proc/" + threadId + "/task/" + threadId + "/children");
    return text.isBlank() ? List.of() : Stream.of(text.split(" ")).map(Long::valueOf).toList();
  }

  static Stream<Long> listProcessChildIds(long processId) {
    return listThreadIds(processId).flatMap(threadId -> listThreadChildIds(threadId).stream());
  }

  /** Returns the names of the anonymous pipes among a process's standard streams. */
  static Stream<String> listPipes(long processId) {
    return IntStream.range(0, 3)
        .mapToObj(descriptor -> readLink("/proc/" + processId + "/fd/" + descriptor))
        .flatMap(Optional::stream)
        .filter(target -> target.startsWith("pipe:"));
  }

  private static Optional<String> readLink(String link) {
    try {
      return Optional.of(Files.readSymbolicLink(Path.of(link)).toString());
    } catch (IOException e) {
      return Optional.empty();
    }
  }

  private static String readText(String file) {
    try {
      return Files.readString(Path.of(file), ISO_8859_1);
    } catch (IOException e) {
      return "";
    }
  }
}
