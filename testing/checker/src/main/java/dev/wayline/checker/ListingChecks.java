package dev.wayline.checker;

import dev.wayline.checker.proto.Event;
import dev.wayline.checker.proto.Event.Kind;
import dev.wayline.checker.proto.Violation.Check;
import java.util.List;

/** Checks what listings say about one key: that it exists, and which versions it has. */
record ListingChecks(History history, LeaseChecks leases) {
  void checkDueEvents() {
    for (Event event : history.getEvents()) {
      if (Events.isStateRead(event) && event.getKind() != Kind.READ && history.isDue(event)) {
        history.getEvents().stream()
            .filter(Events::isApplied)
            .filter(other -> Events.getReceiveMicros(other) < event.getSendMicros())
            .forEach(earlier -> checkAgainst(earlier, event));
      }
    }
  }

  private void checkAgainst(Event earlier, Event event) {
    switch (event.getKind()) {
      case NOT_LISTED -> {
        if (isByHolder(earlier) && !leases.mayHaveExpired(earlier, event)) {
          history.reportViolation(Check.KEY_NOT_LISTED, "a listing lacks it", earlier, event);
        }
      }
      case NOT_MODIFIED -> {
        if (earlier.getVersion() > event.getNamedVersion()) {
          history.reportViolation(Check.STALE_READ, "a wait missed a version", earlier, event);
        }
      }
      case READ_VERSION -> {
        if (earlier.getVersion() == event.getNamedVersion()
            && earlier.getDigest() != event.getDigest()) {
          history.reportViolation(
              Check.WRONG_CONTENT, "one version has two values", earlier, event);
        }
      }
      default -> {
        if (earlier.getKind() == Kind.WRITE && isLost(earlier, event)) {
          history.reportViolation(
              Check.VERSION_LOST, "its history lacks a version", earlier, event);
        }
      }
    }
  }

  /** A history has no gap, and only an expiry makes it shorter than its policy allows. */
  private boolean isLost(Event write, Event listing) {
    List<Long> versions = listing.getListedVersionsList();
    return !versions.contains(write.getVersion())
        && (versions.stream().anyMatch(version -> version < write.getVersion())
            || (versions.size() < listing.getHistoryCount()
                && !leases.mayHaveExpired(write, listing)));
  }

  private static boolean isByHolder(Event event) {
    return switch (event.getKind()) {
      case GRANT, RENEW, RELEASE, WRITE, DELETE -> true;
      default -> false;
    };
  }
}
