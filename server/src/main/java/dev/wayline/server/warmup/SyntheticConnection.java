package dev.wayline.server.warmup;

import dev.wayline.api.v1.Request;
import dev.wayline.api.v1.Response;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import java.util.function.Consumer;

/** A minimal client, because compiling a library's code would take as long as the server's. */
abstract class SyntheticConnection extends ChannelInboundHandlerAdapter {
  /** {@code onResponse} does not run if the connection closes first. */
  abstract void sendCall(Request.Builder request, Consumer<Response> onResponse);

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    var _ = context.close();
  }
}
