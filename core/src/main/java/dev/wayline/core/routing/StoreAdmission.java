package dev.wayline.core.routing;

import dev.wayline.api.Limits;
import dev.wayline.api.v1.FailureCode;
import dev.wayline.core.admission.AdmissionClass;
import dev.wayline.core.admission.AdmissionQueue;
import dev.wayline.core.async.Priority;
import dev.wayline.core.objectstore.ObjectNames;
import dev.wayline.core.objectstore.Storage;
import dev.wayline.core.objectstore.StoreClient;
import dev.wayline.core.proto.Command;
import dev.wayline.core.runtime.Call;
import dev.wayline.core.runtime.RootHost;
import java.util.HashMap;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/**
 * Makes one loop's new work wait before it loads a root, while the store is congested. Work that
 * has started then gets the store's requests, and none is spent on a call that times out. It
 * refuses a large batch while the link to the store has a backlog, because a commit cannot give
 * way.
 */
final class StoreAdmission {
  private static final int MAX_SMALL_BATCH_BYTES = 64 << 10;

  private final Storage storage;
  private final RootHost host;
  private final Consumer<Call> starter;

  /** By congestion domain, so that a throttled prefix delays no other. */
  private final Map<Object, AdmissionQueue> queues = new HashMap<>();

  StoreAdmission(Storage storage, RootHost host, Consumer<Call> starter) {
    this.storage = storage;
    this.host = host;
    this.starter = starter;
  }

  void submitCall(Call call) {
    StoreClient store = storage.store();
    if (isLargeBatch(call.getCommand())
        && store.hasWriteBacklog(ObjectNames.getRootName(call.getRootId()))) {
      call.sendFailure(FailureCode.OVERLOADED, "has a large batch, and the store's link is full");
      return;
    }
    if (call.getPriority() != Priority.NORMAL
        || (queues.isEmpty() && !store.hasCongestion())
        || host.hasRoot(call.getRootId())) {
      starter.accept(call);
      return;
    }
    queues.values().removeIf(AdmissionQueue::isEmpty);
    String name = ObjectNames.getRootName(call.getRootId());
    Object domain = store.getCongestionDomain(name);
    BooleanSupplier tryStart =
        () -> {
          if (!store.isCongested(name) || host.hasRoot(call.getRootId())) {
            starter.accept(call);
          } else if (domain.equals(store.getCongestionDomain(name))) {
            return false;
          } else {
            submitCall(call);
          }
          return true;
        };
    if (queues.containsKey(domain) || !tryStart.getAsBoolean()) {
      queueCall(domain, call, tryStart);
    }
  }

  private static boolean isLargeBatch(Command command) {
    return (command.hasEnqueue() || command.hasRelay())
        && command.getSerializedSize() > MAX_SMALL_BATCH_BYTES;
  }

  private void queueCall(Object domain, Call call, BooleanSupplier tryStart) {
    AdmissionQueue queue =
        queues.computeIfAbsent(domain, _ -> new AdmissionQueue(storage.loop(), storage.counters()));
    // The other half of the timeout is for the read and the write, which are queued too.
    int timeoutMillis =
        Math.min(call.getCommand().getTimeoutMs(), Limits.ATTEMPT_TIMEOUT_MILLIS) / 2
            - call.getMillisUntil(storage.loop().getMonotonicMillis());
    queue.addCall(
        AdmissionClass.ofCommand(call.getCommand()),
        tryStart,
        timeoutMillis,
        () -> call.sendFailure(FailureCode.OVERLOADED, "waited too long for the congested store"));
    queue.pollUntilEmpty();
  }
}
