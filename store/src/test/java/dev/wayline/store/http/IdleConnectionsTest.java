package dev.wayline.store.http;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The timeout is so long that the test's own duration does not matter. */
final class IdleConnectionsTest {
  private static final Duration IDLE_TIMEOUT = Duration.ofDays(4);

  private final IdleConnections idle = new IdleConnections(IDLE_TIMEOUT);
  private final Connection oldest = new Connection(/* pool= */ null);
  private final Connection newest = new Connection(/* pool= */ null);

  @BeforeEach
  void addConnectionsAfterAShortage() {
    idle.recordShortage(System.nanoTime());
    for (Connection connection : List.of(oldest, newest)) {
      connection.startTimeout(IDLE_TIMEOUT.toNanos());
      idle.addConnection(connection);
    }
  }

  @Test
  void mostRecentlyUsedGoesFirst() {
    assertThat(removeNextAfter(Duration.ZERO)).isSameAs(newest);
  }

  @Test
  void surplusIsUsedBeforeItExpires() {
    assertThat(removeNextAfter(IDLE_TIMEOUT.dividedBy(2))).isSameAs(oldest);
  }

  @Test
  void surplusExpiresLongAfterTheShortage() {
    idle.recordShortage(System.nanoTime() - IDLE_TIMEOUT.multipliedBy(15).toNanos());

    assertThat(removeNextAfter(IDLE_TIMEOUT.dividedBy(2))).isSameAs(newest);
  }

  private Connection removeNextAfter(Duration delay) {
    return idle.removeNext(System.nanoTime() + delay.toNanos());
  }
}
