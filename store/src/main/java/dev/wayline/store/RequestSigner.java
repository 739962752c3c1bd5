package dev.wayline.store;

import software.amazon.awssdk.auth.credentials.AwsCredentials;
import software.amazon.awssdk.http.SdkHttpMethod;
import software.amazon.awssdk.http.SdkHttpRequest;
import software.amazon.awssdk.http.auth.aws.signer.AwsV4HttpSigner;
import software.amazon.awssdk.utils.http.SdkHttpUtils;

/** Signs requests to one endpoint with Signature Version 4. */
final class RequestSigner {
  private final AwsV4HttpSigner signer = AwsV4HttpSigner.create();
  private final Endpoint endpoint;
  private final String region;

  RequestSigner(Endpoint endpoint, String region) {
    this.endpoint = endpoint;
    this.region = region;
  }

  /** Returns the request line and the headers, with the empty line that ends them. */
  String buildSignedHead(S3Request request, AwsCredentials credentials) {
    String path = endpoint.getPath(request.encodedKey());
    // The signer hashes the payload unless the protocol is https, which is itself not signed.
    SdkHttpRequest.Builder unsigned =
        SdkHttpRequest.builder()
            .method(SdkHttpMethod.fromValue(request.method()))
            .protocol("https")
            .host(endpoint.hostHeader())
            .encodedPath(path);
    if (!request.query().isEmpty()) {
      for (String parameter : request.query().split("&", -1)) {
        String[] pair = parameter.split("=", 2);
        unsigned.putRawQueryParameter(pair[0], SdkHttpUtils.urlDecode(pair[1]));
      }
    }
    request.headers().forEach(header -> unsigned.putHeader(header.name(), header.value()));
    SdkHttpRequest signed =
        signer
            .sign(
                builder ->
                    builder
                        .identity(credentials)
                        .request(unsigned.build())
                        .putProperty(AwsV4HttpSigner.SERVICE_SIGNING_NAME, "s3")
                        .putProperty(AwsV4HttpSigner.REGION_NAME, region)
                        .putProperty(AwsV4HttpSigner.DOUBLE_URL_ENCODE, false)
                        .putProperty(AwsV4HttpSigner.NORMALIZE_PATH, false)
                        .putProperty(AwsV4HttpSigner.PAYLOAD_SIGNING_ENABLED, false))
            .request();
    StringBuilder head = new StringBuilder(1024).append(request.method()).append(' ').append(path);
    if (!request.query().isEmpty()) {
      head.append('?').append(request.query());
    }
    head.append(" HTTP/1.1\r\n");
    signed.forEachHeader(
        (name, values) -> head.append(name).append(": ").append(values.getFirst()).append("\r\n"));
    if (!request.method().equals("GET")) {
      head.append("content-length: ").append(request.body().size()).append("\r\n");
    }
    return head.append("\r\n").toString();
  }
}
