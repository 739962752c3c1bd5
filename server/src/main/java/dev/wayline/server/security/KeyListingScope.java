package dev.wayline.server.security;

import com.google.protobuf.ByteString;
import dev.wayline.api.v1.ListKeysRequest;
import dev.wayline.api.v1.ListKeysResponse;
import dev.wayline.api.v1.Request;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * Confines a key listing to a caller's prefixes, one after another. Filtering the pages instead
 * would scan other callers' keys, and a page token would reveal their names.
 */
public final class KeyListingScope {
  private static final Comparator<String> UTF8_ORDER =
      Comparator.comparing(
          ByteString::copyFromUtf8, ByteString.unsignedLexicographicalComparator());

  private KeyListingScope() {}

  /**
   * Gives a key listing the caller's prefix in which its page starts. Other requests stay as is.
   */
  public static Request narrowRequest(Principal caller, Request request) throws RefusedException {
    if (!request.hasListKeys()) {
      return request;
    }
    ListKeysRequest listing = request.getListKeys();
    List<String> prefixes = listRemainingPrefixes(caller, listing);
    if (prefixes.isEmpty()) {
      throw Authorization.createDenial(caller, Rights.READ, "key", listing.getPrefix());
    }
    return request.toBuilder()
        .setListKeys(listing.toBuilder().setPrefix(prefixes.getFirst()))
        .build();
  }

  /** Lets the last {@code page} of one of the caller's prefixes continue with the next prefix. */
  public static ListKeysResponse continueListing(
      Principal caller, ListKeysRequest request, ListKeysResponse page) {
    List<String> prefixes = listRemainingPrefixes(caller, request);
    return page.getNextPageToken().isEmpty() && prefixes.size() > 1
        ? page.toBuilder().setNextPageToken(prefixes.get(1)).build()
        : page;
  }

  /** Returns disjoint prefixes in order. The last remains even if the page token is beyond it. */
  private static List<String> listRemainingPrefixes(Principal caller, ListKeysRequest request) {
    if (caller.coversKey(request.getPrefix())) {
      return List.of(request.getPrefix());
    }
    List<String> prefixes = new ArrayList<>();
    for (String prefix : caller.keyPrefixes().stream().sorted(UTF8_ORDER).toList()) {
      if (prefix.startsWith(request.getPrefix())
          && (prefixes.isEmpty() || !prefix.startsWith(prefixes.getLast()))) {
        prefixes.add(prefix);
      }
    }
    String start = request.getPageToken();
    while (prefixes.size() > 1
        && !start.startsWith(prefixes.getFirst())
        && UTF8_ORDER.compare(prefixes.getFirst(), start) < 0) {
      prefixes.removeFirst();
    }
    return prefixes;
  }
}
