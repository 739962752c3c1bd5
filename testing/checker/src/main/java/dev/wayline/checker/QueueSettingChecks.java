package dev.wayline.checker;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.collect.Multimaps;
import com.google.common.primitives.Longs;
import dev.wayline.api.v1.Delivery;
import dev.wayline.api.v1.PutStateRequest;
import dev.wayline.api.v1.QueueSettings;
import dev.wayline.api.v1.Request.OperationCase;
import dev.wayline.checker.proto.Violation.Check;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * Checks {@code ordered_by_key} and {@code max_in_flight} of one queue, while they certainly apply.
 */
final class QueueSettingChecks {
  private final PipelineHistory history;
  private final Collection<RecordedMessage> messages;

  /** A deletion counts as a configuration with the default settings. */
  private final List<RecordedRequest> configurations = new ArrayList<>();

  /** A time in which a consumer could rely on a delivery. */
  private record Interval(
      RecordedMessage message, RecordedMessage.Receipt receipt, long endMicros) {}

  private QueueSettingChecks(
      PipelineHistory history, String queue, Collection<RecordedMessage> messages) {
    this.history = history;
    this.messages = messages;
    for (RecordedRequest each :
        Iterables.concat(
            history.listRequests(OperationCase.CONFIGURE_QUEUE),
            history.listRequests(OperationCase.DELETE_QUEUE))) {
      if (each.request.getConfigureQueue().getQueue().equals(queue)
          || each.request.getDeleteQueue().getQueue().equals(queue)) {
        configurations.add(each);
      }
    }
  }

  static void checkQueues(PipelineHistory history) {
    Multimaps.index(history.messagesByBodyId.values(), message -> message.queue)
        .asMap()
        .forEach((queue, messages) -> new QueueSettingChecks(history, queue, messages).runChecks());
  }

  private void runChecks() {
    if (configurations.stream().anyMatch(each -> getSettings(each).getOrderedByKey())) {
      Multimaps.index(
              Iterables.filter(messages, task -> !task.fields.getKey().isEmpty() && task.isAdded()),
              task -> task.fields.getKey())
          .asMap()
          .values()
          .forEach(
              tasks -> tasks.forEach(first -> tasks.forEach(second -> checkOrder(first, second))));
    }
    if (configurations.stream().anyMatch(each -> getSettings(each).getMaxInFlight() != 0)) {
      checkInFlightLimit();
    }
  }

  private void checkOrder(RecordedMessage first, RecordedMessage second) {
    // A follow-up is enqueued at some time after its completion.
    boolean isEarlier =
        first.origin.equals(second.origin)
            ? first.index < second.index
            : first.origin.request.hasEnqueue() && first.origin.precedes(second.origin);
    if (!isEarlier || second.receipts.isEmpty()) {
      return;
    }
    RecordedMessage.Receipt receipt = second.receipts.getFirst();
    boolean isUnfinished =
        (first.fields.getGroup().isEmpty()
                && Math.min(first.firstAckMicros, history.getRemovalMicros(first))
                    > receipt.receiveMicros())
            || first.receipts.stream()
                .anyMatch(other -> other.delivery().getToken() > receipt.delivery().getToken());
    if (isUnfinished
        && listPossibleSettings(first.origin.firstSendMicros, receipt.receiveMicros())
            .allMatch(QueueSettings::getOrderedByKey)) {
      history.reportViolation(Check.KEY_ORDER, second + " overtook " + first);
    }
  }

  private void checkInFlightLimit() {
    Collection<Interval> intervals = listIntervals();
    for (Interval interval : intervals) {
      long micros = interval.receipt.receiveMicros();
      List<Interval> valid =
          intervals.stream()
              .filter(other -> other.receipt.receiveMicros() <= micros && micros < other.endMicros)
              .toList();
      // Any of them can have been claimed last, but none before it was requested.
      long lastRequestMicros =
          valid.stream()
              .mapToLong(other -> other.receipt.request().firstSendMicros)
              .max()
              .orElse(micros);
      if (listPossibleSettings(lastRequestMicros, micros)
          .allMatch(
              settings ->
                  settings.getMaxInFlight() != 0 && settings.getMaxInFlight() < valid.size())) {
        history.reportViolation(
            Check.TOO_MANY_IN_FLIGHT,
            "in flight together: " + Lists.transform(valid, Interval::message));
      }
    }
  }

  private Collection<Interval> listIntervals() {
    Map<String, Long> endMicrosByLease = new HashMap<>();
    for (OperationCase operation :
        List.of(OperationCase.ACK, OperationCase.NACK, OperationCase.COMPLETE)) {
      for (RecordedRequest end : history.listRequests(operation)) {
        end.deliveries.forEach(
            delivery ->
                endMicrosByLease.merge(getLeaseName(delivery), end.firstSendMicros, Math::min));
      }
    }
    for (RecordedRequest write : history.listRequests(OperationCase.PUT_STATE)) {
      PutStateRequest put = write.request.getPutState();
      if (put.getRelease()) {
        endMicrosByLease.merge(
            put.getToken() + "/" + put.getKey(), write.firstSendMicros, Math::min);
      }
    }
    Map<String, Interval> intervalsByLease = new LinkedHashMap<>();
    for (RecordedMessage message : messages) {
      for (RecordedMessage.Receipt receipt : message.receipts) {
        String lease = getLeaseName(receipt.delivery());
        long endMicros =
            Longs.min(
                receipt.validUntilMicros(),
                history.getRemovalMicros(message),
                endMicrosByLease.getOrDefault(lease, RecordedRequest.NEVER));
        intervalsByLease.putIfAbsent(lease, new Interval(message, receipt, endMicros));
      }
    }
    return intervalsByLease.values();
  }

  /** Returns every setting that the queue can have had at some time in the given period. */
  private Stream<QueueSettings> listPossibleSettings(long startMicros, long endMicros) {
    List<RecordedRequest> earlier =
        configurations.stream().filter(each -> each.confirmationMicros < startMicros).toList();
    return earlier.isEmpty()
        ? Stream.of(QueueSettings.getDefaultInstance())
        : configurations.stream()
            .filter(
                each ->
                    each.firstSendMicros <= endMicros && earlier.stream().noneMatch(each::precedes))
            .map(QueueSettingChecks::getSettings);
  }

  private static QueueSettings getSettings(RecordedRequest configuration) {
    return configuration.request.getConfigureQueue().getSettings();
  }

  private static String getLeaseName(Delivery delivery) {
    return delivery.getKey().isEmpty()
        ? delivery.getReceipt()
        : delivery.getToken() + "/" + delivery.getKey();
  }
}
