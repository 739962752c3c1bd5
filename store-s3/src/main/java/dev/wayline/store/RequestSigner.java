package dev.wayline.store;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.HashFunction;
import com.google.common.hash.Hashing;
import dev.wayline.store.S3Request.Header;
import java.time.Instant;
import java.time.InstantSource;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.StringJoiner;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.auth.credentials.AwsCredentials;
import software.amazon.awssdk.auth.credentials.AwsSessionCredentials;

/**
 * Signs requests to one endpoint with Signature Version 4 and an unsigned payload. Not thread-safe.
 *
 * <p>The SDK's signer gives the same signatures, which a test checks, at twice the CPU time; see
 * journal/s3-client.md.
 */
final class RequestSigner {
  private static final String ALGORITHM = "AWS4-HMAC-SHA256";
  private static final String PAYLOAD_HASH = "UNSIGNED-PAYLOAD";
  private static final Comparator<Header> BY_NAME = Comparator.comparing(Header::name);
  private static final DateTimeFormatter TIMESTAMP_FORMAT =
      DateTimeFormatter.ofPattern("uuuuMMdd'T'HHmmss'Z'").withZone(ZoneOffset.UTC);

  /** What all requests with the same credentials share during one second. */
  private record Context(
      AwsCredentials credentials,
      long epochSecond,
      String timestamp,
      String scope,
      HashFunction hmac) {}

  private final Endpoint endpoint;
  private final String region;
  private final InstantSource clock;
  private @Nullable Context cachedContext;

  RequestSigner(Endpoint endpoint, String region, InstantSource clock) {
    this.endpoint = endpoint;
    this.region = region;
    this.clock = clock;
  }

  /** Returns the request line and the headers, with the empty line that ends them. */
  String buildSignedHead(S3Request request, AwsCredentials credentials) {
    Context context = getContext(credentials);
    String path = endpoint.getPath(request.encodedKey());
    List<Header> headers = listSignedHeaders(request, context);
    headers.add(new Header("authorization", computeAuthorization(request, path, headers, context)));
    if (!request.method().equals("GET")) {
      headers.add(new Header("content-length", Integer.toString(request.body().size())));
    }
    StringBuilder head = new StringBuilder(768).append(request.method()).append(' ').append(path);
    head.append(request.query().isEmpty() ? "" : "?")
        .append(request.query())
        .append(" HTTP/1.1\r\n");
    for (Header header : headers) {
      head.append(header.name()).append(": ").append(header.value()).append("\r\n");
    }
    return head.append("\r\n").toString();
  }

  private List<Header> listSignedHeaders(S3Request request, Context context) {
    List<Header> headers = new ArrayList<>();
    headers.add(new Header("host", endpoint.hostHeader()));
    headers.addAll(request.headers());
    headers.add(new Header("x-amz-content-sha256", PAYLOAD_HASH));
    headers.add(new Header("x-amz-date", context.timestamp()));
    if (context.credentials() instanceof AwsSessionCredentials session) {
      headers.add(new Header("x-amz-security-token", session.sessionToken().strip()));
    }
    headers.sort(BY_NAME);
    return headers;
  }

  private static String computeAuthorization(
      S3Request request, String path, List<Header> headers, Context context) {
    StringBuilder canonicalRequest = new StringBuilder(512).append(request.method()).append('\n');
    canonicalRequest.append(path).append('\n').append(request.query()).append('\n');
    StringJoiner names = new StringJoiner(";");
    for (Header header : headers) {
      canonicalRequest.append(header.name()).append(':').append(header.value()).append('\n');
      names.add(header.name());
    }
    String signedNames = names.toString();
    canonicalRequest.append('\n').append(signedNames).append('\n').append(PAYLOAD_HASH);
    String digest = Hashing.sha256().hashString(canonicalRequest, UTF_8).toString();
    String stringToSign =
        String.join("\n", ALGORITHM, context.timestamp(), context.scope(), digest);
    return ALGORITHM
        + (" Credential=" + context.credentials().accessKeyId() + "/" + context.scope())
        + (", SignedHeaders=" + signedNames)
        + (", Signature=" + context.hmac().hashString(stringToSign, UTF_8));
  }

  private Context getContext(AwsCredentials credentials) {
    long epochSecond = clock.millis() / 1000;
    if (cachedContext == null
        || cachedContext.epochSecond() != epochSecond
        || !cachedContext.credentials().equals(credentials)) {
      cachedContext = createContext(credentials, epochSecond);
    }
    return cachedContext;
  }

  private Context createContext(AwsCredentials credentials, long epochSecond) {
    String timestamp = TIMESTAMP_FORMAT.format(Instant.ofEpochSecond(epochSecond));
    List<String> scope = List.of(timestamp.substring(0, 8), region, "s3", "aws4_request");
    HashFunction hmac =
        Hashing.hmacSha256(("AWS4" + credentials.secretAccessKey()).getBytes(UTF_8));
    for (String part : scope) {
      hmac = Hashing.hmacSha256(hmac.hashString(part, UTF_8).asBytes());
    }
    return new Context(credentials, epochSecond, timestamp, String.join("/", scope), hmac);
  }
}
