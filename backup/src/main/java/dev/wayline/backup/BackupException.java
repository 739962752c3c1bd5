package dev.wayline.backup;

import dev.wayline.core.objectstore.CorruptObjectException;

/** A backup or a restore cannot continue. The message is for the operator. */
public final class BackupException extends RuntimeException {
  private static final long serialVersionUID = 1;

  /** Whether the store has refused a request, or has not answered it. */
  final boolean isStoreFailure;

  BackupException(String message) {
    this(message, false);
  }

  BackupException(String message, boolean isStoreFailure) {
    super(message);
    this.isStoreFailure = isStoreFailure;
  }

  BackupException(String objectName, CorruptObjectException cause) {
    super("The object " + objectName + " cannot be used: " + cause.getMessage(), cause);
    this.isStoreFailure = false;
  }

  boolean isDamage() {
    return getCause() instanceof CorruptObjectException;
  }
}
