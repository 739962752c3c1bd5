package dev.wayline.simulator.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.wayline.simulator.control.StoreControl;
import dev.wayline.simulator.model.Faults;
import dev.wayline.simulator.model.ObjectSummary;
import dev.wayline.simulator.model.StoreCounters;
import dev.wayline.simulator.model.TagKind;
import dev.wayline.simulator.model.WriteRule;
import java.io.IOException;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.net.http.HttpTimeoutException;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.StaticCredentialsProvider;
import software.amazon.awssdk.awscore.retry.AwsRetryStrategy;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.DeletedObject;
import software.amazon.awssdk.services.s3.model.EncodingType;
import software.amazon.awssdk.services.s3.model.ObjectIdentifier;
import software.amazon.awssdk.services.s3.model.S3Exception;
import software.amazon.awssdk.services.s3.model.S3Object;

/** Uses the AWS SDK as an independent implementation of the protocol. */
@Timeout(120)
class SimulatorServerTest {
  private static final String BUCKET = "bucket";

  @AutoClose private SimulatorServer server;
  @AutoClose private StoreControl control;
  @AutoClose private S3Client s3;
  @AutoClose private final HttpClient http = HttpClient.newHttpClient();

  @BeforeEach
  void startServer() throws IOException {
    server = new SimulatorServer(SimulatorOptions.createEphemeral(TagKind.MD5));
    control = new StoreControl(List.of(server.getEndpoint()), BUCKET + "/");
    s3 =
        S3Client.builder()
            .endpointOverride(server.getEndpoint())
            .forcePathStyle(true)
            .region(Region.US_EAST_1)
            .credentialsProvider(
                StaticCredentialsProvider.create(AwsBasicCredentials.create("sdk", "secret")))
            .overrideConfiguration(config -> config.retryStrategy(AwsRetryStrategy.doNotRetry()))
            .build();
  }

  @Test
  void largeAndEmptyObjectsRoundTrip() {
    for (int size : new int[] {0, 5_000_000}) {
      byte[] body = new byte[size];
      new SplittableRandom(1).nextBytes(body);
      s3.putObject(put -> put.bucket(BUCKET).key("a"), RequestBody.fromBytes(body));

      assertThat(s3.headObject(head -> head.bucket(BUCKET).key("a")).contentLength())
          .isEqualTo(size);
      assertThat(s3.getObjectAsBytes(get -> get.bucket(BUCKET).key("a")).asByteArray())
          .isEqualTo(body);
    }
    s3.deleteObject(delete -> delete.bucket(BUCKET).key("a"));
    assertErrorCode("NoSuchKey", () -> readText("a", null));
  }

  @Test
  void conditionalWritesAreEnforcedAndCounted() {
    control.watchObject("a");
    RequestBody body = RequestBody.fromString("next");
    String tag = writeText("a", "abc");
    assertThat(tag).isEqualTo("\"900150983cd24fb0d6963f7d28e17f72\"");

    s3.putObject(put -> put.bucket(BUCKET).key("a").ifMatch(tag), body);
    assertErrorCode(
        "PreconditionFailed",
        () -> s3.putObject(put -> put.bucket(BUCKET).key("a").ifMatch(tag), body));
    assertErrorCode(
        "PreconditionFailed",
        () -> s3.putObject(put -> put.bucket(BUCKET).key("a").ifNoneMatch("*"), body));
    assertErrorCode(
        "NoSuchKey", () -> s3.putObject(put -> put.bucket(BUCKET).key("b").ifMatch(tag), body));

    assertThat(readText("a", null)).isEqualTo("next");
    assertThat(control.getCounters())
        .isEqualTo(new StoreCounters(1, 5, 0, 0, 4, 19, 0, 3, 0, 0, 1, 4));
    assertThat(control.getWatchedRequestCount("a")).isEqualTo(5);
  }

  @Test
  void rangesAreTruncatedAtTheEnd() {
    writeText("a", "0123456789");

    assertThat(readText("a", "bytes=2-4")).isEqualTo("234");
    assertThat(readText("a", "bytes=8-99")).isEqualTo("89");
    assertThat(readText("a", "bytes=7-")).isEqualTo("789");
    assertThat(readText("a", "bytes=-2")).isEqualTo("89");
    assertErrorCode("InvalidRange", () -> readText("a", "bytes=10-11"));
  }

  @Test
  void listingAndBulkDeletePreserveUnusualKeys() {
    List<String> keys = List.of("p/%2F", "p/<&\">", "p/a b", "p/a+b", "p/a;b?c", "p/日本");
    keys.forEach(key -> writeText(key, "x"));
    writeText("q", "x");

    for (EncodingType encoding : new EncodingType[] {null, EncodingType.URL}) {
      var pages =
          s3.listObjectsV2Paginator(
              list -> list.bucket(BUCKET).prefix("p/").maxKeys(2).encodingType(encoding));
      assertThat(pages.stream()).hasSize(3);
      assertThat(pages.contents().stream().map(S3Object::key)).containsExactlyElementsOf(keys);
    }
    var objects = keys.stream().map(key -> ObjectIdentifier.builder().key(key).build()).toList();
    var result =
        s3.deleteObjects(bulk -> bulk.bucket(BUCKET).delete(delete -> delete.objects(objects)));

    assertThat(result.deleted()).map(DeletedObject::key).isEqualTo(keys);
    assertThat(control.listObjects("")).map(ObjectSummary::name).containsExactly("q");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          PUT  | /bucket/a            | content-md5           | AAAA        | x | BadDigest
          PUT  | /bucket/a            | x-amz-checksum-crc32c | AAAAAA==    | x | BadDigest
          PUT  | /bucket/a            | x-amz-checksum-sha256 | AAAA        | x | BadDigest
          PUT  | /bucket/a            | x-amz-content-sha256  | 00          | x | SHA256Mismatch
          PUT  | /bucket/a            | x-amz-content-sha256  | STREAMING-X | x | IncompleteBody
          PUT  | /bucket/a            | origin                | null        | x | AccessDenied
          PUT  | /bucket/a?tagging    | accept                | */*         | x | NotImplemented
          POST | /bucket?delete       | accept                | */*         | x | InvalidRequest
          POST | /bucket?delete       | x-amz-checksum-crc32c | qTxfkw==    | x | MalformedXML
          POST | /_control/set_faults | accept | */* | {"error_fraction": 2} | error_fraction is 2.0
          POST | /_control/set_faults | accept | */* | {"eror_fraction": 1}  | eror_fraction
          """)
  void invalidRequestIsRefused(
      String method, String path, String header, String value, String body, String expectedText)
      throws Exception {
    var request =
        HttpRequest.newBuilder(server.getEndpoint().resolve(path))
            .method(method, HttpRequest.BodyPublishers.ofString(body))
            .header(header, value);

    var response = http.send(request.build(), HttpResponse.BodyHandlers.ofString());

    assertThat(response.statusCode()).isGreaterThanOrEqualTo(400);
    assertThat(response.body()).contains(expectedText);
    assertThat(control.listObjects("")).isEmpty();
  }

  @Test
  void faultsChangeAtRunTime() {
    writeText("a", "abc");
    control.corruptObject("a", 1);
    assertThat(readText("a", null)).isEqualTo("acc");
    control.repairObject("a");

    control.updateFaults(faults -> faults.withThrottle(1));
    control.updateFaults(faults -> faults.withOutage(true));
    assertErrorCode("ServiceUnavailable", () -> readText("a", null));
    control.updateFaults(faults -> faults.withOutage(false));
    assertErrorCode("SlowDown", () -> readText("a", null));
    control.setFaults(Faults.NONE.withUnresponsive(true));
    var request =
        HttpRequest.newBuilder(server.getEndpoint().resolve("/bucket/a"))
            .timeout(Duration.ofMillis(200))
            .build();
    assertThatThrownBy(() -> http.send(request, HttpResponse.BodyHandlers.discarding()))
        .isInstanceOf(HttpTimeoutException.class);

    control.setFaults(Faults.NONE);
    assertThat(readText("a", null)).isEqualTo("abc");
  }

  @Test
  void ruleHoldsTheReplyToTheCallerWithAnAccessKey() throws Exception {
    WriteRule rule = WriteRule.of(WriteRule.Action.HOLD_REPLY, "/a$").withCaller("sdk");
    control.addWriteRule(rule);
    var write = CompletableFuture.supplyAsync(() -> writeText("a", "abc"));
    while (control.readObject("a") == null) {
      Thread.sleep(10);
    }
    assertThat(control.getInterceptedCount(rule)).isEqualTo(1);
    assertThat(write).isNotDone();

    control.removeWriteRule(rule);

    assertThat(write.get()).contains("900150983cd24fb0d6963f7d28e17f72");
  }

  private String writeText(String key, String text) {
    return s3.putObject(put -> put.bucket(BUCKET).key(key), RequestBody.fromString(text)).eTag();
  }

  private String readText(String key, String range) {
    return s3.getObjectAsBytes(get -> get.bucket(BUCKET).key(key).range(range)).asUtf8String();
  }

  private static void assertErrorCode(String expectedCode, ThrowingCallable call) {
    assertThatExceptionOfType(S3Exception.class)
        .isThrownBy(call)
        .extracting(exception -> exception.awsErrorDetails().errorCode())
        .isEqualTo(expectedCode);
  }
}
