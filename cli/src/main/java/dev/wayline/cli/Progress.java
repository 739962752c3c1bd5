package dev.wayline.cli;

import java.io.FilterInputStream;
import java.io.FilterOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.PrintWriter;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Locale;

/** Shows the progress of a transfer on one line. A transfer below one step shows nothing. */
final class Progress implements AutoCloseable {
  private static final long STEP_BYTES = 2_000_000;

  private final PrintWriter terminal;
  private String label = "";
  private long byteCount;
  private boolean visible;

  Progress(PrintWriter errors) {
    // The launcher sets the property when standard error is a terminal, which Java cannot detect.
    terminal =
        Boolean.getBoolean("wayline.progress") ? errors : new PrintWriter(Writer.nullWriter());
  }

  /** Opens {@code file} for one attempt of an upload. */
  InputStream openUpload(Path file) throws IOException {
    byteCount = 0;
    label = "of " + formatSize(Files.size(file)) + " uploaded";
    return new FilterInputStream(Files.newInputStream(file)) {
      @Override
      public int read(byte[] buffer, int offset, int length) throws IOException {
        int readCount = in.read(buffer, offset, length);
        addBytes(Math.max(readCount, 0));
        return readCount;
      }
    };
  }

  /** Opens {@code file} for one attempt of a download. */
  OutputStream openDownload(Path file) throws IOException {
    byteCount = 0;
    label = "downloaded";
    return new FilterOutputStream(Files.newOutputStream(file)) {
      @Override
      public void write(byte[] buffer, int offset, int length) throws IOException {
        out.write(buffer, offset, length);
        addBytes(length);
      }
    };
  }

  /** Shows {@code text} in place of the previous one. */
  void showText(String text) {
    visible = true;
    terminal.printf("\r%s", text).flush();
  }

  @Override
  public void close() {
    if (visible) {
      if (byteCount > 0) {
        printLine();
      }
      terminal.println();
    }
  }

  private void addBytes(int length) {
    long previousStep = byteCount / STEP_BYTES;
    byteCount += length;
    if (byteCount / STEP_BYTES > previousStep) {
      printLine();
    }
  }

  private void printLine() {
    showText("%9s %s".formatted(formatSize(byteCount), label));
  }

  private static String formatSize(long bytes) {
    return String.format(Locale.ROOT, "%.1f MB", bytes / 1e6);
  }
}
