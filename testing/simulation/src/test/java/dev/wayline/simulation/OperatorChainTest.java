package dev.wayline.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ImmutableMap;
import com.google.protobuf.ByteString;
import dev.wayline.backup.BackupException;
import dev.wayline.core.objectstore.ObjectNames;
import dev.wayline.core.port.Layout;
import dev.wayline.core.proto.Format;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Random chains of restores, recoveries and losses under an {@link AuditedPipeline}. For a longer
 * search, set {@code chainSeedCount} and {@code chainFirstSeed}.
 */
final class OperatorChainTest {
  private static final int STEP_COUNT = 4;

  private final List<String> steps = new ArrayList<>();

  /** The bucket before its servers last ran, or nothing if a restore has followed. */
  private Map<String, ByteString> earlierObjects = Map.of();

  private RandomSource random;
  private OperatorScript operator;
  private AuditedPipeline pipeline;

  static IntStream listSeeds() {
    int firstSeed = Integer.getInteger("chainFirstSeed", 1);
    return IntStream.range(firstSeed, firstSeed + Integer.getInteger("chainSeedCount", 12));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void pipelineFinishesOrFailsVisibly(int seed) {
    random = new RandomSource(seed);
    Layout layout = random.nextBoolean() ? Layout.OBJECTS : Layout.PACKED;
    operator =
        new OperatorScript(
            new ScriptedCluster(Simulations.createSimulation(seed, layout, 2, 4, _ -> {})));
    pipeline = new AuditedPipeline(operator, random);
    try {
      runChain(/* allowsLoss= */ seed % 3 != 0);
    } catch (AssertionError | RuntimeException e) {
      throw new AssertionError("Seed %d, %s, after %s: %s".formatted(seed, layout, steps, e), e);
    }
  }

  private void runChain(boolean allowsLoss) {
    pipeline.createResources();
    if (operator.script.cluster.getFormat().getShardCount() > 0 && random.nextBoolean()) {
      steps.add("double the shards");
      operator.script.cluster.awaitShardCount(8);
      operator.script.cluster.requestShardCount(0);
    }
    pipeline.runSomeWork();
    StoppedBucket stopped = operator.stopServers();
    for (int index = 0; index < STEP_COUNT; index++) {
      int generation = stopped.getFormat().getGeneration();
      boolean wasServed = index == 0 || steps.getLast().equals("serve");
      stopped = runStep(stopped, allowsLoss);
      // A loss can leave no trace of a generation that has never served.
      if (wasServed || !allowsLoss) {
        assertThat(stopped.getFormat().getGeneration()).isGreaterThan(generation);
      }
      if (random.drawBoolean(0.7)) {
        steps.add("serve");
        operator.startServers(stopped);
        earlierObjects = ImmutableMap.copyOf(stopped.bucket.objects);
        pipeline.runSomeWork();
        stopped = operator.stopServers();
      }
    }
    operator.startServers(stopped);
    pipeline.finishAndVerify();
  }

  private StoppedBucket runStep(StoppedBucket stopped, boolean allowsLoss) {
    switch (random.nextInt(allowsLoss ? 7 : 4)) {
      case 0, 1, 2 -> {
        int shardCount = List.of(0, 0, 1, 2, 4, 7).get(random.nextInt(6));
        steps.add("restore to " + shardCount + " shards");
        earlierObjects = Map.of();
        return operator.moveBucket(stopped, shardCount);
      }
      case 3 -> steps.add("recover");
      case 4 -> loseRoot(stopped);
      case 5 -> revertRoots(stopped);
      default -> loseEndpoint(stopped);
    }
    pipeline.recordRecovery();
    return recoverBucket(stopped);
  }

  private void loseRoot(StoppedBucket stopped) {
    List<String> names =
        stopped.bucket.objects.keySet().stream()
            .filter(name -> ObjectNames.parseRootName(name) != null)
            .filter(name -> !name.contains("/key/") || random.drawBoolean(0.1))
            .toList();
    if (names.isEmpty()) {
      steps.add("recover");
      return;
    }
    String name = names.get(random.nextInt(names.size()));
    steps.add("lose " + name);
    stopped.bucket.objects.remove(name);
    pipeline.recordLoss();
  }

  private void revertRoots(StoppedBucket stopped) {
    steps.add("revert some roots");
    earlierObjects.forEach(
        (name, body) -> {
          if (ObjectNames.parseRootName(name) != null && random.drawBoolean(0.3)) {
            stopped.bucket.objects.put(name, body);
          }
        });
    pipeline.recordLoss();
  }

  private void loseEndpoint(StoppedBucket stopped) {
    int endpointCount = random.nextInt(2, 5);
    int lostIndex = random.nextInt(endpointCount);
    steps.add("lose endpoint " + lostIndex + " of " + endpointCount);
    Format format = stopped.getFormat();
    stopped
        .bucket
        .objects
        .keySet()
        .removeIf(name -> ObjectNames.getEndpointIndex(name.charAt(0), endpointCount) == lostIndex);
    if (!stopped.bucket.objects.containsKey(ObjectNames.FORMAT)) {
      OperatorScript.replaceFormat(stopped, format);
    }
    pipeline.recordLoss();
  }

  /** Deletes the roots that the command lists, as the manual says. */
  private StoppedBucket recoverBucket(StoppedBucket stopped) {
    try {
      return operator.recoverBucket(stopped);
    } catch (BackupException e) {
      assertThat(e).hasMessageContaining("These roots cannot be loaded");
      e.getMessage().lines().skip(1).forEach(stopped.bucket.objects::remove);
      return operator.recoverBucket(stopped);
    }
  }
}
