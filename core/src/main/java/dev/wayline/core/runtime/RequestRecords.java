package dev.wayline.core.runtime;

import com.google.protobuf.ByteString;
import dev.wayline.api.Limits;
import dev.wayline.core.proto.Outcome;
import dev.wayline.core.proto.RecordLog;
import dev.wayline.core.proto.RequestKey;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The outcomes of a root's recent requests. They expire one generation at a time. */
final class RequestRecords {
  /** The deduplication window plus the longest attempt. */
  static final long RETENTION_MILLIS =
      Limits.DEDUPLICATION_WINDOW_MILLIS + Limits.MAX_WAIT_MILLIS + Limits.ATTEMPT_TIMEOUT_MILLIS;

  private final List<RecordGeneration> generations = new ArrayList<>();
  private final SpaceMap space;
  private long horizonMillis;

  RequestRecords(SpaceMap space) {
    this.space = space;
  }

  /** Returns the highest request time of any dropped record. */
  long getHorizonMillis() {
    return horizonMillis;
  }

  void raiseHorizon(long timeMillis) {
    horizonMillis = Math.max(horizonMillis, timeMillis);
  }

  void loadGeneration(RecordLog stored, ByteString content) {
    generations.add(new RecordGeneration(stored, content));
    stored.getPartsList().forEach(part -> space.addReference(part, null));
  }

  /** Returns the generations, oldest first. */
  List<RecordGeneration> getGenerations() {
    return generations;
  }

  @Nullable Outcome findOutcome(RequestKey request) {
    for (RecordGeneration generation : generations) {
      Outcome outcome = generation.findOutcome(request);
      if (outcome != null) {
        return outcome;
      }
    }
    return null;
  }

  void addRecord(RequestKey request, Outcome outcome, long clockMillis) {
    if (generations.isEmpty()) {
      generations.add(new RecordGeneration(clockMillis));
    } else if (generations.getLast().isFull(clockMillis)) {
      generations.getLast().trimToSize();
      generations.add(new RecordGeneration(clockMillis));
    }
    generations.getLast().addRecord(request, outcome, clockMillis);
  }

  boolean hasExpired(long clockMillis) {
    return !generations.isEmpty()
        && clockMillis - generations.getFirst().getLastClockMillis() > RETENTION_MILLIS;
  }

  void removeExpired(long clockMillis) {
    while (hasExpired(clockMillis)) {
      RecordGeneration expired = generations.removeFirst();
      raiseHorizon(expired.getMaxRequestTimeMillis());
      expired.parts.forEach(space::removeReference);
    }
  }
}
