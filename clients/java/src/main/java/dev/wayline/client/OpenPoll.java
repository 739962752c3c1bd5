package dev.wayline.client;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * A dequeue that has been sent. Exactly one of its methods must be called. Its messages are not
 * renewed before that, so a stuck worker keeps none beyond its visibility timeout.
 */
record OpenPoll(
    WaylineClient client,
    RetryingCall call,
    CompletableFuture<Reply> reply,
    Function<Reply, List<ReceivedMessage>> receiveMessages) {
  /** Returns no messages after a failure, which the next dequeue meets again if it lasts. */
  List<ReceivedMessage> awaitMessages() throws InterruptedException {
    return client.awaitGrants(call, reply, receiveMessages).grants();
  }

  void abandonMessages() {
    client.abandonCall(call, reply.thenApply(receiveMessages));
  }
}
