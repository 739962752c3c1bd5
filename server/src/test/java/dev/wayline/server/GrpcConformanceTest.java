package dev.wayline.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.grpc.Status;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http2.DefaultHttp2Headers;
import io.netty.handler.codec.http2.Http2CodecUtil;
import io.netty.handler.codec.http2.Http2Flags;
import io.netty.handler.codec.http2.Http2FrameTypes;
import io.netty.handler.codec.http2.Http2Headers;
import java.io.IOException;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What the gRPC and HTTP/2 specifications require of a server. */
class GrpcConformanceTest {
  @AutoClose private final TestServer server;
  @AutoClose private final RawHttp2 client;

  GrpcConformanceTest() throws IOException {
    server = new TestServer();
    client = new RawHttp2(server.port);
  }

  @Test
  void unknownEncodingIsUnimplemented() throws Exception {
    Http2Headers response = client.sendCall(createHeaders().add("grpc-encoding", "zstd"));
    assertThat(response.getInt("grpc-status")).isEqualTo(Status.Code.UNIMPLEMENTED.value());
    assertThat(response.get("grpc-accept-encoding")).contains("gzip");
    assertSuccess(createHeaders().add("grpc-encoding", "identity"));
  }

  @Test
  void getIsRefused() throws Exception {
    assertThat(client.sendCall(createHeaders().method("GET")).status()).hasToString("405");
    assertThat(server.node.requests).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {9_000, 20_000, 100_000, 140_000, 200_000, 20_000_000})
  void oversizedHeadersFailOnlyTheirCall(int byteCount) throws Exception {
    Http2Headers response = client.sendCall(createHeaders().add("padding", "X".repeat(byteCount)));
    assertThat(response.status()).hasToString("431");
    assertSuccess(createHeaders());
  }

  @Test
  void oversizedHeadersStillFillTheCompressionTable() throws Exception {
    Http2Headers headers = createHeaders();
    for (int index = 0; index < 5000; index++) {
      headers.add("padding-" + index % 7, index + "x".repeat(index % 600));
    }
    assertThat(client.sendCall(headers.add("grpc-encoding", "zstd")).status()).hasToString("431");
    assertThat(client.sendCall(createHeaders().add("grpc-encoding", "zstd")).get("grpc-message"))
        .contains("zstd");
  }

  @Test
  void oversizedNameAndValueAreSkippedInSmallFrames() throws Exception {
    ByteBuf block = Unpooled.buffer().writeByte(0x40);
    for (int count = 0; count < 2; count++) {
      block.writeInt(0x7f808008).writeZero(127 + (8 << 14));
    }
    // An inserted field whose name is illegal, and then one with the path "/x".
    block.writeBytes(ByteBufUtil.decodeHexDump("4001410161" + "44022f78"));
    client.openStream(block, 101);
    assertThat(client.readResponse().status()).hasToString("431");

    // POST, http, the table's newest entry and the content type.
    block.clear().writeBytes(ByteBufUtil.decodeHexDump("8386be0f1010"));
    ByteBufUtil.writeAscii(block, "application/grpc");
    client.openStream(block, 1);
    assertThat(client.readResponse().get("grpc-message")).startsWith("/x");
  }

  @ParameterizedTest
  @ValueSource(strings = {"v1", "v1alpha"})
  void bothVersionsOfReflectionAreServed(String version) throws Exception {
    assertSuccess(
        createHeaders()
            .path("/grpc.reflection." + version + ".ServerReflection/ServerReflectionInfo"));
  }

  @Test
  void smallResponsesWaitForBothWindows() throws Exception {
    int streamId = client.openStream(createHeaders().path("/wayline.v1.Wayline/Exchange"));
    // An empty batch has 5 bytes, and so has its answer.
    for (int count = 0; count < 20; count++) {
      client.writeFrame(Http2FrameTypes.DATA, 0, streamId, Unpooled.wrappedBuffer(new byte[5000]));
    }
    assertThat(client.countDataBytes()).isEqualTo(Http2CodecUtil.DEFAULT_WINDOW_SIZE);

    client.writeFrame(Http2FrameTypes.WINDOW_UPDATE, 0, 0, Unpooled.copyInt(1000));
    assertThat(client.countDataBytes() + client.countDataBytes()).isZero();
    client.writeFrame(Http2FrameTypes.WINDOW_UPDATE, 0, streamId, Unpooled.copyInt(100_000));
    assertThat(client.countDataBytes() + client.countDataBytes()).isEqualTo(1000);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "/wayline.v1.Wayline/PutState",
        "/wayline.v1.Wayline/Exchange",
        "/grpc.health.v1.Health/Watch"
      })
  void streamEndsAtItsDeadline(String path) throws Exception {
    int streamId = client.openStream(createHeaders().path(path).add("grpc-timeout", "300m"));
    if (path.endsWith("Watch")) {
      client.writeFrame(
          Http2FrameTypes.DATA,
          Http2Flags.END_STREAM,
          streamId,
          Unpooled.wrappedBuffer(new byte[5]));
    }

    Http2Headers response = client.readResponse();

    assertThat(response.getInt("grpc-status")).isEqualTo(Status.Code.DEADLINE_EXCEEDED.value());
    assertThat(response.get("grpc-message")).contains("300%20ms");
  }

  /** The last is an empty message in gzip, on a stream without {@code grpc-encoding}. */
  @ParameterizedTest
  @CsvSource({
    "007fffffff, RESOURCE_EXHAUSTED, TOO_LARGE",
    "0000000001ff, INTERNAL, INVALID_ARGUMENT",
    "0000000009, INTERNAL, INVALID_ARGUMENT",
    "'', UNIMPLEMENTED, INVALID_ARGUMENT",
    "00000000000000000000, UNIMPLEMENTED, INVALID_ARGUMENT",
    "01000000141f8b080000000000000303000000000000000000, INTERNAL, INVALID_ARGUMENT"
  })
  void invalidFramingHasTheStandardStatus(
      String hexData, Status.Code expectedStatus, String expectedFailure) throws Exception {
    int streamId = client.openStream(createHeaders());
    client.writeFrame(
        Http2FrameTypes.DATA,
        Http2Flags.END_STREAM,
        streamId,
        Unpooled.wrappedBuffer(ByteBufUtil.decodeHexDump(hexData)));

    Http2Headers response = client.readResponse();

    assertThat(response.getInt("grpc-status")).isEqualTo(expectedStatus.value());
    assertThat(response.get("grpc-message")).startsWith(expectedFailure);
    assertThat(server.node.requests).isEmpty();
  }

  @Test
  void grpcWebIsRefused() throws Exception {
    assertThat(
            client.sendCall(createHeaders().set("content-type", "application/grpc-web")).status())
        .hasToString("415");
    assertSuccess(createHeaders().set("content-type", "application/grpc+proto"));
  }

  @Test
  void drainEndsWithTheLastProcessedStreamId() throws Exception {
    assertSuccess(createHeaders());
    assertSuccess(createHeaders());

    server.server.stop();

    assertThat(client.readGoAway()).isEqualTo(Integer.MAX_VALUE);
    assertThat(client.readGoAway()).isEqualTo(3);
  }

  private void assertSuccess(Http2Headers headers) throws Exception {
    assertThat(client.sendCall(headers).getInt("grpc-status")).isZero();
  }

  private static Http2Headers createHeaders() {
    return new DefaultHttp2Headers()
        .method("POST")
        .scheme("http")
        .authority("localhost")
        .path("/wayline.v1.Wayline/GetLease")
        .add("content-type", "application/grpc");
  }
}
