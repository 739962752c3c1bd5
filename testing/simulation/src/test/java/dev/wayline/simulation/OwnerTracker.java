package dev.wayline.simulation;

import dev.wayline.core.objectstore.ObjectNames;
import dev.wayline.core.objectstore.RootId;
import dev.wayline.simulator.model.StoreRequest;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;

/** Finds the owner of a root from the store's requests. */
final class OwnerTracker {
  private final Cluster cluster;
  private final Map<String, String> writersByName = new HashMap<>();

  OwnerTracker(Cluster cluster) {
    this.cluster = cluster;
  }

  /** A store request filter that loses nothing. */
  boolean recordRequest(ServerProcess caller, StoreRequest request) {
    if (request instanceof StoreRequest.Put put) {
      writersByName.put(put.name(), caller.getAddress());
    }
    return true;
  }

  /** Returns the address that wrote {@code root} last. */
  String getOwner(RootId root) {
    return Objects.requireNonNull(writersByName.get(ObjectNames.getRootName(root)));
  }

  /** Returns the address of a server that owns none of {@code roots}. */
  String findServerWithout(RootId... roots) {
    List<String> owners = Stream.of(roots).map(this::getOwner).toList();
    return cluster.getScenario().getAddresses().stream()
        .filter(address -> !owners.contains(address))
        .findFirst()
        .orElseThrow();
  }
}
