package dev.wayline.store.s3;

/**
 * The service for which a request is signed, and the header that carries the credentials' token.
 */
public enum SigningMode {
  GENERAL_PURPOSE("s3", "x-amz-security-token"),
  /** {@code CreateSession} on a directory bucket, with IAM credentials. */
  SESSION_CREATION("s3express", "x-amz-security-token"),
  /** Any other request on a directory bucket, with a session's credentials. */
  SESSION("s3express", "x-amz-s3session-token");

  final String service;
  final String tokenHeader;

  SigningMode(String service, String tokenHeader) {
    this.service = service;
    this.tokenHeader = tokenHeader;
  }

  String describeMissingCredentials() {
    return this == SESSION
        ? "no session on the directory bucket (it needs AWS credentials with s3express:CreateSession; the log has the cause)"
        : "no AWS credentials (set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, or use a profile or a role)";
  }
}
