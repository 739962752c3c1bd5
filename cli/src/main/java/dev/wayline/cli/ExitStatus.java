package dev.wayline.cli;

import dev.wayline.api.v1.FailureCode;
import dev.wayline.client.WaylineException;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.AccessDeniedException;
import java.nio.file.NoSuchFileException;
import java.util.concurrent.TimeoutException;
import picocli.CommandLine.ExitCode;

/**
 * Maps failures to exit statuses. Those from 80 are unused by shells and by sysexits.h, so they are
 * distinguishable from the status of a user's command.
 */
final class ExitStatus {
  /** The status of {@code timeout(1)}. */
  private static final int TIMED_OUT = 124;

  private ExitStatus() {}

  static int fromCode(FailureCode code) {
    return switch (code) {
      case INVALID_ARGUMENT, TOO_LARGE -> ExitCode.USAGE;
      case LEASE_HELD -> 80;
      case FENCED -> 81;
      case VERSION_MISMATCH, REQUEST_ID_CONFLICT, SUPERSEDED, GROUP_CLOSED -> 82;
      case NOT_FOUND -> 83;
      case UNAUTHENTICATED, PERMISSION_DENIED -> 84;
      case OVERLOADED, UNAVAILABLE -> 85;
      case OUTCOME_UNKNOWN -> 86;
      case DATA_CORRUPTED -> 87;
      case NOT_MODIFIED -> 88;
      case FAILURE_CODE_UNSPECIFIED, UNRECOGNIZED -> ExitCode.SOFTWARE;
    };
  }

  /** Prints {@code exception} and returns its exit status. Only a defect gets a stack trace. */
  static int reportException(Exception exception, PrintWriter errors) {
    if (exception instanceof InterruptedException) {
      // The JVM is already exiting, with 128 plus the number of the signal that it received.
      return Signals.SIGTERM_STATUS;
    }
    String suffix =
        switch (exception) {
          case NoSuchFileException _ -> ": no such file or directory";
          case AccessDeniedException _ -> ": permission denied";
          default -> "";
        };
    errors.println("wayline: " + Output.escapeControls(exception.getMessage() + suffix));
    return switch (exception) {
      case WaylineException failure when failure.isOutcomeUnknown() ->
          fromCode(FailureCode.OUTCOME_UNKNOWN);
      case WaylineException failure -> fromCode(failure.getFailure().getCode());
      case IllegalArgumentException _ -> ExitCode.USAGE;
      case TimeoutException _ -> TIMED_OUT;
      case IOException _ -> ExitCode.SOFTWARE;
      default -> {
        exception.printStackTrace(errors);
        yield ExitCode.SOFTWARE;
      }
    };
  }
}
