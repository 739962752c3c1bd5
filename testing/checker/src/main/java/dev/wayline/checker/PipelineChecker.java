package dev.wayline.checker;

import static java.util.Objects.requireNonNull;

import dev.wayline.api.v1.Delivery;
import dev.wayline.api.v1.DequeueResponse;
import dev.wayline.api.v1.Request;
import dev.wayline.api.v1.Response;
import dev.wayline.checker.proto.Report;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Checks groups, unique IDs, {@code ordered_by_key}, {@code max_in_flight} and unreported grants.
 * These promises relate many messages, so unlike the {@link HistoryChecker} it keeps a whole
 * history, of one thread.
 */
public final class PipelineChecker {
  private final Map<String, RecordedRequest> requestsByName = new LinkedHashMap<>();
  private final List<RecordedMessage.Receipt> receipts = new ArrayList<>();

  /**
   * Records an attempt that has ended.
   *
   * @param requestName equal for all attempts of one request
   * @param deliveries those of the request's receipts
   */
  public void recordAttempt(
      String requestName,
      Request request,
      List<Delivery> deliveries,
      long sendMicros,
      long receiveMicros,
      Response response) {
    RecordedRequest recorded =
        requestsByName.computeIfAbsent(requestName, _ -> new RecordedRequest(request, deliveries));
    recorded.addAttempt(sendMicros, receiveMicros, response);
    for (DequeueResponse dequeued :
        List.of(
            response.getDequeue(), response.getAck().getNext(), response.getComplete().getNext())) {
      for (Delivery delivery : dequeued.getMessagesList()) {
        long validUntilMicros = sendMicros + CallEvents.toValidityMicros(delivery.getValidForMs());
        receipts.add(
            new RecordedMessage.Receipt(recorded, delivery, receiveMicros, validUntilMicros));
      }
    }
  }

  /** Notes that the client has cancelled a recorded attempt of {@code requestName}. */
  public void recordCancellation(String requestName) {
    requireNonNull(requestsByName.get(requestName)).isCancelled = true;
  }

  /** Checks the history, once every attempt has ended and every queue is empty. */
  public Report checkDrainedHistory() {
    PipelineHistory history = new PipelineHistory(requestsByName.values(), receipts);
    GroupChecks.checkGroups(history);
    UniqueIdChecks.checkUniqueIds(history);
    QueueSettingChecks.checkQueues(history);
    new OperatorChecks(history).runChecks();
    UnreportedGrantChecks.checkOwners(history);
    UnreportedGrantChecks.checkAttempts(history);
    EmptyDequeueChecks.checkDequeues(history);
    return Report.newBuilder()
        .setViolationCount(history.violations.size())
        .addAllViolations(history.violations)
        .build();
  }
}
