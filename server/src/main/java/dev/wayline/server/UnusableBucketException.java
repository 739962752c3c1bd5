package dev.wayline.server;

/** A bucket is missing, unsafe or not the expected one. The message tells an operator which. */
final class UnusableBucketException extends Exception {
  private static final long serialVersionUID = 1;

  UnusableBucketException(String reason) {
    super(reason);
  }
}
