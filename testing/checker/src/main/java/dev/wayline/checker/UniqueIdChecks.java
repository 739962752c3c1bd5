package dev.wayline.checker;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import com.google.common.collect.Multimaps;
import com.google.common.collect.Sets;
import dev.wayline.api.Limits;
import dev.wayline.api.v1.EnqueueResponse;
import dev.wayline.api.v1.NewMessage;
import dev.wayline.api.v1.Request;
import dev.wayline.checker.proto.Violation.Check;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiPredicate;

/** Checks that a unique ID adds one message in its duration, and that replies name that message. */
final class UniqueIdChecks {
  private UniqueIdChecks() {}

  static void checkUniqueIds(PipelineHistory history) {
    Multimaps.index(
            Iterables.filter(
                history.messagesByBodyId.values(),
                message ->
                    !message.fields.getUniqueId().isEmpty() && message.origin.mayBeApplied()),
            message -> List.of(message.queue, message.fields.getUniqueId()))
        .asMap()
        .forEach((id, messages) -> checkId(history, "unique ID " + id + ": ", messages));
    for (RecordedRequest enqueue : history.listAllRequests(Request.OperationCase.ENQUEUE)) {
      if (enqueue.isInvalid
          && enqueue.request.getEnqueue().getMessagesList().stream()
              .noneMatch(message -> mayConflict(history, enqueue, message))) {
        history.reportViolation(
            Check.WRONG_DUPLICATE,
            "no ID of a refused enqueue is in another group: " + enqueue.request);
      }
    }
  }

  private static boolean mayConflict(
      PipelineHistory history, RecordedRequest enqueue, NewMessage message) {
    return !message.getUniqueId().isEmpty()
        && !message.getGroup().isEmpty()
        && history.messagesByBodyId.values().stream()
            .filter(other -> other.origin == enqueue || other.origin.mayBeApplied())
            .anyMatch(
                other ->
                    other.queue.equals(enqueue.request.getEnqueue().getQueue())
                        && other.fields.getUniqueId().equals(message.getUniqueId())
                        && !other.fields.getGroup().equals(message.getGroup()));
  }

  private static void checkId(
      PipelineHistory history, String subject, Collection<RecordedMessage> messages) {
    // For each message ID, a time by which its message had been added.
    Map<String, Long> addedMicrosById = new LinkedHashMap<>();
    Map<String, RecordedMessage> originalsById = new LinkedHashMap<>();
    for (RecordedMessage message : messages) {
      if (message.origin.isConfirmed()) {
        addedMicrosById.merge(
            message.origin.response.getEnqueue().getMessageIds(message.index),
            message.origin.confirmationMicros,
            Math::min);
      }
      for (RecordedMessage.Receipt receipt : message.receipts) {
        addedMicrosById.merge(
            receipt.delivery().getMessageId(), receipt.receiveMicros(), Math::min);
        originalsById.put(receipt.delivery().getMessageId(), message);
      }
    }
    BiPredicate<String, String> mayFollow =
        (laterId, earlierId) ->
            requireNonNull(addedMicrosById.get(laterId))
                >= getEarliestExpiryMicros(requireNonNull(originalsById.get(earlierId)));
    for (String first : originalsById.keySet()) {
      for (String second : originalsById.keySet()) {
        if (first.compareTo(second) < 0
            && !mayFollow.test(first, second)
            && !mayFollow.test(second, first)) {
          history.reportViolation(
              Check.DUPLICATE_ADDED, subject + "it added both " + first + " and " + second);
        }
      }
    }
    for (RecordedMessage message : messages) {
      if (message.origin.isConfirmed()) {
        checkReply(history, subject, message, originalsById);
      }
    }
    if (messages.stream().noneMatch(history::mayBeRemoved)) {
      Sets.difference(addedMicrosById.keySet(), originalsById.keySet())
          .forEach(
              id ->
                  history.reportViolation(
                      Check.MESSAGE_LOST, subject + "none of its messages was delivered as " + id));
    }
  }

  private static void checkReply(
      PipelineHistory history,
      String subject,
      RecordedMessage message,
      Map<String, RecordedMessage> originalsById) {
    EnqueueResponse reply = message.origin.response.getEnqueue();
    RecordedMessage original = originalsById.get(reply.getMessageIds(message.index));
    if (original == null) {
      return;
    }
    if (reply.getDuplicateIndexesList().contains(message.index) == (original == message)) {
      history.reportViolation(
          Check.WRONG_DUPLICATE, subject + "duplicate_indexes is wrong about " + message);
    }
    String group = message.fields.getGroup();
    if (history.hasLevel4(group) && !group.equals(original.fields.getGroup())) {
      history.reportViolation(
          Check.WRONG_DUPLICATE, subject + "group " + group + " does not wait for " + original);
    }
  }

  private static long getEarliestExpiryMicros(RecordedMessage original) {
    int durationMillis = original.fields.getUniqueForMs();
    return original.origin.firstSendMicros
        + CallEvents.toValidityMicros(
            durationMillis == 0 ? Limits.DEFAULT_UNIQUE_MILLIS : durationMillis);
  }
}
