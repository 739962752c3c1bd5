package dev.wayline.simulation;

import com.google.common.math.Quantiles;
import com.google.protobuf.ByteString;
import dev.wayline.api.Limits;
import dev.wayline.api.v1.ListKeysRequest;
import dev.wayline.core.index.NameRows;
import dev.wayline.core.key.KeyRow;
import dev.wayline.core.metrics.Counters.Counter;
import dev.wayline.core.objectstore.Digests;
import dev.wayline.core.objectstore.Envelope;
import dev.wayline.core.objectstore.ObjectNames;
import dev.wayline.core.objectstore.RootId;
import dev.wayline.core.port.Layout;
import dev.wayline.core.proto.Entry;
import dev.wayline.core.proto.KeyState;
import dev.wayline.core.proto.RootVersion;
import dev.wayline.core.table.Row;
import dev.wayline.core.table.TableBuilder;
import dev.wayline.simulator.model.Body;
import dev.wayline.simulator.model.Faults;
import dev.wayline.simulator.model.ObjectSummary;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;

/**
 * Times pages of a large key listing on the virtual clock, from cold caches. The bucket is built
 * outside the servers, with unmerged layers of 4 MiB. Arguments: the layout and the key count.
 */
public final class KeyListingModel {
  private static final int LAYER_BYTES = 4 << 20;
  private static final int PAGE_COUNT = 50;

  private final RandomSource random = new RandomSource(1);
  private final Map<RootId, TableBuilder> sharedTables = new LinkedHashMap<>();
  private final Simulation simulation;
  private final int keyCount;

  private KeyListingModel(Layout layout, int keyCount) {
    ModelOptions options = ModelOptions.parseArguments("--layout", layout.name());
    this.keyCount = keyCount;
    this.simulation = JobCycleModel.createSimulation(options, random);
  }

  public static void main(String[] arguments) {
    Layout layout = Layout.valueOf(arguments[0].toUpperCase(Locale.ROOT));
    KeyListingModel model = new KeyListingModel(layout, Integer.parseInt(arguments[1]));
    model.storeKeys();
    model.printLatencies(Limits.DEFAULT_KEY_PAGE_SIZE);
    model.printLatencies(Limits.MAX_KEY_PAGE_SIZE);
  }

  private void storeKeys() {
    for (int index = 0; index < keyCount; index++) {
      // A prime stride gives every layer names from the whole range.
      storeKey("job/" + index * 1_000_003L % keyCount);
    }
    sharedTables.forEach(this::storeRoot);
  }

  private void storeKey(String name) {
    Digests.Digest digest = Digests.hashText(name);
    RootId root = RootId.forKey(simulation.cluster.getFormat(), digest);
    KeyState.Builder key = KeyState.newBuilder().setName(name).setToken(1).setVersion(1);
    key.getValueBuilder().setSha256(ByteString.copyFrom(new byte[32]));
    Row keyRow = new Row(KeyRow.toRowKey(digest), Entry.newBuilder().setKey(key).build());
    if (root.isSingleKey()) {
      TableBuilder table = createTable(root);
      table.addRow(keyRow, true);
      storeRoot(root, table);
    } else {
      addSharedRow(root, keyRow);
    }
    addSharedRow(
        root.isSingleKey() ? NameRows.selectIndexRoot(digest.low()) : root,
        new Row(NameRows.toRowKey(key.getNameBytes()), Entry.getDefaultInstance()));
  }

  private void addSharedRow(RootId root, Row row) {
    TableBuilder table = sharedTables.computeIfAbsent(root, this::createTable);
    table.addRow(row, false);
    table.flushRows(LAYER_BYTES);
  }

  private TableBuilder createTable(RootId root) {
    return new TableBuilder(
        random, (object, body) -> storeObject(ObjectNames.getDataName(root, object), body));
  }

  private void storeRoot(RootId root, TableBuilder table) {
    RootVersion version = table.buildVersion(root).setSequence(1).build();
    storeObject(ObjectNames.getRootName(root), Envelope.encodeObject(Envelope.Kind.ROOT, version));
  }

  private void storeObject(String name, ByteString body) {
    ObjectSummary summary = new ObjectSummary(name, body.size(), "0", 0);
    simulation.cluster.getStore().restoreObject(summary, Body.of(body.toByteArray()), 0);
  }

  private void printLatencies(int pageSize) {
    Cluster cluster = simulation.cluster;
    cluster.killAllServers();
    cluster.startAllServers();
    simulation.scheduler.runForMillis(20_000);
    cluster.getStore().setFaults(Faults.TYPICAL.withHistory(5000));
    long startReadCount = cluster.sumCounter(Counter.STORE_READS);
    long startWriteCount = cluster.sumCounter(Counter.STORE_WRITES);
    List<Long> latencies = new ArrayList<>();
    for (int page = 0; page < PAGE_COUNT; page++) {
      long startMillis = simulation.scheduler.getMillis();
      var request = ListKeysRequest.newBuilder().setPageToken("job/" + random.nextInt(keyCount));
      simulation.clients.createCall(request.setPageSize(pageSize)).awaitSuccess();
      latencies.add(simulation.scheduler.getMillis() - startMillis);
    }
    System.out.printf(
        "page_size %d: first %d ms, percentiles %s ms; %d reads and %d writes a page%n",
        pageSize,
        latencies.getFirst(),
        Quantiles.percentiles().indexes(50, 90, 100).compute(latencies),
        (cluster.sumCounter(Counter.STORE_READS) - startReadCount) / PAGE_COUNT,
        (cluster.sumCounter(Counter.STORE_WRITES) - startWriteCount) / PAGE_COUNT);
  }
}
