package dev.wayline.bench.load;

import dev.wayline.client.Call;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** Stops a group of logical clients, and ends their long polls early. */
final class StopSignal {
  private final Set<Call> openCalls = ConcurrentHashMap.newKeySet();
  private volatile boolean isRaised;

  boolean isRaised() {
    return isRaised;
  }

  void raiseSignal() {
    isRaised = true;
    openCalls.forEach(Call::cancel);
  }

  void addCall(Call call) {
    openCalls.add(call);
    if (isRaised) {
      call.cancel();
    }
  }

  void removeCall(Call call) {
    openCalls.remove(call);
  }
}
