package dev.wayline.simulation;

import static dev.wayline.simulation.ScriptedCluster.QUEUE;
import static dev.wayline.simulation.ScriptedCluster.newDequeue;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import dev.wayline.api.v1.DeleteQueueRequest;
import dev.wayline.api.v1.NewMessage;
import dev.wayline.api.v1.PurgeQueueRequest;
import dev.wayline.api.v1.QueueSettings;
import dev.wayline.core.node.ObjectInspector;
import dev.wayline.core.objectstore.CorruptObjectException;
import dev.wayline.core.objectstore.Envelope;
import dev.wayline.core.objectstore.ObjectNames;
import dev.wayline.core.port.Layout;
import dev.wayline.core.proto.RootVersion;
import java.util.HashMap;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.EnumSource;

@ParameterizedClass
@EnumSource(Layout.class)
final class UniqueIdsTest {
  private static final int DURATION_MILLIS = 120_000;

  private final ScriptedCluster script;

  UniqueIdsTest(Layout layout) {
    script = new ScriptedCluster(layout);
  }

  @Test
  void idOutlastsItsMessageGrowthAndARestartUntilItExpires() {
    List<String> ids = enqueueIds(List.of("a", "b", "a"));
    assertThat(ids.get(2)).isEqualTo(ids.get(0)).isNotEqualTo(ids.get(1));
    script
        .createAck(QUEUE, script.dequeueMessages(newDequeue(QUEUE).setMaxMessages(10)))
        .awaitSuccess();
    script.configureQueue(QueueSettings.newBuilder().setPartitions(8));
    script.cluster.killAllServers();
    script.cluster.startAllServers();

    assertThat(enqueueIds(List.of("b", "c", "a")))
        .startsWith(ids.get(1))
        .endsWith(ids.get(0))
        .doesNotHaveDuplicates();
    assertThat(script.getStatistics().getReadyCount()).isOne();

    script.scheduler.runForMillis(DURATION_MILLIS + 5_000);
    assertThat(enqueueIds(List.of("a"))).doesNotContainAnyElementsOf(ids);
  }

  @Test
  void crashOfAnIdleClusterDoesNotProlongAnId() {
    List<String> ids = enqueueIds(List.of("a"));
    script.clients.createCall(DeleteQueueRequest.newBuilder().setQueue(QUEUE)).awaitSuccess();
    script.scheduler.runForMillis(DURATION_MILLIS + 10_000);
    script.cluster.killAllServers();
    script.cluster.startAllServers();

    assertThat(enqueueIds(List.of("a"))).doesNotContainAnyElementsOf(ids);
  }

  @Test
  void idsTakeNoMemoryAndLeaveTheStoreAfterTheirExpiry() throws CorruptObjectException {
    int idCount = 30_000;
    List<List<String>> batches =
        Lists.partition(IntStream.range(0, idCount).mapToObj(String::valueOf).toList(), 3_000);
    List<String> firstMessageIds = batches.stream().map(this::enqueueIds).toList().getFirst();
    script.clients.createCall(PurgeQueueRequest.newBuilder().setQueue(QUEUE)).awaitSuccess();
    script.scheduler.runForMillis(20_000);
    script.cluster.killAllServers();
    script.cluster.startAllServers();

    assertThat(enqueueIds(batches.getFirst())).isEqualTo(firstMessageIds);
    assertThat(countStoredIds()).isEqualTo(idCount);
    assertThat(script.sumRootBytes()).isLessThan(20L * idCount);

    script.scheduler.runForMillis(DURATION_MILLIS + 40_000);
    assertThat(countStoredIds()).isZero();
  }

  private long countStoredIds() throws CorruptObjectException {
    Function<String, ByteString> readObject =
        name -> ByteString.copyFrom(script.cluster.getStore().readObject(name));
    long idCount = 0;
    for (String name : script.cluster.getBucket().listRootNames()) {
      RootVersion version =
          Envelope.decodeObject(readObject.apply(name), Envelope.Kind.ROOT, RootVersion.parser());
      idCount +=
          ObjectInspector.listRows(
                  ObjectNames.parseRootName(name), version, readObject, new HashMap<>())
              .stream()
              .filter(row -> row.getEntry().hasOriginalSequence())
              .count();
    }
    return idCount;
  }

  private List<String> enqueueIds(List<String> uniqueIds) {
    List<NewMessage> messages =
        uniqueIds.stream()
            .map(
                id ->
                    script.createMessage("").toBuilder()
                        .setUniqueId(id)
                        .setUniqueForMs(DURATION_MILLIS)
                        .build())
            .toList();
    return script.createEnqueue(QUEUE, messages).awaitSuccess().getEnqueue().getMessageIdsList();
  }
}
