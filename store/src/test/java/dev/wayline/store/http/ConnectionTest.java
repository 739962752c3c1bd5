package dev.wayline.store.http;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.wayline.store.TestClient;
import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import io.netty.channel.embedded.EmbeddedChannel;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import org.junit.jupiter.api.Test;

/** The socket is a handler that accepts a set number of writes, and the loop runs no task. */
final class ConnectionTest {
  private static final ByteString BODY = TestClient.createRope(5_000_000);

  private final Queue<ChannelPromise> blockedWrites = new ArrayDeque<>();
  private ByteString writtenBytes = ByteString.EMPTY;
  private int acceptedWriteCount;

  @Test
  void uploadDoesNotYieldWhileTheSocketAcceptsBytes() {
    acceptedWriteCount = Integer.MAX_VALUE;
    startUpload();
    assertThat(writtenBytes.equals(BODY)).isTrue();
  }

  @Test
  void uploadBuffersOneSliceForAFullSocketAndResumesAtOnce() {
    acceptedWriteCount = 2;
    startUpload();
    assertThat(blockedWrites).hasSize(1);
    assertThat(writtenBytes.size()).isLessThan(BODY.size() / 4);

    acceptedWriteCount = Integer.MAX_VALUE;
    blockedWrites.remove().setSuccess();
    assertThat(writtenBytes.equals(BODY)).isTrue();
  }

  @Test
  void uploadEndsAtAFailedWrite() {
    startUpload();
    int writtenByteCount = writtenBytes.size();
    blockedWrites.remove().setFailure(new IllegalStateException("thrown by the test"));
    assertThat(writtenBytes.size()).isEqualTo(writtenByteCount);
  }

  @SuppressWarnings("FutureReturnValueIgnored") // setSuccess returns its own promise.
  private void startUpload() {
    Connection connection = new Connection(/* pool= */ null);
    ChannelOutboundHandlerAdapter socket =
        new ChannelOutboundHandlerAdapter() {
          @Override
          public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) {
            ByteBuf buffer = (ByteBuf) message;
            writtenBytes = writtenBytes.concat(ByteString.copyFrom(buffer.nioBuffer()));
            buffer.release();
            if (acceptedWriteCount-- > 0) {
              promise.setSuccess();
            } else {
              blockedWrites.add(promise);
            }
          }
        };
    new EmbeddedChannel(socket, connection);
    HttpRequest request = new HttpRequest("PUT", "a", "", List.of(), BODY, 0);
    connection.sendRequest(
        new Exchange(request, _ -> {}, _ -> {}), new byte[0], Duration.ofMinutes(1).toNanos());
  }
}
