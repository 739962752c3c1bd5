package dev.wayline.server.security;

import com.google.protobuf.ByteString;
import dev.wayline.api.v1.ListGroupsRequest;
import dev.wayline.api.v1.ListKeysRequest;
import dev.wayline.api.v1.Request;
import dev.wayline.api.v1.Response;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;

/**
 * Confines a listing of keys or groups to a caller's prefixes, one after another. Filtering the
 * pages instead would scan other callers' names, and a page token would reveal them.
 */
public final class ListingScope {
  private static final Comparator<String> UTF8_ORDER =
      Comparator.comparing(
          ByteString::copyFromUtf8, ByteString.unsignedLexicographicalComparator());

  private ListingScope() {}

  /** Gives a listing the caller's prefix in which its page starts. Other requests stay as is. */
  public static Request narrowRequest(Principal caller, Request request) throws RefusedException {
    if (!request.hasListKeys() && !request.hasListGroups()) {
      return request;
    }
    List<String> prefixes = listRemainingPrefixes(caller, request);
    if (prefixes.isEmpty()) {
      throw request.hasListKeys()
          ? Authorization.createDenial(
              caller, Rights.READ, "key", request.getListKeys().getPrefix())
          : Authorization.createDenial(
              caller, Rights.READ, "group", request.getListGroups().getPrefix());
    }
    Request.Builder narrowed = request.toBuilder();
    if (request.hasListKeys()) {
      narrowed.getListKeysBuilder().setPrefix(prefixes.getFirst());
    } else {
      narrowed.getListGroupsBuilder().setPrefix(prefixes.getFirst());
    }
    return narrowed.build();
  }

  /** Lets the last page of one of the caller's prefixes continue with the next prefix. */
  public static Response continueListing(Principal caller, Request request, Response response) {
    List<String> prefixes = listRemainingPrefixes(caller, request);
    Response.Builder continued = response.toBuilder();
    if (prefixes.size() > 1
        && response.hasListKeys()
        && response.getListKeys().getNextPageToken().isEmpty()) {
      continued.getListKeysBuilder().setNextPageToken(prefixes.get(1));
    } else if (prefixes.size() > 1
        && response.hasListGroups()
        && response.getListGroups().getNextPageToken().isEmpty()) {
      continued.getListGroupsBuilder().setNextPageToken(prefixes.get(1));
    }
    return continued.build();
  }

  /** Returns the first name from {@code start} on that the caller covers, or else "". */
  public static String skipForeignQueues(Principal caller, String start) {
    if (start.isEmpty() || caller.coversQueue(start)) {
      return start;
    }
    return caller.queuePrefixes().stream()
        .filter(prefix -> UTF8_ORDER.compare(prefix, start) > 0)
        .min(UTF8_ORDER)
        .orElse("");
  }

  private static List<String> listRemainingPrefixes(Principal caller, Request request) {
    ListKeysRequest keys = request.getListKeys();
    ListGroupsRequest groups = request.getListGroups();
    return request.hasListKeys()
        ? listRemainingPrefixes(caller.keyPrefixes(), keys.getPrefix(), keys.getPageToken())
        : listRemainingPrefixes(caller.queuePrefixes(), groups.getPrefix(), groups.getPageToken());
  }

  /** Returns disjoint prefixes in order. The last remains even if {@code start} is beyond it. */
  private static List<String> listRemainingPrefixes(
      Collection<String> allowedPrefixes, String requestedPrefix, String start) {
    if (allowedPrefixes.stream().anyMatch(requestedPrefix::startsWith)) {
      return List.of(requestedPrefix);
    }
    List<String> prefixes = new ArrayList<>();
    for (String prefix : allowedPrefixes.stream().sorted(UTF8_ORDER).toList()) {
      if (prefix.startsWith(requestedPrefix)
          && (prefixes.isEmpty() || !prefix.startsWith(prefixes.getLast()))) {
        prefixes.add(prefix);
      }
    }
    while (prefixes.size() > 1
        && !start.startsWith(prefixes.getFirst())
        && UTF8_ORDER.compare(prefixes.getFirst(), start) < 0) {
      prefixes.removeFirst();
    }
    return prefixes;
  }
}
