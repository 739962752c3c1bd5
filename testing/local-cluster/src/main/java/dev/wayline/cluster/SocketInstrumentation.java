package dev.wayline.cluster;

import static com.google.common.util.concurrent.Uninterruptibles.sleepUninterruptibly;

import com.google.common.collect.Iterators;
import io.netty.bootstrap.ChannelInitializerExtension;
import io.netty.channel.Channel;
import io.netty.channel.unix.UnixChannel;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.Iterator;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Counts and delays what a server sends to its clients, its peers and the store. It depends on
 * Netty alone, so it also works in the servers of another distribution.
 */
public final class SocketInstrumentation extends ChannelInitializerExtension {
  /** Reading each of a fleet's sockets every second would take 1.5% of the server's CPU time. */
  private static final int MAX_SAMPLES_PER_SECOND = 2000;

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
    Iterator<SegmentCounter> round = Collections.emptyIterator();
    while (true) {
      sleepUninterruptibly(Duration.ofSeconds(1));
      if (!round.hasNext()) {
        round = counters.iterator();
      }
      Iterators.limit(round, MAX_SAMPLES_PER_SECOND).forEachRemaining(SegmentCounter::sampleSocket);
    }
  }
}
