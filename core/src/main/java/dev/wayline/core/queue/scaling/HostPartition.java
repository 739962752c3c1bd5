package dev.wayline.core.queue.scaling;

import dev.wayline.core.catalog.QueueRoutes;
import dev.wayline.core.objectstore.RootId;
import dev.wayline.core.port.CoreLimits;
import dev.wayline.core.proto.Command;
import dev.wayline.core.proto.QueueEntry;
import dev.wayline.core.proto.Reply;
import dev.wayline.core.runtime.RootView;
import java.util.function.Consumer;

/** The partition beside which a {@link Coordinator} and its {@link QueueSizer} run. */
public interface HostPartition {
  int getIndex();

  QueueEntry getQueue();

  QueueRoutes getRoutes();

  CoreLimits getLimits();

  RootView getRoot();

  /**
   * Sends a command with the queue's entry. Closing the root ends the command's wait, and drops
   * {@code callback}.
   */
  void sendCommand(RootId destination, Command.Builder command, Consumer<Reply> callback);
}
