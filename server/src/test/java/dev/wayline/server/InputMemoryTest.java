package dev.wayline.server;

import static dev.wayline.server.TestServer.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchIOException;
import static org.junit.jupiter.api.Named.named;

import com.google.common.io.Closer;
import com.google.protobuf.ByteString;
import dev.wayline.server.security.SecurityConfig;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http2.Http2CodecUtil;
import io.netty.handler.codec.http2.Http2Flags;
import io.netty.handler.codec.http2.Http2FrameTypes;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.SocketChannel;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Named;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** The memory that decoders hold between reads is bounded over all connections. */
class InputMemoryTest {
  private static final String PADDING = "x".repeat(16_000);

  /** Gives 2 MiB for input, which holds fewer than half of the connections. */
  private static final long HEAP_BYTES = 32 << 20;

  private static final int CONNECTION_COUNT = 400;
  private static final String HTTP2_PREFACE = "PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n\0\0\0\4\0\0\0\0\0";

  static List<Named<String>> listInputs() {
    return List.of(
        named("incomplete URL", "GET /" + PADDING),
        named("incomplete headers", "GET / HTTP/1.1\r\na: " + PADDING + "\r\n"),
        named("short headers", "GET / HTTP/1.1\r\n" + "name: a short value\r\n".repeat(127)),
        named(
            "line buffer after a response", "GET /healthz HTTP/1.1\r\na: " + PADDING + "\r\n\r\n"),
        named("incomplete HTTP/2 frame", HTTP2_PREFACE + "\0\100\0\1\4\0\0\0\1" + PADDING),
        named(
            "incomplete header block",
            HTTP2_PREFACE + "\0\100\0\1\0\0\0\0\1" + "x".repeat(1 << 14)));
  }

  @ParameterizedTest
  @MethodSource("listInputs")
  void connectionsBeyondTheBudgetAreClosed(String input) throws Exception {
    try (TestServer server = startServer(SecurityConfig.DISABLED);
        Closer connections = Closer.create()) {
      exceedBudget(server, connections, input);
      assertThat(server.callHttp("GET /metrics", "", "a: " + PADDING).getText())
          .contains("reason=\"memory\"");
    }
  }

  @Test
  void burstOfRefusedStreamsClosesItsConnection() throws Exception {
    ByteBuf frames = Unpooled.buffer();
    for (int streamId = 1; streamId < 20_000; streamId += 2) {
      Http2CodecUtil.writeFrameHeader(
          frames, 3, Http2FrameTypes.HEADERS, new Http2Flags().endOfHeaders(true), streamId);
      // POST, http and the path "/", without a content type.
      frames.writeMedium(0x838684);
    }
    assertClosedForMemory(frames);
  }

  @Test
  void unreadAnswersToPingsCloseTheirConnection() throws Exception {
    ByteBuf frames = Unpooled.buffer();
    // The answers exceed the kernel's buffers.
    for (int count = 0; count < 1_000_000; count++) {
      Http2CodecUtil.writeFrameHeader(
          frames, Long.BYTES, Http2FrameTypes.PING, new Http2Flags(), 0);
      frames.writeLong(0);
    }
    assertClosedForMemory(frames);
  }

  private static void assertClosedForMemory(ByteBuf frames) throws Exception {
    try (TestServer server = startServer(SecurityConfig.DISABLED);
        RawHttp http = server.openHttp()) {
      // The server may close the connection before the last frame.
      var _ =
          catchIOException(
              () ->
                  http.sendBytes(
                      ByteString.copyFromUtf8(HTTP2_PREFACE)
                          .concat(ByteString.copyFrom(frames.nioBuffer()))));
      waitUntil(() -> server.callHttp("GET /metrics", "").getText().contains("reason=\"memory\""));
    }
  }

  @Test
  void idleConnectionsHoldNothingAfterLargeBodies() throws Exception {
    try (TestServer server = startServer(SecurityConfig.DISABLED);
        Closer connections = Closer.create()) {
      for (int index = 0; index < CONNECTION_COUNT; index++) {
        RawHttp http = server.openHttp();
        connections.register(http);
        http.sendRequest(
            "POST /v1/leases/renew", ByteString.copyFromUtf8("{" + " ".repeat(100_000) + "}"));
        assertThat(http.readReply().status()).isEqualTo(200);
      }
      assertThat(server.callHttp("GET /metrics", "").getText()).doesNotContain("reason=\"memory\"");
    }
  }

  @Test
  void callWithLongHeadersIsRefusedInsteadOfClosingAWaitingOne() throws Exception {
    try (TestServer server = startServer(SecurityConfig.DISABLED)) {
      // The second round needs the memory of the first.
      for (int round = 0; round < 2; round++) {
        try (Closer connections = Closer.create()) {
          for (int index = 0; index < CONNECTION_COUNT; index++) {
            RawHttp http = server.openHttp();
            connections.register(http);
            int waitCount = server.node.waitCount.get();
            http.sendHeaders("POST /v1/leases/acquire?wait_ms=60000", "a: " + PADDING);
            waitUntil(() -> server.node.waitCount.get() > waitCount || http.hasInput());
            if (http.hasInput()) {
              assertThat(http.readReply().getText()).contains("OVERLOADED");
              break;
            }
          }
          assertThat(server.node.waitCount.get()).isBetween(10, CONNECTION_COUNT / 2);
          assertThat(server.callHttp("POST /v1/leases/renew", "{}", "a: " + PADDING).status())
              .isEqualTo(200);
        }
        waitUntil(() -> server.node.waitCount.get() == 0);
      }
      assertThat(server.callHttp("GET /metrics", "").getText()).doesNotContain("reason=\"memory\"");
    }
  }

  static TestServer startServer(SecurityConfig security) throws IOException {
    return new TestServer(
        security, 0, 1000, 600_000, ServerConfig.DEFAULT_MEAN_CONNECTION_AGE_MILLIS, HEAP_BYTES);
  }

  /** Sends {@code input} on many connections, and waits until the server has closed half. */
  static void exceedBudget(TestServer server, Closer connections, String input) throws Exception {
    List<SocketChannel> channels = new ArrayList<>();
    while (channels.size() < CONNECTION_COUNT) {
      SocketChannel channel =
          connections.register(
              SocketChannel.open(
                  new InetSocketAddress(InetAddress.getLoopbackAddress(), server.port)));
      channel.write(ByteString.copyFromUtf8(input).asReadOnlyByteBuffer());
      channel.configureBlocking(false);
      channels.add(channel);
    }
    waitUntil(
        () -> {
          channels.removeIf(InputMemoryTest::isClosedByServer);
          return channels.size() < CONNECTION_COUNT / 2;
        });
  }

  private static boolean isClosedByServer(SocketChannel channel) {
    try {
      return channel.read(ByteBuffer.allocate(1024)) < 0;
    } catch (IOException _) {
      return true;
    }
  }
}
