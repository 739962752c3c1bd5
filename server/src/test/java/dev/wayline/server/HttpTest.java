package dev.wayline.server;

import static dev.wayline.server.TestServer.createRandomBytes;
import static dev.wayline.server.TestServer.waitUntil;
import static dev.wayline.server.TestServer.waitUntilStable;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import dev.wayline.api.Failures;
import dev.wayline.api.Limits;
import dev.wayline.api.v1.AcquireRequest;
import dev.wayline.api.v1.AcquireResponse;
import dev.wayline.api.v1.DequeueRequest;
import dev.wayline.api.v1.FailureCode;
import dev.wayline.api.v1.NewMessage;
import dev.wayline.api.v1.Request;
import dev.wayline.api.v1.Response;
import dev.wayline.api.v1.State;
import dev.wayline.server.RawHttp.Reply;
import dev.wayline.server.security.SecurityConfig;
import java.io.IOException;
import java.net.SocketException;
import java.net.URLEncoder;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class HttpTest {
  private static final String ACQUIRE = "POST /v1/leases/acquire";
  private static final String PUT_STATE = "PUT /v1/state?key=k&token=1";

  @AutoClose private final TestServer server;
  @AutoClose private final RawHttp http;
  private final FakeNode node;

  HttpTest() throws IOException {
    server = new TestServer();
    node = server.node;
    http = server.openHttp();
  }

  @Test
  void responseToHeadHasNoBody() throws Exception {
    http.sendHeaders("HEAD /healthz");
    http.sendHeaders("GET /healthz", "Connection: close");
    assertThat(http.readUntilClosed().toStringUtf8())
        .contains("\r\n\r\nHTTP/1.1 200")
        .doesNotEndWith("\r\n\r\n");
  }

  @Test
  void refusesAStringThatIsNotUtf8() throws Exception {
    // The second and third byte are an overlong encoding of a slash.
    http.sendRequest(
        ACQUIRE, ByteString.copyFromUtf8("{\"key\":\"").concat(ByteString.fromHex("61c0af227d")));
    assertThat(http.readReply().getText()).contains("'key' is not valid UTF-8");
  }

  @Test
  void convertsJsonWithSnakeCaseAndZeroValues() throws Exception {
    Reply reply =
        server.callHttp(
            ACQUIRE + "?first_attempt=true&timeout_ms=9",
            "\uFEFF{\"key\": \"a\", \"ttl_ms\": 500}\r\n",
            "Content-Type: application/x-www-form-urlencoded");
    assertThat(reply.getText()).isEqualTo("{\"token\":\"0\",\"valid_for_ms\":0}\n");
    AcquireRequest expected =
        AcquireRequest.newBuilder().setKey("a").setTtlMs(500).setFirstAttempt(true).build();
    assertThat(node.requests)
        .containsExactly(Request.newBuilder().setTimeoutMs(9).setAcquire(expected).build());
  }

  @ParameterizedTest
  @CsvSource({
    "FENCED,409,not_applied,",
    "NOT_FOUND,404,not_applied,",
    "OVERLOADED,429,not_applied,1",
    "UNAVAILABLE,503,not_applied,1",
    "OUTCOME_UNKNOWN,504,unknown,1"
  })
  void failureHasAStatusAndABody(FailureCode code, int status, String outcome, String retryAfter)
      throws Exception {
    node.responder = _ -> FakeNode.createFailure(code);
    Reply reply = server.callHttp(ACQUIRE, "");
    assertThat(reply.status()).isEqualTo(status);
    assertThat(reply.headers().get("retry-after")).isEqualTo(retryAfter);
    assertThat(reply.getText())
        .contains("\"code\":\"" + code, "\"outcome\":\"" + outcome, "retry_after_ms");
  }

  @Test
  void printsTextWithOnlyTheEscapesThatJsonNeeds() throws Exception {
    String message = "'a'=<&> \\u0027 \\' \"";
    node.responder =
        _ -> Response.newBuilder().setFailure(Failures.create(FailureCode.FENCED, message)).build();
    Reply reply = server.callHttp(ACQUIRE, "");
    assertThat(reply.getText()).contains("'a'=<&>");
    assertThat(reply.parseJson().get("message").getAsString()).isEqualTo(message);
  }

  @Test
  void namesStayText() throws Exception {
    for (String name :
        List.of("a/b/enqueue", "..", "a b+c", "100%;&=?#", "名前😀", "{queue}", "\"\\\n")) {
      String encoded = URLEncoder.encode(name, UTF_8);
      server.callHttp("GET /v1/leases?key=" + encoded, "");
      assertThat(node.requests.remove().getGetLease().getKey()).isEqualTo(name);
      server.callHttp("POST /v1/queues/" + encoded.replace("+", "%20") + "/purge", "");
      assertThat(node.requests.remove().getPurgeQueue().getQueue()).isEqualTo(name);
    }
    server.callHttp("POST /v1/queues/é+/dequeue?owner=é;/", "");
    assertThat(node.requests.remove().getDequeue())
        .isEqualTo(DequeueRequest.newBuilder().setQueue("é+").setOwner("é;/").build());
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"\"+/8=\"", "\"+/8\"", "\"-_8=\"", "\"+\\/8\\u003d\"", " \r\n\t\"+/8=\" "})
  void acceptsEachFormOfBase64AtAnyPosition(String value) throws Exception {
    String message = "{\"key\":\"é鍵\",\"body\":" + value + "}";
    server.callHttp(
        "POST /v1/queues/q/enqueue",
        "\uFEFF{\"messages\":[{\"body\":\"\"},"
            + message
            + ","
            + message
            + ",{\"body\":\"+/8=\"}]}");

    ByteString expected = ByteString.fromHex("fbff");
    assertThat(node.requests.remove().getEnqueue().getMessagesList())
        .<Object>extracting(NewMessage::getBody)
        .containsExactly(ByteString.EMPTY, expected, expected, expected);
  }

  static Stream<Arguments> listInvalidRequests() {
    return Stream.of(
        Arguments.of(ACQUIRE, "{\"key\":", 400, "not valid JSON at line 1"),
        Arguments.of(ACQUIRE, "{} {}", 400, "not valid JSON"),
        Arguments.of(ACQUIRE, "{\"key\":" + "[".repeat(100_000), 400, "a single value"),
        Arguments.of(ACQUIRE, "[]", 400, "a JSON object"),
        Arguments.of(ACQUIRE, "{\"ttl_ms\":5,\"key\":\"k\",\"ttlMs\":6}", 400, "set twice"),
        Arguments.of(
            "POST /v1/queues/q/complete",
            "{\"staged_state\":\"a\",\"state\":\"eA\"}",
            400,
            "excludes"),
        Arguments.of(
            "POST /v1/queues/q/enqueue",
            "{\"messages\":[" + "{},".repeat(500_000) + "{}]}",
            413,
            "Split the batch"),
        Arguments.of(ACQUIRE, "{\"ttl\":5}", 400, "ttl"),
        Arguments.of(ACQUIRE, "{\"ttl_ms\":-1}", 400, "-1"),
        Arguments.of(ACQUIRE, "{\"ttl_ms\":1e99999999}", 400, "1e99999999"),
        Arguments.of("POST /v1/leases/renew", "{\"token\":\"1e-99999999\"}", 400, "1e-99999999"),
        Arguments.of(
            "POST /v1/leases/renew",
            "{\"token\":\"" + "1".repeat(9_000_000) + "\"}",
            400,
            "Cannot parse"),
        Arguments.of(ACQUIRE, "{\"key\":\"\\ud800\"}", 400, "unpaired surrogate"),
        Arguments.of(ACQUIRE + "?key=a", "{\"key\":\"b\"}", 400, "parameter 'key'"),
        Arguments.of(
            "POST /v1/queues/q/enqueue", "{\"messages\":[{\"body\":\"a b!\"}]}", 400, "base64"),
        Arguments.of("POST /v1/queues/q/complete", "{\"state\":\"hello\"}", 400, "must be base64"),
        Arguments.of("POST /v1/queues/q/purge", "{\"queue\":\"r\"}", 400, "differs"),
        Arguments.of(
            "POST /v1/queues/q/complete", "{\"state\":\"eHl6\\\"\"}", 400, "must be base64"),
        Arguments.of("POST /v1/queues/q/complete", "{\"state\":\"eHl6", 400, "not valid JSON"),
        Arguments.of("POST /v1/queues/q/complete", "{\"state\":\"", 400, "not valid JSON"),
        Arguments.of("POST /v1/queues/q/redrive", "{\"message_ids\":[]}", 400, "omit the field"),
        Arguments.of("POST /v1/queues/q/redrive", "{\"all\":false}", 400, "set all to true"),
        Arguments.of("POST /v1/queues/q/redrive", "{\"all\":null}", 400, "set all to true"),
        Arguments.of("POST /v1/queues/q/redrive?all=false", "", 400, "set all to true"),
        Arguments.of("POST /v1/queues/q/redrive", "{\"messageIds\":null}", 400, "omit the field"),
        Arguments.of("POST /v1/queues/a/b/purge", "", 400, "%2F"),
        Arguments.of("GET /v1/leases/acquire", "", 400, "Use POST"),
        Arguments.of("GET /v1/leases?key=%FF", "", 400, "UTF-8"),
        Arguments.of("GET /v1/leases?key=%", "", 400, "%25"),
        Arguments.of("GET /v1/leases?key=a b", "", 400, "spaces"),
        Arguments.of("GET /v1/leases?key=a&key=b", "", 400, "repeated"),
        Arguments.of("GET /v1/leases?key=" + "k".repeat(20_000), "", 413, "16384"),
        Arguments.of(PUT_STATE + "&relase=true", "x", 400, "relase"),
        Arguments.of(PUT_STATE + "&data=eA", "x", 400, "body"));
  }

  @ParameterizedTest(name = "{3}")
  @MethodSource("listInvalidRequests")
  void refusesInvalidRequestWithItsCause(String methodAndUri, String body, int status, String cause)
      throws Exception {
    Reply reply = server.callHttp(methodAndUri, body);
    assertThat(reply.status()).isEqualTo(status);
    assertThat(reply.getText()).contains(cause).hasSizeLessThan(1000);
    assertThat(node.requests).isEmpty();
  }

  @Test
  void answersPipelinedRequestsInOrder() throws Exception {
    node.states.put("k", createRandomBytes(5 << 20));
    http.sendText(
        "GET /v1/state?key=k HTTP/1.1\r\n\r\n"
            + "GET /nothing HTTP/1.1\r\n\r\nGET /healthz HTTP/1.1\r\n\r\n".repeat(20));
    assertThat(http.readReply().body().size()).isEqualTo(5 << 20);
    for (int index = 0; index < 40; index++) {
      assertThat(http.readReply().status()).isEqualTo(index % 2 == 0 ? 400 : 200);
    }
  }

  @Test
  void answersEveryRequestOfADeepPipeline() throws Exception {
    // The later requests are decoded while the first one's response is still being sent.
    node.states.put("k", createRandomBytes(20 << 20));
    http.sendText(
        "GET /v1/state?key=k HTTP/1.1\r\n\r\n"
            + "GET /v1/leases?key=k HTTP/1.1\r\n\r\n".repeat(1_000));
    for (int index = 0; index <= 1_000; index++) {
      assertThat(http.readReply().status()).isEqualTo(200);
    }
  }

  @ParameterizedTest
  @CsvSource({
    "PUT /v1/state?key=k&token=1, Content-Range: bytes 6-9/10",
    "PUT /v1/state?key=k&token=1, Content-Encoding: gzip",
    "PUT /v1/state?key=k&token=1, If-Match: 7",
    "PUT /v1/state?key=k&token=1, If-None-Match: *",
    "DELETE /v1/state?key=k&token=1, If-Match: 7",
    "DELETE /v1/queues/q, 'If-Unmodified-Since: Thu, 01 Jan 2026 00:00:00 GMT'"
  })
  void refusesAHeaderThatWouldChangeAMutation(String methodAndUri, String header) throws Exception {
    Reply reply = server.callHttp(methodAndUri, "{}", header);

    assertThat(reply.status()).isEqualTo(400);
    assertThat(reply.getText()).containsIgnoringCase(header.substring(0, header.indexOf(':')));
    assertThat(node.requests).isEmpty();
  }

  @Test
  void refusesAStateWithATransferCodingBesidesChunked() throws Exception {
    http.sendHeaders("PUT /v1/state?key=k&token=1", "Transfer-Encoding: gzip, chunked");
    http.sendText("2\r\nab\r\n0\r\n\r\n");

    assertThat(http.readReply().status()).isEqualTo(400);
    assertThat(node.states).isEmpty();
  }

  @Test
  void convertsLargeBodies() throws Exception {
    node.responder =
        request ->
            Response.newBuilder()
                .setAcquire(
                    AcquireResponse.newBuilder()
                        .setState(State.newBuilder().setSha256(request.getAcquire().getKey())))
                .build();
    String key = "k".repeat(3 << 20);
    assertThat(server.callHttp(ACQUIRE, "{\"key\":\"" + key + "\"}").getText().contains(key))
        .isTrue();
  }

  @Test
  void closedConnectionEndsItsWait() throws Exception {
    http.sendHeaders(ACQUIRE + "?wait_ms=60000");
    waitUntil(() -> node.waitCount.get() == 1);
    http.close();
    waitUntil(() -> node.waitCount.get() == 0);
  }

  @Test
  void stateRoundTripsOnOneConnection() throws Exception {
    for (int size : List.of(0, 1, 9_000_001)) {
      http.sendRequest(PUT_STATE + "&expected_version=0", createRandomBytes(size));
      assertThat(http.readReply().getText()).contains("\"version\":\"1\"");
      http.sendHeaders("GET /v1/state?key=k");
      Reply reply = http.readReply();
      assertThat(reply.headers())
          .containsEntry("wayline-version", "1")
          .containsEntry("wayline-sha256", "ab");
      assertThat(reply.body().equals(createRandomBytes(size))).isTrue();
    }
    assertThat(node.requests.remove().getPutState().hasExpectedVersion()).isTrue();
  }

  @Test
  void continuesOnlyAnAcceptableUpload() throws Exception {
    http.sendHeaders(PUT_STATE, "Expect: 100-continue", "Transfer-Encoding: chunked");
    assertThat(http.readReply().status()).isEqualTo(100);
    http.sendText("2\r\nab\r\n1\r\nc\r\n0\r\n\r\n");
    assertThat(http.readReply().status()).isEqualTo(200);
    assertThat(node.states.get("k").toStringUtf8()).isEqualTo("abc");
    http.sendHeaders(
        PUT_STATE, "Expect: 100-continue", "Content-Length: " + (Limits.MAX_STATE_BYTES + 1));
    assertThat(http.readReply().status()).isEqualTo(413);
  }

  @Test
  void refusesTooManyHeadersBeforeTheyHaveEnded() throws Exception {
    http.sendText("GET /readyz HTTP/1.1\r\n" + "a:b\r\n".repeat(128) + "\r\n");
    assertThat(http.readReply().status()).isEqualTo(200);
    http.sendText("GET /readyz HTTP/1.1\r\n" + "a:b\r\n".repeat(200));
    assertThat(http.readReply().getText()).contains("TOO_LARGE", "128 headers");
  }

  @Test
  void abortsAnUploadWithTooManyTrailers() throws Exception {
    http.sendHeaders(PUT_STATE, "Transfer-Encoding: chunked");
    http.sendText("2\r\nab\r\n0\r\n" + "a:b\r\n".repeat(200) + "\r\n");
    assertThat(http.readReply().status()).isEqualTo(400);
    assertThat(node.states).isEmpty();
  }

  @Test
  void refusalReachesAClientThatSendsItsWholeBodyFirst() throws Exception {
    http.sendRequest("PUT /v1/state?key=k&token=0", createRandomBytes(20 << 20));
    assertThat(http.readReply().getText()).contains("FENCED");
  }

  @Test
  void refusesAChunkedJsonBodyAboveTheLimit() throws Exception {
    http.sendHeaders(ACQUIRE, "Transfer-Encoding: chunked");
    http.sendText("fffffff\r\n" + " ".repeat(Limits.MAX_FRAME_BYTES + 1));
    assertThat(http.readReply().status()).isEqualTo(413);
  }

  @ParameterizedTest
  @ValueSource(strings = {"Content-Length: 100", "Transfer-Encoding: chunked"})
  void truncatedUploadIsAbortedAndNotPublished(String framing) throws Exception {
    http.sendHeaders(PUT_STATE, framing);
    http.sendText("2\r\nab\r\n");
    http.close();
    waitUntil(() -> node.abortCount.get() == 1);
    assertThat(node.states).isEmpty();
  }

  @Test
  void malformedChunkAbortsTheUpload() throws Exception {
    http.sendHeaders(PUT_STATE, "Transfer-Encoding: chunked");
    http.sendText("2\r\nab\r\nzz\r\n");
    assertThat(http.readReply().status()).isEqualTo(400);
    assertThat(node.abortCount).hasValue(1);
    assertThat(node.states).isEmpty();
  }

  @Test
  void uploadBlocksItsClientUntilThereIsBufferSpace() throws Exception {
    node.uploadCapacity = new CompletableFuture<>();
    AtomicLong sentMebibytes = new AtomicLong();
    http.sendHeaders(PUT_STATE, "Content-Length: " + (100 << 20));
    FutureTask<Reply> sender =
        new FutureTask<>(
            () -> {
              while (sentMebibytes.incrementAndGet() <= 100) {
                http.sendBytes(createRandomBytes(1 << 20));
              }
              return http.readReply();
            });
    Thread.startVirtualThread(sender);
    assertThat(waitUntilStable(sentMebibytes::get)).isLessThan(60);
    node.uploadCapacity.complete(null);
    assertThat(sender.get().status()).isEqualTo(200);
    assertThat(node.states.get("k").size()).isEqualTo(100 << 20);
  }

  @Test
  void downloadNeverExceedsItsContentLength() throws Exception {
    node.states.put("oversized", createRandomBytes(100));
    http.sendHeaders("GET /v1/state?key=oversized", "Connection: close");
    assertThat(http.readUntilClosed()).isEmpty();
  }

  @Test
  void failedDownloadIsShorterThanItsContentLength() throws Exception {
    node.states.put("corrupted", createRandomBytes(5_000_000));
    Reply reply = server.callHttp("GET /v1/state?key=corrupted", "");
    assertThat(reply.headers()).containsEntry("content-length", "5000000");
    assertThat(reply.body().size()).isEqualTo(FakeNode.CHUNK_BYTES);
  }

  @Test
  void tricklingUploadAndUnreadDownloadTimeOut() throws Exception {
    try (TestServer strictServer = new TestServer(SecurityConfig.DISABLED, 0, 10, 300);
        RawHttp upload = strictServer.openHttp();
        RawHttp download = strictServer.openHttp()) {
      upload.sendHeaders(PUT_STATE, "Content-Length: 1000000");
      assertThatThrownBy(
              () ->
                  waitUntil(
                      () -> {
                        upload.sendText("x");
                        return false;
                      }))
          .isInstanceOf(SocketException.class);
      assertThat(strictServer.node.abortCount).hasValue(1);

      strictServer.node.states.put("k", createRandomBytes(100 << 20));
      download.sendHeaders("GET /v1/state?key=k");
      waitUntil(() -> strictServer.node.abortCount.get() == 2);
      assertThat(strictServer.node.transferredBytes).hasValueLessThan(60 << 20);
    }
  }
}
