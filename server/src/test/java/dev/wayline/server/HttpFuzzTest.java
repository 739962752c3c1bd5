package dev.wayline.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.core.read.ListAppender;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.ImmutableList;
import com.google.common.collect.Lists;
import com.google.common.collect.Multiset;
import com.google.protobuf.ByteString;
import dev.wayline.api.v1.Request;
import dev.wayline.server.RawHttp.Reply;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.StringJoiner;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Assertions;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.slf4j.LoggerFactory;

/** Sends seeded mutations of valid requests. None may go unanswered or raise an exception. */
class HttpFuzzTest {
  private static final long SEED = Long.getLong("fuzz.seed", 1);
  private static final int REQUEST_COUNT = Integer.getInteger("fuzz.requests", 3000);
  private static final ImmutableList<String> VALUES =
      ImmutableList.of(
          "null",
          "true",
          "0",
          "1",
          "-1",
          "1.5",
          "1e400",
          "4294967296",
          "18446744073709551616",
          "\"\"",
          "\"a\"",
          "\"YQ==\"",
          "\"\\u0000\"",
          "\"\\udc00\"",
          "\"😀\"",
          "[]",
          "[null]",
          "[[]]",
          "[\"a\",1]",
          "{}",
          "[{}]",
          "[{\"body\":{}}]",
          "{\"partitions\":[]}",
          "%",
          "%00",
          "%C0%AF",
          "");

  private final Random random = new Random(SEED);
  private final Logger rootLogger = (Logger) LoggerFactory.getLogger(Logger.ROOT_LOGGER_NAME);
  private final ListAppender<ILoggingEvent> warnings = new ListAppender<>();
  private final List<Map.Entry<String, String>> routes;
  @AutoClose private final TestServer server;

  HttpFuzzTest() throws IOException {
    routes = List.copyOf(OperatorEndpointsTest.listRoutes().entrySet());
    server = new TestServer();
    warnings.start();
    rootLogger.addAppender(warnings);
  }

  @AfterEach
  void checkServerIsHealthy() throws IOException {
    rootLogger.detachAppender(warnings);
    assertThat(warnings.list).isEmpty();
    assertThat(server.callHttp("GET /v1/cluster", "").status()).isEqualTo(200);
  }

  @Test
  void anyFieldValueGetsAJsonAnswer() throws IOException {
    Multiset<Integer> statuses = HashMultiset.create();
    for (int index = 0; index < REQUEST_COUNT; index++) {
      String request = generateRequest();
      try (RawHttp http = server.openHttp()) {
        http.sendText(request);
        Reply reply = Assertions.assertDoesNotThrow(http::readReply, request);
        assertThat(reply.status()).as(request).isIn(200, 400, 404, 409);
        assertThat(reply.parseJson().has("code")).as(request).isEqualTo(reply.status() != 200);
        statuses.add(reply.status());
      }
    }
    assertThat(Math.min(statuses.count(200), statuses.count(400)))
        .isGreaterThan(REQUEST_COUNT / 10);
  }

  @Test
  void corruptedBytesRaiseNoException() throws IOException {
    for (int index = 0; index < REQUEST_COUNT; index++) {
      byte[] bytes = (generateRequest() + generateRequest()).getBytes(UTF_8);
      for (int count = random.nextInt(4); count >= 0; count--) {
        bytes[random.nextInt(bytes.length)] =
            (byte)
                (random.nextBoolean()
                    ? random.nextInt()
                    : "\r\n :%-9/?#".charAt(random.nextInt(10)));
      }
      try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), server.port);
          RawHttp http = new RawHttp(socket)) {
        http.sendBytes(ByteString.copyFrom(bytes));
        socket.shutdownOutput();
        assertThat(http.readUntilClosed().toStringUtf8()).doesNotContain("HTTP/1.1 5");
      }
    }
  }

  private String generateRequest() {
    Map.Entry<String, String> route = pickElement(routes);
    List<String> names = Lists.newArrayList("timeout_ms", "unknown");
    Request.getDescriptor()
        .findFieldByName(route.getKey())
        .getMessageType()
        .getFields()
        .forEach(field -> names.add(field.getName()));
    // The fake node never ends a wait by itself.
    names.remove("wait_ms");
    StringJoiner body = new StringJoiner(",", "{", "}");
    for (int count = random.nextInt(3); count > 0; count--) {
      body.add("\"" + pickElement(names) + "\":" + pickElement(VALUES));
    }
    String query =
        random.nextInt(3) == 0 ? "?" + pickElement(names) + "=" + pickElement(VALUES) : "";
    int length = body.toString().getBytes(UTF_8).length;
    return route.getValue().replace("{group}", "{queue}").replace("{queue}", pickElement(VALUES))
        + query
        + " HTTP/1.1\r\nHost: localhost\r\n"
        + (random.nextBoolean()
            ? "Content-Length: %d\r\n\r\n%s".formatted(length, body)
            : "Transfer-Encoding: chunked\r\n\r\n%x\r\n%s\r\n0\r\n\r\n".formatted(length, body));
  }

  private <T> T pickElement(List<T> elements) {
    return elements.get(random.nextInt(elements.size()));
  }
}
