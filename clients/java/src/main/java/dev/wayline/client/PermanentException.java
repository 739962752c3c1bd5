package dev.wayline.client;

/** A {@link Handler} throws it if no retry can succeed. Its message becomes a dead letter. */
public class PermanentException extends RuntimeException {
  private static final long serialVersionUID = 1;

  public PermanentException(String message) {
    super(message);
  }

  public PermanentException(String message, Throwable cause) {
    super(message, cause);
  }
}
