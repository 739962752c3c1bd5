package dev.wayline.client;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * The processes that one thread starts after this is created on it, and their descendants. Only
 * Linux tells which thread started a process; elsewhere this stays empty.
 */
final class Subprocesses {
  private static final Pattern SPACE = Pattern.compile("\\s+");

  private final Path threadDirectory = findThreadDirectory();
  private final List<String> earlierChildIds = listChildIds();

  /** A process whose parent ends is no longer a descendant, so it must be remembered. */
  private final Set<ProcessHandle> members = new HashSet<>();

  /** Returns those that still run. */
  Set<ProcessHandle> listRunning() {
    listChildIds().stream()
        .filter(id -> !earlierChildIds.contains(id))
        .flatMap(id -> ProcessHandle.of(Long.parseLong(id)).stream())
        .forEach(members::add);
    members.addAll(members.stream().flatMap(Subprocesses::listDescendants).toList());
    members.removeIf(process -> !isRunning(process));
    return Set.copyOf(members);
  }

  private static Stream<ProcessHandle> listDescendants(ProcessHandle process) {
    return process.isAlive() ? process.descendants() : Stream.empty();
  }

  /** A zombie counts as alive, and a container may have no process that reaps it. */
  private static boolean isRunning(ProcessHandle process) {
    String status = readText(Path.of("/proc/" + process.pid() + "/stat"));
    return process.isAlive() && !status.startsWith(") Z", status.lastIndexOf(')'));
  }

  private List<String> listChildIds() {
    return SPACE
        .splitAsStream(readText(threadDirectory.resolve("children")))
        .filter(id -> !id.isEmpty())
        .toList();
  }

  private static Path findThreadDirectory() {
    Path link = Path.of("/proc/thread-self");
    try {
      return link.resolveSibling(Files.readSymbolicLink(link));
    } catch (IOException e) {
      return link;
    }
  }

  private static String readText(Path file) {
    try {
      return Files.readString(file, ISO_8859_1);
    } catch (IOException e) {
      return "";
    }
  }
}
