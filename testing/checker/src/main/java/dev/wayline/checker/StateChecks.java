package dev.wayline.checker;

import static dev.wayline.checker.Events.getFirstSendMicros;
import static dev.wayline.checker.Events.getReceiveMicros;

import dev.wayline.checker.proto.Event;
import dev.wayline.checker.proto.Event.Kind;
import dev.wayline.checker.proto.Violation.Check;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;

/** Checks the versions of one key's state, and what reads return. */
final class StateChecks {
  private final History history;
  private final LeaseChecks leases;
  private final RunningMaximum confirmedVersions;
  private final NavigableMap<Long, Origin> originsByVersion = new TreeMap<>();
  private final Map<Long, Event> firstReadsByVersion = new HashMap<>();
  private final List<Event> unknownWrites = new ArrayList<>();

  /** {@code proof} shows which version {@code write} created: its own response, or a read. */
  private record Origin(Event write, Event proof) {}

  StateChecks(History history, LeaseChecks leases) {
    this.leases = leases;
    this.history = history;
    this.confirmedVersions = new RunningMaximum(history, Event::getVersion);
  }

  void checkDueEvents() {
    for (Event event : history.getEvents()) {
      if (event.getKind() == Kind.WRITE || event.getKind() == Kind.DELETE) {
        checkWrite(event);
      }
    }
    for (Event event : history.getEvents()) {
      if (event.getKind() == Kind.READ && !history.isPending(event)) {
        checkRead(event);
      }
    }
    checkWriteOrder();
    for (Event event : history.getEvents()) {
      if ((event.getIsUnordered() || event.getIsUnorderedCreate()) && history.isDue(event)) {
        checkUnorderedRefusal(event);
      }
    }
    originsByVersion.values().forEach(this::checkUnorderedCreate);
  }

  /**
   * The key's newest write must be able to be one of the same lease. For a create, it must be a
   * delete, because a key with a state gets VERSION_MISMATCH.
   */
  private void checkUnorderedRefusal(Event refusal) {
    long startMicros = getFirstSendMicros(refusal);
    if (!refusal.getIsInvalid()
        || refusal.getOutcome() != Event.Outcome.REFUSED
        // A retry can replay a refusal whose cause has been dropped.
        || (refusal.getRetryDelayMicros() > 0 && !history.isCompleteAt(startMicros))) {
      return;
    }
    Event confirmed = confirmedVersions.getEventBefore(startMicros);
    boolean hasCause =
        listWritesFrom(confirmed.getVersion()).stream()
            .anyMatch(
                write ->
                    write.getToken() == refusal.getToken()
                        && !write.getEndsLease()
                        && mayPrecede(write, refusal)
                        && (refusal.getIsUnordered() || write.getKind() == Kind.DELETE));
    if (!hasCause) {
      history.reportViolation(
          Check.UNEXPLAINED_REFUSAL, "no write of its lease explains a refusal", refusal);
    }
  }

  /** If a lease began with a state, its create follows a delete, even one that is unconfirmed. */
  private void checkUnorderedCreate(Origin origin) {
    if (!origin.write().getIsUnorderedCreate()) {
      return;
    }
    for (Event read : history.getEvents()) {
      if (read.getKind() == Kind.READ
          && read.getToken() == origin.write().getToken()
          && read.getVersion() > 0
          && read.getVersion() < origin.proof().getVersion()
          && history.isDue(
              getReceiveMicros(read) > getReceiveMicros(origin.proof()) ? read : origin.proof())) {
        history.reportViolation(
            Check.VERSION_ORDER, "a create followed a state of its lease", read, origin.write());
        return;
      }
    }
  }

  private void checkWrite(Event write) {
    if (Events.isUnknown(write)) {
      unknownWrites.add(write);
    }
    if (!Events.isApplied(write)) {
      return;
    }
    Origin other = originsByVersion.putIfAbsent(write.getVersion(), new Origin(write, write));
    if (!history.isDue(write)) {
      return;
    }
    Event confirmed = confirmedVersions.getEventBefore(getFirstSendMicros(write));
    if (other != null) {
      history.reportViolation(
          Check.VERSION_ORDER, "two writes have one version", other.write(), write);
    } else if (write.getVersion() <= confirmed.getVersion()) {
      history.reportViolation(
          Check.VERSION_ORDER, "a write did not raise the version", confirmed, write);
    }
  }

  private void checkRead(Event read) {
    Event earlierRead = firstReadsByVersion.putIfAbsent(read.getVersion(), read);
    if (!history.isDue(read)) {
      return;
    }
    Event confirmed = confirmedVersions.getEventBefore(read.getSendMicros());
    if (read.getVersion() < confirmed.getVersion()
        && (read.getVersion() > 0
            || !(mayBeDeleted(confirmed.getVersion(), read)
                || mayHaveExpired(confirmed.getVersion(), read)))) {
      history.reportViolation(Check.STALE_READ, "a read missed a version", confirmed, read);
    } else if (read.getVersion() > 0) {
      Origin origin = originsByVersion.get(read.getVersion());
      Event known = origin == null ? earlierRead : origin.write();
      if (known == null) {
        attributeToUnknownWrite(read);
      } else if (known.getDigest() != read.getDigest()) {
        history.reportViolation(Check.WRONG_CONTENT, "one version has two values", known, read);
      }
      checkGrantedState(read);
    }
  }

  /** A new holder must see every write of earlier holders, whenever that was confirmed. */
  private void checkGrantedState(Event read) {
    Map.Entry<Long, Origin> next = originsByVersion.higherEntry(read.getVersion());
    if (next != null && next.getValue().write().getToken() < read.getToken()) {
      history.reportViolation(
          Check.STALE_READ, "a grant missed an older token's write", next.getValue().write(), read);
    }
    // A complete is the last write under its token, so only a later holder can replace it.
    Origin origin = originsByVersion.get(read.getVersion());
    for (Event write : unknownWrites) {
      if (origin != null
          && write.getDigest() != read.getDigest()
          && origin.write().getToken() <= write.getToken()
          && write.getToken() < read.getToken()) {
        history.reportCompletionEvidence(write, false, "the checkpoint was not published");
      }
    }
  }

  private boolean mayBeDeleted(long minimumVersion, Event read) {
    return listWritesFrom(minimumVersion).stream()
        .anyMatch(write -> write.getKind() == Kind.DELETE && mayPrecede(write, read));
  }

  /** Returns the writes that can have created {@code minimumVersion} or a higher version. */
  private List<Event> listWritesFrom(long minimumVersion) {
    List<Event> writes = new ArrayList<>(unknownWrites);
    originsByVersion.tailMap(minimumVersion).values().forEach(origin -> writes.add(origin.write()));
    return writes;
  }

  /**
   * Returns whether the key can have expired after each lease that wrote or saw {@code version},
   * and before the enqueue of the task with which {@code read} was delivered.
   */
  private boolean mayHaveExpired(long version, Event read) {
    long taskMicros = read.getTaskConfirmedMicros();
    long latestMicros = taskMicros == 0 ? getReceiveMicros(read) : taskMicros;
    return read.getRetentionMicros() > 0
        && (taskMicros == 0 || !wasReadAfter(version, taskMicros))
        && history.getEvents().stream()
            .filter(
                event ->
                    Events.isApplied(event)
                        && event.getToken() > 0
                        && event.getVersion() == version)
            .allMatch(use -> leases.mayHaveExpiredBy(use, read, latestMicros));
  }

  private boolean wasReadAfter(long version, long timeMicros) {
    return history.getEvents().stream()
        .anyMatch(
            event ->
                event.getKind() == Kind.READ
                    && event.getVersion() == version
                    && event.getSendMicros() > timeMicros);
  }

  private void attributeToUnknownWrite(Event read) {
    List<Event> candidates =
        unknownWrites.stream()
            .filter(write -> write.getDigest() == read.getDigest() && mayPrecede(write, read))
            .toList();
    if (candidates.isEmpty()) {
      history.reportViolation(
          Check.UNEXPLAINED_EFFECT, "no write that may have applied explains this version", read);
    } else if (candidates.size() == 1) {
      Event write = candidates.getFirst();
      originsByVersion.put(read.getVersion(), new Origin(write, read));
      history.reportCompletionEvidence(write, true, "the checkpoint was read");
      checkDeadline(write, read);
    }
  }

  /** A request that was sent after the deadline of {@code write} cannot precede that write. */
  private void checkDeadline(Event write, Event read) {
    for (Event event : history.getEvents()) {
      if (event.getVersion() > 0
          && event.getVersion() < read.getVersion()
          && getFirstSendMicros(event) > Events.getLatestEffectMicros(write)) {
        history.reportViolation(
            Check.APPLIED_AFTER_DEADLINE,
            "a write replaced a version that was the newest after its deadline",
            write,
            event,
            read);
        return;
      }
    }
  }

  private void checkWriteOrder() {
    Map<Long, Origin> originsByRequest = new HashMap<>();
    Origin previous = null;
    for (Origin origin : originsByVersion.values()) {
      Origin repeated = originsByRequest.put(origin.write().getRequestNumber(), origin);
      if (repeated != null) {
        history.reportViolation(
            Check.APPLIED_TWICE, "one write has two versions", repeated.proof(), origin.proof());
      } else if (previous != null
          && !mayFollow(origin.write(), previous.write())
          && (history.isDue(previous.proof()) || history.isDue(origin.proof()))) {
        history.reportViolation(
            Check.VERSION_ORDER,
            "version %d follows version %d against the order of their tokens or sequences"
                .formatted(origin.proof().getVersion(), previous.proof().getVersion()),
            previous.write(),
            origin.write());
      }
      previous = origin;
    }
  }

  /** Adds what later passes need: the versions that a read may still return. */
  void retainEvents(long cutoffMicros, Set<Event> kept) {
    Event newest = confirmedVersions.getEventBefore(cutoffMicros);
    long minimumToken = 0;
    if (newest.getVersion() > 0) {
      kept.add(newest);
      minimumToken = newest.getToken();
    }
    for (Origin origin : originsByVersion.tailMap(newest.getVersion()).values()) {
      kept.add(origin.proof());
    }
    for (Event write : unknownWrites) {
      if (write.getToken() >= minimumToken) {
        kept.add(write);
      }
    }
  }

  private static boolean mayPrecede(Event write, Event read) {
    return getFirstSendMicros(write) <= getReceiveMicros(read);
  }

  private static boolean mayFollow(Event write, Event previous) {
    if (write.getToken() != previous.getToken()) {
      return write.getToken() > previous.getToken();
    }
    return !previous.getEndsLease()
        && !write.getIsUnordered()
        && !write.getIsUnorderedCreate()
        && (write.getSequence() == 0 || write.getSequence() > previous.getSequence());
  }
}
