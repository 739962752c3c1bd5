package dev.wayline.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.wayline.core.objectstore.ObjectNames;
import dev.wayline.simulator.http.SimulatorOptions;
import dev.wayline.simulator.http.SimulatorServer;
import dev.wayline.simulator.model.Faults;
import dev.wayline.simulator.model.TagKind;
import dev.wayline.transport.FutureStore;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(300)
final class ChecksumProbeTest {
  @Test
  void onlyTheEndpointThatVerifiesCrc32cGetsNoMd5AfterTheProbe() throws Exception {
    String verifyingName = findName(0);
    String ignoringName = findName(1);
    try (SimulatorServer verifying = startSimulator(Faults.NONE);
        SimulatorServer ignoring = startSimulator(Faults.NONE.withIgnoredChecksums(true));
        DamagingProxy first = new DamagingProxy(verifying.getEndpoint().toString());
        DamagingProxy second = new DamagingProxy(ignoring.getEndpoint().toString());
        TestClient client = new TestClient("s3://bucket", first.getUrl(), second.getUrl())) {
      // The probe's result must also reach the stores of the process's other loops.
      var store = new FutureStore(client.factory.createStore(client.loop), client.loop);
      assertThat(first.sendDamagedUpload(store, verifyingName)).contains("content-md5");

      StoreProbe.start(client.store).awaitCleanup();

      assertThat(first.sendDamagedUpload(store, verifyingName)).doesNotContain("content-md5");
      assertThat(second.sendDamagedUpload(store, ignoringName)).contains("content-md5");
      for (int index = 0; index < ObjectNames.PREFIX_COUNT; index++) {
        assertThat(client.listNames(ScratchObjects.getPrefix(index))).isEmpty();
      }
    }
  }

  private static SimulatorServer startSimulator(Faults faults) throws Exception {
    SimulatorServer server = new SimulatorServer(SimulatorOptions.createEphemeral(TagKind.MD5));
    server.getStore().setFaults(faults);
    return server;
  }

  private static String findName(int endpointIndex) {
    for (int digit = 0; ; digit++) {
      char prefix = Character.forDigit(digit, 16);
      if (ObjectNames.getEndpointIndex(prefix, 2) == endpointIndex) {
        return prefix + "/key";
      }
    }
  }
}
