package dev.wayline.simulation;

import static dev.wayline.simulation.ScriptedCluster.QUEUE;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import dev.wayline.api.v1.Request;
import dev.wayline.api.v1.Response;
import dev.wayline.core.port.Layout;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A partition's question to a group's root is still unanswered when the group is created. */
final class SharedGroupJoinTest {
  @ParameterizedTest
  @EnumSource
  void enqueueAfterTheCreationFindsTheGroup(Layout layout) {
    ScriptedCluster script = new ScriptedCluster(layout);
    script.enqueueMessage("");
    List<String> addresses = script.cluster.getScenario().getAddresses();
    List<List<String>> pairs = Lists.cartesianProduct(addresses, addresses);

    // Some trials delay the link from the group root's owner to the partition's.
    for (int index = 0; index < 10 * pairs.size(); index++) {
      List<String> pair = pairs.get(index % pairs.size());
      Request.Builder create = Request.newBuilder();
      create.getCreateGroupBuilder().setGroup("group" + index);
      Request.Builder enqueue = Request.newBuilder();
      enqueue.getEnqueueBuilder().setQueue(QUEUE).addMessagesBuilder().setGroup("group" + index);
      script.cluster.getNetwork().pauseLink(new Network.Link(pair.getFirst(), pair.getLast()), 500);
      script.cluster.restrictClientsTo(pair.getLast());
      script.startUnrecorded(enqueue, _ -> {});
      script.scheduler.runForMillis(100);
      script.cluster.restrictClientsTo(pair.getFirst());
      assertThat(script.sendUnrecorded(create).hasFailure()).isFalse();

      script.cluster.restrictClientsTo(pair.getLast());
      Response response = script.sendUnrecorded(enqueue);

      assertThat(response.hasEnqueue()).as("%s", response).isTrue();
      script.scheduler.runForMillis(2_000);
    }
  }
}
