package dev.wayline.cli;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.OptionalInt;
import java.util.stream.IntStream;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.ParseResult;

/** Detects the arguments that the JVM or the parser would silently alter or discard. */
final class Arguments {
  private static final Path COMMAND_LINE_FILE = Path.of("/proc/self/cmdline");
  private static final char REPLACEMENT_CHARACTER = '\uFFFD';

  private Arguments() {}

  /** Returns the index of the first of this process's arguments that the JVM could not decode. */
  static OptionalInt findUndecodable(String[] arguments) {
    return IntStream.range(0, arguments.length)
        .filter(index -> arguments[index].indexOf(REPLACEMENT_CHARACTER) >= 0)
        .filter(index -> !matchesRawArgument(arguments[index], arguments.length - index))
        .findFirst();
  }

  /**
   * Refuses a help request beside an operand. It may be a value such as "-hello", and the parser
   * would print the help and report success without running the command.
   */
  static void checkHelpRequest(ParseResult root) {
    boolean requestsHelp = false;
    boolean hasOperand = false;
    for (ParseResult parsed = root; parsed != null; parsed = parsed.subcommand()) {
      requestsHelp |= parsed.isUsageHelpRequested();
      hasOperand |= !parsed.matchedPositionals().isEmpty() || !parsed.unmatched().isEmpty();
    }
    if (requestsHelp && hasOperand) {
      throw new ParameterException(
          root.asCommandLineList().getLast(),
          "-h and --help take no operands; put -- before a value or command that has -h");
    }
  }

  /** Tells a U+FFFD that the caller passed from one that replaced invalid bytes. */
  private static boolean matchesRawArgument(String argument, int distanceFromEnd) {
    try {
      // ISO 8859-1 maps each byte to one character. A NUL ends each argument.
      List<String> raw = List.of(Files.readString(COMMAND_LINE_FILE, ISO_8859_1).split("\0", -1));
      int index = raw.size() - 1 - distanceFromEnd;
      return index >= 0 && raw.get(index).equals(new String(argument.getBytes(UTF_8), ISO_8859_1));
    } catch (IOException _) {
      // Only Linux has the file. A refusal loses nothing.
      return false;
    }
  }
}
