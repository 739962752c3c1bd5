package dev.wayline.server.warmup;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.Objects.requireNonNull;

import com.google.protobuf.Message;
import dev.wayline.api.v1.DequeueResponse;
import dev.wayline.api.v1.Request;
import dev.wayline.api.v1.Response;
import dev.wayline.server.gateway.Operation;
import dev.wayline.server.http.JsonPrinter;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.http.DefaultFullHttpRequest;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpClientCodec;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpVersion;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Sends the calls of one queue's consumer over HTTP, one at a time. Of any successful response, it
 * reports the receipts and the partition hint, as the result of a dequeue.
 */
final class JsonConnection extends SyntheticConnection {
  private static final int MAX_RESPONSE_BYTES = 1 << 20;
  private static final Pattern RECEIPT = Pattern.compile("\"receipt\":\"([^\"]+)\"");
  private static final Pattern HINT = Pattern.compile("\"hint_partition\":(\\d+)");

  private final Channel channel;
  private final String authorization;
  private final String queue;
  private Consumer<Response> callback = _ -> {};

  JsonConnection(Channel channel, String authorization, String queue) {
    this.channel = channel;
    this.authorization = authorization;
    this.queue = queue;
    channel.pipeline().addLast(new HttpClientCodec(), new HttpObjectAggregator(MAX_RESPONSE_BYTES));
  }

  @Override
  void sendCall(Request.Builder request, Consumer<Response> onResponse) {
    callback = onResponse;
    Operation operation =
        requireNonNull(Operation.findOperation(request.getOperationCase().getNumber()));
    ByteBuf body =
        Unpooled.wrappedBuffer(
            JsonPrinter.printMessage((Message) request.getField(operation.requestField()))
                .asReadOnlyByteBuffer());
    String path = operation.options().getPath().replace("{queue}", queue);
    FullHttpRequest httpRequest =
        new DefaultFullHttpRequest(
            HttpVersion.HTTP_1_1,
            HttpMethod.POST,
            path + "?timeout_ms=" + request.getTimeoutMs(),
            body);
    httpRequest
        .headers()
        .set(HttpHeaderNames.HOST, "localhost")
        .set(HttpHeaderNames.AUTHORIZATION, authorization)
        .set(HttpHeaderNames.CONTENT_TYPE, "application/json")
        .setInt(HttpHeaderNames.CONTENT_LENGTH, body.readableBytes());
    var _ = channel.writeAndFlush(httpRequest);
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    FullHttpResponse httpResponse = (FullHttpResponse) message;
    String body = httpResponse.content().toString(ISO_8859_1);
    httpResponse.release();
    Response.Builder response = Response.newBuilder();
    if (httpResponse.status().equals(HttpResponseStatus.OK)) {
      DequeueResponse.Builder result = response.getDequeueBuilder();
      for (Matcher receipts = RECEIPT.matcher(body); receipts.find(); ) {
        result.addMessagesBuilder().setReceipt(receipts.group(1));
      }
      Matcher hint = HINT.matcher(body);
      if (hint.find()) {
        result.setHintPartition(Integer.parseInt(hint.group(1)));
      }
    } else {
      response.getFailureBuilder().setMessage(body);
    }
    callback.accept(response.build());
  }
}
