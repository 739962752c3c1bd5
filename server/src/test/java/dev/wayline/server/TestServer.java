package dev.wayline.server;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Stopwatch;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import com.sun.management.ThreadMXBean;
import dev.wayline.api.Limits;
import dev.wayline.core.port.TransferMemory;
import dev.wayline.server.peer.PeerNetwork;
import dev.wayline.server.security.SecurityConfig;
import dev.wayline.transport.NettyTransport;
import dev.wayline.transport.Tick;
import io.grpc.ChannelCredentials;
import io.grpc.Grpc;
import io.grpc.InsecureChannelCredentials;
import io.grpc.ManagedChannel;
import io.netty.channel.EventLoopGroup;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/** The real transports on a loopback port, around a {@link FakeNode}. */
final class TestServer implements AutoCloseable {
  static final int TIMEOUT_SECONDS = 60;
  static final Duration DRAIN_DELAY = Duration.ofSeconds(2);

  final TransferMemory memory;
  final List<NettyLoop> loops;
  final FakeNode node;
  final WaylineServer server;
  final int port;

  private final EventLoopGroup group = NettyTransport.createEventLoopGroup(2, "server");
  final EventLoopGroup controlGroup = NettyTransport.createEventLoopGroup(2, "server-control");
  private final List<ManagedChannel> channels = new ArrayList<>();

  TestServer() throws IOException {
    this(SecurityConfig.DISABLED);
  }

  TestServer(SecurityConfig security) throws IOException {
    this(security, 0, 1000, 10 * TIMEOUT_SECONDS * 1000);
  }

  TestServer(SecurityConfig security, int port, int maxConnectionCount, int stallTimeoutMillis)
      throws IOException {
    this(
        security,
        port,
        maxConnectionCount,
        stallTimeoutMillis,
        ServerConfig.DEFAULT_MEAN_CONNECTION_AGE_MILLIS);
  }

  TestServer(
      SecurityConfig security,
      int port,
      int maxConnectionCount,
      int stallTimeoutMillis,
      long connectionAgeMillis)
      throws IOException {
    this(security, port, maxConnectionCount, stallTimeoutMillis, connectionAgeMillis, 1 << 30);
  }

  TestServer(
      SecurityConfig security,
      int port,
      int maxConnectionCount,
      int stallTimeoutMillis,
      long connectionAgeMillis,
      long heapBytes)
      throws IOException {
    this.memory = TransferMemory.createForHeap(heapBytes);
    InetSocketAddress address = new InetSocketAddress(InetAddress.getLoopbackAddress(), port);
    this.loops = NettyLoop.wrapGroup(group);
    this.node = new FakeNode(loops);
    this.server =
        new WaylineServer(
            new ServerConfig(
                address,
                security,
                false,
                maxConnectionCount,
                connectionAgeMillis,
                memory,
                stallTimeoutMillis,
                DRAIN_DELAY),
            new Semaphore(maxConnectionCount),
            group,
            loops,
            new PeerNetwork(controlGroup, TestPeer.LOOP_COUNT, security, new Tick()),
            node);
    server.start(() -> {}, _ -> {});
    this.port = server.getPort();
  }

  static ByteString createRandomBytes(int length) {
    byte[] bytes = new byte[length];
    new SplittableRandom(length).nextBytes(bytes);
    return UnsafeByteOperations.unsafeWrap(bytes);
  }

  static void waitUntil(Callable<Boolean> condition) throws Exception {
    Stopwatch stopwatch = Stopwatch.createStarted();
    while (!condition.call()) {
      assertThat(stopwatch.elapsed())
          .as("time waited for the condition")
          .isLessThan(Duration.ofSeconds(TIMEOUT_SECONDS));
      Thread.sleep(5);
    }
  }

  /** Returns the value of {@code counter} once it is positive and has stopped rising. */
  static long waitUntilStable(LongSupplier counter) throws Exception {
    waitUntil(
        () -> {
          long previous = counter.getAsLong();
          Thread.sleep(300);
          return previous > 0 && previous == counter.getAsLong();
        });
    return counter.getAsLong();
  }

  long getReservedBytes() {
    return memory.requests().getUsedBytes()
        + memory.healthChecks().getUsedBytes()
        + memory.responses().getUsedBytes()
        + memory.downloads().getUsedBytes();
  }

  /** Returns the heap that the event loops have allocated so far. */
  long getAllocatedBytes() throws Exception {
    ThreadMXBean threads = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
    long byteCount = 0;
    for (NettyLoop loop : loops) {
      byteCount += loop.getEventLoop().submit(threads::getCurrentThreadAllocatedBytes).get();
    }
    return byteCount;
  }

  String getAddress() {
    return "127.0.0.1:" + port;
  }

  ManagedChannel openChannel() {
    return openChannel(InsecureChannelCredentials.create());
  }

  synchronized ManagedChannel openChannel(ChannelCredentials credentials) {
    channels.add(
        Grpc.newChannelBuilder(getAddress(), credentials)
            .maxInboundMessageSize(Limits.MAX_FRAME_BYTES)
            .build());
    return channels.getLast();
  }

  RawHttp openHttp() throws IOException {
    return new RawHttp(new Socket(InetAddress.getLoopbackAddress(), port));
  }

  /** Sends one request on a connection of its own. */
  RawHttp.Reply callHttp(String methodAndUri, String body, String... headers) throws IOException {
    try (RawHttp http = openHttp()) {
      http.sendRequest(methodAndUri, ByteString.copyFromUtf8(body), headers);
      return http.readReply();
    }
  }

  @Override
  public void close() {
    channels.forEach(ManagedChannel::shutdownNow);
    controlGroup.shutdownGracefully(0, TIMEOUT_SECONDS, TimeUnit.SECONDS).syncUninterruptibly();
    group.shutdownGracefully(0, TIMEOUT_SECONDS, TimeUnit.SECONDS).syncUninterruptibly();
  }
}
