package dev.wayline.cli;

import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * What the caller passed to this process and the JVM has changed since. The launcher records it in
 * properties, so that a user's command can inherit it.
 */
final class Caller {
  /** The open descriptors, separated by spaces. */
  static final String DESCRIPTORS = System.getProperty("wayline.caller.descriptors", "0 1 2");

  /** The soft limit, or empty. */
  static final String OPEN_FILE_LIMIT = System.getProperty("wayline.caller.openFileLimit", "");

  static final long BLOCKED_SIGNAL_MASK = readMask("wayline.caller.SigBlk");

  private static final long IGNORED_SIGNAL_MASK = readMask("wayline.caller.SigIgn");

  private Caller() {}

  /** Returns false if this JVM belongs to another program, such as a test. */
  static boolean isLauncher() {
    return System.getProperty("wayline.caller.descriptors") != null;
  }

  static boolean ignoresSignal(int signal) {
    return (IGNORED_SIGNAL_MASK & LibC.toMask(signal)) != 0;
  }

  /** Returns their numbers, separated by spaces. */
  static String formatIgnoredSignals() {
    return IntStream.rangeClosed(1, Long.SIZE)
        .filter(Caller::ignoresSignal)
        .mapToObj(Integer::toString)
        .collect(Collectors.joining(" "));
  }

  private static long readMask(String property) {
    return Long.parseUnsignedLong(System.getProperty(property, "0"), 16);
  }
}
