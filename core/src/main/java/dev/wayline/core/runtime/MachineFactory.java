package dev.wayline.core.runtime;

import dev.wayline.api.v1.Failure;
import dev.wayline.core.proto.RootVersion;
import java.util.function.Consumer;

/** Supplies the logic for one loop's roots. */
public interface MachineFactory {
  /** Adds the entries of a format 1 {@code version} to the root's table. */
  void upgradeRoot(Root root, RootVersion version, Runnable onDone, Consumer<Failure> onFailure);

  StateMachine createMachine(Root root);
}
