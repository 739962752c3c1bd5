package dev.wayline.cli;

import java.io.File;
import java.io.FileInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;

/** Reads the files of /proc and of a guard's directory. */
final class SmallFiles {
  private SmallFiles() {}

  /**
   * Returns one character for each byte. Unlike a channel, which Guava's sources use for the size,
   * this also works on an interrupted thread.
   */
  static String readText(File file) throws IOException {
    try (InputStream input = new FileInputStream(file)) {
      return new String(input.readAllBytes(), StandardCharsets.ISO_8859_1);
    }
  }
}
