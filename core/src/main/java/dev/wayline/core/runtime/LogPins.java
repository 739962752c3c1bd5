package dev.wayline.core.runtime;

import dev.wayline.core.commitlog.CommitLog;
import dev.wayline.core.commitlog.CommitLog.Pin;
import dev.wayline.core.proto.LogPosition;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The log positions that a root object may name: that of the last proved CAS, and any later. */
final class LogPins {
  /** Oldest first. */
  private final List<Pin> pins = new ArrayList<>(0);

  boolean isEmpty() {
    return pins.isEmpty();
  }

  Pin addPin(CommitLog log, CommitLog.Member member) {
    pins.add(log.addPin(member));
    return pins.getLast();
  }

  /** Follows a successful CAS of a version with {@code stored}, or with no log if that is null. */
  void recordStored(@Nullable Pin stored) {
    while (!pins.isEmpty() && !pins.getFirst().equals(stored)) {
      pins.removeFirst().release();
    }
  }

  /**
   * Keeps the entries for the root's next load. Their logs close, since they could never shrink.
   */
  void abandon() {
    if (!pins.isEmpty()) {
      List<Pin> abandoned = List.copyOf(pins);
      pins.clear();
      abandoned.forEach(pin -> pin.getLog().close());
    }
  }

  List<LogPosition> listPositions() {
    return pins.stream().map(Pin::getPosition).toList();
  }
}
