package dev.wayline.checker;

import static dev.wayline.checker.Events.getFirstSendMicros;
import static dev.wayline.checker.Events.getReceiveMicros;
import static dev.wayline.checker.Events.getValidUntilMicros;

import dev.wayline.checker.proto.Event;
import dev.wayline.checker.proto.Event.Kind;
import dev.wayline.checker.proto.Violation.Check;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Checks exclusion and fencing, for the leases of a key or the deliveries of a message. */
final class LeaseChecks {
  private final History history;
  private final NavigableMap<Long, Lease> leasesByToken = new TreeMap<>();
  private final RunningMaximum tokens;

  /** The events that bound one token's lease. */
  private static final class Lease {
    @Nullable Event firstGrant;
    @Nullable Event longestValidity;
    // With any outcome: the holder stops relying on its lease when it sends a release.
    @Nullable Event firstRelease;
    @Nullable Event firstRevoke;
    @Nullable Event confirmedEnd;
    @Nullable Event firstFencing;

    void addEvent(Event event) {
      boolean isRevoke = event.getKind() == Kind.REVOKE;
      if (event.getKind() == Kind.GRANT && firstGrant == null) {
        firstGrant = event;
      }
      if (event.getValidityMicros() > 0
          && (longestValidity == null
              || getValidUntilMicros(event) > getValidUntilMicros(longestValidity))) {
        longestValidity = event;
      }
      if (event.getIsFenced()
          && event.getKind() == Kind.RENEW
          && firstFencing == null
          && firstGrant != null
          && getFirstSendMicros(event) >= getReceiveMicros(firstGrant)) {
        firstFencing = event;
      }
      if (event.getEndsLease() && getFirstSendMicros(event) < getStartMicros(firstRelease)) {
        firstRelease = event;
      }
      if (isRevoke
          && Events.mayBeApplied(event)
          && getFirstSendMicros(event) < getStartMicros(firstRevoke)) {
        firstRevoke = event;
      }
      if ((isRevoke || event.getEndsLease()) && Events.isApplied(event) && confirmedEnd == null) {
        confirmedEnd = event;
      }
    }

    /** Returns the time until which the holder may rely on the lease. */
    long getEndMicros() {
      return longestValidity == null
          ? Long.MIN_VALUE
          : Math.min(getValidUntilMicros(longestValidity), getStartMicros(firstRelease));
    }

    static long getStartMicros(@Nullable Event event) {
      return event == null ? Long.MAX_VALUE : getFirstSendMicros(event);
    }
  }

  LeaseChecks(History history) {
    this.history = history;
    this.tokens = new RunningMaximum(history, Event::getToken);
    history.getEvents().forEach(event -> getLease(event).addEvent(event));
  }

  /** Runs the checks. A purge may end any lease from {@code purgeMicros} on. */
  void checkDueEvents(long purgeMicros) {
    checkOverlaps();
    for (Event event : history.getEvents()) {
      if (!history.isDue(event)) {
        continue;
      }
      if (event.getIsFenced()) {
        checkFencing(event, purgeMicros);
      } else if (Events.isApplied(event)
          && !Events.isStateRead(event)
          && event.getKind() != Kind.LIST_MESSAGE
          && event.getKind() != Kind.ENQUEUE) {
        checkToken(event);
        checkResumption(event);
      }
    }
  }

  /** Returns whether the key can have expired between {@code use} and {@code absence}. */
  boolean mayHaveExpired(Event use, Event absence) {
    return mayHaveExpiredBy(use, absence, getReceiveMicros(absence));
  }

  boolean mayHaveExpiredBy(Event use, Event absence, long latestMicros) {
    long idleSinceMicros = Math.max(getFirstSendMicros(use), getLease(use).getEndMicros());
    return absence.getRetentionMicros() > 0
        && latestMicros - idleSinceMicros >= absence.getRetentionMicros();
  }

  private void checkOverlaps() {
    Lease latestEnding = new Lease();
    for (Lease lease : leasesByToken.values()) {
      Event grant = lease.firstGrant;
      Event validity = latestEnding.longestValidity;
      if (grant != null
          && validity != null
          && getReceiveMicros(grant) < latestEnding.getEndMicros()
          && history.isDue(
              getReceiveMicros(grant) > getReceiveMicros(validity) ? grant : validity)) {
        history.reportViolation(
            Check.OVERLAPPING_LEASES, "granted while an older lease was valid", validity, grant);
      }
      if (lease.getEndMicros() > latestEnding.getEndMicros()) {
        latestEnding = lease;
      }
    }
  }

  private void checkToken(Event event) {
    Lease lease = getLease(event);
    Event grant = lease.firstGrant;
    if (event.getKind() == Kind.GRANT
        && grant != null
        && grant.getRequestNumber() != event.getRequestNumber()) {
      history.reportViolation(Check.TOKEN_REUSED, "two requests got one token", grant, event);
    }
    // A replay describes the time of an earlier attempt, except for the validity that it reports.
    boolean isAboutThisAttempt =
        event.getValidityMicros() > 0 || event.getKind() == Kind.READ_LEASE;
    long startMicros = isAboutThisAttempt ? event.getSendMicros() : getFirstSendMicros(event);
    Event newest = tokens.getEventBefore(startMicros);
    Event end = lease.confirmedEnd;
    if (newest.getToken() > event.getToken()) {
      history.reportViolation(
          Check.STALE_TOKEN, "succeeded after a higher token was confirmed", newest, event);
    } else if (end != null
        && getReceiveMicros(end) < startMicros
        && event.getKind() != Kind.READ_LEASE
        && event.getKind() != Kind.REVOKE) {
      history.reportViolation(Check.STALE_TOKEN, "succeeded after its lease ended", end, event);
    }
  }

  /**
   * A renewal after a lapse resumes its holder, so it must prove that the lease never ended. {@link
   * #checkToken} covers the ends by another grant, a release and a revocation; this covers expiry.
   */
  private void checkResumption(Event event) {
    Event fencing = getLease(event).firstFencing;
    if (fencing != null
        && event.getValidityMicros() > 0
        && getReceiveMicros(fencing) < event.getSendMicros()) {
      history.reportViolation(
          Check.RESUMED_AFTER_FENCING, "valid again after a renewal was fenced", fencing, event);
    }
  }

  private void checkFencing(Event refusal, long purgeMicros) {
    Lease lease = getLease(refusal);
    Event validity = lease.longestValidity;
    long receiveMicros = getReceiveMicros(refusal);
    if (validity == null
        || lease.firstGrant == null
        || getFirstSendMicros(refusal) < getReceiveMicros(lease.firstGrant)
        || receiveMicros >= getValidUntilMicros(validity)
        || receiveMicros >= Math.min(purgeMicros, Lease.getStartMicros(lease.firstRevoke))) {
      return;
    }
    for (Event event : history.getEvents()) {
      if (event.getToken() == refusal.getToken()
          && mayHaveEndedLease(event)
          && Events.getLatestEffectMicros(event) >= validity.getSendMicros()
          && getFirstSendMicros(event) <= receiveMicros) {
        return;
      }
    }
    history.reportViolation(
        Check.FENCED_WHILE_VALID, "fenced while its lease was valid", validity, refusal);
  }

  /** Adds what later passes need: the bounds of the newest lease, and of those in {@code kept}. */
  void retainEvents(long cutoffMicros, Set<Event> kept) {
    Event newest = tokens.getEventBefore(cutoffMicros);
    long minimumToken = newest.getToken();
    for (Event event : kept) {
      if (event.getToken() > 0 && getReceiveMicros(event) >= cutoffMicros) {
        minimumToken = Math.min(minimumToken, event.getToken());
      }
    }
    for (Event event : history.getEvents()) {
      if (event.getToken() >= minimumToken && mayHaveEndedLease(event)) {
        kept.add(event);
      }
    }
    for (Lease lease : leasesByToken.tailMap(minimumToken, true).values()) {
      addIfPresent(lease.confirmedEnd, kept);
      addIfPresent(lease.firstRelease, kept);
      addIfPresent(lease.firstRevoke, kept);
      addIfPresent(lease.firstFencing, kept);
      boolean isReleased =
          lease.confirmedEnd != null
              && lease.confirmedEnd.getEndsLease()
              && getReceiveMicros(lease.confirmedEnd) < cutoffMicros;
      if (!isReleased) {
        addIfPresent(lease.firstGrant, kept);
        addIfPresent(lease.longestValidity, kept);
      }
    }
    if (newest.getToken() > 0 && getLease(newest).confirmedEnd == null) {
      kept.add(newest);
    }
  }

  private Lease getLease(Event event) {
    return leasesByToken.computeIfAbsent(event.getToken(), _ -> new Lease());
  }

  private static boolean mayHaveEndedLease(Event event) {
    return event.getEndsLease() && Events.mayBeApplied(event);
  }

  private static void addIfPresent(@Nullable Event event, Set<Event> events) {
    if (event != null) {
      events.add(event);
    }
  }
}
