package dev.wayline.core.runtime;

import dev.wayline.core.objectstore.RootId;
import dev.wayline.core.port.Cancellable;
import dev.wayline.core.proto.Command;
import dev.wayline.core.proto.Reply;
import java.util.List;
import java.util.function.Consumer;

/** Sends commands from one loop to the owners of their roots. */
public interface CommandSender extends Topology {
  /**
   * Sends {@code command}, whose times count from {@code arrivalMillis}. The callback runs once, on
   * this loop, and never before this method has returned.
   *
   * @param isWaitCancelled whether the client has already cancelled the command's wait
   * @return a handle that ends the command's wait
   */
  Cancellable sendCommand(
      Command command, long arrivalMillis, boolean isWaitCancelled, Consumer<Reply> callback);

  /**
   * Sends a command that this server originates now, by default with the standard timeout.
   *
   * @return a handle that abandons a command with a wait, here and on its owner
   */
  Cancellable sendCommand(RootId root, Command.Builder command, Consumer<Reply> callback);

  /**
   * Asks the owner of {@code root} to load it. Requests are coalesced, so that a view that keeps
   * changing leaves at most one open command for each root.
   */
  void requestLoad(RootId root);

  /** Tells the owners of {@code keyRoots} that commands will follow. It is only a hint. */
  default void preloadKeys(List<RootId> keyRoots) {}
}
