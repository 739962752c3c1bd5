package dev.wayline.core.runtime;

import com.google.common.collect.Comparators;
import dev.wayline.api.v1.FailureCode;
import dev.wayline.core.async.Priority;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** The calls of one root that have no confirmed reply, in order of arrival. They outlive a load. */
final class OpenCalls {
  private final Set<Call> calls = new LinkedHashSet<>(4);

  /** The data that calls have added since the last commit began. */
  private long uncommittedBytes;

  void addCall(Call call, int byteCount) {
    calls.add(call);
    uncommittedBytes += byteCount;
  }

  void reopenCall(Call call) {
    calls.add(call);
  }

  /** Forgets a call whose reply is confirmed, although it may need further reads. */
  void confirmCall(Call call) {
    calls.remove(call);
  }

  void removeCall(Call call) {
    calls.remove(call);
    if (calls.isEmpty()) {
      uncommittedBytes = 0;
    }
  }

  boolean isEmpty() {
    return calls.isEmpty();
  }

  Collection<Call> getCalls() {
    return calls;
  }

  List<Call> copyCalls() {
    return List.copyOf(calls);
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
