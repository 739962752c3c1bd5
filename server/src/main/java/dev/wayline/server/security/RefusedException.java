package dev.wayline.server.security;

import dev.wayline.api.Failures;
import dev.wayline.api.v1.Failure;
import dev.wayline.api.v1.FailureCode;
import dev.wayline.api.v1.Response;

/** A request was refused before it reached the core. */
public class RefusedException extends Exception {
  private static final int MAX_QUOTED_CODE_POINTS = 200;

  private final Failure failure;

  public RefusedException(FailureCode code, String message) {
    super(message, null, false, false);
    this.failure = Failures.create(code, message);
  }

  public Failure getFailure() {
    return failure;
  }

  public Response toResponse() {
    return Response.newBuilder().setFailure(failure).build();
  }

  /** Shortens a caller's {@code text}, whose length nothing has validated yet, for a message. */
  public static String abbreviateText(String text) {
    return text.codePointCount(0, text.length()) <= MAX_QUOTED_CODE_POINTS
        ? text
        : text.substring(0, text.offsetByCodePoints(0, MAX_QUOTED_CODE_POINTS)) + "...";
  }
}
