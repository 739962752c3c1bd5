package dev.wayline.store;

import static java.util.concurrent.TimeUnit.SECONDS;

import dev.wayline.core.port.ObjectStore.Failed;
import dev.wayline.core.port.ObjectStore.ListResult;
import dev.wayline.core.port.ObjectStore.ListedObject;
import dev.wayline.core.port.ObjectStore.Page;
import dev.wayline.transport.FutureStore;
import dev.wayline.transport.NettyTransport;
import io.netty.channel.EventLoopGroup;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.UUID;

/**
 * A new random subdirectory of a store's prefix, which can be emptied without touching any other
 * object.
 */
public final class TemporaryPrefix {
  private static final int MAX_PASS_COUNT = 30;
  private static final Duration PASS_DELAY = Duration.ofSeconds(1);

  private final StoreConfig parent;
  private final String name = "wayline-temporary-" + UUID.randomUUID();

  public TemporaryPrefix(StoreConfig parent) {
    this.parent = parent;
  }

  public StoreConfig getConfig() {
    return parent.appendDirectory(name);
  }

  /**
   * Deletes objects until a listing of each endpoint is empty. Returns the reason if that fails.
   */
  public Optional<String> deleteObjects() throws InterruptedException {
    EventLoopGroup group = NettyTransport.createEventLoopGroup(1, "store-cleanup");
    try (StoreFactory factory = new StoreFactory(parent)) {
      List<String> failures = new ArrayList<>();
      for (FutureStore endpoint : factory.createEndpointStores(group.next())) {
        deleteAtEndpoint(endpoint).ifPresent(failures::add);
      }
      return failures.stream().findFirst();
    } finally {
      group.shutdownGracefully(0, 5, SECONDS).awaitUninterruptibly();
    }
  }

  /** Further passes find late writes, and wait for a listing that lags. */
  private Optional<String> deleteAtEndpoint(FutureStore store) throws InterruptedException {
    Optional<String> problem = Optional.empty();
    for (int passCount = 0; passCount < MAX_PASS_COUNT; passCount++) {
      Thread.sleep(PASS_DELAY);
      problem = deleteListedObjects(store);
      if (problem.isEmpty()) {
        break;
      }
    }
    return problem;
  }

  /** Returns nothing if there was no object, or else the reason for another pass. */
  private Optional<String> deleteListedObjects(FutureStore store) {
    int listedCount = 0;
    String pageToken = null;
    do {
      ListResult listing = store.list(name + "/", pageToken).join();
      if (!(listing instanceof Page page)) {
        return Optional.of(((Failed) listing).reason());
      }
      List<String> names =
          page.objects().stream()
              .map(ListedObject::name)
              .filter(object -> object.startsWith(name + "/"))
              .toList();
      if (store.delete(names).join() instanceof Failed failed) {
        return Optional.of(failed.reason());
      }
      listedCount += names.size();
      pageToken = page.nextPageToken();
    } while (pageToken != null);
    return listedCount == 0
        ? Optional.empty()
        : Optional.of(listedCount + " objects are still listed");
  }
}
