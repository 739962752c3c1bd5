package dev.wayline.core.node;

import com.google.common.base.Ascii;
import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Message;
import com.google.protobuf.TextFormat;
import dev.wayline.core.objectstore.CorruptObjectException;
import dev.wayline.core.objectstore.Envelope;
import dev.wayline.core.objectstore.ObjectNames;
import dev.wayline.core.objectstore.RootId;
import dev.wayline.core.proto.Blob;
import dev.wayline.core.proto.ClockReadings;
import dev.wayline.core.proto.Entry;
import dev.wayline.core.proto.Format;
import dev.wayline.core.proto.Members;
import dev.wayline.core.proto.Payload;
import dev.wayline.core.proto.RootVersion;
import dev.wayline.core.proto.Segment;
import dev.wayline.core.runtime.EntryId;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Reads stored objects outside a server, for operators and audits. */
public final class ObjectInspector {
  private static final int MAX_LINE_LENGTH = 200;

  private ObjectInspector() {}

  /**
   * Returns any stored object as text.
   *
   * @throws IllegalArgumentException if it is damaged, or has a newer format
   */
  public static String describeObject(ByteString body) {
    try {
      Envelope envelope = Envelope.decodeObject(body);
      Message message =
          switch (envelope.kind()) {
            case FORMAT -> Format.parseFrom(envelope.message());
            case MEMBERS -> Members.parseFrom(envelope.message());
            case CLOCKS -> ClockReadings.parseFrom(envelope.message());
            case ROOT -> RootVersion.parseFrom(envelope.message());
            case SEGMENT, ITEM, CHUNK -> Segment.parseFrom(envelope.message());
          };
      String header =
          "kind: %s\nformat_version: %d\npayload_bytes: %d\n"
              .formatted(envelope.kind(), envelope.formatVersion(), envelope.payloads().size());
      return TextFormat.printer()
          .escapingNonAscii(false)
          .printToString(message)
          .lines()
          .map(line -> Ascii.truncate(line, MAX_LINE_LENGTH, "...") + "\n")
          .collect(Collectors.joining("", header, ""));
    } catch (CorruptObjectException | InvalidProtocolBufferException e) {
      throw new IllegalArgumentException("The object cannot be read: " + e.getMessage(), e);
    }
  }

  /**
   * Returns the names of the immutable objects that a root references.
   *
   * @param readObject returns the body of an object by its name, or null if it does not exist
   * @return nothing when {@code name} is not the name of a root
   */
  public static Set<String> listReferences(
      String name, ByteString body, Function<String, @Nullable ByteString> readObject)
      throws CorruptObjectException {
    RootId root = ObjectNames.parseRootName(name);
    if (root == null) {
      return Set.of();
    }
    RootVersion version = Envelope.decodeObject(body, Envelope.Kind.ROOT, RootVersion.parser());
    Map<EntryId, Entry> entries = new HashMap<>();
    for (Payload location : version.getSegmentsList()) {
      ByteString segment = readObject.apply(ObjectNames.getDataName(root, location.getObject()));
      if (segment != null) {
        Envelope.decodeObject(segment, Envelope.Kind.SEGMENT, Segment.parser())
            .getEntriesList()
            .forEach(entry -> entries.put(EntryId.of(entry), entry));
      }
    }
    version.getEntriesList().forEach(entry -> entries.put(EntryId.of(entry), entry));

    Set<String> names = new TreeSet<>();
    List<Payload> payloads = new ArrayList<>(version.getSegmentsList());
    version.getRecordLogsList().forEach(log -> payloads.addAll(log.getPartsList()));
    for (Entry entry : entries.values()) {
      payloads.add(entry.getPayload());
      Blob blob = entry.getKey().getValue().getBlob();
      for (int index = 0; index < blob.getChunkCrc32CCount(); index++) {
        names.add(ObjectNames.getChunkName(root, entry.getKey().getName(), blob, index));
      }
    }
    payloads.stream()
        .filter(Payload::hasObject)
        .forEach(payload -> names.add(ObjectNames.getDataName(root, payload.getObject())));
    return names;
  }
}
