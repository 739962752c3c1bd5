package dev.wayline.cli;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * The cgroup of one command, which the watchdog freezes and removes. Unlike a signal, it also
 * reaches the processes of other users.
 */
record Cgroup(Path directory) {
  private static final Optional<Path> DELEGATED_DIRECTORY = findDelegatedDirectory();

  /** Returns empty unless this process's cgroup is delegated to it. */
  static Optional<Cgroup> selectChild(String name) {
    return DELEGATED_DIRECTORY.map(parent -> new Cgroup(parent.resolve(name)));
  }

  /**
   * Creates the cgroup, and moves a process into it. After a refusal, the subreaper and signals
   * still guard the command.
   */
  void addProcess(int processId) {
    try {
      Files.createDirectory(directory);
      writeNumber("cgroup.procs", processId);
    } catch (IOException e) {
      System.err.println("wayline: the command runs without a cgroup: " + e.getMessage());
    }
  }

  void killProcesses() {
    try {
      writeNumber("cgroup.kill", 1);
    } catch (IOException _) {
      // addProcess has reported the cause.
    }
  }

  /** Unlike a channel, this stream also works on an interrupted thread. */
  private void writeNumber(String fileName, int number) throws IOException {
    try (OutputStream output = new FileOutputStream(directory.resolve(fileName).toFile())) {
      output.write(Integer.toString(number).getBytes(US_ASCII));
    }
  }

  /** Returns the directory of this process's cgroup in version 2's hierarchy. */
  static Optional<Path> findOwnDirectory() throws IOException {
    return Files.readAllLines(Path.of("/proc/self/cgroup")).stream()
        .filter(line -> line.startsWith("0::"))
        .map(line -> line.substring("0::".length()))
        .flatMap(name -> Stream.of("", "/unified").map(m -> Path.of("/sys/fs/cgroup" + m + name)))
        .filter(directory -> Files.exists(directory.resolve("cgroup.controllers")))
        .findFirst();
  }

  /** Root can write to every cgroup, so only systemd's attribute shows a delegation. */
  private static Optional<Path> findDelegatedDirectory() {
    try {
      Path directory = findOwnDirectory().orElse(null);
      return directory != null
              && Files.isWritable(directory)
              && Files.exists(directory.resolve("cgroup.kill"))
              && Files.getAttribute(directory, "user:delegate") instanceof byte[] value
              && Arrays.equals(value, new byte[] {'1'})
          ? Optional.of(directory)
          : Optional.empty();
    } catch (IOException | IllegalArgumentException | UnsupportedOperationException _) {
      return Optional.empty();
    }
  }
}
