package dev.wayline.cluster;

import com.google.common.base.Splitter;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** Assigns this process's allowed cores to child processes. */
public final class CoreAllocator {
  private final List<Integer> allowedCores = getAllowedCores();
  private final List<Integer> sharedCores;
  private final List<Integer> allocatedCores = new ArrayList<>();

  CoreAllocator(List<Integer> sharedCores) {
    this.sharedCores = sharedCores;
  }

  /** Returns the cores on which this process may run, in ascending order. */
  public static List<Integer> getAllowedCores() {
    String ranges =
        ProcessUsage.readStatusField(ProcessHandle.current().pid(), "Cpus_allowed_list")
            .orElse("0-" + (Runtime.getRuntime().availableProcessors() - 1));
    List<Integer> cores = new ArrayList<>();
    for (String range : Splitter.on(',').split(ranges)) {
      List<Integer> bounds = Splitter.on('-').splitToStream(range).map(Integer::valueOf).toList();
      IntStream.rangeClosed(bounds.getFirst(), bounds.getLast()).forEach(cores::add);
    }
    return cores;
  }

  /** Returns the cores of a new process; none means that it is not pinned. */
  synchronized List<Integer> allocateCores(int count) {
    if (!sharedCores.isEmpty()) {
      return sharedCores;
    }
    int start = allocatedCores.size();
    for (int i = start; i < start + count; i++) {
      allocatedCores.add(allowedCores.reversed().get(i % allowedCores.size()));
    }
    return List.copyOf(allocatedCores.subList(start, start + count));
  }

  synchronized List<Integer> getFreeCores() {
    return allowedCores.stream()
        .filter(core -> !sharedCores.contains(core) && !allocatedCores.contains(core))
        .toList();
  }
}
