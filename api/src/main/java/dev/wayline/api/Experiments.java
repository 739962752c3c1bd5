package dev.wayline.api;

import java.nio.file.Files;
import java.nio.file.Path;

/** Settings of a trial, such as "T6000 W1", which are read from a file while the server runs. */
public final class Experiments {
  private static volatile long[] values = new long[128];

  static {
    String path = System.getProperty("experiments");
    if (path != null) {
      Thread thread = new Thread(() -> {
        while (true) {
          try {
            Thread.sleep(100);
            long[] parsed = new long[128];
            for (String word : Files.readString(Path.of(path)).strip().split(" ")) {
              parsed[word.charAt(0)] = Long.parseLong(word.substring(1));
            }
            values = parsed;
          } catch (Exception exception) {
            // The file is missing or incomplete.
          }
        }
      });
      thread.setDaemon(true);
      thread.start();
    }
  }

  private Experiments() {}

  public static long get(char name) {
    return values[name];
  }
}
