package dev.wayline.cluster;

import static com.google.common.util.concurrent.Uninterruptibles.sleepUninterruptibly;

import io.netty.bootstrap.ChannelInitializerExtension;
import io.netty.channel.Channel;
import io.netty.channel.unix.UnixChannel;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Counts and delays what a server sends to its clients, its peers and the store. It depends on
 * Netty alone, so it also works in the servers of another distribution.
 */
public final class SocketInstrumentation extends ChannelInitializerExtension {
  private final InstrumentationFile file =
      new InstrumentationFile(Path.of(System.getProperty(InstrumentationFile.PATH_PROPERTY)));
  private final Set<SegmentCounter> counters = ConcurrentHashMap.newKeySet();

  /** Called by Netty, through {@link java.util.ServiceLoader}. */
  public SocketInstrumentation() {
    Thread.ofPlatform().daemon().name("segment-counter").start(this::sampleCounters);
  }

  @Override
  public void postInitializeClientChannel(Channel channel) {
    instrumentChannel(channel);
  }

  @Override
  public void postInitializeServerChildChannel(Channel channel) {
    instrumentChannel(channel);
  }

  private void instrumentChannel(Channel channel) {
    channel.pipeline().addFirst(new SendDelayHandler(file::getSendDelayNanos));
    if (channel instanceof UnixChannel socket) {
      SegmentCounter counter = new SegmentCounter(socket, file::addSegments);
      channel.pipeline().addFirst(counter);
      counters.add(counter);
      var _ = channel.closeFuture().addListener(_ -> counters.remove(counter));
    }
  }

  private void sampleCounters() {
    while (true) {
      sleepUninterruptibly(Duration.ofSeconds(1));
      counters.forEach(SegmentCounter::sampleSocket);
    }
  }
}
