package dev.wayline.store.backup;

import dev.wayline.core.objectstore.CorruptObjectException;

/** A backup or a restore cannot continue. The message is for the operator. */
public final class BackupException extends RuntimeException {
  private static final long serialVersionUID = 1;

  BackupException(String message) {
    super(message);
  }

  BackupException(String objectName, CorruptObjectException cause) {
    super("The object " + objectName + " cannot be used: " + cause.getMessage(), cause);
  }
}
