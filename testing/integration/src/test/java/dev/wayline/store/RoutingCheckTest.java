package dev.wayline.store;

import static com.google.protobuf.ByteString.copyFromUtf8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import com.google.protobuf.ByteString;
import dev.wayline.cluster.ClusterOptions;
import dev.wayline.cluster.ClusterOptions.StoreAccess;
import dev.wayline.cluster.LocalCluster;
import dev.wayline.core.port.ObjectStore.Found;
import dev.wayline.core.port.ObjectStore.IfAbsent;
import dev.wayline.core.port.ObjectStore.Unconditional;
import dev.wayline.core.port.ObjectStore.Written;
import dev.wayline.integration.support.Waits;
import dev.wayline.simulator.model.Faults;
import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A string such as "ab" is an endpoint list, with a letter for each of three stores. */
@Timeout(300)
final class RoutingCheckTest {
  private static final String MISMATCH = "--store-endpoint must list the stores";

  @AutoClose
  private static final LocalCluster stores =
      LocalCluster.newBuilder().setServerCount(0).setStoreCount(3).start();

  private final String storeUrl = stores.getStoreAccess().url() + "/" + UUID.randomUUID();

  @AfterEach
  void clearFaults() {
    stores.getStore().setFaults(Faults.NONE);
  }

  @ParameterizedTest
  @CsvSource({"ab,ba", "ab,a", "ab,b", "ab,abc", "ab,ac", "ab,cb", "a,ab", "a,ba", "abc,acb"})
  void refusesAnotherListAndStillAcceptsTheFirst(String firstList, String otherList) {
    assertThat(findMismatch(firstList)).isEmpty();

    assertThat(findMismatch(otherList)).get().asString().contains(MISMATCH);
    assertThat(findMismatch(firstList)).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"a,aaa", "aa,a", "ab,abab"})
  void acceptsAnotherListThatReachesTheSameData(String firstList, String otherList) {
    assertThat(findMismatch(firstList)).isEmpty();
    assertThat(findMismatch(otherList)).isEmpty();
  }

  @Test
  void acceptsConcurrentFirstStartsUnderStoreFaults() {
    stores
        .getStore()
        .setFaults(Faults.NONE.withFixedReadLag(1_000).withErrors(0.3).withConflicts(0.2));

    assertThat(selectAcceptedLists(List.of("ab", "ab", "ab", "ab"))).hasSize(4);
    assertThat(findMismatch("ba")).isPresent();
  }

  @Test
  void acceptsRepeatedWritesAndDamagedReads() {
    stores.getStore().setFaults(Faults.NONE.withRepeatedWrites(1).withDamagedReads(0.1));

    assertThat(selectAcceptedLists(List.of("abc", "abc", "abc", "abc"))).hasSize(4);
  }

  @RepeatedTest(10)
  void acceptsAtMostOneOfConcurrentDifferentLists() {
    assertThat(selectAcceptedLists(List.of("ab", "ba", "a", "ca"))).hasSizeLessThanOrEqualTo(1);
  }

  @Test
  void refusesANewerFormatVersion() {
    try (TestClient client = openClient("a")) {
      client
          .store
          .put(
              "endpoint/routing",
              copyFromUtf8("Wayline routing, format version 2\n"),
              new IfAbsent())
          .join();
    }

    assertThat(findMismatch("a")).get().asString().contains("newer format version");
  }

  /** The byte at offset 20 of an ID becomes a letter, a line feed, or invalid UTF-8. */
  @ParameterizedTest
  @CsvSource({
    "endpoint/id,20,103",
    "endpoint/id,20,10",
    "endpoint/id,20,200",
    "endpoint/routing,56,103"
  })
  void oneDamagedByteStopsNoServerAndHidesNoMismatch(String name, int offset, int value) {
    assertThat(findMismatch("ab")).isEmpty();

    overwriteByte(name, offset, value);

    assertThat(findMismatch("ab")).isEmpty();
    for (String otherList : List.of("ba", "a", "ac")) {
      assertThat(findMismatch(otherList)).get().asString().contains(MISMATCH);
    }
  }

  @Test
  void damagedEndpointIdIsCorrectedOrReportedAsDamaged() {
    assertThat(findMismatch("a")).isEmpty();

    overwriteByte("endpoint/id", 20, 'g');
    assertThat(findMismatch("a")).isEmpty();

    overwriteByte("endpoint/id", 21, 'g');
    assertThat(findMismatch("a")).get().asString().contains("endpoint/id is damaged");
  }

  @Test
  void serverExitsWhenItsEndpointsAreInAnotherOrder() {
    assertThat(findMismatch("ab")).isEmpty();
    ClusterOptions options =
        LocalCluster.newBuilder()
            .setServerCount(1)
            .setLogDirectory(Path.of("target", "cluster-logs", "routing-check"))
            .setExternalStore(new StoreAccess(storeUrl, getEndpoints("ba"), "key", "secret"));

    assertThatIllegalStateException()
        .isThrownBy(() -> options.start().close())
        .withMessageContainingAll("server-0 exited", MISMATCH);
  }

  private List<String> selectAcceptedLists(List<String> lists) {
    List<String> acceptedLists = new CopyOnWriteArrayList<>();
    Waits.runConcurrently(
        lists.size(),
        index -> {
          if (findMismatch(lists.get(index)).isEmpty()) {
            acceptedLists.add(lists.get(index));
          }
        });
    return acceptedLists;
  }

  private void overwriteByte(String name, int offset, int value) {
    try (TestClient client = openClient("a")) {
      byte[] body = ((Found) client.store.get(name, null).join()).body().toByteArray();
      body[offset] = (byte) value;
      assertThat(client.store.put(name, ByteString.copyFrom(body), new Unconditional()).join())
          .isInstanceOf(Written.class);
    }
  }

  private Optional<String> findMismatch(String list) {
    try (TestClient client = openClient(list)) {
      return new RoutingCheck(client.factory.createEndpointStores(client.loop)).findMismatch();
    } catch (InterruptedException e) {
      throw new AssertionError(e);
    }
  }

  private TestClient openClient(String list) {
    return new TestClient(
        storeUrl, getEndpoints(list).stream().map(URI::toString).toArray(String[]::new));
  }

  private static List<URI> getEndpoints(String list) {
    return list.chars()
        .mapToObj(letter -> stores.getStoreAccess().endpoints().get(letter - 'a'))
        .toList();
  }
}
