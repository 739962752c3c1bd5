package dev.wayline.integration;

import static org.assertj.core.api.Assertions.assertThat;

import dev.wayline.cluster.ClusterOptions.StoreAccess;
import dev.wayline.cluster.LocalCluster;
import dev.wayline.simulator.model.Faults;
import dev.wayline.simulator.model.TagKind;
import dev.wayline.store.DoctorCommand;
import dev.wayline.store.StoreProcess;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

/** {@code wayline doctor} on the store simulator, and on a real store that is unsafe. */
@Timeout(600)
final class DoctorTest {
  @AutoClose
  private static final LocalCluster cluster =
      LocalCluster.newBuilder().setServerCount(0).setTagKind(TagKind.OPAQUE).start();

  @Test
  void acceptsAStoreWithStaleReadsAndConflicts() {
    Faults faults = Faults.NONE.withFixedReadLag(30_000).withListLag(30_000).withConflicts(0.02);

    assertThat(runDoctor(faults, 0)).contains("is safe", "tags are opaque");
  }

  @Test
  void reportsAnOperationThatAlwaysFails() {
    assertThat(runDoctor(Faults.NONE.withListingsDisabled(true), 1))
        .contains("is safe", "An operation never succeeded")
        .containsPattern("list +0 +4 .*last failure: HTTP");
  }

  @Test
  void reportsAnOutageAsUnreachable() {
    assertThat(runDoctor(Faults.NONE.withOutage(true), 1)).contains("is unreachable");
  }

  @Test
  void rejectsSeaweedFs409(@TempDir Path directory) throws Exception {
    try (StoreProcess process = StoreProcess.start(StoreProcess.Kind.SEAWEEDFS_4_09, directory)) {
      assertThat(runDoctor("s3://wayline", process.getEndpointUrl(), 1))
          .startsWith("s3://wayline/ is unsafe: the store accepted two concurrent writes");
    }
  }

  @Test
  void rejectsMinioWithSeveralDrives(@TempDir Path directory) throws Exception {
    try (StoreProcess process =
        StoreProcess.start(StoreProcess.Kind.MINIO_FOUR_DRIVES, directory)) {
      assertThat(runDoctor("s3://wayline", process.getEndpointUrl(), 1))
          .startsWith("s3://wayline/ is unsafe: the store is MinIO with several drives");
    }
  }

  private static String runDoctor(Faults faults, int expectedExitCode) {
    cluster.getStore().setFaults(faults);
    StoreAccess store = cluster.getStoreAccess();
    return runDoctor(store.url(), store.endpoints().getFirst().toString(), expectedExitCode);
  }

  private static String runDoctor(String storeUrl, String endpointUrl, int expectedExitCode) {
    StringWriter output = new StringWriter();
    int exitCode =
        new CommandLine(new DoctorCommand())
            .setOut(new PrintWriter(output))
            .execute("--store=" + storeUrl, "--store-endpoint=" + endpointUrl);
    assertThat(exitCode).as(output.toString()).isEqualTo(expectedExitCode);
    return output.toString();
  }
}
