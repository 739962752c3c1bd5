package dev.wayline.store;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.wayline.core.objectstore.Digests;
import dev.wayline.store.S3Request.Header;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.time.Instant;
import java.time.InstantSource;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.StringJoiner;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.auth.credentials.AwsCredentials;
import software.amazon.awssdk.auth.credentials.AwsSessionCredentials;

/**
 * Signs requests to one endpoint with Signature Version 4 and an unsigned payload. Not thread-safe.
 *
 * <p>The SDK's signer gives the same signatures, which a test checks, at twice the CPU time; see
 * journal/decisions/s3-client.md.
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
      String signedPrefix,
      String authorizationPrefix,
      Mac hmac) {}

  private final Endpoint endpoint;
  private final String region;
  private final InstantSource clock;
  private final MessageDigest sha256 = Digests.createSha256();
  private final StringBuilder canonicalRequest = new StringBuilder();
  private final StringBuilder head = new StringBuilder();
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
    head.setLength(0);
    head.append(request.method()).append(' ').append(path);
    head.append(request.query().isEmpty() ? "" : "?")
        .append(request.query())
        .append(" HTTP/1.1\r\n");
    StringJoiner names = new StringJoiner(";");
    for (Header header : headers) {
      head.append(header.name()).append(": ").append(header.value()).append("\r\n");
      names.add(header.name());
    }
    String signedNames = names.toString();
    byte[] signature = computeSignature(request, path, headers, signedNames, context);
    head.append(context.authorizationPrefix()).append(signedNames).append(", Signature=");
    head.append(HexFormat.of().formatHex(signature)).append("\r\n");
    if (!request.method().equals("GET")) {
      head.append("content-length: ").append(request.body().size()).append("\r\n");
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

  private byte[] computeSignature(
      S3Request request, String path, List<Header> headers, String signedNames, Context context) {
    canonicalRequest.setLength(0);
    canonicalRequest.append(request.method()).append('\n');
    canonicalRequest.append(path).append('\n').append(request.query()).append('\n');
    for (Header header : headers) {
      canonicalRequest.append(header.name()).append(':').append(header.value()).append('\n');
    }
    canonicalRequest.append('\n').append(signedNames).append('\n').append(PAYLOAD_HASH);
    byte[] digest = sha256.digest(canonicalRequest.toString().getBytes(UTF_8));
    context.hmac().update(context.signedPrefix().getBytes(UTF_8));
    return context.hmac().doFinal(HexFormat.of().formatHex(digest).getBytes(UTF_8));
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
    Mac hmac = createHmac(("AWS4" + credentials.secretAccessKey()).getBytes(UTF_8));
    for (String part : scope) {
      hmac = createHmac(hmac.doFinal(part.getBytes(UTF_8)));
    }
    String scopePath = String.join("/", scope);
    return new Context(
        credentials,
        epochSecond,
        timestamp,
        String.join("\n", ALGORITHM, timestamp, scopePath, ""),
        "authorization: %s Credential=%s/%s, SignedHeaders="
            .formatted(ALGORITHM, credentials.accessKeyId(), scopePath),
        hmac);
  }

  private static Mac createHmac(byte[] key) {
    try {
      Mac hmac = Mac.getInstance("HmacSHA256");
      hmac.init(new SecretKeySpec(key, hmac.getAlgorithm()));
      return hmac;
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException(e);
    }
  }
}
