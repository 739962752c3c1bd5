package dev.wayline.core.objectstore;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.wayline.core.async.Priority;
import dev.wayline.core.metrics.Counters;
import dev.wayline.core.metrics.Counters.Counter;
import dev.wayline.core.port.ObjectStore.Deleted;
import dev.wayline.core.port.ObjectStore.Failed;
import dev.wayline.core.port.ObjectStore.IfAbsent;
import dev.wayline.core.port.ObjectStore.PartlyDeleted;
import dev.wayline.core.port.ObjectStore.PreconditionFailed;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Failures that are not errors of the whole store. */
final class StoreFailureTest {
  private final ScriptedStore store = new ScriptedStore();
  private final Counters counters = new Counters();
  private final StoreClient client = store.createClient(counters);

  @Test
  void conflictIsRepeatedAndIsNoStoreFailure() {
    Failed conflict = new Failed(false, "HTTP 409", Failed.Cause.CONFLICT);
    store.onPut = _ -> store.requests.size() < 3 ? conflict : new PreconditionFailed();

    client.putObject(
        "0/name",
        ByteString.EMPTY,
        new IfAbsent(),
        Priority.NORMAL,
        (result, _) -> !(result instanceof Failed));
    store.runForMillis(10_000);

    assertThat(store.requests).hasSize(3);
    assertThat(counters.getTotal(Counter.STORE_FAILURES)).isZero();
  }

  @Test
  void partlyThrottledDeleteRepeatsOnlyTheRemainingNames() {
    Failed slowDown = new Failed(true, "SlowDown", Failed.Cause.THROTTLED);
    List<List<String>> pages = new ArrayList<>();
    store.onDelete =
        names -> {
          pages.add(names);
          return pages.size() == 1 ? new PartlyDeleted(List.of("0/b"), slowDown) : new Deleted();
        };
    Deleter deleter = new Deleter(store, client);

    List.of("0/a", "0/b", "0/c").forEach(deleter::deleteObject);
    store.runForMillis(60_000);

    assertThat(pages).hasSize(2).last().isEqualTo(List.of("0/b"));
    assertThat(counters.getTotal(Counter.DELETED_OBJECTS)).isEqualTo(3);
    assertThat(counters.getTotal(Counter.STORE_THROTTLED_REQUESTS)).isEqualTo(1);
  }
}
