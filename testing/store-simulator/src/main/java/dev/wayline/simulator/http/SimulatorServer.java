package dev.wayline.simulator.http;

import com.google.common.net.InetAddresses;
import dev.wayline.simulator.log.ObjectLog;
import dev.wayline.simulator.model.Persistence;
import dev.wayline.simulator.model.SimulatedStore;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.PooledByteBufAllocator;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.FixedRecvByteBufAllocator;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.SocketChannel;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.handler.ssl.OptionalSslHandler;
import java.io.Closeable;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Path;
import java.util.SplittableRandom;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Serves a {@link SimulatedStore} as S3, and its control API, on one port. */
public final class SimulatorServer implements Closeable {
  /** The largest size that the pooled allocator caches for each thread. */
  private static final int RECEIVE_BUFFER_BYTES = 32 << 10;

  private final SimulatorOptions options;
  private final @Nullable ObjectLog log;
  private final SimulatedStore store;
  private final EventLoopGroup acceptor;
  private final EventLoopGroup loops;
  private final ExecutorService workers = Executors.newWorkStealingPool();
  private final int port;

  /** Recovers the data directory, if there is one, and starts to listen. */
  public SimulatorServer(SimulatorOptions options) throws IOException {
    this.options = options;
    Path directory = options.dataDirectory();
    log = directory == null ? null : new ObjectLog(directory, ObjectLog.DEFAULT_SEGMENT_BYTES);
    store =
        new SimulatedStore(
            options.profile(),
            options.tagKind(),
            new SplittableRandom(options.seed()),
            options.prefix(),
            options.processCount(),
            log == null ? Persistence.NONE : log);
    var transport = Epoll.isAvailable() ? EpollIoHandler.newFactory() : NioIoHandler.newFactory();
    acceptor = new MultiThreadIoEventLoopGroup(1, transport);
    loops = new MultiThreadIoEventLoopGroup(options.threadCount(), transport);
    try {
      store.setFaults(options.faults());
      if (log != null) {
        long nowMicros = LoopScheduler.getProcessMicros();
        log.recoverObjects((object, body) -> store.restoreObject(object, body, nowMicros));
      }
      port = bindPort();
    } catch (IOException | RuntimeException e) {
      close();
      throw e;
    }
  }

  public URI getEndpoint() {
    String host = InetAddresses.toUriString(options.address().getAddress());
    return URI.create((options.tls() == null ? "http://" : "https://") + host + ":" + port);
  }

  /** Returns the model, in which an object's name is {@code bucket/key}. */
  public SimulatedStore getStore() {
    return store;
  }

  /** Blocks until the server is closed, or throws once its log cannot be written. */
  public void awaitTermination() throws IOException {
    try {
      if (log != null) {
        log.getTermination().join();
      }
    } catch (CompletionException e) {
      throw new IOException("cannot write to " + options.dataDirectory() + ": " + e.getCause(), e);
    }
    loops.terminationFuture().syncUninterruptibly();
  }

  @Override
  public void close() throws IOException {
    try (ObjectLog _ = log;
        workers) {
      acceptor.shutdownGracefully(0, 0, TimeUnit.SECONDS).syncUninterruptibly();
      loops.shutdownGracefully(0, 0, TimeUnit.SECONDS).syncUninterruptibly();
    }
  }

  private int bindPort() throws IOException {
    var binding =
        new ServerBootstrap()
            .group(acceptor, loops)
            .channel(
                Epoll.isAvailable() ? EpollServerSocketChannel.class : NioServerSocketChannel.class)
            .option(ChannelOption.SO_REUSEADDR, true)
            // Its size classes reuse the gaps between long-lived bodies.
            .childOption(ChannelOption.ALLOCATOR, PooledByteBufAllocator.DEFAULT)
            .childOption(
                ChannelOption.RECVBUF_ALLOCATOR,
                new FixedRecvByteBufAllocator(RECEIVE_BUFFER_BYTES).maxMessagesPerRead(16))
            .childHandler(
                new ChannelInitializer<SocketChannel>() {
                  @Override
                  protected void initChannel(SocketChannel channel) {
                    addHandlers(channel);
                  }
                })
            .bind(options.address())
            .awaitUninterruptibly();
    if (!binding.isSuccess()) {
      Throwable cause = binding.cause();
      throw new IOException(
          "cannot listen on " + options.address() + ": " + cause.getMessage(), cause);
    }
    return ((InetSocketAddress) binding.channel().localAddress()).getPort();
  }

  private void addHandlers(SocketChannel channel) {
    if (options.tls() != null) {
      channel.pipeline().addLast(new OptionalSslHandler(options.tls()));
    }
    var config =
        new HttpDecoderConfig().setMaxChunkSize(RECEIVE_BUFFER_BYTES).setValidateHeaders(false);
    channel
        .pipeline()
        .addLast(
            new HttpServerCodec(config),
            new RequestAggregator(),
            new RequestHandler(channel, options, store, log, workers));
  }
}
