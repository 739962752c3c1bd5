package dev.wayline.simulator.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.wayline.simulator.model.Faults;
import dev.wayline.simulator.model.TagKind;
import java.io.IOException;
import java.net.InetAddress;
import java.net.URI;
import java.time.Duration;
import org.apache.hc.client5.http.SystemDefaultDnsResolver;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import software.amazon.awssdk.auth.credentials.AwsSessionCredentials;
import software.amazon.awssdk.auth.credentials.StaticCredentialsProvider;
import software.amazon.awssdk.awscore.retry.AwsRetryStrategy;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.http.apache5.Apache5HttpClient;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.S3Exception;
import software.amazon.awssdk.services.s3.model.S3Object;

/** Uses the AWS SDK as an independent implementation of S3 Express One Zone's protocol. */
@Timeout(120)
class DirectoryBucketsTest {
  private static final String BUCKET = "data--use1-az4--x-s3";
  private static final RequestBody BODY = RequestBody.fromString("abc");

  @AutoClose private SimulatorServer server;
  @AutoClose private S3Client s3;

  @BeforeEach
  void startServer() throws IOException {
    server = new SimulatorServer(SimulatorOptions.createEphemeral(TagKind.OPAQUE));
    s3 = createClient(/* usesSessions= */ true);
  }

  @Test
  void servesTheSdkThroughASessionUntilItExpires() {
    s3.putObject(put -> put.bucket(BUCKET).key("a/1"), BODY);
    s3.putObject(put -> put.bucket(BUCKET).key("a/2"), BODY);

    assertThat(s3.getObjectAsBytes(get -> get.bucket(BUCKET).key("a/1")).asUtf8String())
        .isEqualTo("abc");
    assertThat(s3.listObjectsV2(list -> list.bucket(BUCKET).prefix("a/")).contents())
        .map(S3Object::key)
        .containsExactly("a/2", "a/1");

    server.getStore().setFaults(Faults.NONE.withClockOffset(Duration.ofMinutes(5).toMillis()));
    assertErrorCode("ExpiredToken", () -> s3.putObject(put -> put.bucket(BUCKET).key("a/3"), BODY));
  }

  @Test
  void refusesWhatDirectoryBucketsLack() {
    assertErrorCode(
        "NotImplemented",
        () ->
            s3.putObject(
                put -> put.bucket(BUCKET).key("a").contentMD5("kAFQmDzST7DWlj99KOF/cg=="), BODY));
    assertErrorCode(
        "NotImplemented", () -> s3.listObjectsV2(list -> list.bucket(BUCKET).startAfter("a")));
    assertErrorCode(
        "InvalidArgument", () -> s3.listObjectsV2(list -> list.bucket(BUCKET).prefix("a")));
    try (S3Client withoutSessions = createClient(/* usesSessions= */ false)) {
      assertErrorCode(
          "AccessDenied", () -> withoutSessions.listObjectsV2(list -> list.bucket(BUCKET)));
    }
  }

  private S3Client createClient(boolean usesSessions) {
    var loopbackResolver =
        new SystemDefaultDnsResolver() {
          @Override
          public InetAddress[] resolve(String host) {
            return new InetAddress[] {InetAddress.getLoopbackAddress()};
          }
        };
    return S3Client.builder()
        .endpointOverride(URI.create("http://localhost:" + server.getEndpoint().getPort()))
        .httpClientBuilder(Apache5HttpClient.builder().dnsResolver(loopbackResolver))
        .disableS3ExpressSessionAuth(!usesSessions)
        .region(Region.US_EAST_1)
        .credentialsProvider(
            StaticCredentialsProvider.create(
                AwsSessionCredentials.create("sdk", "secret", "token")))
        .overrideConfiguration(config -> config.retryStrategy(AwsRetryStrategy.doNotRetry()))
        .build();
  }

  private static void assertErrorCode(String expectedCode, ThrowingCallable call) {
    assertThatThrownBy(call)
        .isInstanceOfSatisfying(
            S3Exception.class,
            error -> assertThat(error.awsErrorDetails().errorCode()).isEqualTo(expectedCode));
  }
}
