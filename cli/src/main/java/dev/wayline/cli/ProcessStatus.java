package dev.wayline.cli;

import com.google.common.collect.Maps;
import java.io.File;
import java.io.IOException;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;

/** The fields of /proc/ID/stat that supervision needs. */
record ProcessStatus(
    int id,
    String name,
    char state,
    int parentId,
    int groupId,
    int foregroundGroupId,
    int stopSignal) {
  // Indexes among the fields that follow the name.
  private static final int FOREGROUND_GROUP_INDEX = 5;
  private static final int FLAGS_INDEX = 6;
  private static final int EXIT_CODE_INDEX = 49;

  private static final long PF_FORKNOEXEC = 0x40;

  boolean hasExited() {
    return state == 'Z' || state == 'X';
  }

  boolean isStopped() {
    return state == 'T';
  }

  boolean hasTerminal() {
    return foregroundGroupId > 0;
  }

  boolean isInForeground() {
    return foregroundGroupId == groupId;
  }

  static ProcessStatus readOwnStatus() {
    return readStatus(Math.toIntExact(ProcessHandle.current().pid())).orElseThrow();
  }

  /** Sorts by depth in the process tree. IDs do not give that order, because they wrap around. */
  static List<ProcessStatus> sortAncestorsFirst(List<ProcessStatus> processes) {
    Map<Integer, ProcessStatus> processesById = Maps.uniqueIndex(processes, ProcessStatus::id);
    ToLongFunction<ProcessStatus> computeDepth =
        process ->
            Stream.iterate(process, Objects::nonNull, child -> processesById.get(child.parentId))
                // The listing is no snapshot, so reused IDs could form a cycle.
                .limit(processes.size())
                .count();
    return processes.stream().sorted(Comparator.comparingLong(computeDepth)).toList();
  }

  /** Returns empty if the process no longer exists. */
  static Optional<ProcessStatus> readStatus(int id) {
    try {
      String text = readStatFile(id);
      String[] fields = splitFields(text);
      return fields.length <= EXIT_CODE_INDEX
          ? Optional.empty()
          : Optional.of(
              new ProcessStatus(
                  id,
                  text.substring(text.indexOf('(') + 1, text.lastIndexOf(')')),
                  fields[0].charAt(0),
                  Integer.parseInt(fields[1]),
                  Integer.parseInt(fields[2]),
                  Integer.parseInt(fields[FOREGROUND_GROUP_INDEX]),
                  Integer.parseInt(fields[EXIT_CODE_INDEX])));
    } catch (IOException _) {
      return Optional.empty();
    }
  }

  /** Returns false for a fork that still runs its parent's program. */
  static boolean hasExecutedProgram(int id) throws IOException {
    String[] fields = splitFields(readStatFile(id));
    return fields.length > FLAGS_INDEX
        && (Long.parseLong(fields[FLAGS_INDEX]) & PF_FORKNOEXEC) == 0;
  }

  private static String readStatFile(int id) throws IOException {
    return SmallFiles.readText(new File("/proc/" + id + "/stat"));
  }

  private static String[] splitFields(String text) {
    // The name, in parentheses, may have any character.
    return text.substring(text.lastIndexOf(')') + 1).strip().split(" ", -1);
  }
}
