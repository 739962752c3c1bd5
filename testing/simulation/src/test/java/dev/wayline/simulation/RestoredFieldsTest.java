package dev.wayline.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import com.google.common.io.Resources;
import com.google.protobuf.ByteString;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import dev.wayline.core.objectstore.CorruptObjectException;
import dev.wayline.core.objectstore.Envelope;
import dev.wayline.core.objectstore.ObjectNames;
import dev.wayline.core.objectstore.RootId;
import dev.wayline.core.port.Layout;
import dev.wayline.core.proto.Attributes;
import dev.wayline.core.proto.ClockReadings;
import dev.wayline.core.proto.Entry;
import dev.wayline.core.proto.FollowUps;
import dev.wayline.core.proto.Format;
import dev.wayline.core.proto.NewBatches;
import dev.wayline.core.proto.RootVersion;
import dev.wayline.core.proto.StoredTree;
import dev.wayline.core.table.RootCodec;
import dev.wayline.core.table.Row;
import dev.wayline.core.table.StoredRows;
import dev.wayline.core.table.TreeIterator;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Assertions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A restore keeps, converts or drops each stored field on purpose. */
final class RestoredFieldsTest {
  private static final String TABLE_NAME = "restored-fields.txt";

  /** The objects, the rows, and the messages that are stored as bytes in a row's payload. */
  private static final ImmutableList<Descriptor> STORED_TYPES =
      ImmutableList.of(
          Format.getDescriptor(),
          ClockReadings.getDescriptor(),
          RootVersion.getDescriptor(),
          Entry.getDescriptor(),
          FollowUps.getDescriptor(),
          NewBatches.getDescriptor(),
          Attributes.getDescriptor());

  private static final String INSTRUCTIONS =
      """
      Add each field to testing/simulation/src/test/resources/restored-fields.txt, after this check:
      - A field of Format is lost unless BucketRestore.runRestore copies it, and one of RootVersion
        unless NewRoot sets it. A new kind of row needs a case in LayoutConversion.
      - A field of a row is copied unchanged. List it as kept, unless it names a root, a shard, a
        task or a partition's location, or is a deadline on its root's clock. Then convert it in
        LayoutConversion, test that, and list it as converted.""";

  private enum Treatment {
    KEPT,
    CONVERTED,
    DROPPED
  }

  private final Map<String, Treatment> treatmentsByField = new HashMap<>();

  RestoredFieldsTest() throws IOException {
    for (String line : Resources.readLines(Resources.getResource(TABLE_NAME), UTF_8)) {
      if (!line.isEmpty() && !line.startsWith("#")) {
        List<String> words = Splitter.on(' ').splitToList(line);
        Treatment treatment = Treatment.valueOf(words.get(1).toUpperCase(Locale.ROOT));
        for (String field : words.subList(2, words.size())) {
          treatmentsByField.put(words.getFirst() + "." + field, treatment);
        }
      }
    }
  }

  @Test
  void tableHasExactlyTheStoredFields() {
    List<String> names = listStoredFields().stream().map(RestoredFieldsTest::getName).toList();

    assertThat(names.stream().filter(name -> !treatmentsByField.containsKey(name)))
        .as("Stored fields that a restore may lose or fail to convert. %s%n", INSTRUCTIONS)
        .isEmpty();
    assertThat(treatmentsByField.keySet().stream().filter(name -> !names.contains(name)))
        .as("Fields that are no longer stored; remove them from %s", TABLE_NAME)
        .isEmpty();
  }

  /** A second {@code TaskId} in a key's row was once copied with its old root. */
  @Test
  void keptFieldContainsOnlyKeptFields() {
    for (FieldDescriptor field : listStoredFields()) {
      if (isKept(field)) {
        assertThat(listInnerFields(field).stream().filter(inner -> !isKept(inner)))
            .as("The fields inside %s, which is listed as kept. %s%n", getName(field), INSTRUCTIONS)
            .isEmpty();
      }
    }
  }

  @Test
  void restoreKeepsTheKeptFieldsOfTheFormat() {
    StoppedBucket stopped = StoppedBucket.stopServers(new ScriptedCluster(Layout.OBJECTS));
    Format.Builder original = stopped.getFormat().toBuilder();
    for (FieldDescriptor field : Format.getDescriptor().getFields()) {
      if (isKept(field) && original.getField(field).equals(field.getDefaultValue())) {
        original.setField(field, createNonDefaultValue(field));
      }
    }
    stopped.bucket.objects.put(
        ObjectNames.FORMAT, Envelope.encodeObject(Envelope.Kind.FORMAT, original.build()));

    stopped.backUp();

    assertThat(selectKept(stopped.restore(0))).isEqualTo(selectKept(original.build()));
  }

  @ParameterizedTest
  @CsvSource({"OBJECTS, 3", "PACKED, 0", "PACKED, 2"})
  void conversionKeepsTheKeptFieldsOfEachRow(Layout layout, int shardCount) {
    ScriptedCluster script = new ScriptedCluster(layout);
    new RandomBucket(script, new RandomSource(shardCount), 200).sendCalls(100);
    StoppedBucket stopped = StoppedBucket.stopServers(script);

    stopped.backUp();
    stopped.restore(shardCount);

    assertThat(listKeptEntries(stopped.restored))
        .hasSizeGreaterThan(50)
        .isSubsetOf(listKeptEntries(stopped.bucket));
  }

  @Test
  void conversionKeepsTheRemainingTimeOfAnOpenPurge() throws CorruptObjectException {
    ScriptedCluster script = new ScriptedCluster(Layout.OBJECTS);
    script.enqueueMessage("");
    StoppedBucket stopped = StoppedBucket.stopServers(script);
    String name = new OperatorScript(script).getPartitionName(ScriptedCluster.QUEUE, 0);
    RootVersion version =
        Envelope.decodeObject(
            stopped.bucket.objects.get(name), Envelope.Kind.ROOT, RootVersion.parser());
    Row row =
        Iterables.find(
            StoredRows.listInlineRows(version.getResident()),
            candidate -> candidate.getEntry().hasPartition());
    long clockMillis = 86_400_000;
    Entry.Builder entry = row.getEntry().toBuilder();
    entry.getPartitionBuilder().getOpenPurgeBuilder().setEndClockMs(clockMillis + 60_000);
    StoredTree resident =
        StoredRows.replaceRows(
            version.getResident(), List.of(), List.of(new Row(row.getKey(), entry.build())));
    stopped.bucket.objects.put(
        name,
        RootCodec.encodeRoot(version.toBuilder().setClockMs(clockMillis).setResident(resident)));

    stopped.backUp();
    stopped.restore(1);

    RootId shard = RootId.forShard(0);
    ByteString body = stopped.restored.objects.get(ObjectNames.getRootName(shard));
    Entry converted =
        Iterables.find(listEntries(stopped.restored, shard, body), Entry::hasPartition);
    assertThat(converted.getPartition().getOpenPurge().getEndClockMs()).isBetween(50_000L, 60_000L);
  }

  private Set<FieldDescriptor> listStoredFields() {
    Set<FieldDescriptor> fields = new LinkedHashSet<>();
    STORED_TYPES.forEach(type -> type.getFields().forEach(field -> addStoredField(field, fields)));
    return fields;
  }

  private void addStoredField(FieldDescriptor field, Set<FieldDescriptor> fields) {
    if (fields.add(field) && treatmentsByField.get(getName(field)) != Treatment.DROPPED) {
      listInnerFields(field).forEach(inner -> addStoredField(inner, fields));
    }
  }

  private static List<FieldDescriptor> listInnerFields(FieldDescriptor field) {
    if (field.getJavaType() != FieldDescriptor.JavaType.MESSAGE) {
      return List.of();
    }
    return field.isMapField()
        ? listInnerFields(field.getMessageType().findFieldByName("value"))
        : field.getMessageType().getFields();
  }

  private boolean isKept(FieldDescriptor field) {
    return treatmentsByField.get(getName(field)) == Treatment.KEPT;
  }

  private static String getName(FieldDescriptor field) {
    return field.getFullName().substring(field.getFile().getPackage().length() + 1);
  }

  private static Object createNonDefaultValue(FieldDescriptor field) {
    return switch (field.getJavaType()) {
      case INT -> 1;
      case LONG -> 1L;
      case BOOLEAN -> true;
      case STRING -> "value";
      default -> throw new AssertionError("Add a value for " + getName(field));
    };
  }

  /** Clears all other fields. A message that has nothing left is cleared too. */
  private Message selectKept(Message message) {
    Message.Builder kept = message.newBuilderForType();
    message
        .getAllFields()
        .forEach(
            (field, value) -> {
              if (isKept(field)) {
                kept.setField(field, value);
              } else if (value instanceof Message inner
                  && selectKept(inner).getSerializedSize() > 0) {
                kept.setField(field, selectKept(inner));
              }
            });
    return kept.build();
  }

  private Set<Message> listKeptEntries(MemoryStore store) {
    Set<Message> entries = new HashSet<>();
    store.objects.forEach(
        (name, body) -> {
          RootId root = ObjectNames.parseRootName(name);
          if (root != null) {
            listEntries(store, root, body).forEach(entry -> entries.add(selectKept(entry)));
          }
        });
    entries.remove(Entry.getDefaultInstance());
    return entries;
  }

  private static List<Entry> listEntries(MemoryStore store, RootId root, ByteString body) {
    RootVersion version =
        Assertions.assertDoesNotThrow(
            () -> Envelope.decodeObject(body, Envelope.Kind.ROOT, RootVersion.parser()));
    List<Entry> entries = new ArrayList<>();
    for (StoredTree tree : List.of(version.getResident(), version.getPaged())) {
      new TreeIterator(
              tree,
              (object, range, decoder) -> {
                ByteString data =
                    requireNonNull(store.objects.get(ObjectNames.getDataName(root, object)));
                int start = (int) range.offset();
                return Assertions.assertDoesNotThrow(
                    () -> decoder.decodeBody(data.substring(start, start + range.length())));
              })
          .forEachRemaining(row -> entries.add(row.getEntry()));
    }
    return entries;
  }
}
