package dev.wayline.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Splitter;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.InvalidPathException;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermission;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Tells which of a command's processes read a pipe, or have read one to its end. Such a process, as
 * {@code sort} does, can close its input long before it has written its output.
 */
final class PipeReaders {
  private static final int FILE_TYPE_MASK = 0xF000;
  private static final int FIFO_TYPE = 0x1000;

  /** The kernel functions in which the open of a named pipe waits for the other end. */
  private static final Set<String> OPEN_WAIT_CHANNELS =
      Set.of("wait_for_partner", "fifo_open", "pipe_wait");

  private final Set<Integer> inputReaderIds = new HashSet<>();
  private final Set<Integer> namedPipeReaderIds = new HashSet<>();

  /** Call it periodically while the command runs, with all of its processes. */
  void recordReaders(List<Integer> processIds) {
    inputReaderIds.retainAll(processIds);
    namedPipeReaderIds.retainAll(processIds);
    processIds.stream().filter(PipeReaders::readsOwnPipe).forEach(inputReaderIds::add);
    processIds.stream().filter(PipeReaders::readsNamedPipe).forEach(namedPipeReaderIds::add);
  }

  static boolean isReader(int processId) {
    return readsOwnPipe(processId) || readsNamedPipe(processId);
  }

  boolean hasClosedPipe(int processId) {
    Path process = getDirectory(processId);
    try {
      // A service replaces its input with /dev/null.
      if (inputReaderIds.contains(processId) && !isNullDevice(process.resolve("fd/0"))) {
        return true;
      }
      // A subshell has the arguments of its script, whatever it reads.
      return (namedPipeReaderIds.contains(processId)
              || (hasNamedPipeArgument(process) && ProcessStatus.hasExecutedProgram(processId)))
          && !hasDescriptor(processId, PipeReaders::isOwnNamedPipe);
    } catch (IOException _) {
      return false;
    }
  }

  static boolean isOpeningPipe(int processId) {
    try (Stream<Path> threads = Files.list(getDirectory(processId).resolve("task"))) {
      return threads.anyMatch(PipeReaders::isThreadOpeningPipe);
    } catch (IOException | UncheckedIOException _) {
      return false;
    }
  }

  private static boolean isThreadOpeningPipe(Path thread) {
    try {
      return OPEN_WAIT_CHANNELS.contains(Files.readString(thread.resolve("wchan")));
    } catch (IOException _) {
      return false;
    }
  }

  /** Returns whether standard input is a pipe that the process has not inherited from this one. */
  private static boolean readsOwnPipe(int processId) {
    Path input = getDirectory(processId).resolve("fd/0");
    try {
      return isPipe(input) && !Files.isSameFile(input, Path.of("/proc/self/fd/0"));
    } catch (IOException _) {
      return false;
    }
  }

  /** Returns whether the process has opened a named pipe, as {@code gzip -c fifo} does. */
  private static boolean readsNamedPipe(int processId) {
    return hasDescriptor(processId, each -> isOwnNamedPipe(each) && isReadOnly(each));
  }

  private static boolean hasNamedPipeArgument(Path process) throws IOException {
    String text = new String(Files.readAllBytes(process.resolve("cmdline")), UTF_8);
    for (String argument : Splitter.on('\0').omitEmptyStrings().split(text)) {
      try {
        // Those paths would name the descriptors of this process.
        if (!argument.startsWith("/dev/")
            && !argument.startsWith("/proc/")
            && isPipe(process.resolve("cwd").resolve(argument))) {
          return true;
        }
      } catch (IOException | InvalidPathException _) {
        // The argument names no file.
      }
    }
    return false;
  }

  private static boolean hasDescriptor(int processId, Predicate<Path> condition) {
    try (Stream<Path> descriptors = Files.list(getDirectory(processId).resolve("fd"))) {
      return descriptors.anyMatch(condition);
    } catch (IOException | UncheckedIOException _) {
      return false;
    }
  }

  private static boolean isOwnNamedPipe(Path descriptor) {
    try {
      Path inherited = Path.of("/proc/self/fd").resolve(descriptor.getFileName());
      return Files.readSymbolicLink(descriptor).isAbsolute()
          && isPipe(descriptor)
          && !(Files.exists(inherited) && Files.isSameFile(descriptor, inherited));
    } catch (IOException _) {
      return false;
    }
  }

  /** A descriptor that also writes never reaches the end of its input. */
  private static boolean isReadOnly(Path descriptor) {
    try {
      return !Files.getPosixFilePermissions(descriptor, LinkOption.NOFOLLOW_LINKS)
          .contains(PosixFilePermission.OWNER_WRITE);
    } catch (IOException _) {
      return false;
    }
  }

  private static boolean isNullDevice(Path descriptor) throws IOException {
    return Files.exists(descriptor) && Files.isSameFile(descriptor, Path.of("/dev/null"));
  }

  private static boolean isPipe(Path file) throws IOException {
    return ((int) Files.getAttribute(file, "unix:mode") & FILE_TYPE_MASK) == FIFO_TYPE;
  }

  private static Path getDirectory(int processId) {
    return Path.of("/proc/" + processId);
  }
}
