package dev.wayline.client;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

final class SlowLinkTest extends ClientTestBase {
  @Test
  void attemptMayLastAsLongAsItsConnectionMayBeSilent() throws Exception {
    Dispatcher dispatcher = new Dispatcher(createOptions().build());
    RetryingCall call =
        new RetryingCall(dispatcher, createAcquireRequest(0), MINUTE, null, reply -> {});

    List<Boolean> expirations =
        dispatcher
            .loop
            .submit(
                () -> {
                  call.beginAttempt(
                      dispatcher.openConnection(new Endpoint(dispatcher, server.getEndpoint())), 1);
                  dispatcher.close();
                  return List.of(
                      isExpiredAfter(call, /* pingTimeoutCount= */ 0, /* seconds= */ 20),
                      isExpiredAfter(call, /* pingTimeoutCount= */ 5, /* seconds= */ 20),
                      isExpiredAfter(call, /* pingTimeoutCount= */ 0, /* seconds= */ 33),
                      isExpiredAfter(call, /* pingTimeoutCount= */ 1, /* seconds= */ 61));
                })
            .get();

    // The last is within the grace period of 64 s, but after the call's timeout.
    assertThat(expirations).containsExactly(true, false, true, true);
  }

  /** Adds {@code pingTimeoutCount} ping timeouts first. */
  private static boolean isExpiredAfter(RetryingCall call, int pingTimeoutCount, int seconds) {
    for (int index = 0; index < pingTimeoutCount; index++) {
      call.recordPingTimeout();
    }
    return call.isAttemptExpired(call.getSentNanos() + SECONDS.toNanos(seconds));
  }
}
