package dev.wayline.core.objectstore;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.wayline.api.v1.Failure;
import dev.wayline.api.v1.FailureCode;
import dev.wayline.core.metrics.Counters;
import dev.wayline.core.metrics.Counters.Counter;
import dev.wayline.core.port.ObjectStore.Failed;
import dev.wayline.core.port.ObjectStore.Found;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

final class StoreLimitsTest {
  private static final ByteString CHUNK = ByteString.copyFrom(new byte[4 << 20]);

  private final ScriptedStore store = new ScriptedStore();
  private final Counters counters = new Counters();
  private final StoreClient client = store.createClient(counters);
  private final List<Failure> failures = new ArrayList<>();

  @Test
  void largeReadsInFlightAreLimitedAndBlockNoSmallOne() {
    store.onGet = _ -> new Found(CHUNK, "tag");
    for (int index = 0; index < 100; index++) {
      readData("large", CHUNK.size());
    }
    readData("small", 100);

    assertThat(store.requests).map(ScriptedStore.Request::name).hasSize(3).endsWith("small");
    // A fast link raises the window, up to the loop's own limit.
    store.runForMillis(60_000);
    assertThat(store.requests).hasSize(101);
    assertThat(
            Collections.max(
                store.requests.stream()
                    .collect(groupingBy(ScriptedStore.Request::sentMillis, counting()))
                    .values()))
        .isEqualTo(8);
  }

  @Test
  void readsAndWritesBeyondTheQueueLimitsAreRefused() {
    for (int index = 0; index < 20_000; index++) {
      readData("small", 100);
    }
    for (int index = 0; index < 100; index++) {
      client.putData("large", CHUNK, TransferGroup.createForBackground(), () -> {}, failures::add);
    }
    store.runForMillis(0);

    assertThat(failures)
        .map(Failure::getCode)
        .containsOnly(FailureCode.OVERLOADED)
        .hasSize((20_000 - 1024 - 16_384) + (100 - 8 - 33));
  }

  @Test
  void permanentRefusalIsNotRetried() {
    store.onPut = _ -> new Failed(false, "HTTP 413", Failed.Cause.PERMANENT);

    client.putData(
        "name", ByteString.EMPTY, TransferGroup.createForCall(), () -> {}, failures::add);
    store.runForMillis(60_000);

    assertThat(store.requests).hasSize(1);
    assertThat(failures).map(Failure::getMessage).singleElement().asString().contains("HTTP 413");
  }

  @Test
  void objectThatIsTooLargeToReadIsNotWritten() {
    client.putData(
        "name",
        ByteString.copyFrom(Collections.nCopies(65, CHUNK)),
        TransferGroup.createForCall(),
        () -> {},
        failures::add);
    store.runForMillis(60_000);

    assertThat(store.requests).isEmpty();
    assertThat(failures).hasSize(1);
  }

  @Test
  void deleterLeavesNamesBeyondItsLimitToTheSweeper() {
    Deleter deleter = new Deleter(store, client);
    for (int index = 0; index < 100_000; index++) {
      deleter.deleteObject("0".repeat(48));
    }
    store.runForMillis(60_000);
    deleter.deleteObject("0/later");
    store.runForMillis(60_000);

    assertThat(counters.getTotal(Counter.DELETED_OBJECTS)).isEqualTo((8 << 20) / 128 + 1);
  }

  private void readData(String name, int byteCount) {
    client.getData(name, null, byteCount, body -> body, _ -> {}, failures::add);
  }
}
