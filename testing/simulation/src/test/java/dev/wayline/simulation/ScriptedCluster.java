package dev.wayline.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import dev.wayline.api.v1.AckRequest;
import dev.wayline.api.v1.AcquireRequest;
import dev.wayline.api.v1.CompleteRequest;
import dev.wayline.api.v1.ConfigureQueueRequest;
import dev.wayline.api.v1.Delivery;
import dev.wayline.api.v1.DequeueRequest;
import dev.wayline.api.v1.DequeueResponse;
import dev.wayline.api.v1.EnqueueRequest;
import dev.wayline.api.v1.GetClusterStatusRequest;
import dev.wayline.api.v1.GetQueueRequest;
import dev.wayline.api.v1.GetQueueResponse;
import dev.wayline.api.v1.NackRequest;
import dev.wayline.api.v1.NewMessage;
import dev.wayline.api.v1.QueueSettings;
import dev.wayline.api.v1.ReleaseRequest;
import dev.wayline.api.v1.Request;
import dev.wayline.api.v1.Response;
import dev.wayline.core.objectstore.CorruptObjectException;
import dev.wayline.core.objectstore.Envelope;
import dev.wayline.core.port.Layout;
import dev.wayline.core.proto.RootVersion;
import dev.wayline.simulator.model.Body;
import dev.wayline.simulator.model.ObjectSummary;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;

/** Three servers on their default limits, and the calls that directed tests share. */
final class ScriptedCluster {
  static final String QUEUE = "queue";
  static final int LONG_TTL_MILLIS = 900_000;

  final Simulation simulation;
  final VirtualScheduler scheduler;
  final Cluster cluster;
  final Clients clients;

  ScriptedCluster(Layout layout) {
    this(layout, _ -> {});
  }

  ScriptedCluster(Layout layout, Consumer<Cluster> prepareCluster) {
    this(layout, 3, prepareCluster);
  }

  ScriptedCluster(Layout layout, int serverCount, Consumer<Cluster> prepareCluster) {
    this(Simulations.createSimulation(layout, serverCount, prepareCluster));
  }

  ScriptedCluster(Simulation simulation) {
    this.simulation = simulation;
    scheduler = simulation.scheduler;
    cluster = simulation.cluster;
    clients = simulation.clients;
    scheduler.runForMillis(10_000);
  }

  /** Returns a task of {@code key}, or a plain message if that is empty. */
  NewMessage createMessage(String key) {
    return NewMessage.newBuilder().setKey(key).setBody(clients.createPayload(100)).build();
  }

  ClientCall createEnqueue(String queue, List<NewMessage> messages) {
    return clients.createCall(EnqueueRequest.newBuilder().setQueue(queue).addAllMessages(messages));
  }

  /** Enqueues one message for each element of {@code keys} in one call, and returns the bodies. */
  List<ByteString> enqueueMessages(List<String> keys) {
    List<NewMessage> messages = keys.stream().map(this::createMessage).toList();
    createEnqueue(QUEUE, messages).awaitSuccess();
    return Lists.transform(messages, NewMessage::getBody);
  }

  ByteString enqueueMessage(String key) {
    return enqueueMessages(List.of(key)).getFirst();
  }

  /** Returns a dequeue as a plain HTTP client sends it, without a partition. */
  static DequeueRequest.Builder newDequeue(String queue) {
    return DequeueRequest.newBuilder()
        .setQueue(queue)
        .setMaxMessages(1)
        .setVisibilityMs(LONG_TTL_MILLIS)
        .setWaitMs(20_000);
  }

  List<Delivery> dequeueMessages(DequeueRequest.Builder dequeue) {
    return clients.createCall(dequeue).awaitSuccess().getDequeue().getMessagesList();
  }

  /** Dequeues without a wait, and again with one only if messages are withheld. */
  List<Delivery> dequeueReadyOrWithheld() {
    DequeueResponse response =
        clients.createCall(newDequeue(QUEUE).setWaitMs(0)).awaitSuccess().getDequeue();
    return response.getHasWithheldMessages()
        ? dequeueMessages(newDequeue(QUEUE))
        : response.getMessagesList();
  }

  ClientCall createAck(String queue, List<Delivery> deliveries) {
    var ack =
        AckRequest.newBuilder()
            .setQueue(queue)
            .addAllReceipts(Lists.transform(deliveries, Delivery::getReceipt));
    return clients.createCall(ack).withDeliveries(deliveries);
  }

  ClientCall createNack(Delivery delivery, int delayMillis) {
    var nack = NackRequest.newBuilder().setQueue(QUEUE).addReceipts(delivery.getReceipt());
    return clients.createCall(nack.setDelayMs(delayMillis)).withDeliveries(List.of(delivery));
  }

  ClientCall createComplete(Delivery task, String followUpQueue, ByteString followUpBody) {
    var complete = CompleteRequest.newBuilder().setQueue(QUEUE).setReceipt(task.getReceipt());
    complete.addFollowUpsBuilder().setQueue(followUpQueue).setBody(followUpBody);
    return clients.createCall(complete).withDeliveries(List.of(task));
  }

  ClientCall createRelease(String key, long token) {
    return clients.createCall(ReleaseRequest.newBuilder().setKey(key).setToken(token));
  }

  /** Sends one attempt that the history checker does not see, such as an invalid request. */
  Response sendUnrecorded(Request.Builder request) {
    List<Response> responses = new ArrayList<>();
    startUnrecorded(request, responses::add);
    measureMillisUntil(() -> !responses.isEmpty());
    return responses.getFirst();
  }

  void startUnrecorded(Request.Builder request, Consumer<Response> onResponse) {
    new ClientConnection(
            scheduler,
            cluster,
            request.build(),
            /* isStreamed= */ false,
            /* isCancelled= */ false,
            (response, _) -> onResponse.accept(response))
        .sendRequest("unrecorded", Network.Traffic.OTHER);
  }

  /** Acquires unused keys, each with token 1. */
  void acquireKeys(List<String> keys) {
    List<Long> tokens = new ArrayList<>();
    for (String key : keys) {
      clients
          .createCall(AcquireRequest.newBuilder().setKey(key).setTtlMs(LONG_TTL_MILLIS))
          .start(response -> tokens.add(response.getAcquire().getToken()));
      scheduler.runForMillis(1);
    }
    measureMillisUntil(() -> tokens.size() == keys.size());
    assertThat(tokens).containsOnly(1L);
  }

  void configureQueue(QueueSettings.Builder settings) {
    clients
        .createCall(ConfigureQueueRequest.newBuilder().setQueue(QUEUE).setSettings(settings))
        .awaitSuccess();
  }

  GetQueueResponse getStatistics() {
    return clients
        .createCall(GetQueueRequest.newBuilder().setQueue(QUEUE))
        .awaitSuccess()
        .getGetQueue();
  }

  /**
   * Repeats {@code dequeue} for ever, and after each delivery the call that {@code settle} returns.
   */
  void startConsumer(DequeueRequest.Builder dequeue, Function<List<Delivery>, ClientCall> settle) {
    clients
        .createCall(dequeue)
        .start(
            response -> {
              List<Delivery> deliveries = response.getDequeue().getMessagesList();
              if (response.getDequeue().hasHintPartition()) {
                dequeue.setPartition(response.getDequeue().getHintPartition());
              }
              if (deliveries.isEmpty()) {
                startConsumer(dequeue, settle);
              } else {
                settle.apply(deliveries).start(_ -> startConsumer(dequeue, settle));
              }
            });
  }

  /** Starts a consumer that acknowledges everything, and returns a live list of its bodies. */
  List<ByteString> startConsumer() {
    List<ByteString> bodies = new ArrayList<>();
    startConsumer(
        newDequeue(QUEUE),
        deliveries -> {
          bodies.add(deliveries.getFirst().getBody());
          return createAck(QUEUE, deliveries);
        });
    return bodies;
  }

  /** Stops all servers, changes every stored root, and starts the servers again. */
  void rewriteRoots(Consumer<RootVersion.Builder> change) throws CorruptObjectException {
    cluster.killAllServers();
    scheduler.runForMillis(5_000);
    for (String name : cluster.getBucket().listRootNames()) {
      ByteString stored = ByteString.copyFrom(cluster.getStore().readObject(name));
      var version =
          Envelope.decodeObject(stored, Envelope.Kind.ROOT, RootVersion.parser()).toBuilder();
      change.accept(version);
      byte[] body = Envelope.encodeObject(Envelope.Kind.ROOT, version.build()).toByteArray();
      cluster
          .getStore()
          .restoreObject(new ObjectSummary(name, body.length, "rewritten", 0), Body.of(body), 0);
    }
    cluster.startAllServers();
    scheduler.runForMillis(10_000);
  }

  /** Returns the memory that the running servers report for their roots. */
  long sumRootBytes() {
    Response response = clients.createCall(GetClusterStatusRequest.newBuilder()).awaitSuccess();
    return response.getGetClusterStatus().getServersList().stream()
        .mapToLong(server -> server.getMemoryBytesOrDefault("roots", 0))
        .sum();
  }

  long measureMillisUntil(BooleanSupplier condition) {
    long startMillis = scheduler.getMillis();
    assertThat(scheduler.runUntil(condition, 130_000)).as("condition within 130 s").isTrue();
    return scheduler.getMillis() - startMillis;
  }

  /** Returns the operation and the code of each kind of attempt that has failed. */
  List<String> listFailures() {
    return scheduler.getCounters().elementSet().stream()
        .filter(name -> name.matches("[A-Z_]+ (?!OK)[A-Z_]+"))
        .toList();
  }
}
