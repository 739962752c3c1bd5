package dev.wayline.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.HashMap;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import picocli.CommandLine;

/** Bucket settings that only Amazon S3 has, on a mock with atomic conditional writes. */
@Timeout(300)
final class DoctorCommandTest {
  private final Map<String, Integer> tagsByPath = new HashMap<>();
  private final StringWriter output = new StringWriter();
  private boolean requiresConditions;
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
  void versioningAndKmsWithoutABucketKeyAreReported() throws Exception {
    writeHeaders = "x-amz-version-id: 3HL4\r\nx-amz-server-side-encryption: aws:kms";
    assertThat(runDoctor()).isZero();
    assertThat(output.toString()).contains("Versioning is enabled", "no Bucket Key");
  }

  private int runDoctor() throws IOException {
    try (MockServer server =
        new MockServer(request -> request.sendResponse(answerRequest(request.head())))) {
      return new CommandLine(new DoctorCommand())
          .setOut(new PrintWriter(output))
          .execute("--store=s3://bucket", "--store-endpoint=" + server.getUrl());
    }
  }

  private synchronized String answerRequest(String head) {
    if (head.startsWith("POST")) {
      return MockServer.formatResponse(200, "<DeleteResult/>");
    }
    if (head.contains("list-type=2")) {
      return MockServer.formatResponse(
          200, "<ListBucketResult><IsTruncated>false</IsTruncated></ListBucketResult>");
    }
    if (head.startsWith("GET")) {
      return MockServer.formatError(404, "NoSuchKey");
    }
    String path = head.substring(0, head.indexOf('\r'));
    int tag = tagsByPath.getOrDefault(path, 0);
    boolean isConditional = head.contains("\nif-");
    if (!isConditional && requiresConditions) {
      return MockServer.formatError(403, "AccessDenied");
    }
    if (isConditional && !head.contains(tag == 0 ? "if-none-match" : "if-match: \"" + tag + '"')) {
      return MockServer.formatResponse(412, "");
    }
    tagsByPath.put(path, tag + 1);
    return MockServer.formatResponse(200, "", "ETag: " + (tag + 1), writeHeaders);
  }
}
