package dev.wayline.simulation;

import static dev.wayline.simulation.UnrecordedCalls.sendUnrecorded;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.ImmutableList;
import com.google.common.collect.Lists;
import com.google.common.collect.MapDifference;
import com.google.common.collect.Maps;
import com.google.common.collect.Multiset;
import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import dev.wayline.api.v1.AckRequest;
import dev.wayline.api.v1.Delivery;
import dev.wayline.api.v1.EnqueueRequest;
import dev.wayline.api.v1.GetGroupRequest;
import dev.wayline.api.v1.GetQueueRequest;
import dev.wayline.api.v1.GetQueueResponse;
import dev.wayline.api.v1.GetStateRequest;
import dev.wayline.api.v1.KeyDescription;
import dev.wayline.api.v1.ListKeyPoliciesRequest;
import dev.wayline.api.v1.ListKeysRequest;
import dev.wayline.api.v1.ListMessagesRequest;
import dev.wayline.api.v1.ListMessagesResponse;
import dev.wayline.api.v1.ListQueuesRequest;
import dev.wayline.api.v1.ListStateVersionsRequest;
import dev.wayline.api.v1.ListedMessage;
import dev.wayline.api.v1.QueueDescription;
import dev.wayline.api.v1.Response;
import dev.wayline.api.v1.State;
import dev.wayline.api.v1.StateVersion;
import dev.wayline.core.objectstore.Digests;
import dev.wayline.core.port.Layout;
import dev.wayline.core.proto.Format;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Clients see the same in a random bucket and in a chain of its conversions. */
final class ConversionPropertyTest {
  private static final int SEED_COUNT = Integer.getInteger("conversionSeedCount", 8);
  private static final ImmutableList<String> STATES =
      ImmutableList.of("ready", "delayed", "blocked", "in_flight", "dead");

  @Test
  void conversionsChangeNothingThatClientsSee() {
    List<String> names =
        IntStream.rangeClosed(1, SEED_COUNT)
            .parallel()
            .boxed()
            .flatMap(seed -> compareConversions(seed).stream())
            .toList();

    for (String kind : Lists.asList("state", "delivery", STATES.toArray(String[]::new))) {
      assertThat(names).as("the seeds cover %s", kind).anyMatch(name -> name.startsWith(kind));
    }
  }

  /** Returns the names of the compared observations. */
  private static Set<String> compareConversions(int seed) {
    RandomSource random = new RandomSource(seed);
    ScriptedCluster scripted = new ScriptedCluster(seed % 2 == 0 ? Layout.OBJECTS : Layout.PACKED);
    // Small payloads stay inline in a converted root, and large ones move to objects.
    new RandomBucket(scripted, random, List.of(20, 200, 3_000, 60_000).get(seed / 2 % 4))
        .sendCalls(random.nextInt(30, 150));
    StoppedBucket stopped = StoppedBucket.stopServers(scripted);
    Map<String, Object> expected = observeBucket(scripted, stopped.getFormat(), stopped.bucket);

    for (int step = 0; step < 2; step++) {
      List<Integer> shardCounts = Lists.newArrayList(0, 0, 1, 3, 16);
      shardCounts.removeAll(List.of(stopped.getFormat().getShardCount()));
      int shardCount = shardCounts.get(random.nextInt(shardCounts.size()));
      stopped.backUp();
      Format format = stopped.restore(shardCount);
      Map<String, Object> actual = observeBucket(scripted, format, stopped.restored);
      assertThat(Maps.difference(expected, actual))
          .as("seed %d, step %d, %d shards", seed, step, shardCount)
          .matches(MapDifference::areEqual);
      StoppedBucket next = new StoppedBucket();
      next.bucket.objects.putAll(stopped.restored.objects);
      stopped = next;
    }
    return expected.keySet();
  }

  /** Runs servers on a copy of {@code store}, reads everything, and then drains the queues. */
  private static Map<String, Object> observeBucket(
      ScriptedCluster scripted, Format format, MemoryStore store) {
    scripted.cluster.replaceBucket(format, store.objects);
    scripted.cluster.startAllServers();
    scripted.scheduler.runForMillis(10_000);
    Observer observer = new Observer(scripted, new TreeMap<>());
    observer.readKeys();
    observer.readQueues();
    scripted.scheduler.runForMillis(RandomBucket.TTL_MILLIS + 10_000);
    RandomBucket.QUEUES.forEach(observer::drainQueue);
    RandomBucket.QUEUES.forEach(observer::repeatUniqueIds);
    scripted.cluster.killAllServers();
    return observer.observations;
  }

  /** Omits only times, partition counts, and the tokens and IDs that are issued after a restore. */
  private record Observer(ScriptedCluster scripted, Map<String, Object> observations) {
    void readKeys() {
      observations.put("policies", awaitSuccess(ListKeyPoliciesRequest.newBuilder()));
      for (KeyDescription description :
          awaitSuccess(ListKeysRequest.newBuilder()).getListKeys().getKeysList()) {
        String key = description.getKey();
        observations.put("key " + key, description);
        for (StateVersion version :
            awaitSuccess(ListStateVersionsRequest.newBuilder().setKey(key))
                .getListStateVersions()
                .getVersionsList()) {
          var get = GetStateRequest.newBuilder().setKey(key).setVersion(version.getVersion());
          State state = awaitSuccess(get).getGetState();
          assertThat(state.getData().size()).isEqualTo(version.getSize());
          observations.put(
              "state " + key + " " + version.getVersion(),
              state.toBuilder().setData(hashBytes(state.getData())).build());
        }
      }
    }

    void readQueues() {
      for (String group : RandomBucket.GROUPS) {
        observations.put(
            "group " + group, awaitSuccess(GetGroupRequest.newBuilder().setGroup(group)));
      }
      for (QueueDescription description :
          awaitSuccess(ListQueuesRequest.newBuilder()).getListQueues().getQueuesList()) {
        String queue = description.getQueue();
        GetQueueResponse counts =
            awaitSuccess(GetQueueRequest.newBuilder().setQueue(queue)).getGetQueue();
        observations.put(
            "queue " + queue,
            counts.toBuilder()
                .clearOldestAgeMs()
                .clearRecentFailedAttempts()
                .clearPartitionCount()
                .build());
        STATES.forEach(state -> listMessages(queue, state));
      }
    }

    private void listMessages(String queue, String state) {
      var list = ListMessagesRequest.newBuilder().setQueue(queue).setState(state);
      do {
        ListMessagesResponse page = awaitSuccess(list).getListMessages();
        for (ListedMessage message : page.getMessagesList()) {
          ListedMessage.Builder timeless = message.toBuilder().clearAgeMs().clearDelayMs();
          if (timeless.hasRunningAttempt()) {
            timeless.getRunningAttemptBuilder().clearDurationMs();
          }
          observations.put(
              state + " " + queue + " " + message.getMessageId(),
              timeless.setBody(hashBytes(message.getBody())).build());
        }
        list.setPageToken(page.getNextPageToken());
      } while (!list.getPageToken().isEmpty());
    }

    /** Small dequeues leave each run partly consumed several times. */
    void drainQueue(String queue) {
      RandomBucket.redriveDeadLetters(scripted, queue);
      var dequeue = ScriptedCluster.newDequeue(queue).setMaxMessages(2).setWaitMs(5_000);
      Multiset<String> positions = HashMultiset.create();
      while (true) {
        List<Delivery> deliveries = awaitSuccess(dequeue).getDequeue().getMessagesList();
        if (deliveries.isEmpty()) {
          return;
        }
        for (Delivery delivery : deliveries) {
          // The group's follow-up may be enqueued only now, so the body identifies a message.
          String name = "delivery " + queue + " " + hashBytes(delivery.getBody()).toStringUtf8();
          Delivery.Builder stable = delivery.toBuilder().clearBody().clearReceipt().clearToken();
          if (!observations.keySet().stream()
              .anyMatch(key -> key.endsWith(queue + " " + delivery.getMessageId()))) {
            stable.clearMessageId();
          }
          assertThat(observations.put(name, stable.clearValidForMs().clearState().build()))
              .isNull();
          if (queue.equals("ordered") && !delivery.getKey().isEmpty()) {
            observations.put("position of " + name, positions.add(delivery.getKey(), 1));
          }
        }
        awaitSuccess(
            AckRequest.newBuilder()
                .setQueue(queue)
                .addAllReceipts(Lists.transform(deliveries, Delivery::getReceipt)));
      }
    }

    void repeatUniqueIds(String queue) {
      for (int index = 0; index < RandomBucket.UNIQUE_ID_COUNT; index++) {
        var enqueue = EnqueueRequest.newBuilder().setQueue(queue);
        enqueue.addMessagesBuilder().setUniqueId("id" + index);
        awaitSuccess(enqueue);
        observations.put(
            "count after unique ID " + queue + " " + index,
            awaitSuccess(GetQueueRequest.newBuilder().setQueue(queue))
                .getGetQueue()
                .getReadyCount());
      }
    }

    private Response awaitSuccess(Message.Builder operation) {
      Response response = sendUnrecorded(scripted, operation);
      assertThat(response.hasFailure()).as("%s for %s", response.getFailure(), operation).isFalse();
      return response;
    }

    private static ByteString hashBytes(ByteString data) {
      return ByteString.copyFromUtf8(Digests.computeMd5Hex(data));
    }
  }
}
