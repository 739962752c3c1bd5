package dev.wayline.core.table;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.fail;

import com.google.common.base.Throwables;
import com.google.protobuf.ByteString;
import dev.wayline.api.v1.Failure;
import dev.wayline.core.async.TaskScope;
import dev.wayline.core.metrics.Counters.Counter;
import dev.wayline.core.objectstore.ObjectNames;
import dev.wayline.core.objectstore.PayloadReader.Extent;
import dev.wayline.core.objectstore.Payloads;
import dev.wayline.core.objectstore.RootId;
import dev.wayline.core.objectstore.ScriptedStore;
import dev.wayline.core.objectstore.Storage;
import dev.wayline.core.port.CoreLimits;
import dev.wayline.core.proto.DataObject;
import dev.wayline.core.proto.Entry;
import dev.wayline.core.proto.LogPosition;
import dev.wayline.core.proto.Outcome;
import dev.wayline.core.proto.Payload;
import dev.wayline.core.proto.RootVersion;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestReporter;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Compares a root with maps, while it is flushed, merged, evacuated and loaded from its objects.
 */
class RootContentTest {
  private static final DataObject STORED_OBJECT =
      DataObject.newBuilder().setNonce(7).setSize(100).build();
  private static final Entry STORED_ENTRY =
      Entry.newBuilder()
          .setPayload(Payload.newBuilder().setObject(STORED_OBJECT).setLength(10))
          .build();

  private final ScriptedStore store = new ScriptedStore();
  private final Map<String, ByteString> objects = store.keepObjects();
  private Storage storage = store.createStorage(512, new CoreLimits(1 << 20, 256, 2048, 1, 1));
  private final NavigableMap<RowKey, ByteString> expectedPaged = new TreeMap<>();
  private final NavigableMap<RowKey, ByteString> expectedResident = new TreeMap<>();
  private TaskScope scope;
  private RootContent content;
  private Compactor compactor;
  private int blockCacheBytes = 20_000;
  private int requestCount;

  @ParameterizedTest
  @ValueSource(ints = {3, 40, 1000})
  void reloadsEveryRowAndRecord(int keyCount) {
    Random random = new Random(keyCount);
    loadVersion(RootVersion.getDefaultInstance());
    for (int round = 0; round < 1500; round++) {
      for (int change = random.nextInt(6); change > 0; change--) {
        changeRow(random, RowKind.KEY.toKey().withInt(random.nextInt(keyCount)));
      }
      store.runForMillis(random.nextInt(200));
      RootVersion version = commitVersion();
      assertThat(version.getPaged().getLayersCount()).isLessThan(50);
      if (random.nextInt(100) == 0) {
        loadVersion(version);
        assertContentIsExpected();
      }
    }
    loadVersion(commitVersion());
    assertContentIsExpected();
    assertThat(storage.counters().getTotal(keyCount < 1000 ? Counter.FLUSHES : Counter.MERGES))
        .isGreaterThan(10);
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 40, 1000})
  void replayedDeltasEqualTheNextCheckpoint(int keyCount) {
    Random random = new Random(keyCount);
    loadVersion(RootVersion.getDefaultInstance());
    RootVersion checkpoint = buildCheckpoint(content.buildNextVersion(0).version());
    RootReplay replay = new RootReplay(0, checkpoint);
    for (int round = 0; round < 1500; round++) {
      for (int change = random.nextInt(6); change > 0; change--) {
        changeRow(random, RowKind.KEY.toKey().withInt(random.nextInt(keyCount)));
      }
      if (random.nextInt(10) == 0) {
        compactor.prepareCheckpoint();
      }
      store.runForMillis(random.nextInt(200));
      // The jump drops the request records.
      long clockMillis = round % 400 == 399 ? 2 * RequestRecords.RETENTION_MILLIS : 0;
      RootVersion header = content.buildNextVersion(clockMillis).version().build();
      replay.applyDelta(content.addChanges(header.toBuilder()).build());
      if (random.nextInt(20) == 0) {
        checkpoint = buildCheckpoint(header.toBuilder());
        RootReplay next = new RootReplay(0, checkpoint);
        assertThat(sortRows(replay.buildVersion())).isEqualTo(sortRows(next.buildVersion()));
        replay = next;
      }
    }
    assertThat(storage.counters().getTotal(Counter.FLUSHES)).isGreaterThan(10);
  }

  @Test
  void idleRootReclaimsTheSpaceOfRemovedRows() {
    loadVersion(RootVersion.getDefaultInstance());
    for (int index = 0; index < 2000; index++) {
      RowKey key = RowKind.KEY.toKey().withInt(index % 1000);
      ByteString data = index < 1000 ? ByteString.copyFromUtf8("x".repeat(1000) + index) : null;
      if (data != null || index % 10 != 0) {
        replacePaged(key, data);
        store.runForMillis(100);
        commitVersion();
      }
    }
    for (int round = 0; round < 300; round++) {
      compactor.onIdle();
      store.runForMillis(4000);
      commitVersion();
    }

    assertContentIsExpected();
    assertThat(objects.values().stream().mapToInt(ByteString::size).sum())
        .isBetween(100_000, 160_000);
  }

  @Test
  void concurrentLookupsReadEachBlockOnce() {
    storage = store.createStorage(16 << 10, new CoreLimits(64 << 20, 256, 64 << 10, 1, 1));
    blockCacheBytes = 16 << 20;
    loadVersion(RootVersion.getDefaultInstance());
    ByteString data = ByteString.copyFromUtf8("x");
    for (int index = 0; index < 2000; index++) {
      replacePaged(RowKind.KEY.toKey().withInt(index), data);
    }
    compactor.startFlush();
    store.runForMillis(1000);
    loadVersion(commitVersion());

    for (int index = 0; index < 2000; index++) {
      replacePaged(RowKind.KEY.toKey().withInt(index), null);
    }
    store.runForMillis(1000);

    assertThat(expectedPaged).isEmpty();
    long storedBytes = objects.values().stream().mapToInt(ByteString::size).sum();
    assertThat(storage.counters().getTotal(Counter.STORE_READ_BYTES))
        .isBetween(storedBytes / 2, storedBytes);
    assertThat(storage.counters().getTotal(Counter.STORE_READS)).isLessThan(10);
  }

  @Test
  void unavailableObjectsDoNotStopTheEvacuationOfOthers() {
    storage = store.createStorage(16 << 10, new CoreLimits(64 << 20, 1024, 16 << 10, 1, 1));
    blockCacheBytes = 16 << 20;
    loadVersion(RootVersion.getDefaultInstance());
    String unavailableText = "y".repeat(500);
    store.failReads(body -> body.toStringUtf8().contains(unavailableText));
    for (int index = 0; index < 2000; index++) {
      int number = index % 1000;
      boolean isKept = number % 10 == 0;
      // Their objects become the sparsest, so each evacuation starts with them.
      ByteString data =
          ByteString.copyFromUtf8(
              isKept && number < 250 ? unavailableText : "x".repeat(1000) + index);
      if (index < 1000 || !isKept) {
        replacePaged(RowKind.KEY.toKey().withInt(number), index < 1000 ? data : null);
        store.runForMillis(100);
        commitVersion();
      }
    }
    for (int round = 0; round < 300; round++) {
      compactor.onIdle();
      store.runForMillis(4000);
      commitVersion();
    }

    // The unavailable objects have about 250,000 bytes, and the other live rows 75,000.
    assertThat(objects.values().stream().mapToInt(ByteString::size).sum()).isLessThan(400_000);
  }

  @ParameterizedTest
  @ValueSource(ints = {1000, 10_000})
  void evacuationScansFewRowsForEachThatItMoves(int keyCount, TestReporter reporter) {
    storage = store.createStorage(4096, new CoreLimits(64 << 20, 1024, 16 << 10, 1, 1));
    blockCacheBytes = 16 << 20;
    loadVersion(RootVersion.getDefaultInstance());
    Random random = new Random(keyCount);
    for (int index = 0; index < 5 * keyCount; index++) {
      replacePaged(
          RowKind.KEY.toKey().withInt(random.nextInt(keyCount)),
          ByteString.copyFromUtf8("x".repeat(1000) + index));
      store.runForMillis(100);
      commitVersion();
    }

    long scannedCount = storage.counters().getTotal(Counter.EVACUATION_SCANNED_ROWS);
    long movedCount = storage.counters().getTotal(Counter.EVACUATED_ROWS);
    SpaceMap space = content.getTable().space;
    reporter.publishEntry("rows", "scanned " + scannedCount + ", moved " + movedCount);
    // Each scan takes a quarter of the live bytes in objects that are about a tenth live.
    assertThat(scannedCount).isBetween(1L, 50 * movedCount);
    assertThat(space.getStoredBytes()).isLessThan(space.getLiveBytes() * 5 / 2);
    assertContentIsExpected();
  }

  @Test
  void smallPagedRowsCountAgainstTheBudgetUntilTheyAreFlushed() {
    loadVersion(RootVersion.getDefaultInstance());
    for (int index = 0; index < 3000; index++) {
      replacePaged(RowKind.KEY.toKey().withInt(index), ByteString.EMPTY);
    }
    assertThat(storage.stateMemory().isFull()).isTrue();

    commitVersion();
    store.runForMillis(10_000);
    assertThat(storage.stateMemory().isUnderPressure()).isFalse();
  }

  /** After the upgrade from format 1, no other count covers the objects of resident rows. */
  @Test
  void objectOfAnUnsavedResidentRowIsNoOrphan() {
    loadVersion(RootVersion.getDefaultInstance());

    content.getStager().tryAdopt(STORED_OBJECT);
    content.getTable().putResident(RowKey.MIN, STORED_ENTRY);

    assertThat(content.getTable().space.getLiveBytes()).isEqualTo(10);
    assertThat(content.getStager().tryFenceOrphan(0, STORED_OBJECT.getNonce())).isFalse();
  }

  @Test
  void outdatedEntryIsRefusedBeforeItChangesACount() {
    loadVersion(RootVersion.getDefaultInstance());
    Table table = content.getTable();
    RowKey key = RowKind.KEY.toKey();
    List<Entry> flushed = new ArrayList<>();
    for (String text : List.of("first", "second")) {
      replacePaged(key, ByteString.copyFromUtf8(text));
      compactor.startFlush();
      store.runForMillis(10_000);
      commitVersion();
      table.readPaged(
          reader -> reader.findEntry(key),
          found -> found.ifPresent(flushed::add),
          RootContentTest::failTest);
    }

    assertThatThrownBy(() -> table.replacePaged(key, flushed.getFirst(), null))
        .hasMessageContaining("is outdated");
    table.replacePaged(key, flushed.getLast(), createEntry(ByteString.EMPTY));
    assertThatThrownBy(() -> table.replacePaged(key, null, flushed.getLast()))
        .hasMessageContaining("is outdated");
  }

  @Test
  void objectThatACommitReleasedCannotBeReferenced() {
    loadVersion(RootVersion.getDefaultInstance());
    content.getStager().tryAdopt(STORED_OBJECT);
    commitVersion();

    assertThatThrownBy(() -> content.getTable().putResident(RowKey.MIN, STORED_ENTRY))
        .hasMessageContaining("after its release");
  }

  @Test
  void rowWithUnknownKindIsRefused() {
    // Field 99, as a later release might add it.
    ByteString encoded = ByteString.copyFrom(new byte[] {0, 1, 2, (byte) 0x98, 6, 1});

    assertThat(new Row(encoded).isTombstone()).isFalse();
    assertThatThrownBy(new Row(encoded)::getEntry).hasMessageContaining("does not know");
  }

  @Test
  void expiryIsInheritedOnlyForTheSameRevision() {
    Entry lease = Entry.newBuilder().setDeadlineMs(5000).setRevision(1).build();
    loadVersion(RootVersion.getDefaultInstance());
    Table previous = content.getTable();
    previous.putResident(RowKey.MIN, lease);
    loadVersion(RootVersion.getDefaultInstance());
    Table table = content.getTable();

    table.putResident(RowKey.MIN, lease);
    table.inheritExpiries(previous, -3000);
    assertThat(table.getExpiries().getNextMillis()).isEqualTo(2000);

    table.putResident(RowKey.MIN, lease.toBuilder().setRevision(2).build());
    table.inheritExpiries(previous, -3000);
    assertThat(table.getExpiries().getNextMillis()).isEqualTo(5000);
  }

  private void changeRow(Random random, RowKey key) {
    ByteString data =
        random.nextInt(3) == 0
            ? null
            : ByteString.copyFromUtf8("value ".repeat(random.nextInt(50)) + random.nextInt());
    Table table = content.getTable();
    Entry resident = table.getResident(key);
    if (random.nextBoolean()) {
      replacePaged(key, data);
    } else if (resident != null && random.nextBoolean()) {
      table.putResident(key, resident.toBuilder().setOutgoingNumber(random.nextInt(100)).build());
    } else if (data == null) {
      table.removeResident(key);
      expectedResident.remove(key);
    } else {
      table.putResident(key, createEntry(data));
      expectedResident.put(key, data);
    }
    content
        .getRecords()
        .addRecord(
            RequestRecordsTest.createRequest(requestCount),
            Outcome.newBuilder().setToken(requestCount++).build(),
            0);
  }

  private void replacePaged(RowKey key, ByteString data) {
    content
        .getTable()
        .readPaged(
            reader -> reader.findEntry(key),
            previous -> {
              assertThat(previous.isPresent()).isEqualTo(expectedPaged.containsKey(key));
              content
                  .getTable()
                  .replacePaged(
                      key, previous.orElse(null), data == null ? null : createEntry(data));
              expectedPaged.compute(key, (_, _) -> data);
            },
            RootContentTest::failTest);
  }

  private RootVersion commitVersion() {
    RootContent.NextVersion next = content.buildNextVersion(0);
    next.unreferenced()
        .forEach(object -> objects.remove(ObjectNames.getDataName(RootId.CATALOG, object)));
    RootVersion version = content.addContent(next.version()).build();
    compactor.onCommit(version.getSerializedSize());
    return version;
  }

  private RootVersion buildCheckpoint(RootVersion.Builder header) {
    return content.addContent(header.setLogPosition(LogPosition.getDefaultInstance())).build();
  }

  private static RootVersion sortRows(RootVersion version) {
    RootVersion.Builder sorted = version.toBuilder();
    for (var tree : List.of(sorted.getResidentBuilder(), sorted.getPagedBuilder())) {
      List<ByteString> rows =
          tree.getRowsList().stream()
              .sorted(ByteString.unsignedLexicographicalComparator())
              .toList();
      tree.clearRows().addAllRows(rows);
    }
    return sorted.build();
  }

  private void loadVersion(RootVersion version) {
    if (scope != null) {
      scope.close();
      content.close();
    }
    scope = new TaskScope(store, Throwables::throwIfUnchecked);
    content =
        new RootContent(
            RootId.CATALOG, storage, scope, new BlockCache(blockCacheBytes), version, 0);
    compactor = new Compactor(content, storage, scope, () -> {});
    new ContentLoader(
            content,
            storage,
            scope,
            RootContentTest::failTest,
            neededBytes -> fail("The root needs %d bytes", neededBytes))
        .start(version.getRecordLogsList(), () -> {});
    store.runForMillis(60_000);
  }

  private void assertContentIsExpected() {
    Map<RowKey, ByteString> resident = new TreeMap<>();
    Map<RowKey, ByteString> paged = new TreeMap<>();
    readPayloads(content.getTable().listResident(RowKey.MIN), resident);
    scanRows(RowKey.MIN, paged);
    store.runForMillis(600_000);

    assertThat(resident).isEqualTo(expectedResident);
    assertThat(paged).isEqualTo(expectedPaged);
    for (int number = 0; number < requestCount; number++) {
      assertThat(
              content.getRecords().findOutcome(RequestRecordsTest.createRequest(number)).getToken())
          .isEqualTo(number);
    }
  }

  private void scanRows(RowKey start, Map<RowKey, ByteString> payloads) {
    content
        .getTable()
        .readPaged(
            reader -> reader.scanRows(start, RowKey.MAX, 700),
            page -> {
              readPayloads(page.rows(), payloads);
              if (page.next() != null) {
                scanRows(page.next(), payloads);
              }
            },
            RootContentTest::failTest);
  }

  private void readPayloads(List<Row> rows, Map<RowKey, ByteString> payloads) {
    rows.forEach(
        row ->
            content.readPayload(
                row.getEntry().getPayload(),
                Extent.RANGE,
                data -> payloads.put(row.getKey(), data),
                RootContentTest::failTest));
  }

  private static Entry createEntry(ByteString data) {
    return Entry.newBuilder().setOutgoingNumber(1).setPayload(Payloads.createInline(data)).build();
  }

  private static void failTest(Failure failure) {
    throw new AssertionError(failure.getMessage());
  }
}
