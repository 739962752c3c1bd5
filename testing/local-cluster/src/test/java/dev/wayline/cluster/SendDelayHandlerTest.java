package dev.wayline.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.embedded.EmbeddedChannel;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class SendDelayHandlerTest {
  @Test
  void keepsTheOrderOfWritesWhenTheDelayEnds() {
    AtomicLong delayNanos = new AtomicLong(TimeUnit.MILLISECONDS.toNanos(250));
    EmbeddedChannel channel = new EmbeddedChannel(new SendDelayHandler(delayNanos::get));
    channel.freezeTime();

    channel.writeOutbound("first");
    delayNanos.set(0);
    channel.writeOutbound("second");
    channel.advanceTimeBy(249, TimeUnit.MILLISECONDS);
    channel.runPendingTasks();
    assertThat(channel.outboundMessages()).isEmpty();

    channel.advanceTimeBy(1, TimeUnit.MILLISECONDS);
    channel.runPendingTasks();
    channel.writeOutbound("third");
    assertThat(channel.outboundMessages()).containsExactly("first", "second", "third");
  }
}
