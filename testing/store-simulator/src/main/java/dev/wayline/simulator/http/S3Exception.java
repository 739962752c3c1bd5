package dev.wayline.simulator.http;

/** A request that is refused before it reaches the model. */
final class S3Exception extends RuntimeException {
  final int status;
  final String code;

  S3Exception(int status, String code, String message) {
    super(message, null, false, false);
    this.status = status;
    this.code = code;
  }

  static S3Exception createNotImplemented(String feature) {
    return new S3Exception(501, "NotImplemented", feature + " is not implemented");
  }
}
