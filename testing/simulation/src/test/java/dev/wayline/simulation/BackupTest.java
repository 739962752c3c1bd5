package dev.wayline.simulation;

import static com.google.common.base.Verify.verify;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.HashMultiset;
import com.google.protobuf.ByteString;
import dev.wayline.api.Limits;
import dev.wayline.api.v1.AcquireRequest;
import dev.wayline.api.v1.PutStateRequest;
import dev.wayline.backup.ReferenceCheck;
import dev.wayline.core.objectstore.Digests;
import dev.wayline.core.objectstore.Envelope;
import dev.wayline.core.objectstore.ObjectNames;
import dev.wayline.core.objectstore.RootId;
import dev.wayline.core.port.CommitLogMode;
import dev.wayline.core.port.Layout;
import dev.wayline.core.proto.Format;
import dev.wayline.core.proto.RootVersion;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Kills all servers in the middle of a random workload, and backs their bucket up. The history
 * checker then audits the restored bucket as if it were the original.
 */
final class BackupTest {
  private static final int SEED_COUNT = Integer.getInteger("backupSeedCount", 30);

  @Test
  void restoredBucketKeepsEveryPromiseInAnyLayout() {
    assertThat(IntStream.rangeClosed(1, SEED_COUNT).parallel().boxed().flatMap(BackupTest::runSeed))
        .isEmpty();
  }

  private static Stream<String> runSeed(int seed) {
    try {
      Run run = new Run(seed);
      run.backUp();
      run.auditBucket(run.restore(List.of(0, 0, 1, 2, 5).get(seed % 5)));
      return Stream.of();
    } catch (RuntimeException e) {
      return Stream.of(
          new Simulation.Result(seed, e, HashMultiset.create())
              .describeFailure()
              .lines()
              .findFirst()
              .orElseThrow());
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void interruptedCommandsContinue(boolean changesLayout) {
    Run run = new Run(1);
    int shardCount = run.getFormat().getShardCount() + (changesLayout ? 3 : 0);
    run.backup.writeFilter =
        name -> !name.equals(ObjectNames.FORMAT) || run.backup.objects.size() <= 1;
    assertThatThrownBy(run::backUp).hasMessageContaining("interrupted");
    assertThatThrownBy(() -> run.restore(shardCount)).hasMessageContaining("no complete backup");
    run.backup.staleObjects.putAll(run.backup.objects);
    run.backup.writeFilter = ObjectNames.FORMAT::equals;
    run.backUp();
    run.backup.writeFilter = _ -> true;

    run.restored.writeFilter = name -> !name.contains("/catalog/");
    assertThatThrownBy(() -> run.restore(shardCount)).hasMessageContaining("interrupted");
    run.restored.writeFilter = _ -> true;
    assertThatThrownBy(() -> run.restore(shardCount + 1)).hasMessageContaining("other options");
    run.auditBucket(run.restore(shardCount));
  }

  /** A checkpoint can reference objects that a later version in its log has released. */
  @Test
  void recoveryFindsNoLostObjectBehindACheckpoint() {
    IntStream.rangeClosed(1, SEED_COUNT)
        .parallel()
        .filter(seed -> Scenario.draw(new RandomSource(seed)).layout() == Layout.PACKED)
        .forEach(
            seed -> {
              Run run = new Run(seed);
              new ReferenceCheck(run.bucket.toFutureStore(), run.getFormat()).checkRoots();
              assertThat(run.bucket.objects.values()).doesNotContain(Envelope.PLACEHOLDER);
            });
  }

  @Test
  void neitherCommandOverwritesAnything() {
    Run run = new Run(2);
    run.backUp();
    assertThatThrownBy(run::backUp).hasMessageContaining("holds a complete backup");
    run.restored.objects.putAll(run.bucket.objects);
    assertThatThrownBy(() -> run.restore(0)).hasMessageContaining("holds a bucket");
    assertThat(run.restored.objects).isEqualTo(run.bucket.objects);
  }

  @Test
  void damagedObjectFailsEitherCommand() {
    Run run = new Run(3, BackupTest::storeChunkedValue);
    run.backUp();
    for (MemoryStore store : List.of(run.bucket, run.backup)) {
      store.objects.replaceAll(
          (name, body) ->
              name.contains("/data/") ? ByteString.copyFrom(new byte[body.size()]) : body);
      store.staleObjects.clear();
    }
    assertThatThrownBy(() -> run.restore(7)).hasMessageContaining("cannot be used");
    run.backup.objects.clear();
    assertThatThrownBy(run::backUp).hasMessageContaining("cannot be used");
  }

  @Test
  void commitOfAPausedServerFailsTheBackup() {
    Run run = new Run(4);
    ByteString otherVersion =
        Envelope.encodeObject(
            Envelope.Kind.ROOT, RootVersion.newBuilder().setSequence(1 << 20).build());
    run.backup.writeFilter =
        name -> {
          if (name.contains("/backup/")) {
            synchronized (run.bucket) {
              run.bucket.objects.put(ObjectNames.getRootName(RootId.CATALOG), otherVersion);
            }
          }
          return true;
        };
    assertThatThrownBy(run::backUp).hasMessageContaining("during the backup");
  }

  /** A random workload need not leave any data object. */
  private static void storeChunkedValue(Clients clients) {
    long token =
        clients
            .createCall(AcquireRequest.newBuilder().setKey("large"))
            .awaitSuccess()
            .getAcquire()
            .getToken();
    ByteString value = clients.createPayload(2 * Limits.MAX_INLINE_STATE_BYTES);
    clients
        .createCall(PutStateRequest.newBuilder().setKey("large").setToken(token).setData(value))
        .awaitSuccess();
  }

  private static final class Run extends StoppedBucket {
    private final Simulation simulation;
    private final Workload workload;
    private final KeyOperator keyOperator;

    Run(int seed) {
      this(seed, _ -> {});
    }

    Run(int seed, Consumer<Clients> prepareBucket) {
      RandomSource random = new RandomSource(seed);
      simulation =
          new Simulation(
              new VirtualScheduler(random, null, null),
              Scenario.draw(random).withStateBytes(64 << 20),
              cluster ->
                  cluster.setCommitLogMode(
                      seed % 2 == 0 ? CommitLogMode.ALWAYS : CommitLogMode.UNDER_LOAD));
      VirtualScheduler scheduler = simulation.scheduler;
      workload = new Workload(scheduler, simulation.clients);
      prepareBucket.accept(simulation.clients);
      keyOperator = new KeyOperator(simulation, workload);
      keyOperator.start();
      workload.start();
      scheduler.runForMillis(random.nextInt(5_000, 30_000));
      copyObjects(simulation.cluster, bucket.staleObjects);
      // Roots that cannot commit leave task results and follow-ups in transit, and unconfirmed.
      int salt = random.nextInt();
      simulation.cluster.setStoreRequestFilter(
          (_, request) -> {
            RootId root = ObjectNames.parseRootName(request.names().getFirst());
            return !request.isWrite()
                || root == null
                || Digests.mixBits(root.getStableHash() + salt) % 4 != 0;
          });
      scheduler.runForMillis(random.drawLogUniform(10, 5_000));
      workload.stop();
      simulation.cluster.killAllServers();
      verify(scheduler.runUntil(simulation.clients::isIdle, 600_000));
      scheduler.runForMillis(200_000);
      simulation.cluster.setStoreRequestFilter((_, _) -> true);
      copyObjects(simulation.cluster, bucket.objects);
    }

    void auditBucket(Format restoredFormat) {
      simulation.cluster.replaceBucket(restoredFormat, restored.objects);
      simulation.cluster.startAllServers();
      simulation.audit.awaitFollowUps(Workload.SINK_QUEUE, workload.getConfirmedSinkBodies());
      simulation.audit.awaitLongLeases(workload.getLongLeaseKeys());
      workload.getPipelines().finishGroups(simulation.audit);
      keyOperator.auditKeys();
      simulation.finishAudit(workload.getKeys(), workload.getQueues());
    }
  }
}
