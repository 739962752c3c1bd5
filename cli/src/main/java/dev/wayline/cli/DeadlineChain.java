package dev.wayline.cli;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.google.common.io.Files;
import java.io.File;
import java.io.IOException;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Passes a guard's deadline to the guards that its command starts. Their commands have sessions of
 * their own, which the outer watchdog does not stop. Times are in centiseconds of /proc/uptime.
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
    // A daemon inherits the variable too, but has left the session and outlives the outer guard.
    if (outerDirectory != null && isInSession(readNumber(new File(outerDirectory, "session")))) {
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

  /** Returns 0 for a missing or empty file. Unlike a channel, this works after an interrupt. */
  private static long readNumber(File file) {
    try {
      return Long.parseLong(Files.asCharSource(file, US_ASCII).read().strip());
    } catch (IOException | NumberFormatException _) {
      return 0;
    }
  }

  private static boolean isInSession(long sessionId) {
    // A session whose leader is outside this PID namespace also has the ID 0.
    return sessionId > 0
        && ProcessStatus.readStatus(Math.toIntExact(ProcessHandle.current().pid()))
            .filter(status -> status.sessionId() == sessionId)
            .isPresent();
  }
}
