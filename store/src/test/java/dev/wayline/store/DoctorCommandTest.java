package dev.wayline.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.wayline.store.http.Endpoint;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiFunction;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import picocli.CommandLine;

/** Bucket settings and broken endpoints, on a mock with atomic conditional writes. */
@Timeout(300)
final class DoctorCommandTest {
  private static final String NOT_FOUND = MockServer.formatError(404, "NoSuchKey");
  private static final Pattern RANGE_HEADER = Pattern.compile("range: bytes=(\\d+)-(\\d+)");
  private static final Duration DENIAL_DELAY = Duration.ofMillis(300);

  private final Map<String, Integer> tagsByPath = new HashMap<>();
  private final Map<String, String> bodiesByPath = new HashMap<>();
  private BiFunction<String, Integer, String> readResponder = DoctorCommandTest::formatFound;
  private boolean supportsRanges = true;
  private final StringWriter output = new StringWriter();
  private boolean requiresConditions;
  private String flag = "--allow-versioning=false";
  private String writeHeaders = "x-amz-version-id: null";

  @Test
  void plainBucketHasNoWarning() throws Exception {
    assertThat(runDoctor()).isZero();
    assertThat(output.toString()).doesNotContain("Warning");
  }

  @Test
  void policyThatRequiresConditionalWritesFails() throws Exception {
    requiresConditions = true;
    assertThat(runDoctor()).isOne();
    assertThat(output.toString()).contains("HTTP 403 AccessDenied", "bucket policy");
  }

  @Test
  void allowedVersioningAndKmsWithoutABucketKeyAreReported() throws Exception {
    writeHeaders = "x-amz-version-id: 3HL4\r\nx-amz-server-side-encryption: aws:kms";
    flag = "--allow-versioning";
    assertThat(runDoctor()).isZero();
    assertThat(output.toString()).contains("versioning enabled", "no Bucket Key");
  }

  @ParameterizedTest
  @CsvSource({
    "x-amz-version-id: 3HL4, --allow-unsynced-store, --allow-versioning",
    "Server: SeaweedFS 30GB 4.49, --allow-versioning, --allow-unsynced-store"
  })
  void riskyStoreFailsWithoutItsOwnFlag(String header, String otherFlag, String expectedFlag)
      throws Exception {
    writeHeaders = header;
    flag = otherFlag;
    assertThat(runDoctor()).isOne();
    assertThat(output.toString()).contains("is unsafe", expectedFlag);
  }

  @Test
  void readsThatAreAllDamagedFail() throws Exception {
    readResponder = (body, tag) -> formatFound(body.substring(1), tag);
    assertThat(runDoctor()).isOne();
    assertThat(output.toString()).contains("the body differs from every written version");
  }

  @Test
  void readsThatNeverFindAnObjectFail() throws Exception {
    readResponder = (_, _) -> NOT_FOUND;
    assertThat(runDoctor()).isOne();
    assertThat(output.toString()).contains("HTTP 404 for a written object");
  }

  @Test
  void gatewayThatIgnoresRangesFails() throws Exception {
    supportsRanges = false;
    assertThat(runDoctor()).isOne();
    assertThat(output.toString()).contains("does not match the requested range");
  }

  @Test
  void readsWithAnotherTagThanTheWriteFail() throws Exception {
    readResponder = (body, tag) -> formatFound(body, -tag);
    assertThat(runDoctor()).isOne();
    assertThat(output.toString()).contains("the ETag differs");
  }

  @Test
  void oneUnreachableEndpointOfFourFails() throws Exception {
    assertThat(runDoctorWithLastEndpoint(_ -> true)).isOne();
    assertThat(output.toString()).contains("is unreachable", "endpoint at index 3");
  }

  @Test
  void operationThatFailsOnOneEndpointOfFourFails() throws Exception {
    assertThat(runDoctorWithLastEndpoint(head -> head.contains("list-type=2"))).isOne();
    assertThat(output.toString()).containsPattern("(?s)Endpoint at index 3.*list +0 +4 ");
  }

  @Test
  void minioWithOneDriveNeedsTheFlag() throws Exception {
    String health = MockServer.formatResponse(200, "", "x-minio-write-quorum: 1");
    assertThat(runDoctorOnMinio(health)).isOne();
    assertThat(output.toString()).contains("is unsafe", "dirsync", "--allow-unsynced-store");

    flag = "--allow-unsynced-store";
    assertThat(runDoctorOnMinio(health)).isZero();
  }

  @Test
  void minioWithSeveralDrivesFails() throws Exception {
    assertThat(runDoctorOnMinioWithFourDrives(/* forwardsHealthPath= */ true)).isOne();
    assertThat(output.toString()).contains("MinIO with several drives");
  }

  @Test
  void minioWithSeveralDrivesBehindAProxyThatForwardsOnlyTheBucketFails() throws Exception {
    assertThat(runDoctorOnMinioWithFourDrives(/* forwardsHealthPath= */ false)).isOne();
    assertThat(output.toString()).contains("let the proxy forward " + Endpoint.MINIO_HEALTH_PATH);
  }

  @Test
  void throttledHealthPathIsNoVerdict() throws Exception {
    assertThat(runDoctorOnMinio(MockServer.formatResponse(429, ""))).isOne();
    assertThat(output.toString()).contains("several drives got no answer");
  }

  @Test
  void throttledWriteDoesNotRuleOutMinio() throws Exception {
    assertThat(runDoctorWithRefusedDriveCheck(429)).isOne();
    assertThat(output.toString()).contains("several drives got no answer");
  }

  @ParameterizedTest
  @ValueSource(ints = {302, 400, 401, 403, 404, 411})
  void deniedWriteDoesNotRuleOutMinio(int proxyStatus) throws Exception {
    assertThat(runDoctorWithRefusedDriveCheck(proxyStatus)).isOne();
    assertThat(output.toString()).contains("several drives got no answer");
  }

  @ParameterizedTest
  @CsvSource({"1, 0", "3, 1"})
  void minioIsRecognizedBehindAProxyThatRepeatsSomeDriveChecks(int writeQuorum, int expectedStatus)
      throws Exception {
    flag = "--allow-unsynced-store";
    AtomicInteger checkCount = new AtomicInteger();
    try (MockServer server =
        new MockServer(
            request -> {
              String head = request.head();
              String body = request.readBody();
              if (body.isEmpty() && head.contains('"' + "0".repeat(32))) {
                // MinIO ignores the condition of the first copy, because the object is missing.
                String response = answerRequest(head.replace("\nif-match", "\nignored"), body);
                if (checkCount.incrementAndGet() > 10) {
                  request.writeText(response);
                  return;
                }
              }
              request.writeText(
                  head.startsWith("GET " + Endpoint.MINIO_HEALTH_PATH)
                      ? MockServer.formatResponse(200, "", "x-minio-write-quorum: " + writeQuorum)
                      : answerRequest(head, body));
            })) {
      assertThat(runDoctor(server.getUrl())).isEqualTo(expectedStatus);
    }
    assertThat(output.toString().contains("is MinIO with several drives"))
        .isEqualTo(writeQuorum > 1);
    assertThat(output.toString().contains("power loss")).isEqualTo(writeQuorum == 1);
  }

  @Test
  void otherStoreIsAcceptedBehindAProxyThatRepeatsSomeDriveChecks() throws Exception {
    AtomicInteger createCount = new AtomicInteger();
    try (MockServer server =
        new MockServer(
            request -> {
              String head = request.head();
              String body = request.readBody();
              if (body.isEmpty()
                  && head.contains("if-none-match")
                  && createCount.incrementAndGet() <= 10) {
                var _ = answerRequest(head, body);
              }
              request.writeText(answerRequest(head, body));
            })) {
      assertThat(runDoctor(server.getUrl())).isZero();
    }
  }

  private int runDoctorWithRefusedDriveCheck(int status) throws IOException {
    try (MockServer server =
        new MockServer(
            request -> {
              String body = request.readBody();
              request.writeText(
                  body.isEmpty() && request.head().contains('"' + "0".repeat(32))
                      ? MockServer.formatResponse(status, "")
                      : answerRequest(request.head(), body));
            })) {
      return runDoctor(server.getUrl());
    }
  }

  private int runDoctorOnMinioWithFourDrives(boolean forwardsHealthPath) throws IOException {
    return runDoctorOnMinio(
        forwardsHealthPath
            ? MockServer.formatResponse(200, "", "x-minio-write-quorum: 3")
            : MockServer.formatResponse(404, ""));
  }

  private int runDoctorOnMinio(String health) throws IOException {
    try (MockServer server =
        new MockServer(
            request -> {
              String body = request.readBody();
              request.writeText(
                  request.head().startsWith("GET " + Endpoint.MINIO_HEALTH_PATH)
                      ? health
                      : answerRequest(request.head(), body)
                          .replaceFirst("\r\n", "\r\nServer: MinIO\r\n"));
            })) {
      return runDoctor(server.getUrl());
    }
  }

  private int runDoctor() throws IOException {
    try (MockServer server = startServer(_ -> false)) {
      return runDoctor(server.getUrl());
    }
  }

  private int runDoctor(String endpoints) {
    return new CommandLine(new DoctorCommand(Duration.ZERO))
        .setOut(new PrintWriter(output))
        .execute("--store=s3://bucket", "--store-endpoint=" + endpoints, flag);
  }

  /** The last of four endpoints denies the requests whose head matches {@code isDenied}. */
  private int runDoctorWithLastEndpoint(Predicate<String> isDenied) throws IOException {
    try (MockServer healthy = startServer(_ -> false);
        MockServer last = startServer(isDenied)) {
      return runDoctor((healthy.getUrl() + ",").repeat(3) + last.getUrl());
    }
  }

  private MockServer startServer(Predicate<String> isDenied) throws IOException {
    return new MockServer(
        request -> {
          String body = request.readBody();
          if (isDenied.test(request.head())) {
            // The other endpoints have their results first.
            Thread.sleep(DENIAL_DELAY);
            request.writeText(MockServer.formatError(403, "AccessDenied"));
          } else {
            request.writeText(answerRequest(request.head(), body));
          }
        });
  }

  private static String formatFound(String body, int tag) {
    return MockServer.formatResponse(200, body, "ETag: " + tag);
  }

  private String answerRead(String head, String body, int tag) {
    Matcher range = RANGE_HEADER.matcher(head);
    if (!supportsRanges || !range.find()) {
      return readResponder.apply(body, tag);
    }
    int firstIndex = Integer.parseInt(range.group(1));
    int lastIndex = Integer.parseInt(range.group(2));
    return MockServer.formatResponse(
        206,
        body.substring(firstIndex, lastIndex + 1),
        "ETag: " + tag,
        "Content-Range: bytes %d-%d/%d".formatted(firstIndex, lastIndex, body.length()));
  }

  private synchronized String answerRequest(String head, String body) {
    if (head.startsWith("POST")) {
      return MockServer.formatResponse(200, "<DeleteResult/>");
    }
    if (head.contains("list-type=2")) {
      return MockServer.formatResponse(
          200, "<ListBucketResult><IsTruncated>false</IsTruncated></ListBucketResult>");
    }
    String path = head.substring(head.indexOf(' '), head.indexOf('\r'));
    int tag = tagsByPath.getOrDefault(path, 0);
    if (head.startsWith("GET")) {
      String storedBody = bodiesByPath.get(path);
      return storedBody == null ? NOT_FOUND : answerRead(head, storedBody, tag);
    }
    boolean isConditional = head.contains("\nif-");
    if (!isConditional && requiresConditions) {
      return MockServer.formatError(403, "AccessDenied");
    }
    if (isConditional && !head.contains(tag == 0 ? "if-none-match" : "if-match: \"" + tag + '"')) {
      return MockServer.formatResponse(412, "");
    }
    tagsByPath.put(path, tag + 1);
    bodiesByPath.put(path, body);
    return MockServer.formatResponse(200, "", "ETag: " + (tag + 1), writeHeaders);
  }
}
