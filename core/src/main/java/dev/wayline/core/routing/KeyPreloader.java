package dev.wayline.core.routing;

import dev.wayline.core.cluster.placement.Owner;
import dev.wayline.core.cluster.placement.Placement;
import dev.wayline.core.objectstore.RootId;
import dev.wayline.core.proto.Command;
import dev.wayline.core.runtime.CommandSender;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Asks the owners of many keys to read their roots, with one command for each loop. */
final class KeyPreloader {
  /** Keys that are read later than this would no longer save any time. */
  private static final int TIMEOUT_MILLIS = 1000;

  private KeyPreloader() {}

  private record Destination(String address, int loopIndex) {}

  static void sendCommands(CommandSender sender, Placement placement, List<RootId> keyRoots) {
    Map<Destination, Command.Preload.Builder> preloads = new LinkedHashMap<>();
    for (RootId root : keyRoots) {
      Owner owner = placement.findOwner(root);
      if (owner != null) {
        preloads
            .computeIfAbsent(
                new Destination(owner.address(), placement.getLoopIndex(root)),
                _ -> Command.Preload.newBuilder())
            .addRoots(root.toRef());
      }
    }
    for (Command.Preload.Builder preload : preloads.values()) {
      sender.sendCommand(
          RootId.fromRef(preload.getRoots(0)),
          Command.newBuilder().setPreload(preload).setTimeoutMs(TIMEOUT_MILLIS),
          _ -> {});
    }
  }
}
