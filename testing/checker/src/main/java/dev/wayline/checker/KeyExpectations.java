package dev.wayline.checker;

import com.google.common.collect.Comparators;
import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import dev.wayline.api.Limits;
import dev.wayline.api.v1.FailureCode;
import dev.wayline.api.v1.GetStateRequest;
import dev.wayline.api.v1.KeyDescription;
import dev.wayline.api.v1.KeyPolicy;
import dev.wayline.api.v1.ListKeysRequest;
import dev.wayline.api.v1.ListKeysResponse;
import dev.wayline.api.v1.Request;
import dev.wayline.api.v1.Response;
import dev.wayline.api.v1.State;
import dev.wayline.api.v1.StateVersion;
import dev.wayline.checker.proto.Event;
import dev.wayline.checker.proto.Violation.Check;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;

/**
 * What a workload tells the checker about its keys, and the events that need it: those of listings,
 * of history and of expiry.
 *
 * @param keys a live view of the keys whose absence from a listing is checked
 * @param weakestPolicy for the keys with its prefix, the lowest {@code history_count} and the
 *     shortest {@code retention_ms} of the whole run. Other keys have no policy.
 */
public record KeyExpectations(Collection<String> keys, KeyPolicy weakestPolicy) {
  static final KeyExpectations NONE =
      new KeyExpectations(List.of(), KeyPolicy.getDefaultInstance());

  private static final Comparator<String> UTF8_ORDER =
      Comparator.comparing(
          ByteString::copyFromUtf8, ByteString.unsignedLexicographicalComparator());

  /** Adds the bounds of its key's policy to an observation. */
  Event addPolicy(Event event) {
    boolean hasPolicy = weakestPolicy.getRetentionMs() > 0 || weakestPolicy.getHistoryCount() > 0;
    if (!hasPolicy
        || !Events.isStateRead(event)
        || !event.getKey().startsWith(weakestPolicy.getPrefix())) {
      return event;
    }
    return event.toBuilder()
        .setRetentionMicros(
            (long) (1000 * weakestPolicy.getRetentionMs() * (1 - Limits.CLOCK_DRIFT_MARGIN)))
        .setHistoryCount(weakestPolicy.getHistoryCount())
        .build();
  }

  List<Event> listObservations(Event template, Request request, Response response) {
    if (response.hasListKeys()) {
      return observePage(template, request.getListKeys(), response.getListKeys());
    }
    if (response.hasListStateVersions()) {
      Event keyEvent = template.toBuilder().setKey(request.getListStateVersions().getKey()).build();
      return observeVersions(keyEvent, response.getListStateVersions().getVersionsList());
    }
    return request.hasGetState()
        ? observeRead(template, request.getGetState(), response)
        : List.of();
  }

  private List<Event> observePage(Event template, ListKeysRequest request, ListKeysResponse page) {
    List<String> names = Lists.transform(page.getKeysList(), KeyDescription::getKey);
    Predicate<String> isCovered =
        key ->
            key.startsWith(request.getPrefix())
                && UTF8_ORDER.compare(key, request.getPageToken()) >= 0
                && (page.getNextPageToken().isEmpty()
                    || UTF8_ORDER.compare(key, page.getNextPageToken()) < 0);
    if (!Comparators.isInStrictOrder(names, UTF8_ORDER) || !names.stream().allMatch(isCovered)) {
      return List.of(
          Events.createViolation(
              Check.MALFORMED_RESPONSE, "the keys " + names + " are not a page of " + request));
    }
    if (request.hasHeld() || page.getIncomplete()) {
      return List.of();
    }
    return keys.stream()
        .filter(isCovered.and(Predicate.not(Set.copyOf(names)::contains)))
        .map(key -> template.toBuilder().setKind(Event.Kind.NOT_LISTED).setKey(key).build())
        .toList();
  }

  private static List<Event> observeVersions(Event keyEvent, List<StateVersion> versions) {
    List<Event> events = new ArrayList<>();
    Event.Builder listing = keyEvent.toBuilder().setKind(Event.Kind.LIST_VERSIONS);
    for (StateVersion version : versions) {
      listing.addListedVersions(version.getVersion());
      events.add(createVersionRead(keyEvent, version.getVersion(), version.getSha256()));
    }
    events.add(listing.build());
    return events;
  }

  private static List<Event> observeRead(
      Event template, GetStateRequest request, Response response) {
    Event keyEvent = template.toBuilder().setKey(request.getKey()).build();
    if (response.getFailure().getCode() == FailureCode.NOT_MODIFIED) {
      // After version 0, it says that the key has no state.
      Event.Kind kind = request.getAfterVersion() == 0 ? Event.Kind.READ : Event.Kind.NOT_MODIFIED;
      return List.of(
          keyEvent.toBuilder().setKind(kind).setNamedVersion(request.getAfterVersion()).build());
    }
    if (!response.hasGetState()) {
      return List.of();
    }
    State state = response.getGetState();
    boolean isWrong =
        request.hasVersion()
            ? state.getVersion() != request.getVersion() || Digests.hasWrongData(state)
            : request.hasAfterVersion() && state.getVersion() <= request.getAfterVersion();
    if (isWrong) {
      String description =
          "version %d, or its data, does not fit %s".formatted(state.getVersion(), request);
      return List.of(Events.createViolation(Check.WRONG_CONTENT, description));
    }
    return request.hasVersion()
        ? List.of(createVersionRead(keyEvent, state.getVersion(), state.getSha256()))
        : List.of();
  }

  private static Event createVersionRead(Event keyEvent, long version, String sha256) {
    return keyEvent.toBuilder()
        .setKind(Event.Kind.READ_VERSION)
        .setNamedVersion(version)
        .setDigest(Digests.hashText(sha256))
        .build();
  }
}
