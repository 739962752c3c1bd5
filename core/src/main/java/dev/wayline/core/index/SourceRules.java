package dev.wayline.core.index;

import com.google.common.collect.Comparators;
import com.google.common.collect.Iterables;
import dev.wayline.core.proto.NameSource;
import dev.wayline.core.proto.NameSources;
import java.util.Comparator;

/**
 * Registers and removes the sources of an index root, as pure functions. Either message can arrive
 * late, so each names the opening of the name log that it concerns.
 */
final class SourceRules {
  /** Bounds the commands of a listing. The keys of other partitions index their own names. */
  static final int MAX_SOURCE_COUNT = 64;

  private static final Comparator<NameSource> OPENING_ORDER =
      Comparator.<NameSource>comparingLong(source -> source.getOpening().getTerm())
          .thenComparingLong(source -> source.getOpening().getNumber());

  private SourceRules() {}

  static NameSources openSource(NameSources sources, NameSource opened) {
    int index = findIndex(sources, opened);
    if (index >= 0) {
      NameSource newest = Comparators.max(sources.getSources(index), opened, OPENING_ORDER);
      return sources.toBuilder().setSources(index, newest).build();
    }
    return sources.getSourcesCount() < MAX_SOURCE_COUNT
        ? sources.toBuilder().addSources(opened).build()
        : sources;
  }

  static NameSources closeSource(NameSources sources, NameSource closed) {
    int index = findIndex(sources, closed);
    return index >= 0 && OPENING_ORDER.compare(sources.getSources(index), closed) <= 0
        ? sources.toBuilder().removeSources(index).build()
        : sources;
  }

  static boolean isRegistered(NameSources sources, NameSource source) {
    return findIndex(sources, source) >= 0;
  }

  private static int findIndex(NameSources sources, NameSource source) {
    return Iterables.indexOf(
        sources.getSourcesList(), other -> other.getRoot().equals(source.getRoot()));
  }
}
