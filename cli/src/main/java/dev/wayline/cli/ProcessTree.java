package dev.wayline.cli;

import com.google.common.base.Splitter;
import java.io.File;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;

/**
 * The processes of one command: the descendants of its reaper, and the members of its session,
 * which remain if the reaper is killed. {@code list_groups} in watchdog.sh selects the same ones.
 *
 * @param leaderId the command's first process, which leads its process group
 */
record ProcessTree(int reaperId, int leaderId) {
  static final String IDS_FILE_NAME = "processes";

  /** The name of watchdogs and reapers. Those of a nested guard supervise their own command. */
  private static final String GUARD_NAME = "lease-guard";

  /** Returns empty until start-command.sh has written the IDs into the guard's directory. */
  static Optional<ProcessTree> readIds(File directory) {
    try {
      String text = SmallFiles.readText(new File(directory, IDS_FILE_NAME));
      List<String> ids = Splitter.on(' ').trimResults().splitToList(text);
      return text.endsWith("\n") && ids.size() == 2
          ? Optional.of(new ProcessTree(Integer.parseInt(ids.get(0)), Integer.parseInt(ids.get(1))))
          : Optional.empty();
    } catch (IOException | NumberFormatException _) {
      return Optional.empty();
    }
  }

  /** Returns whether the kernel lists a process's children. */
  static boolean canListChildren() {
    return new File("/proc/thread-self/children").exists();
  }

  List<ProcessStatus> listProcesses() throws IOException {
    String[] names = new File("/proc").list();
    if (names == null) {
      throw new IOException("/proc could not be listed");
    }
    List<ProcessStatus> processes = new ArrayList<>();
    Set<Integer> visitedIds = new HashSet<>();
    for (String name : names) {
      int processId = Character.isDigit(name.charAt(0)) ? Integer.parseInt(name) : 0;
      if (processId > 0 && LibC.callFunction("getsid", processId) == leaderId) {
        addSubtree(processId, visitedIds, processes);
      }
    }
    // The children of a process that exits during the traversal move to the reaper.
    for (List<Integer> childIds = listChildIds(reaperId);
        !visitedIds.containsAll(childIds);
        childIds = listChildIds(reaperId)) {
      childIds.forEach(childId -> addSubtree(childId, visitedIds, processes));
    }
    return processes;
  }

  private void addSubtree(int rootId, Set<Integer> visitedIds, List<ProcessStatus> processes) {
    List<Integer> pendingIds = new ArrayList<>(List.of(rootId));
    while (!pendingIds.isEmpty()) {
      int processId = pendingIds.removeLast();
      if (visitedIds.add(processId)) {
        ProcessStatus.readStatus(processId)
            .filter(process -> process.groupId() != reaperId && !process.name().equals(GUARD_NAME))
            .ifPresent(
                process -> {
                  processes.add(process);
                  pendingIds.addAll(listChildIds(processId));
                });
      }
    }
  }

  private static List<Integer> listChildIds(int processId) {
    List<Integer> childIds = new ArrayList<>();
    File[] threads = new File("/proc/" + processId + "/task").listFiles();
    for (File thread : Objects.requireNonNullElse(threads, new File[0])) {
      try {
        String text = SmallFiles.readText(new File(thread, "children"));
        Splitter.on(' ')
            .omitEmptyStrings()
            .split(text)
            .forEach(id -> childIds.add(Integer.valueOf(id)));
      } catch (IOException _) {
        // The thread has ended.
      }
    }
    return childIds;
  }
}
