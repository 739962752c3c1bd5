package dev.wayline.cli;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.google.common.io.Files;
import java.io.File;
import java.io.IOException;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Passes a guard's deadline to the guards that its command starts. The outer watchdog neither stops
 * nor continues their commands, because it does not know their leases. Times are in centiseconds of
 * /proc/uptime.
 */
final class DeadlineChain {
  private static final String DIRECTORY_VARIABLE = "WAYLINE_GUARD_DIRECTORY";
  private static final String DEADLINE_FILE_NAME = "deadline";
  private static final String REQUEST_FILE_NAME = "deadline-requested";

  private final File directory;
  private @Nullable File outerDeadlineFile;
  private long publishedCentis;

  DeadlineChain(File directory) {
    this.directory = directory;
  }

  /** Links to the guard that {@code environment} names, and names this one there instead. */
  void linkGuards(Map<String, String> environment) {
    String outerDirectory = environment.put(DIRECTORY_VARIABLE, directory.getAbsolutePath());
    // A process may have got the variable in another way, as through at(1).
    if (outerDirectory != null && isGuardedBy(new File(outerDirectory))) {
      try {
        var _ = new File(outerDirectory, REQUEST_FILE_NAME).createNewFile();
        outerDeadlineFile = new File(outerDirectory, DEADLINE_FILE_NAME);
      } catch (IOException e) {
        System.err.println("wayline: the command is not suspended with the outer lease: " + e);
      }
    }
  }

  /** Returns 0, which extends no deadline, while the outer guard is writing the file. */
  long readOuterDeadlineCentis() {
    return outerDeadlineFile == null ? Long.MAX_VALUE : readNumber(outerDeadlineFile);
  }

  /** Writes only on request, because a slow disk would delay this guard's next deadline. */
  void publishDeadline(long deadlineCentis) {
    if (deadlineCentis > publishedCentis && new File(directory, REQUEST_FILE_NAME).exists()) {
      try {
        Files.asCharSink(new File(directory, DEADLINE_FILE_NAME), US_ASCII)
            .write(Long.toString(deadlineCentis));
        publishedCentis = deadlineCentis;
      } catch (IOException _) {
        // The next poll retries. Until then, nested commands keep their earlier deadline.
      }
    }
  }

  /** Returns 0 for a missing or empty file. */
  private static long readNumber(File file) {
    try {
      return Long.parseLong(SmallFiles.readText(file).strip());
    } catch (IOException | NumberFormatException _) {
      return 0;
    }
  }

  private static boolean isGuardedBy(File guardDirectory) {
    ProcessTree tree = ProcessTree.readIds(guardDirectory).orElse(null);
    return tree != null
        && (LibC.callFunction("getsid", 0) == tree.leaderId()
            || Stream.iterate(
                    ProcessHandle.current(), Objects::nonNull, child -> child.parent().orElse(null))
                .anyMatch(ancestor -> ancestor.pid() == tree.reaperId()));
  }
}
