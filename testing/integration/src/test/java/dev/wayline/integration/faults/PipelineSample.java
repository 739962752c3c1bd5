package dev.wayline.integration.faults;

import static dev.wayline.integration.support.Requests.LONG_TTL_MILLIS;
import static dev.wayline.integration.support.Requests.createAck;
import static dev.wayline.integration.support.Requests.createDequeue;
import static dev.wayline.integration.support.Requests.createGetQueue;
import static dev.wayline.integration.support.Requests.createPutState;
import static dev.wayline.integration.support.Requests.createRelease;
import static dev.wayline.integration.support.Requests.setSequence;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.TextFormat;
import dev.wayline.api.v1.Delivery;
import dev.wayline.api.v1.FailureCode;
import dev.wayline.api.v1.GroupStatus;
import dev.wayline.api.v1.KeyPolicy;
import dev.wayline.api.v1.Request;
import dev.wayline.api.v1.Response;
import dev.wayline.api.v1.StateVersion;
import dev.wayline.integration.support.Waits;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;

/**
 * Writes and verifies the kinds of data that need feature level 2, which {@link SampleBucket}
 * lacks. Released archives have this content, so its names and values must not change. It holds no
 * lease or delivery, so a restored copy passes the same verification.
 */
record PipelineSample(TestClient client) {
  private static final List<String> VERSIONS = List.of("dropped", "large".repeat(50_000), "a", "b");
  private static final int BATCH_SIZE = 10;
  private static final String UNIQUE_ENQUEUE =
      "enqueue { queue: 'unique' messages { unique_id: 'id' unique_for_ms: 86400000 } }";

  void writeContent() {
    writeHistory();
    writeMessages();
    writeOrderedTasks();
    writeGroups();
  }

  void verifyContent() {
    verifyHistory();
    verifyMessages();
    verifyOrderedTasks();
    verifyGroups();
  }

  private void writeHistory() {
    runRequest("put_key_policy { prefix: 'history/' history_count: 2 retention_ms: 864000000 }");
    long token = client.acquireToken("history/key");
    for (int index = 0; index < VERSIONS.size(); index++) {
      client.runRequest(
          setSequence(createPutState("history/key", token, VERSIONS.get(index)), index + 1));
    }
    client.runRequest(createRelease("history/key", token));
  }

  private void verifyHistory() {
    assertThat(runRequest("list_key_policies {}").getListKeyPolicies().getPoliciesList())
        .containsExactly(
            KeyPolicy.newBuilder()
                .setPrefix("history/")
                .setHistoryCount(2)
                .setRetentionMs(864_000_000)
                .build());
    Response versions = runRequest("list_state_versions { key: 'history/key' }");
    assertThat(versions.getListStateVersions().getVersionsList())
        .map(StateVersion::getVersion)
        .containsExactlyInAnyOrder(2L, 3L, 4L);
    for (int version = 2; version <= VERSIONS.size(); version++) {
      Response read = runRequest("get_state { key: 'history/key' version: " + version + " }");
      assertThat(read.getGetState().getData().toStringUtf8()).isEqualTo(VERSIONS.get(version - 1));
    }
  }

  private void writeMessages() {
    runRequest("enqueue { queue: 'retried' messages { attributes { key: 'name' value: 'ü' } } }");
    String receipt = receiveMessage("retried").getReceipt();
    runRequest("nack { queue: 'retried' receipts: '" + receipt + "' error: 'disk full' }");

    for (String priority : List.of("low", "normal", "high")) {
      runRequest(
          "enqueue { queue: 'priorities' messages { body: '%1$s' priority: '%1$s' } }"
              .formatted(priority));
    }

    runRequest(UNIQUE_ENQUEUE);
    acknowledgeMessage("unique");

    StringBuilder batch = new StringBuilder("enqueue { queue: 'batch'");
    for (int index = 0; index < BATCH_SIZE; index++) {
      batch.append(" messages { body: 'message ").append(index).append("' }");
    }
    runRequest(batch + " }");
    assertThat(acknowledgeMessage("batch")).isEqualTo("message 0");
  }

  private void verifyMessages() {
    Delivery retried = receiveMessage("retried");
    assertThat(retried.getAttempt()).isEqualTo(2);
    assertThat(retried.getLastError()).isEqualTo("disk full");
    assertThat(retried.getAttributesMap()).isEqualTo(Map.of("name", "ü"));

    for (String priority : List.of("high", "normal", "low")) {
      assertThat(acknowledgeMessage("priorities")).isEqualTo(priority);
    }

    runRequest(UNIQUE_ENQUEUE);
    assertThat(client.drainQueue("unique")).isEmpty();

    assertThat(client.drainQueue("batch"))
        .hasSize(BATCH_SIZE - 1)
        .doesNotHaveDuplicates()
        .allMatch(body -> body.matches("message [1-9]"));
  }

  private void writeOrderedTasks() {
    runRequest(
        "configure_queue { queue: 'ordered' settings { ordered_by_key: true max_in_flight: 1 } }");
    for (String body : List.of("first", "second", "third")) {
      runRequest("enqueue { queue: 'ordered' messages { key: 'ordered' body: '" + body + "' } }");
    }
    runRequest(
        "nack { queue: 'ordered' receipts: '" + receiveMessage("ordered").getReceipt() + "' }");
    Waits.pollUntil(
        () -> client.runRequest(createGetQueue("ordered")).getGetQueue(),
        queue -> queue.getInFlightCount() == 0);
  }

  private void verifyOrderedTasks() {
    assertThat(acknowledgeMessage("ordered")).isEqualTo("first");
    assertThat(acknowledgeMessage("ordered")).isEqualTo("second");
    assertThat(receiveMessage("ordered").getBody().toStringUtf8()).isEqualTo("third");
    runRequest("enqueue { queue: 'ordered' messages { body: 'above max_in_flight' } }");
    Request dequeue = createDequeue("ordered", 1, LONG_TTL_MILLIS, 0);
    assertThat(client.runRequest(dequeue).getDequeue().getMessagesList()).isEmpty();
  }

  private void writeGroups() {
    for (String name : List.of("open", "closed", "finished", "cancelled")) {
      runRequest(
          "create_group { group: '%1$s' follow_ups { queue: 'after-%1$s' body: '%1$s' } }"
              .formatted(name));
      runRequest("enqueue { queue: '%1$s' messages { group: '%1$s' } }".formatted(name));
    }
    runRequest("close_group { group: 'closed' }");
    runRequest("close_group { group: 'finished' }");
    runRequest("cancel_group { group: 'cancelled' }");
    acknowledgeMessage("finished");
    Waits.pollUntil(() -> getGroup("finished"), group -> group.getState().equals("finished"));
  }

  private void verifyGroups() {
    assertThat(getGroup("cancelled").getState()).isEqualTo("cancelled");
    assertThat(client.drainQueue("cancelled")).isEmpty();
    client.assertRefused(
        parseRequest("enqueue { queue: 'closed' messages { group: 'closed' } }"),
        FailureCode.GROUP_CLOSED);
    for (String name : List.of("open", "closed")) {
      assertThat(getGroup(name).getState()).isEqualTo(name);
      assertThat(getGroup(name).getPendingCount()).isOne();
      assertThat(client.drainQueue("after-" + name)).isEmpty();
      acknowledgeMessage(name);
    }
    runRequest("close_group { group: 'open' }");
    for (String name : List.of("open", "closed", "finished")) {
      assertThat(acknowledgeMessage("after-" + name)).isEqualTo(name);
      assertThat(client.drainQueue("after-" + name)).isEmpty();
      assertThat(getGroup(name).getDoneCount()).isOne();
    }
  }

  private GroupStatus getGroup(String name) {
    return runRequest("get_group { group: '" + name + "' }").getGetGroup();
  }

  private Delivery receiveMessage(String queue) {
    return client.receiveMessage(queue, LONG_TTL_MILLIS);
  }

  /** Returns the body of the queue's next message. */
  private String acknowledgeMessage(String queue) {
    Delivery delivery = receiveMessage(queue);
    client.runRequest(createAck(queue, delivery));
    return delivery.getBody().toStringUtf8();
  }

  private Response runRequest(String text) {
    return client.runRequest(parseRequest(text));
  }

  private static Request parseRequest(String text) {
    try {
      return TextFormat.parse(text, Request.class);
    } catch (TextFormat.ParseException exception) {
      throw new UncheckedIOException(exception);
    }
  }
}
