package dev.wayline.server.warmup;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.InvalidProtocolBufferException;
import dev.wayline.api.v1.Request;
import dev.wayline.api.v1.RequestBatch;
import dev.wayline.api.v1.Response;
import dev.wayline.api.v1.ResponseBatch;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.http2.DefaultHttp2DataFrame;
import io.netty.handler.codec.http2.DefaultHttp2Headers;
import io.netty.handler.codec.http2.DefaultHttp2HeadersFrame;
import io.netty.handler.codec.http2.DefaultHttp2WindowUpdateFrame;
import io.netty.handler.codec.http2.Http2ChannelDuplexHandler;
import io.netty.handler.codec.http2.Http2DataFrame;
import io.netty.handler.codec.http2.Http2FrameCodecBuilder;
import io.netty.handler.codec.http2.Http2FrameStream;
import io.netty.handler.codec.http2.Http2Headers;
import io.netty.util.ReferenceCountUtil;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;

/** Sends calls over one gRPC {@code Exchange} stream. */
final class ExchangeConnection extends SyntheticConnection {
  private static final int PREFIX_BYTES = 5;

  private final Channel channel;
  private final Http2FrameStream stream;
  private final Map<Long, Consumer<Response>> callbacks = new HashMap<>();
  private final RequestBatch.Builder batch = RequestBatch.newBuilder();
  private final ByteBuf input = Unpooled.buffer();
  private long callCount;

  /** {@code channel} must be active. */
  ExchangeConnection(Channel channel, String authorization) {
    this.channel = channel;
    Http2ChannelDuplexHandler streams = new Http2ChannelDuplexHandler() {};
    channel
        .pipeline()
        .addLast(
            Http2FrameCodecBuilder.forClient().gracefulShutdownTimeoutMillis(0).build(), streams);
    stream = streams.newStream();
    Http2Headers headers =
        new DefaultHttp2Headers()
            .method("POST")
            .scheme("http")
            .authority("localhost")
            .path("/wayline.v1.Wayline/Exchange")
            .set("content-type", "application/grpc")
            .set("te", "trailers")
            .set("authorization", authorization);
    var _ = channel.write(new DefaultHttp2HeadersFrame(headers).stream(stream));
    // The libraries begin with a ping.
    sendBatch();
  }

  @Override
  void sendCall(Request.Builder request, Consumer<Response> onResponse) {
    if (batch.getRequestsCount() == 0) {
      channel.eventLoop().execute(this::sendBatch);
    }
    batch.addRequests(request.setCallId(++callCount));
    callbacks.put(callCount, onResponse);
  }

  private void sendBatch() {
    byte[] message = batch.build().toByteArray();
    batch.clear();
    ByteBuf data = channel.alloc().ioBuffer(PREFIX_BYTES + message.length);
    data.writeByte(0).writeInt(message.length).writeBytes(message);
    var _ = channel.writeAndFlush(new DefaultHttp2DataFrame(data).stream(stream));
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object frame)
      throws InvalidProtocolBufferException {
    if (frame instanceof Http2DataFrame data && data.initialFlowControlledBytes() > 0) {
      var _ =
          context.writeAndFlush(
              new DefaultHttp2WindowUpdateFrame(data.initialFlowControlledBytes()).stream(stream));
      input.writeBytes(data.content());
    }
    ReferenceCountUtil.release(frame);
    while (input.readableBytes() >= PREFIX_BYTES
        && input.readableBytes() >= PREFIX_BYTES + input.getInt(1)) {
      int length = input.skipBytes(1).readInt();
      ResponseBatch responses = ResponseBatch.parseFrom(input.readSlice(length).nioBuffer());
      input.discardReadBytes();
      for (Response response : responses.getResponsesList()) {
        requireNonNull(callbacks.remove(response.getCallId())).accept(response);
      }
    }
  }
}
