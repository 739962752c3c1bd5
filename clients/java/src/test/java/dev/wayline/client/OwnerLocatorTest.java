package dev.wayline.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.wayline.api.Limits;
import dev.wayline.api.v1.EnqueueRequest;
import dev.wayline.api.v1.GetLeaseRequest;
import dev.wayline.api.v1.NewMessage;
import dev.wayline.api.v1.Request;
import dev.wayline.api.v1.RoutingTable;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class OwnerLocatorTest {
  private static final int PARTITION_COUNT = 12;

  private final OwnerLocator locator = new OwnerLocator();

  OwnerLocatorTest() {
    RoutingTable.Builder table = RoutingTable.newBuilder().addAllOwnerIds(List.of(1L, 2L, 3L));
    IntStream.range(0, 512).forEach(slot -> table.addSlotOwners(slot % 3));
    locator.setTable(table.build());
  }

  @Test
  void localizedCountSendsEachTaskToTheOwnerOfItsKey() {
    for (int index = 0; index < 100; index++) {
      String key = "job/" + index;
      EnqueueRequest.Builder enqueue = newEnqueue(key);
      enqueue.setPartitionCount(locator.localizeCount(enqueue.build(), PARTITION_COUNT));
      Request read =
          Request.newBuilder().setGetLease(GetLeaseRequest.newBuilder().setKey(key)).build();

      assertThat(enqueue.getPartitionCount())
          .isBetween(PARTITION_COUNT, Limits.MAX_PARTITION_COUNT);
      assertThat(locator.findOwner(Request.newBuilder().setEnqueue(enqueue).build()))
          .isEqualTo(locator.findOwner(read));
    }
  }

  @Test
  void smallQueueKeepsItsCount() {
    for (int index = 0; index < 10; index++) {
      assertThat(locator.localizeCount(newEnqueue("job/" + index).build(), 5)).isEqualTo(5);
    }
  }

  private static EnqueueRequest.Builder newEnqueue(String key) {
    return EnqueueRequest.newBuilder()
        .setQueue("tasks")
        .addMessages(NewMessage.newBuilder().setKey(key));
  }
}
