package dev.wayline.store.s3;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.wayline.core.objectstore.Digests;
import dev.wayline.store.http.Endpoint;
import dev.wayline.store.http.HttpRequest;
import dev.wayline.store.http.HttpRequest.Header;
import dev.wayline.store.http.RequestSigner;
import dev.wayline.transport.ByteBuilder;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.time.Instant;
import java.time.InstantSource;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;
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
public final class S3Signer implements RequestSigner {
  private static final String ALGORITHM = "AWS4-HMAC-SHA256";
  private static final String PAYLOAD_HASH = "UNSIGNED-PAYLOAD";
  private static final DateTimeFormatter TIMESTAMP_FORMAT =
      DateTimeFormatter.ofPattern("uuuuMMdd'T'HHmmss'Z'").withZone(ZoneOffset.UTC);

  /** What all requests with the same credentials share during one second. */
  @SuppressWarnings("ArrayRecordComponent")
  private record Context(
      AwsCredentials credentials,
      long epochSecond,
      Header[] headers,
      byte[] signedPrefix,
      String authorizationPrefix,
      Mac hmac) {}

  private final Endpoint endpoint;
  private final String region;
  private final SigningMode mode;
  private final Supplier<@Nullable AwsCredentials> credentialsSource;
  private final InstantSource clock;
  private final MessageDigest sha256 = Digests.createSha256();
  private final ByteBuilder canonicalRequest = new ByteBuilder(512);
  private final ByteBuilder signedNames = new ByteBuilder(512);
  private final ByteBuilder head = new ByteBuilder(512);
  private @Nullable Context cachedContext;

  public S3Signer(
      Endpoint endpoint,
      String region,
      SigningMode mode,
      Supplier<@Nullable AwsCredentials> credentialsSource,
      InstantSource clock) {
    this.credentialsSource = credentialsSource;
    this.endpoint = endpoint;
    this.region = region;
    this.mode = mode;
    this.clock = clock;
  }

  @Override
  public @Nullable String findCredentialsError() {
    return credentialsSource.get() == null ? mode.describeMissingCredentials() : null;
  }

  @Override
  public byte[] buildSignedHead(HttpRequest request) {
    Context context = getContext(requireNonNull(credentialsSource.get()));
    String path = endpoint.getPath(request.encodedKey());
    head.clear().append(request.method()).append(' ').append(path);
    if (!request.query().isEmpty()) {
      head.append('?').append(request.query());
    }
    head.append(" HTTP/1.1\r\n");
    canonicalRequest.clear().append(request.method()).append('\n').append(path).append('\n');
    canonicalRequest.append(request.query()).append('\n');
    signedNames.clear();
    for (Header header : mergeHeaders(context.headers(), request.headers())) {
      head.append(header.name()).append(": ").append(header.value()).append("\r\n");
      canonicalRequest.append(header.name()).append(':').append(header.value()).append('\n');
      (signedNames.getLength() == 0 ? signedNames : signedNames.append(';')).append(header.name());
    }
    canonicalRequest.append('\n').append(signedNames).append('\n').append(PAYLOAD_HASH);
    head.append(context.authorizationPrefix()).append(signedNames).append(", Signature=");
    head.appendHex(computeSignature(context)).append("\r\n");
    if (!request.method().equals("GET")) {
      head.append("content-length: ").append(Integer.toString(request.body().size()));
      head.append("\r\n");
    }
    return Arrays.copyOf(head.append("\r\n").getArray(), head.getLength());
  }

  /** Returns all headers, sorted by name as {@code sortedHeaders} are. */
  private static Header[] mergeHeaders(Header[] sortedHeaders, List<Header> otherHeaders) {
    int count = sortedHeaders.length;
    Header[] merged = new Header[count + otherHeaders.size()];
    System.arraycopy(sortedHeaders, 0, merged, 0, count);
    for (; count < merged.length; count++) {
      Header header = otherHeaders.get(count - sortedHeaders.length);
      int index = count;
      for (; index > 0 && merged[index - 1].name().compareTo(header.name()) > 0; index--) {
        merged[index] = merged[index - 1];
      }
      merged[index] = header;
    }
    return merged;
  }

  /** Signs {@link #canonicalRequest}, and overwrites it. */
  private byte[] computeSignature(Context context) {
    sha256.update(canonicalRequest.getArray(), 0, canonicalRequest.getLength());
    ByteBuilder digest = canonicalRequest.clear().appendHex(sha256.digest());
    context.hmac().update(context.signedPrefix());
    context.hmac().update(digest.getArray(), 0, digest.getLength());
    return context.hmac().doFinal();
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
    List<String> scope = List.of(timestamp.substring(0, 8), region, mode.service, "aws4_request");
    Mac hmac = createHmac(("AWS4" + credentials.secretAccessKey()).getBytes(UTF_8));
    for (String part : scope) {
      hmac = createHmac(hmac.doFinal(part.getBytes(UTF_8)));
    }
    String scopePath = String.join("/", scope);
    List<Header> headers = new ArrayList<>();
    headers.add(new Header("host", endpoint.hostHeader()));
    headers.add(new Header("x-amz-content-sha256", PAYLOAD_HASH));
    headers.add(new Header("x-amz-date", timestamp));
    if (credentials instanceof AwsSessionCredentials session) {
      headers.add(new Header(mode.tokenHeader, session.sessionToken().strip()));
    }
    return new Context(
        credentials,
        epochSecond,
        headers.toArray(Header[]::new),
        String.join("\n", ALGORITHM, timestamp, scopePath, "").getBytes(UTF_8),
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
