package dev.wayline.integration.faults;

import static dev.wayline.integration.support.Requests.createEnqueue;
import static dev.wayline.integration.support.Requests.createPutState;
import static dev.wayline.integration.support.Requests.createRandomBytes;
import static dev.wayline.integration.support.Requests.createRelease;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.wayline.api.v1.Request;
import dev.wayline.core.node.ObjectInspector;
import dev.wayline.core.objectstore.CorruptObjectException;
import dev.wayline.core.objectstore.ObjectNames;
import dev.wayline.core.port.Layout;
import dev.wayline.integration.support.Waits;
import dev.wayline.simulator.model.WriteRule;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class CleanupTest extends ClusterFixture {
  private static final int BLOB_BYTES = 300_000;

  @ParameterizedTest
  @EnumSource
  void orphansOfACrashAreDeletedAndLiveObjectsStay(Layout layout) {
    startCluster(createOptions(layout).addServerFlags("--cleanup-interval-ms=2000"));
    JobCycle.runCycle(client, "job", 1, BLOB_BYTES);
    JobCycle.runCycle(client, "job", 2, BLOB_BYTES);
    long token = client.acquireToken("interrupted");
    WriteRule rule = WriteRule.of(WriteRule.Action.DROP_REQUEST, "/(key|shard|queue|log)/");
    cluster.getStore().addWriteRule(rule);
    for (Request request :
        List.of(
            createPutState("interrupted", token, createRandomBytes(BLOB_BYTES, 1)),
            createEnqueue(JobCycle.FOLLOW_UPS, "unpublished"))) {
      assertThat(client.sendAttempt(request.toBuilder().setTimeoutMs(5000).build()).hasFailure())
          .isTrue();
    }
    cluster.killServers();
    cluster.getStore().removeWriteRule(rule);
    assertThat(findOrphans()).isNotEmpty();

    cluster.startServers();
    client.runRequest(createRelease("interrupted", token));
    Waits.pollUntil(this::findOrphans, Set::isEmpty);

    // New servers have nothing cached, so they must find everything in the store.
    cluster.killServers();
    cluster.startServers();
    JobCycle.assertCheckpoint(client, "job", 2, BLOB_BYTES);
    assertThat(client.drainQueue(JobCycle.FOLLOW_UPS)).contains("job-1", "job-2");
  }

  private Set<String> findOrphans() {
    Set<String> orphans = new HashSet<>();
    Set<String> referenced = new HashSet<>();
    for (var object : cluster.getStore().listObjects("")) {
      String name = object.name();
      if (ObjectNames.parseDataName(name) != null) {
        orphans.add(name);
      } else if (ObjectNames.parseRootName(name) != null) {
        try {
          referenced.addAll(
              ObjectInspector.listReferences(name, readObject(name), this::readObject));
        } catch (CorruptObjectException e) {
          throw new AssertionError(name, e);
        }
      }
    }
    orphans.removeAll(referenced);
    return orphans;
  }

  private ByteString readObject(String name) {
    byte[] body = cluster.getStore().readObject(name);
    return body == null ? null : ByteString.copyFrom(body);
  }
}
