package dev.wayline.simulation;

import dev.wayline.api.v1.FailureCode;
import dev.wayline.api.v1.NewMessage;
import dev.wayline.api.v1.Response;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;

/**
 * A {@link ModelProducer} behind a window that follows the servers' signals, as in the libraries.
 */
final class PacedProducer {
  private static final int INITIAL_LIMIT = 256;

  private final ModelProducer producer;
  private final int minLimit;
  private final Queue<List<NewMessage>> waitingCalls = new ArrayDeque<>();
  private double limit = INITIAL_LIMIT;
  private int openCount;

  PacedProducer(ModelClient client, String queue, int minLimit) {
    this.producer = new ModelProducer(client, queue, this::recordResponse);
    this.minLimit = minLimit;
  }

  void enqueueMessages(List<NewMessage> messages) {
    waitingCalls.add(messages);
    startCalls();
  }

  private void startCalls() {
    while (openCount < (int) limit && !waitingCalls.isEmpty()) {
      openCount++;
      producer.enqueueMessages(waitingCalls.remove(), this::endCall);
    }
  }

  private void endCall() {
    openCount--;
    startCalls();
    if (openCount == 0) {
      limit = INITIAL_LIMIT;
    }
  }

  private void recordResponse(Response response) {
    if (response.getEnqueue().getIsCongested()
        || response.getFailure().getCode() == FailureCode.OVERLOADED) {
      limit = Math.max(minLimit, Math.min(limit, openCount + 1) - 0.5);
    } else if (!waitingCalls.isEmpty() || limit < INITIAL_LIMIT) {
      limit += 0.5;
    }
  }
}
