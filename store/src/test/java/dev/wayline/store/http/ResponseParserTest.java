package dev.wayline.store.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.net.ProtocolException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class ResponseParserTest {
  private static final String OK = "HTTP/1.1 200 OK\r\n";
  private static final String CHUNKED = OK + "Transfer-Encoding: Chunked\r\n\r\n";
  private static final int MAX_BODY_BYTES = 12;

  @ParameterizedTest
  @ValueSource(
      strings = {
        "content-length:12\r\n\r\nab\r\n\r\ncdefgh",
        "Content-Length: 12\r\nContent-Length: 12\r\n\r\nab\r\n\r\ncdefgh",
        "Transfer-Encoding: chunked\r\n\r\n2;a=b\r\nab\r\nA\r\n\r\n\r\ncdefgh\r\n0\r\nA: b\r\n\r\n"
      })
  void readsAResponseInPiecesOfAnySize(String framedBody) throws Exception {
    String head = OK + "A: b\r\n".repeat(100) + "Empty:\r\nETAG:  \"tag\" \r\n";
    String text = "HTTP/1.1 100 Continue\r\n\r\n" + head + framedBody;
    for (int pieceBytes = 1; pieceBytes <= text.length(); pieceBytes++) {
      ResponseParser parser = new ResponseParser(MAX_BODY_BYTES);
      HttpResponse response = null;
      for (ByteBuf input = toBuffer(text); input.isReadable(); ) {
        assertThat(response).isNull();
        ByteBuf piece = input.readSlice(Math.min(pieceBytes, input.readableBytes()));
        response = parser.readBytes(piece);
        assertThat(piece.readableBytes()).isZero();
      }
      assertThat(response.status()).isEqualTo(200);
      assertThat(response.getTag()).isEqualTo("tag");
      assertThat(response.head().findHeader("empty")).isEmpty();
      assertThat(response.head().findHeader("eta")).isNull();
      assertThat(response.body().toStringUtf8()).isEqualTo("ab\r\n\r\ncdefgh");
    }
  }

  @Test
  void onlyTheCloseEndsABodyWithoutALength() throws Exception {
    ResponseParser parser = new ResponseParser(MAX_BODY_BYTES);
    assertThat(parser.readBytes(toBuffer(OK + "\r\nab"))).isNull();
    assertThat(parser.readBytes(toBuffer("c"))).isNull();
    assertThat(parser.readClose().body().toStringUtf8()).isEqualTo("abc");
  }

  @ParameterizedTest
  @ValueSource(strings = {"HTTP/1.1 204\r\n\r\n", OK + "Content-Length: 1\r\n\r\na"})
  void leavesTheBytesAfterAResponse(String text) throws Exception {
    ByteBuf input = toBuffer(text + "extra");
    assertThat(new ResponseParser(MAX_BODY_BYTES).readBytes(input)).isNotNull();
    assertThat(input.toString(ISO_8859_1)).isEqualTo("extra");
  }

  @Test
  void keepAliveFollowsTheVersionAndTheConnectionHeader() throws Exception {
    assertThat(ResponseHead.parseText(OK).isKeepAlive()).isTrue();
    assertThat(ResponseHead.parseText(OK + "Connection: a, Close\r\n").isKeepAlive()).isFalse();
    assertThat(ResponseHead.parseText("HTTP/1.0 200\r\n").isKeepAlive()).isFalse();
    assertThat(ResponseHead.parseText("HTTP/1.0 200\r\nConnection: keep-alive\r\n").isKeepAlive())
        .isTrue();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "\r\n\r\n",
        "HTTP/1.1 20\r\n\r\n",
        "HTTP/1.1 2000\r\n\r\n",
        "HTTP/1.1 +20 OK\r\n\r\n",
        "HTTP/2.0 200 OK\r\n\r\n",
        OK + "A: b\nContent-Length: 0\r\n\r\n",
        OK + "Content-Length : 0\r\n\r\n",
        OK + "A: b\r\n Content-Length: 0\r\n\r\n",
        OK + "No colon\r\n\r\n",
        OK + "Content-Length: -1\r\n\r\n",
        OK + "Content-Length:\r\n\r\n",
        OK + "Content-Length: 13\r\n\r\n",
        OK + "Content-Length: 1\r\nContent-Length: 2\r\n\r\nab",
        OK + "Content-Length: 1\r\nTransfer-Encoding: chunked\r\n\r\n",
        OK + "Transfer-Encoding: gzip, chunked\r\n\r\n",
        OK + "\r\n1234567890123",
        CHUNKED + "x\r\n",
        CHUNKED + "1\r\nab\r\n",
        CHUNKED + "1\r\na\r\nc\r\n",
        CHUNKED + "7fffffffffffffff\r\n"
      })
  void refusesAMalformedResponse(String text) {
    assertThatThrownBy(() -> new ResponseParser(MAX_BODY_BYTES).readBytes(toBuffer(text)))
        .isInstanceOf(ProtocolException.class);
  }

  @Test
  void refusesAnEndlessHead() {
    ByteBuf input = toBuffer(OK + "A: b\r\n".repeat(3000));
    assertThatThrownBy(() -> new ResponseParser(MAX_BODY_BYTES).readBytes(input))
        .hasMessageContaining("exceeds 16384 bytes");
  }

  private static ByteBuf toBuffer(String text) {
    return Unpooled.copiedBuffer(text, ISO_8859_1);
  }
}
