package dev.wayline.store;

import static java.util.concurrent.TimeUnit.MICROSECONDS;

import com.google.protobuf.ByteString;
import com.sun.management.OperatingSystemMXBean;
import com.sun.management.ThreadMXBean;
import dev.wayline.core.port.ObjectStore;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.pkitesting.CertificateBuilder;
import io.netty.pkitesting.X509Bundle;
import java.lang.management.ManagementFactory;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.LongAdder;
import software.amazon.awssdk.awscore.retry.AwsRetryStrategy;
import software.amazon.awssdk.core.async.AsyncRequestBody;
import software.amazon.awssdk.core.async.AsyncResponseTransformer;
import software.amazon.awssdk.core.checksums.RequestChecksumCalculation;
import software.amazon.awssdk.core.checksums.ResponseChecksumValidation;
import software.amazon.awssdk.core.client.config.SdkAdvancedAsyncClientOption;
import software.amazon.awssdk.http.nio.netty.NettyNioAsyncHttpClient;
import software.amazon.awssdk.http.nio.netty.SdkEventLoopGroup;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.S3AsyncClient;

/**
 * Measures a client's CPU time for each request: two conditional PUTs for each GET, on 4 loops.
 *
 * <pre>
 * ClientBenchmark stub DIRECTORY BODY_BYTES http|https REJECTED_FRACTION
 * ClientBenchmark adapter|sdk DIRECTORY BODY_BYTES CONCURRENCY
 * </pre>
 */
@SuppressWarnings("FutureReturnValueIgnored")
public final class ClientBenchmark {
  private static final String TAG = "0123456789abcdef0123456789abcdef";
  private static final LongAdder requestCount = new LongAdder();
  private static final LongAdder failureCount = new LongAdder();

  private ClientBenchmark() {}

  public static void main(String[] arguments) throws Exception {
    Path directory = Path.of(arguments[1]);
    ByteString body = TestClient.createRope(Integer.parseInt(arguments[2]));
    EventLoopGroup group = NettyTransport.createEventLoopGroup(4, "benchmark");
    if (arguments[0].equals("stub")) {
      startStub(group, directory, body, arguments[3], Double.parseDouble(arguments[4]));
      return;
    }
    String url = Files.readString(directory.resolve("url"));
    int concurrency = Integer.parseInt(arguments[3]);
    if (arguments[0].equals("sdk")) {
      S3AsyncClient client = createSdkClient(url, concurrency);
      for (int i = 0; i < concurrency; i++) {
        sendWithSdk(client, body);
      }
    } else {
      S3StoreFactory factory =
          new S3StoreFactory(
              StoreConfig.parse("s3://wayline/prefix", List.of(url), "us-east-1"),
              TestClient.createStaticCredentials(),
              SslContextBuilder.forClient().trustManager(directory.resolve("ca.pem").toFile()),
              ClientLimits.DEFAULT);
      for (int loopIndex = 0; loopIndex < 4; loopIndex++) {
        EventLoop loop = group.next();
        ObjectStore store = factory.createStore(loop);
        for (int i = 0; i < concurrency / 4; i++) {
          loop.execute(() -> sendWithAdapter(store, body));
        }
      }
    }
    measureWindow(10_000);
    measureWindow(10_000);
    System.out.println(measureWindow(6_000));
    System.exit(0);
  }

  private static String measureWindow(long millis) throws InterruptedException {
    var system = ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
    var threads = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
    long cpuNanos = system.getProcessCpuTime();
    long allocatedBytes = threads.getTotalThreadAllocatedBytes();
    requestCount.reset();
    failureCount.reset();
    Thread.sleep(millis);
    double count = requestCount.doubleValue();
    return "%.1f us, %.1f KiB, %.0f requests/s, %d failures"
        .formatted(
            (system.getProcessCpuTime() - cpuNanos) / count / 1000,
            (threads.getTotalThreadAllocatedBytes() - allocatedBytes) / count / 1024,
            count * 1000 / millis,
            failureCount.sum());
  }

  private static String createName() {
    return "a/key/" + Long.toHexString(ThreadLocalRandom.current().nextLong());
  }

  private static void recordResult(boolean isExpected) {
    (isExpected ? requestCount : failureCount).increment();
  }

  private static void sendWithAdapter(ObjectStore store, ByteString body) {
    if (ThreadLocalRandom.current().nextInt(3) == 0) {
      store.get(
          createName(),
          null,
          result -> {
            recordResult(
                result instanceof ObjectStore.Found found && found.body().size() == body.size());
            sendWithAdapter(store, body);
          });
    } else {
      store.put(
          createName(),
          body,
          new ObjectStore.IfMatch(TAG),
          result -> {
            recordResult(!(result instanceof ObjectStore.Failed));
            sendWithAdapter(store, body);
          });
    }
  }

  @SuppressWarnings("deprecation") // The SDK accepts only the old event loop groups.
  private static S3AsyncClient createSdkClient(String url, int concurrency) {
    return S3AsyncClient.builder()
        .endpointOverride(URI.create(url))
        .forcePathStyle(true)
        .region(Region.US_EAST_1)
        .credentialsProvider(() -> StoreProcess.CREDENTIALS)
        .requestChecksumCalculation(RequestChecksumCalculation.WHEN_REQUIRED)
        .responseChecksumValidation(ResponseChecksumValidation.WHEN_REQUIRED)
        .serviceConfiguration(
            service -> service.chunkedEncodingEnabled(false).expectContinueEnabled(false))
        .overrideConfiguration(client -> client.retryStrategy(AwsRetryStrategy.doNotRetry()))
        .asyncConfiguration(
            async ->
                async.advancedOption(
                    SdkAdvancedAsyncClientOption.FUTURE_COMPLETION_EXECUTOR, Runnable::run))
        .httpClientBuilder(
            NettyNioAsyncHttpClient.builder()
                .maxConcurrency(2 * concurrency)
                .eventLoopGroup(
                    SdkEventLoopGroup.create(new io.netty.channel.epoll.EpollEventLoopGroup(4))))
        .build();
  }

  private static void sendWithSdk(S3AsyncClient client, ByteString body) {
    String key = "prefix/" + createName();
    if (ThreadLocalRandom.current().nextInt(3) == 0) {
      client
          .getObject(get -> get.bucket("wayline").key(key), AsyncResponseTransformer.toBytes())
          .whenComplete(
              (bytes, error) -> {
                recordResult(error == null && bytes.asByteArrayUnsafe().length == body.size());
                sendWithSdk(client, body);
              });
    } else {
      client
          .putObject(
              put -> put.bucket("wayline").key(key).ifMatch('"' + TAG + '"'),
              AsyncRequestBody.fromByteBuffersUnsafe(
                  body.asReadOnlyByteBufferList().toArray(ByteBuffer[]::new)))
          .whenComplete(
              (_, error) -> {
                recordResult(error == null);
                sendWithSdk(client, body);
              });
    }
  }

  private static void startStub(
      EventLoopGroup group, Path directory, ByteString body, String scheme, double rejectedFraction)
      throws Exception {
    X509Bundle certificate =
        new CertificateBuilder()
            .rsa2048()
            .subject("CN=stub")
            .addSanIpAddress("127.0.0.1")
            .setIsCertificateAuthority(true)
            .buildSelfSigned();
    SslContext tls = SslContextBuilder.forServer(certificate.toKeyManagerFactory()).build();
    ByteBuf content =
        Unpooled.unreleasableBuffer(Unpooled.directBuffer().writeBytes(body.toByteArray()));
    Channel server =
        new ServerBootstrap()
            .group(group)
            .channel(NettyTransport.getServerChannelClass())
            .childHandler(
                new ChannelInitializer<Channel>() {
                  @Override
                  protected void initChannel(Channel channel) {
                    if (scheme.equals("https")) {
                      channel.pipeline().addLast(tls.newHandler(channel.alloc()));
                    }
                    channel
                        .pipeline()
                        .addLast(new HttpServerCodec(), new StubHandler(content, rejectedFraction));
                  }
                })
            .bind(InetAddress.getLoopbackAddress(), 0)
            .sync()
            .channel();
    Files.writeString(directory.resolve("ca.pem"), certificate.getCertificatePEM());
    Files.writeString(
        directory.resolve("url"),
        scheme + "://127.0.0.1:" + ((InetSocketAddress) server.localAddress()).getPort());
  }

  /** Answers after 30 to 90 ms, with the headers that S3 sends. */
  private static final class StubHandler extends SimpleChannelInboundHandler<HttpObject> {
    private final ByteBuf content;
    private final double rejectedFraction;
    private boolean isGet;

    StubHandler(ByteBuf content, double rejectedFraction) {
      this.content = content;
      this.rejectedFraction = rejectedFraction;
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, HttpObject message) {
      if (message instanceof HttpRequest request) {
        isGet = request.method().equals(HttpMethod.GET);
      }
      if (message instanceof LastHttpContent) {
        boolean isRejected = !isGet && ThreadLocalRandom.current().nextDouble() < rejectedFraction;
        var response =
            new DefaultFullHttpResponse(
                HttpVersion.HTTP_1_1,
                isRejected ? HttpResponseStatus.PRECONDITION_FAILED : HttpResponseStatus.OK,
                isGet ? content.duplicate() : Unpooled.EMPTY_BUFFER);
        response
            .headers()
            .set("x-amz-id-2", TAG + TAG)
            .set("x-amz-request-id", "0123456789ABCDEF")
            .set("Date", "Fri, 08 Jan 2027 00:00:00 GMT")
            .set("x-amz-server-side-encryption", "AES256")
            .set("ETag", '"' + TAG + '"')
            .set("Server", "stub")
            .setInt("Content-Length", response.content().readableBytes());
        context
            .executor()
            .schedule(
                () -> context.writeAndFlush(response),
                ThreadLocalRandom.current().nextInt(30_000, 90_000),
                MICROSECONDS);
      }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      context.close();
    }
  }
}
