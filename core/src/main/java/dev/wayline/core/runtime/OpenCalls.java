package dev.wayline.core.runtime;

import com.google.common.collect.Comparators;
import dev.wayline.api.v1.FailureCode;
import dev.wayline.core.async.Priority;
import java.util.Collection;
import java.util.List;

/** The calls of one root that have no confirmed reply, in order of arrival. They outlive a load. */
final class OpenCalls {
  /** A hash set would cost each call an identity hash and two lookups. */
  private final ListNode<Call> head = new ListNode<>(null);

  /** The data that calls have added since the last commit began. */
  private long uncommittedBytes;

  void addCall(Call call, int byteCount) {
    reopenCall(call);
    uncommittedBytes += byteCount;
  }

  void reopenCall(Call call) {
    call.openNode.appendTo(head);
  }

  /** Forgets a call whose reply is confirmed, although it may need further reads. */
  void confirmCall(Call call) {
    call.openNode.unlink();
  }

  void removeCall(Call call) {
    call.openNode.unlink();
    if (isEmpty()) {
      uncommittedBytes = 0;
    }
  }

  boolean isEmpty() {
    return !head.isLinked();
  }

  List<Call> copyCalls() {
    return head.copyValues();
  }

  long getUncommittedBytes() {
    return uncommittedBytes;
  }

  void recordCommitStart() {
    uncommittedBytes = 0;
  }

  void failCalls(FailureCode code, String reason) {
    copyCalls().forEach(call -> call.sendFailure(code, reason));
  }

  static Priority getHighestPriority(Collection<Call> calls) {
    Priority highest = Priority.NORMAL;
    for (Call call : calls) {
      highest = Comparators.min(highest, call.getPriority());
    }
    return highest;
  }
}
