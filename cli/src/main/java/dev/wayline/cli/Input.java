package dev.wayline.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.io.ByteStreams;
import com.google.protobuf.ByteString;
import dev.wayline.api.Limits;
import java.io.BufferedReader;
import java.io.Closeable;
import java.io.FileInputStream;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/** Reads the files that options name, up to a limit. The name {@code -} is standard input. */
final class Input {
  static final Path STANDARD_INPUT = Path.of("-");
  private static final Path STDIN_DEVICE = Path.of("/dev/stdin");
  private static final Path NULL_DEVICE = Path.of("/dev/null");

  private Input() {}

  /** Reads UTF-8 lines of a bounded length, without byte order marks. */
  static final class LineReader implements Closeable {
    private final BufferedReader reader;
    private long lineBytes;

    LineReader(Path file) throws IOException {
      InputStream bounded =
          new FilterInputStream(openFile(file)) {
            @Override
            public int read(byte[] buffer, int offset, int length) throws IOException {
              int readCount = in.read(buffer, offset, length);
              lineBytes += readCount;
              if (lineBytes > Limits.MAX_FRAME_BYTES) {
                throw new IllegalArgumentException(
                    "the line exceeds " + Limits.MAX_FRAME_BYTES + " bytes");
              }
              return readCount;
            }
          };
      reader = new BufferedReader(new InputStreamReader(bounded, UTF_8.newDecoder()));
    }

    @Nullable String readLine() throws IOException {
      lineBytes = 0;
      String line = reader.readLine();
      return line != null && line.startsWith("\uFEFF") ? line.substring(1) : line;
    }

    @Override
    public void close() throws IOException {
      reader.close();
    }
  }

  static ByteString readBytes(Path file, int maxBytes) throws IOException {
    ByteString.Output bytes = ByteString.newOutput();
    copyBytes(file, bytes, maxBytes);
    return bytes.toByteString();
  }

  /** Reads UTF-8 text, without its byte order mark. */
  static String readText(Path file) throws IOException {
    ByteString bytes = readBytes(file, Limits.MAX_FRAME_BYTES);
    if (!bytes.isValidUtf8()) {
      throw new IllegalArgumentException(describeFile(file) + " is not UTF-8 text");
    }
    return bytes.toStringUtf8().replaceFirst("^\uFEFF", "");
  }

  /** Returns a regular file with the content of {@code file}, so that a retry can read it again. */
  static Path spoolState(Path file) throws IOException {
    if (!isStream(file)) {
      checkSize(file, Files.size(file), Limits.MAX_STATE_BYTES);
      return file;
    }
    Path copy = createTemporaryFile();
    try (OutputStream output = Files.newOutputStream(copy)) {
      copyBytes(file, output, Limits.MAX_STATE_BYTES);
    }
    return copy;
  }

  /** Refuses an empty stream, which is what a failed producer leaves in its pipe. */
  static void checkStreamNotEmpty(Path file, long size, String remedy) {
    if (size == 0
        && !file.equals(NULL_DEVICE)
        && (isStream(file) || file.startsWith("/dev/fd") || file.equals(STDIN_DEVICE))) {
      throw new IllegalArgumentException(describeFile(file) + " is empty; " + remedy);
    }
  }

  /** Creates a private file that is deleted when the process exits. */
  static Path createTemporaryFile() throws IOException {
    Path file = Files.createTempFile(selectTemporaryDirectory(), "wayline-", "");
    file.toFile().deleteOnExit();
    return file;
  }

  /** The JVM ignores TMPDIR. Its own setting goes first, unless that is the default. */
  static Path selectTemporaryDirectory() {
    String jvmDirectory = System.getProperty("java.io.tmpdir");
    Path directory = Path.of(System.getenv().getOrDefault("TMPDIR", ""));
    boolean isUsable =
        directory.isAbsolute() && Files.isDirectory(directory) && Files.isWritable(directory);
    return isUsable && jvmDirectory.equals("/tmp") ? directory : Path.of(jvmDirectory);
  }

  static String describeFile(Path file) {
    return file.equals(STANDARD_INPUT) ? "standard input" : file.toString();
  }

  private static boolean isStream(Path file) {
    return file.equals(STANDARD_INPUT) || !Files.isRegularFile(file);
  }

  private static void copyBytes(Path file, OutputStream output, long maxBytes) throws IOException {
    try (InputStream input = openFile(file)) {
      checkSize(file, ByteStreams.limit(input, maxBytes + 1).transferTo(output), maxBytes);
    }
  }

  private static InputStream openFile(Path file) throws IOException {
    return file.equals(STANDARD_INPUT) ? System.in : new FileInputStream(file.toFile());
  }

  private static void checkSize(Path file, long size, long maxBytes) {
    if (size > maxBytes) {
      throw new IllegalArgumentException(
          describeFile(file) + " exceeds the limit of " + maxBytes + " bytes");
    }
  }
}
