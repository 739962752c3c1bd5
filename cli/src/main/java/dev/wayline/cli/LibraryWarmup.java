package dev.wayline.cli;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.wayline.api.v1.ResponseBatch;
import io.grpc.netty.NettyChannelBuilder;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.http2.Http2FrameCodecBuilder;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.reflect.Field;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.security.SecureRandom;
import java.util.List;

/**
 * Initializes Netty, gRPC and protobuf on other threads while picocli builds its model. See
 * journal/decisions/cli-startup.md.
 *
 * <p>Two threads that initialize a cycle of classes can deadlock, so each library has one thread,
 * and the command starts only after {@link #awaitEnd}.
 */
final class LibraryWarmup {
  private final List<Thread> threads =
      List.of(
          Thread.ofPlatform().daemon().unstarted(LibraryWarmup::initializeAnnotations),
          Thread.ofPlatform().daemon().unstarted(LibraryWarmup::initializeTransport),
          Thread.ofPlatform().daemon().unstarted(LibraryWarmup::initializeMessages));

  void start() {
    threads.forEach(Thread::start);
  }

  void awaitEnd() {
    threads.forEach(Uninterruptibles::joinUninterruptibly);
  }

  /** The JDK generates a proxy class for each type of annotation. */
  private static void initializeAnnotations() {
    for (Class<?> type : List.of(ClientCommand.class, WorkCommand.class)) {
      for (Field field : type.getDeclaredFields()) {
        var _ = field.getAnnotations();
      }
    }
  }

  private static void initializeTransport() {
    // A channel without a call never connects.
    NettyChannelBuilder.forAddress(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0))
        .usePlaintext()
        .build()
        .shutdownNow();
    new EmbeddedChannel(Http2FrameCodecBuilder.forClient().build()).finishAndReleaseAll();
  }

  private static void initializeMessages() {
    new SecureRandom().nextLong();
    try {
      Output.formatJson(ResponseBatch.getDefaultInstance());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
