package dev.wayline.core.index;

import com.google.common.collect.Comparators;
import com.google.common.collect.Iterables;
import com.google.protobuf.ByteString;
import dev.wayline.api.v1.ListKeysRequest;
import dev.wayline.core.proto.NamePage;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;

/** Selects and merges the names of a listing's page, as pure functions. */
public final class ListingRules {
  private static final Comparator<ByteString> ORDER =
      ByteString.unsignedLexicographicalComparator();

  /** Covers the variation of a shard's share of a page. */
  private static final int EXTRA_NAMES_PER_SHARD = 16;

  private ListingRules() {}

  /** Returns how many names to request from each root for a page of {@code pageSize}. */
  public static int computeRootPageSize(int shardCount, int pageSize) {
    return Math.min(pageSize, 2 * pageSize / Math.max(1, shardCount) + EXTRA_NAMES_PER_SHARD);
  }

  /** Returns the lowest name that the page of {@code request} can have. */
  static ByteString getStart(ListKeysRequest request) {
    return Comparators.max(request.getPrefixBytes(), request.getPageTokenBytes(), ORDER);
  }

  /** Returns the page of {@code request} among unsorted {@code names}. */
  static NamePage selectNames(Collection<ByteString> names, ListKeysRequest request) {
    ByteString start = getStart(request);
    NavigableSet<ByteString> selected = new TreeSet<>(ORDER);
    for (ByteString name : names) {
      if (name.startsWith(request.getPrefixBytes()) && ORDER.compare(name, start) >= 0) {
        selected.add(name);
      }
    }
    return truncateNames(selected, ByteString.EMPTY, request.getPageSize()).build();
  }

  /** Merges pages with the same start, up to the first name that one of them has omitted. */
  public static NamePage mergePages(List<NamePage> pages, int pageSize) {
    NavigableSet<ByteString> names = new TreeSet<>(ORDER);
    pages.forEach(page -> names.addAll(page.getNamesList()));
    ByteString next =
        pages.stream()
            .map(NamePage::getNextName)
            .filter(name -> !name.isEmpty())
            .min(ORDER)
            .orElse(ByteString.EMPTY);
    return truncateNames(next.isEmpty() ? names : names.headSet(next), next, pageSize)
        .setIncomplete(pages.stream().anyMatch(NamePage::getIncomplete))
        .build();
  }

  private static NamePage.Builder truncateNames(
      Set<ByteString> names, ByteString next, int pageSize) {
    return NamePage.newBuilder()
        .addAllNames(Iterables.limit(names, pageSize))
        .setNextName(names.size() > pageSize ? Iterables.get(names, pageSize) : next);
  }
}
