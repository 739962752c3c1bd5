package dev.wayline.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.wayline.api.v1.QueueSettings;
import dev.wayline.core.port.Layout;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** {@link BucketInvariants} checks each commit against the {@link ReleaseSchema}. */
final class Release04SchemaTest {
  @ParameterizedTest
  @EnumSource(Layout.class)
  void backlogThatGainsPartitionsStoresNoNewField(Layout layout) {
    ScriptedCluster script = new ScriptedCluster(layout, Cluster::useRelease04);
    List<ByteString> bodies = new ArrayList<>();
    for (int count = 0; count < 10; count++) {
      bodies.addAll(script.enqueueMessages(Collections.nCopies(500, "")));
    }
    script.scheduler.runForMillis(2_000);
    script.configureQueue(QueueSettings.newBuilder().setPartitions(8));
    script.scheduler.runForMillis(10_000);

    List<ByteString> delivered = script.startConsumer();
    script.measureMillisUntil(() -> delivered.size() >= 100);

    assertThat(bodies).containsAll(delivered);
  }
}
