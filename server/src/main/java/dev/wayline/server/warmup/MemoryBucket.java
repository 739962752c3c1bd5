package dev.wayline.server.warmup;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.protobuf.UnsafeByteOperations;
import dev.wayline.core.objectstore.Digests;
import dev.wayline.transport.NettyTransport;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandler.Sharable;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoop;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.DateFormatter;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.handler.codec.http.HttpVersion;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.Date;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The part of S3 that a server uses, for one bucket in memory. Its listings are empty. */
@Sharable
public final class MemoryBucket extends SimpleChannelInboundHandler<FullHttpRequest> {
  private static final int MAX_OBJECT_BYTES = 8 << 20;
  private static final int MIN_LATENCY_MILLIS = 2;
  private static final int MAX_LATENCY_MILLIS = 20;
  private static final Pattern RANGE = Pattern.compile("bytes=(\\d+)-(\\d+)");
  private static final Pattern DELETED_KEY = Pattern.compile("<Key>([^<]*)</Key>");

  private final String pathPrefix;
  private final long maxBytes;
  private final Map<String, StoredObject> objects = new HashMap<>();
  private long storedBytes;

  @SuppressWarnings("ArrayRecordComponent") // It is never compared.
  private record StoredObject(byte[] body, String tag) {}

  /** {@code name} must be a secret, because no signature is checked. */
  public MemoryBucket(String name, long maxBytes) {
    this.pathPrefix = "/" + name + "/";
    this.maxBytes = maxBytes;
  }

  /** Listens on a loopback port until {@code loop} shuts down. */
  public InetSocketAddress bindPort(EventLoop loop) throws InterruptedException {
    ChannelInitializer<Channel> initializer =
        new ChannelInitializer<>() {
          @Override
          protected void initChannel(Channel channel) {
            channel
                .pipeline()
                .addLast(
                    new HttpServerCodec(),
                    new HttpObjectAggregator(MAX_OBJECT_BYTES),
                    MemoryBucket.this);
          }
        };
    return (InetSocketAddress)
        new ServerBootstrap()
            .group(loop)
            .channel(NettyTransport.getServerChannelClass())
            .childHandler(initializer)
            .bind(InetAddress.getLoopbackAddress(), 0)
            .sync()
            .channel()
            .localAddress();
  }

  @Override
  @SuppressWarnings("JavaUtilDate") // Netty's formatter takes no other type.
  protected void channelRead0(ChannelHandlerContext context, FullHttpRequest request) {
    FullHttpResponse response = answerRequest(request);
    response
        .headers()
        .set(HttpHeaderNames.DATE, DateFormatter.format(new Date()))
        .setInt(HttpHeaderNames.CONTENT_LENGTH, response.content().readableBytes());
    // Without latency, no call would ever wait for a commit in progress.
    int latencyMillis = ThreadLocalRandom.current().nextInt(MIN_LATENCY_MILLIS, MAX_LATENCY_MILLIS);
    Runnable send =
        () -> {
          var _ = context.writeAndFlush(response);
        };
    var _ = context.executor().schedule(send, latencyMillis, MILLISECONDS);
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    var _ = context.close();
  }

  private FullHttpResponse answerRequest(FullHttpRequest request) {
    String uri = request.uri();
    if (!uri.replaceFirst("\\?", "/?").startsWith(pathPrefix)) {
      return createResponse(HttpResponseStatus.FORBIDDEN, "");
    }
    if (uri.endsWith("?delete=")) {
      Matcher keys = DELETED_KEY.matcher(request.content().toString(UTF_8));
      while (keys.find()) {
        storedBytes -= getByteCount(objects.remove(pathPrefix + keys.group(1)));
      }
      return createResponse(HttpResponseStatus.OK, "<DeleteResult/>");
    }
    if (uri.contains("?")) {
      return createResponse(HttpResponseStatus.OK, "<ListBucketResult/>");
    }
    return request.method().name().equals("PUT") ? putObject(request) : getObject(request);
  }

  private FullHttpResponse putObject(FullHttpRequest request) {
    StoredObject previous = objects.get(request.uri());
    String expectedTag = request.headers().get(HttpHeaderNames.IF_MATCH);
    if (previous == null
        ? expectedTag != null
        : request.headers().contains(HttpHeaderNames.IF_NONE_MATCH)
            || (expectedTag != null && !expectedTag.equals(previous.tag))) {
      return createResponse(HttpResponseStatus.PRECONDITION_FAILED, "");
    }
    int addedBytes = request.content().readableBytes() - getByteCount(previous);
    if (storedBytes + addedBytes > maxBytes) {
      return createResponse(HttpResponseStatus.INSUFFICIENT_STORAGE, "");
    }
    storedBytes += addedBytes;
    byte[] body = ByteBufUtil.getBytes(request.content());
    String tag = '"' + Digests.computeMd5Hex(UnsafeByteOperations.unsafeWrap(body)) + '"';
    objects.put(request.uri(), new StoredObject(body, tag));
    FullHttpResponse response = createResponse(HttpResponseStatus.OK, "");
    response.headers().set(HttpHeaderNames.ETAG, tag);
    return response;
  }

  private FullHttpResponse getObject(FullHttpRequest request) {
    StoredObject object = objects.get(request.uri());
    if (object == null) {
      return createResponse(HttpResponseStatus.NOT_FOUND, "<Error><Code>NoSuchKey</Code></Error>");
    }
    Matcher range = RANGE.matcher(request.headers().get(HttpHeaderNames.RANGE, ""));
    boolean hasRange = range.matches();
    int length = object.body.length;
    int start = hasRange ? Integer.parseInt(range.group(1)) : 0;
    int end = hasRange ? (int) Math.min(length, Long.parseLong(range.group(2)) + 1) : length;
    if (hasRange && start >= length) {
      return createResponse(HttpResponseStatus.REQUESTED_RANGE_NOT_SATISFIABLE, "");
    }
    FullHttpResponse response =
        new DefaultFullHttpResponse(
            HttpVersion.HTTP_1_1,
            hasRange ? HttpResponseStatus.PARTIAL_CONTENT : HttpResponseStatus.OK,
            Unpooled.wrappedBuffer(object.body, start, end - start));
    response.headers().set(HttpHeaderNames.ETAG, object.tag);
    if (hasRange) {
      response
          .headers()
          .set(HttpHeaderNames.CONTENT_RANGE, "bytes " + start + "-" + (end - 1) + "/" + length);
    }
    return response;
  }

  private static int getByteCount(@Nullable StoredObject object) {
    return object == null ? 0 : object.body.length;
  }

  private static FullHttpResponse createResponse(HttpResponseStatus status, String body) {
    return new DefaultFullHttpResponse(
        HttpVersion.HTTP_1_1, status, Unpooled.wrappedBuffer(body.getBytes(UTF_8)));
  }
}
