package dev.wayline.cli;

import com.google.common.io.ByteStreams;
import com.google.protobuf.ByteString;
import dev.wayline.api.Limits;
import java.io.FileInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;

/** Reads the files that options name, up to a limit. The name {@code -} is standard input. */
final class Input {
  static final Path STANDARD_INPUT = Path.of("-");

  private Input() {}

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
    if (!file.equals(STANDARD_INPUT) && Files.isRegularFile(file)) {
      checkSize(file, Files.size(file), Limits.MAX_STATE_BYTES);
      return file;
    }
    Path copy = createTemporaryFile();
    try (OutputStream output = Files.newOutputStream(copy)) {
      copyBytes(file, output, Limits.MAX_STATE_BYTES);
    }
    return copy;
  }

  /** Creates a private file that is deleted when the process exits. */
  static Path createTemporaryFile() throws IOException {
    Path file = Files.createTempFile("wayline-", "");
    file.toFile().deleteOnExit();
    return file;
  }

  static String describeFile(Path file) {
    return file.equals(STANDARD_INPUT) ? "standard input" : file.toString();
  }

  private static void copyBytes(Path file, OutputStream output, long maxBytes) throws IOException {
    try (InputStream input =
        file.equals(STANDARD_INPUT) ? System.in : new FileInputStream(file.toFile())) {
      checkSize(file, ByteStreams.limit(input, maxBytes + 1).transferTo(output), maxBytes);
    }
  }

  private static void checkSize(Path file, long size, long maxBytes) {
    if (size > maxBytes) {
      throw new IllegalArgumentException(
          describeFile(file) + " exceeds the limit of " + maxBytes + " bytes");
    }
  }
}
