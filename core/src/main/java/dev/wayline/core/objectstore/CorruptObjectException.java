package dev.wayline.core.objectstore;

/** A stored object is damaged, or has a newer format than this version reads. */
public final class CorruptObjectException extends Exception {
  public CorruptObjectException(String reason) {
    super(reason);
  }

  public CorruptObjectException(String reason, Throwable cause) {
    super(reason, cause);
  }
}
