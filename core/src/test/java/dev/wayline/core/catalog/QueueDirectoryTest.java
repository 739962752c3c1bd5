package dev.wayline.core.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import dev.wayline.core.objectstore.RootId;
import dev.wayline.core.objectstore.ScriptedStore;
import dev.wayline.core.objectstore.ShardMap;
import dev.wayline.core.port.Cancellable;
import dev.wayline.core.proto.Command;
import dev.wayline.core.proto.Format;
import dev.wayline.core.proto.PartitionRef;
import dev.wayline.core.proto.QueueEntry;
import dev.wayline.core.proto.Reply;
import dev.wayline.core.runtime.CommandSender;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

class QueueDirectoryTest implements CommandSender {
  private final ScriptedStore loop = new ScriptedStore();
  private final List<Consumer<Reply>> lookups = new ArrayList<>();
  private final List<QueueRoutes> results = new ArrayList<>();
  private final QueueDirectory directory =
      new QueueDirectory(loop, Format.getDefaultInstance(), this);

  @Test
  void callersShareALookupUntilHalfOfTheirTimeoutHasPassed() {
    // On a lagging loop, each caller has less time left than the one before it.
    for (int timeoutMillis : List.of(10_000, 9_000, 8_000, 1_000)) {
      directory.openQueue("queue", () -> timeoutMillis, results::add, _ -> {});
    }
    assertThat(lookups).hasSize(1);

    loop.runForMillis(500);
    assertThat(lookups).hasSize(2);

    Reply reply =
        Reply.newBuilder()
            .addQueues(QueueEntry.newBuilder().setName("queue").setVersion(1))
            .build();
    lookups.forEach(callback -> callback.accept(reply));
    loop.runForMillis(10_000);
    assertThat(results).hasSize(4);
  }

  @Override
  public Cancellable sendCommand(RootId root, Command.Builder command, Consumer<Reply> callback) {
    lookups.add(callback);
    return Cancellable.NONE;
  }

  @Override
  public Cancellable sendCommand(
      Command command, long arrivalMillis, boolean isWaitCancelled, Consumer<Reply> callback) {
    throw new UnsupportedOperationException();
  }

  @Override
  public String getOwnerAddress(RootId root) {
    throw new UnsupportedOperationException();
  }

  @Override
  public void requestLoad(RootId root) {
    throw new UnsupportedOperationException();
  }

  @Override
  public RootId getPartitionRoot(PartitionRef partition) {
    throw new UnsupportedOperationException();
  }

  @Override
  public ShardMap getShardMap() {
    throw new UnsupportedOperationException();
  }

  @Override
  public int getServerCount() {
    return 1;
  }

  @Override
  public int getLoopCount() {
    return 1;
  }
}
