package dev.wayline.core.migration.stored;

import com.google.protobuf.ByteString;
import dev.wayline.core.objectstore.Envelope;
import dev.wayline.core.proto.Entry;
import dev.wayline.core.proto.Payload;
import dev.wayline.core.proto.RootVersion;
import dev.wayline.core.proto.V1Segment;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;

/** Decodes the roots of release 0.1.0, which have entries instead of rows. */
public final class Format1Roots {
  private Format1Roots() {}

  public static boolean isFormat1(RootVersion version) {
    return version.getV1SegmentsCount() + version.getV1EntriesCount() > 0;
  }

  public static List<Payload> listSegments(RootVersion version) {
    return version.getV1SegmentsList();
  }

  /** Returns the newest version of each entry that has not been removed. */
  public static List<Entry> mergeEntries(
      RootVersion version, Function<Payload, ByteString> readSegment) {
    List<Entry> stored = new ArrayList<>();
    for (Payload segment : version.getV1SegmentsList()) {
      stored.addAll(
          Envelope.parseVerified(readSegment.apply(segment), V1Segment.parser()).getEntriesList());
    }
    stored.addAll(version.getV1EntriesList());
    Map<List<Number>, Entry> entries = new LinkedHashMap<>();
    for (Entry entry : stored) {
      entries.put(
          List.of(entry.getV1Kind(), entry.getV1High(), entry.getV1Low()),
          entry.toBuilder().clearV1Kind().clearV1High().clearV1Low().build());
    }
    return entries.values().stream()
        .filter(entry -> entry.getValueCase() != Entry.ValueCase.VALUE_NOT_SET)
        .toList();
  }
}
