package dev.wayline.simulation;

import static dev.wayline.simulation.ScriptedCluster.QUEUE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.google.common.collect.Maps;
import com.google.protobuf.ByteString;
import dev.wayline.backup.KeyIndexReset;
import dev.wayline.backup.ReferenceCheck;
import dev.wayline.core.node.BucketRecovery;
import dev.wayline.core.objectstore.CorruptObjectException;
import dev.wayline.core.objectstore.Envelope;
import dev.wayline.core.objectstore.ObjectNames;
import dev.wayline.core.objectstore.RootId;
import dev.wayline.core.port.Layout;
import dev.wayline.core.port.Node;
import dev.wayline.core.proto.Format;
import dev.wayline.core.proto.LogPosition;
import dev.wayline.core.proto.RootVersion;
import dev.wayline.core.table.RootCodec;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;
import org.junit.jupiter.api.Assertions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A {@code recover} that continues after another has finished, and servers have written. */
final class PausedRecoveryTest {
  private static final String CATALOG_NAME = ObjectNames.getRootName(RootId.CATALOG);

  @Test
  void replayOfALogDoesNotReplaceALaterVersion() throws CorruptObjectException {
    OperatorScript operator = startPacked();
    operator.enqueueTask(QUEUE, "before", "");
    StoppedBucket stopped = operator.stopServers();
    String name = operator.getPartitionName(QUEUE, 0);
    RootVersion version =
        Envelope.decodeObject(
            stopped.bucket.objects.get(name), Envelope.Kind.ROOT, RootVersion.parser());
    stopped.bucket.objects.put(
        name,
        RootCodec.encodeRoot(
            version.toBuilder().setLogPosition(LogPosition.newBuilder().setLogId(1))));
    StoppedBucket served = recoverCopy(operator, stopped);

    assertChangesNoRoot(stopped, served, ObjectNames.getLogEntryName(1, 0)::equals);
  }

  @Test
  void repairOfTheShardsDoesNotReplaceLaterStates() {
    OperatorScript operator = startPacked();
    operator.script.cluster.requestShardCount(4);
    operator.script.cluster.awaitShardCount(4);
    StoppedBucket stopped = operator.stopServers();
    String lostName = ObjectNames.getRootName(RootId.forShard(2));
    stopped.bucket.objects.remove(lostName);
    StoppedBucket served = recoverCopy(operator, stopped);

    // The first write of the lost shard confirms its state, and the second starts its repair.
    AtomicInteger writeCount = new AtomicInteger();
    assertChangesNoRoot(
        stopped,
        served,
        name ->
            name.equals(lostName)
                && stopped.bucket.objects.containsKey(name)
                && writeCount.incrementAndGet() == 1);
  }

  @Test
  void repairOfTheCatalogDoesNotRunInAServedBucket() {
    OperatorScript operator = startPacked();
    operator.enqueueTask(QUEUE, "before", "");
    StoppedBucket stopped = operator.stopServers();
    stopped.bucket.objects.remove(CATALOG_NAME);
    StoppedBucket served = new StoppedBucket();
    served.bucket.objects.putAll(stopped.bucket.objects);
    served.bucket.objects.put(CATALOG_NAME, RootCodec.EMPTY_ROOT);
    OperatorScript.replaceFormat(served, stopped.getFormat());

    assertChangesNoRoot(stopped, served, CATALOG_NAME::equals);
  }

  @Test
  void lastStepsDoNotStopTheLaterServers() {
    OperatorScript operator = new OperatorScript(new ScriptedCluster(Layout.OBJECTS));
    StoppedBucket stopped = operator.stopServers();
    Format closed = stopped.getFormat();
    StoppedBucket served = recoverCopy(operator, stopped);
    operator.startServers(served);

    assertThatThrownBy(
            () -> KeyIndexReset.resetIndex(served.bucket.toFutureStore(), closed, Assertions::fail))
        .hasMessage(BucketRecovery.SUPERSEDED_MESSAGE);
    assertThat(operator.reopenBucket(closed, 0)).isEqualTo(BucketRecovery.SUPERSEDED_MESSAGE);
    assertThat(operator.drainQueue(QUEUE)).containsExactly("after");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void pauseBeforeTheFencesDoesNotStopTheLaterServers(boolean isFirstStep) {
    OperatorScript operator = new OperatorScript(new ScriptedCluster(Layout.OBJECTS));
    Cluster cluster = operator.script.cluster;
    Format closed = operator.stopServers().getFormat();
    Node.LoopResources late = cluster.createOperatorResources();
    List<String> results = new ArrayList<>();
    BucketRecovery recovery = new BucketRecovery(late.loop(), late.store(), results::add);
    ServerProcess lateProcess = ((VirtualLoop) late.loop()).getProcess();
    cluster.setStoreRequestFilter(
        (process, request) ->
            !process.equals(lateProcess) || !request.names().contains(ObjectNames.ALARM));
    late.loop()
        .execute(
            isFirstStep
                ? () -> recovery.closeBucket(0, _ -> results.add(""))
                : () -> recovery.reopenBucket(closed, 0, 0, _ -> results.add("")));
    operator.script.scheduler.runForMillis(2_000);
    assertThat(operator.reopenBucket(closed, 0)).isEmpty();
    cluster.startAllServers();
    operator.enqueueTask(QUEUE, "after", "");

    cluster.setStoreRequestFilter((_, _) -> true);
    operator.script.measureMillisUntil(() -> !results.isEmpty());

    assertThat(results).containsExactly(BucketRecovery.SUPERSEDED_MESSAGE);
    assertThat(operator.drainQueue(QUEUE)).containsExactly("after");
  }

  private static OperatorScript startPacked() {
    return new OperatorScript(
        new ScriptedCluster(Simulations.createSimulation(Layout.PACKED, 3, 2, _ -> {})));
  }

  /** Returns the bucket after another recovery, and after a write of its servers. */
  private static StoppedBucket recoverCopy(OperatorScript operator, StoppedBucket stopped) {
    StoppedBucket copy = new StoppedBucket();
    copy.bucket.objects.putAll(stopped.bucket.objects);
    operator.startServers(operator.recoverBucket(copy));
    operator.enqueueTask(QUEUE, "after", "");
    operator.script.scheduler.runForMillis(20_000);
    return operator.stopServers();
  }

  /**
   * The bucket becomes {@code served} just before the first write that {@code isPaused} accepts.
   */
  private static void assertChangesNoRoot(
      StoppedBucket stopped, StoppedBucket served, Predicate<String> isPaused) {
    ReferenceCheck check = new ReferenceCheck(stopped.bucket.toFutureStore(), stopped.getFormat());
    stopped.bucket.writeFilter =
        name -> {
          if (isPaused.test(name)) {
            stopped.bucket.objects.putAll(served.bucket.objects);
            stopped.bucket.writeFilter = _ -> true;
          }
          return true;
        };

    Throwable refusal = catchThrowable(check::checkRoots);

    Map<String, ByteString> roots =
        Maps.filterKeys(served.bucket.objects, name -> ObjectNames.parseRootName(name) != null);
    assertThat(Maps.difference(stopped.bucket.objects, roots).entriesDiffering().keySet())
        .isEmpty();
    assertThat(refusal).hasMessage(BucketRecovery.SUPERSEDED_MESSAGE);
  }
}
