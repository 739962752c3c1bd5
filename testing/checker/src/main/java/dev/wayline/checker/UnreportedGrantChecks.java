package dev.wayline.checker;

import static java.util.Comparator.comparingInt;
import static java.util.Comparator.comparingLong;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multimaps;
import com.google.common.collect.Multiset;
import dev.wayline.api.v1.Request.OperationCase;
import dev.wayline.checker.proto.Violation.Check;
import java.util.ArrayList;
import java.util.List;

/** Checks that only a request with an unknown outcome gets a grant that no reply contains. */
final class UnreportedGrantChecks {
  /** An attempt that was claimed after {@code startMicros}, and before {@code next}. */
  private record UnseenAttempt(
      RecordedMessage message, long startMicros, RecordedMessage.Receipt next) {}

  private UnreportedGrantChecks() {}

  /**
   * An owner that {@code GetLease} reports must be that of an acquisition that can have applied.
   */
  static void checkOwners(PipelineHistory history) {
    ListMultimap<String, RecordedRequest> acquisitionsByOwner =
        Multimaps.index(
            history.listAllRequests(OperationCase.ACQUIRE),
            acquisition -> acquisition.request.getAcquire().getOwner());
    for (RecordedRequest read : history.listRequests(OperationCase.GET_LEASE)) {
      String owner = read.response.getGetLease().getOwner();
      List<RecordedRequest> acquisitions = acquisitionsByOwner.get(owner);
      if (!owner.isEmpty()
          && !acquisitions.isEmpty()
          && acquisitions.stream().noneMatch(RecordedRequest::mayBeApplied)) {
        history.reportViolation(
            Check.UNEXPLAINED_EFFECT,
            "key %s: held by %s, whose acquisition was reported as not applied"
                .formatted(read.request.getGetLease().getKey(), owner));
      }
    }
  }

  /** Each gap in a message's attempts needs a concurrent dequeue whose reply was lost. */
  static void checkAttempts(PipelineHistory history) {
    Multiset<RecordedRequest> deliveryCounts = HashMultiset.create();
    List<UnseenAttempt> unseenAttempts = new ArrayList<>();
    for (RecordedMessage message : history.messagesByBodyId.values()) {
      long startMicros = message.origin.firstSendMicros;
      int previousAttempt = 0;
      for (RecordedMessage.Receipt receipt :
          message.receipts.stream()
              .sorted(comparingInt(each -> each.delivery().getAttempt()))
              .toList()) {
        if (receipt.delivery().getAttempt() > previousAttempt) {
          while (++previousAttempt < receipt.delivery().getAttempt()) {
            unseenAttempts.add(new UnseenAttempt(message, startMicros, receipt));
          }
          deliveryCounts.add(receipt.request());
          startMicros = receipt.request().firstSendMicros;
        }
      }
    }
    // Taking both sides in the order of their ends finds a complete matching if one exists.
    unseenAttempts.sort(comparingLong(attempt -> attempt.next.receiveMicros()));
    List<RecordedRequest> dequeues = history.listUnknownDequeues();
    for (UnseenAttempt attempt : unseenAttempts) {
      dequeues.stream()
          .filter(
              dequeue ->
                  dequeue.firstSendMicros <= attempt.next.receiveMicros()
                      && dequeue.confirmationMicros >= attempt.startMicros
                      && deliveryCounts.count(dequeue)
                          < dequeue.getMaxDeliveryCount(attempt.message.queue))
          .findFirst()
          .ifPresentOrElse(
              deliveryCounts::add,
              () ->
                  history.reportViolation(
                      Check.UNEXPLAINED_EFFECT,
                      "%s: no lost reply explains an attempt before attempt %d"
                          .formatted(attempt.message, attempt.next.delivery().getAttempt())));
    }
  }
}
