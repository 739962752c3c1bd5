package dev.wayline.simulation;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The steps of {@link RecoveryRun} throw if a token repeats or an earlier holder is accepted. */
final class RecoveryTest {
  private final RecoveryRun run = new RecoveryRun(Simulations.createSimulation(1));

  @BeforeEach
  void restoreOldDisk() {
    run.restoreOldDisk();
  }

  @ParameterizedTest
  @ValueSource(ints = {15_000, 60_000})
  void startingServerRepeatsNoTokenWhileReadsLag(int lagMillis) {
    run.recoverBucket(RollbackRun.HEALTHY.withFixedReadLag(lagMillis));
    run.verifyNewTokens();
  }

  @Test
  void runningServerRepeatsNoTokenWhileReadsLag() {
    run.restartServers();
    run.recoverBucket(RollbackRun.HEALTHY.withFixedReadLag(15_000));
    run.verifyNewTokens();
  }

  @Test
  void earlierReceiptDoesNotNackANewerDelivery() {
    run.recoverBucket(RollbackRun.HEALTHY);
    run.restartServers();
    run.verifyLostReceiptIsFenced();
  }

  @Test
  void earlierLeaseIsNotRenewed() {
    run.recoverBucket(RollbackRun.HEALTHY);
    run.restartServers();
    run.verifyRestoredLeaseIsFenced();
  }
}
