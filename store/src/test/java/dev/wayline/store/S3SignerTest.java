package dev.wayline.store;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.wayline.store.http.Endpoint;
import dev.wayline.store.http.HttpRequest;
import dev.wayline.store.http.HttpRequest.Header;
import dev.wayline.store.s3.S3Signer;
import dev.wayline.store.s3.SigningMode;
import java.net.URI;
import java.time.Clock;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.AwsCredentials;
import software.amazon.awssdk.auth.credentials.AwsSessionCredentials;
import software.amazon.awssdk.http.SdkHttpMethod;
import software.amazon.awssdk.http.SdkHttpRequest;
import software.amazon.awssdk.http.auth.aws.signer.AwsV4HttpSigner;
import software.amazon.awssdk.http.auth.spi.signer.HttpSigner;
import software.amazon.awssdk.identity.spi.Identity;
import software.amazon.awssdk.services.s3.internal.s3express.DefaultS3ExpressHttpSigner;
import software.amazon.awssdk.services.s3.s3express.S3ExpressSessionCredentials;
import software.amazon.awssdk.utils.http.SdkHttpUtils;

final class S3SignerTest {
  private static final String REGION = "eu-west-1";
  private static final List<AwsCredentials> CREDENTIALS =
      List.of(
          AwsBasicCredentials.create("key", "secret"),
          AwsBasicCredentials.create("key", "rotated/secret+"),
          AwsSessionCredentials.create("session", "secret", "token/+=="));

  private final Random random = new Random(1);
  private AwsCredentials credentials;
  private Instant now = Instant.parse("2026-12-31T23:58:00Z");

  /** One signer crosses midnight and changes credentials, so its cached key is covered too. */
  @ParameterizedTest
  @CsvSource({
    "'', GENERAL_PURPOSE",
    "https://store.invalid:9000, GENERAL_PURPOSE",
    "https://store.invalid:443, GENERAL_PURPOSE",
    "'https://[::1]:9000', GENERAL_PURPOSE",
    "'', SESSION_CREATION",
    "'', SESSION"
  })
  void matchesTheSdkSigner(String endpointUrl, SigningMode mode) {
    List<String> endpointUrls = endpointUrl.isEmpty() ? List.of() : List.of(endpointUrl);
    Endpoint endpoint =
        StoreConfig.parse("s3://bucket", endpointUrls, REGION).listEndpoints().getFirst();
    S3Signer signer = new S3Signer(endpoint, REGION, mode, () -> credentials, () -> now);
    for (int i = 0; i < 1000; i++) {
      now = now.plusMillis(random.nextInt(500));
      credentials =
          mode == SigningMode.SESSION
              ? AwsSessionCredentials.create("session" + i / 7, "secret", "token/+==" + i / 7)
              : CREDENTIALS.get(i / 7 % CREDENTIALS.size());
      HttpRequest request = createRandomRequest();

      assertThat(new String(signer.buildSignedHead(request), US_ASCII))
          .contains("\r\nauthorization: " + signWithSdk(endpoint, request, mode) + "\r\n");
    }
  }

  private HttpRequest createRandomRequest() {
    String key = "a/" + SdkHttpUtils.urlEncodeIgnoreSlashes(createRandomText());
    Header checksum = new Header("x-amz-checksum-crc32c", "4waSgw==");
    Header condition = new Header("if-match", "\"" + random.nextLong() + "\"");
    String query =
        "continuation-token=%s&list-type=2&prefix=%s"
            .formatted(
                SdkHttpUtils.urlEncode(createRandomText()),
                SdkHttpUtils.urlEncode(createRandomText()));
    return switch (random.nextInt(5)) {
      case 0 -> createRequest("PUT", key, "", checksum, condition);
      case 1 -> createRequest("GET", key, "", new Header("range", "bytes=1-2"));
      case 2 -> createRequest("POST", "", "delete=", new Header("content-md5", "AAAA"));
      case 3 ->
          createRequest(
              "GET", "", "session=", new Header("x-amz-create-session-mode", "ReadWrite"));
      default -> createRequest("GET", "", query);
    };
  }

  private static HttpRequest createRequest(
      String method, String key, String query, Header... headers) {
    return new HttpRequest(method, key, query, List.of(headers), ByteString.EMPTY, 0);
  }

  private String createRandomText() {
    int[] codePoints = random.ints(random.nextInt(1, 40), ' ', 0x110).toArray();
    return new String(codePoints, 0, codePoints.length);
  }

  private String signWithSdk(Endpoint endpoint, HttpRequest request, SigningMode mode) {
    String target =
        endpoint.getPath(request.encodedKey())
            + (request.query().isEmpty() ? "" : "?" + request.query());
    SdkHttpRequest.Builder unsigned =
        SdkHttpRequest.builder()
            .method(SdkHttpMethod.fromValue(request.method()))
            .uri(URI.create("https://" + endpoint.hostHeader() + target));
    request.headers().forEach(header -> unsigned.putHeader(header.name(), header.value()));
    if (mode == SigningMode.SESSION && credentials instanceof AwsSessionCredentials session) {
      var identity =
          S3ExpressSessionCredentials.create(
              session.accessKeyId(), session.secretAccessKey(), session.sessionToken());
      return signRequest(
          DefaultS3ExpressHttpSigner.create(), identity, unsigned.build(), "s3express");
    }
    return signRequest(
        AwsV4HttpSigner.create(),
        credentials,
        unsigned.build(),
        mode == SigningMode.GENERAL_PURPOSE ? "s3" : "s3express");
  }

  private <I extends Identity> String signRequest(
      HttpSigner<I> signer, I identity, SdkHttpRequest request, String service) {
    return signer
        .sign(
            builder ->
                builder
                    .identity(identity)
                    .request(request)
                    .putProperty(AwsV4HttpSigner.SIGNING_CLOCK, Clock.fixed(now, ZoneOffset.UTC))
                    .putProperty(AwsV4HttpSigner.SERVICE_SIGNING_NAME, service)
                    .putProperty(AwsV4HttpSigner.REGION_NAME, REGION)
                    .putProperty(AwsV4HttpSigner.DOUBLE_URL_ENCODE, false)
                    .putProperty(AwsV4HttpSigner.NORMALIZE_PATH, false)
                    .putProperty(AwsV4HttpSigner.PAYLOAD_SIGNING_ENABLED, false))
        .request()
        .firstMatchingHeader("Authorization")
        .orElseThrow();
  }
}
