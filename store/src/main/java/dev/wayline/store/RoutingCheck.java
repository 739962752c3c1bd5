package dev.wayline.store;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.protobuf.ByteString;
import dev.wayline.core.objectstore.ObjectNames;
import dev.wayline.core.port.ObjectStore.Failed;
import dev.wayline.core.port.ObjectStore.Found;
import dev.wayline.core.port.ObjectStore.GetResult;
import dev.wayline.core.port.ObjectStore.IfAbsent;
import dev.wayline.core.port.ObjectStore.PreconditionFailed;
import dev.wayline.core.port.ObjectStore.Written;
import dev.wayline.transport.FutureStore;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Checks that this server sends each name to the same storage as the bucket's first server did.
 * Otherwise it would find no root where it looks, create a second one, and issue its tokens again.
 *
 * <p>Each endpoint has two objects that are created once: a random ID, and the routing table from
 * each hexadecimal digit to an ID. No URL is stored, so addresses may change, and gateways to the
 * same data have the same ID. See journal/decisions/store-routing.md.
 */
public final class RoutingCheck {
  /** The prefix of the objects. They are text, without the envelope of the core's objects. */
  public static final String NAME_PREFIX = "endpoint/";

  private static final Logger logger = LoggerFactory.getLogger(RoutingCheck.class);
  private static final String ID_NAME = NAME_PREFIX + "id";
  private static final String ROUTING_NAME = NAME_PREFIX + "routing";
  private static final String ROUTING_HEADER = "Wayline routing, format version 1\n";
  private static final long MIN_BACKOFF_MILLIS = 20;
  private static final long MAX_BACKOFF_MILLIS = 1000;
  private static final int ATTEMPTS_PER_WARNING = 20;

  /** The texts have no checksum, so only identical reads show that they arrived intact. */
  private static final int REQUIRED_READ_COUNT = 3;

  private final List<StoredText> idTexts;
  private final List<StoredText> routingTexts;

  /** One endpoint's object {@code name}, and its first reads, which usually suffice. */
  private record StoredText(
      FutureStore store, String name, List<CompletableFuture<GetResult>> reads) {}

  /** Starts to read {@code endpoints}. It writes nothing, so they need not be proved safe yet. */
  public RoutingCheck(List<FutureStore> endpoints) {
    idTexts = endpoints.stream().map(endpoint -> startReads(endpoint, ID_NAME)).toList();
    routingTexts = endpoints.stream().map(endpoint -> startReads(endpoint, ROUTING_NAME)).toList();
  }

  /**
   * Returns the reason why the server must not use the endpoints, if there is one. Blocks until
   * each of them has answered; do not call it on an event loop.
   */
  public Optional<String> findMismatch() throws InterruptedException {
    List<String> ids = getOrCreateTexts(idTexts, () -> UUID.randomUUID().toString());
    String expectedRouting = formatRouting(ids);
    List<String> routings = getOrCreateTexts(routingTexts, () -> expectedRouting);
    for (int index = 0; index < routings.size(); index++) {
      String routing = routings.get(index);
      if (!hasSameIds(routing, expectedRouting)) {
        return Optional.of(describeMismatch(index, routing));
      }
      if (!routing.equals(expectedRouting)) {
        logger.warn(
            "The object {} on the endpoint at index {}, or an endpoint's {}, has a damaged byte."
                + " The endpoints still match. Their IDs are {}",
            ROUTING_NAME,
            index,
            ID_NAME,
            ids);
      }
    }
    return Optional.empty();
  }

  /**
   * Allows one damaged byte in each ID. Two stores' IDs have 122 random bits each, so they differ
   * in far more. The header must be exact, because one byte of it is the format version.
   */
  private static boolean hasSameIds(String routing, String expectedRouting) {
    if (!routing.startsWith(ROUTING_HEADER) || routing.length() != expectedRouting.length()) {
      return false;
    }
    int differenceCount = 0;
    for (int index = ROUTING_HEADER.length(); index < routing.length(); index++) {
      if (routing.charAt(index) != expectedRouting.charAt(index) && ++differenceCount > 1) {
        return false;
      }
      if (routing.charAt(index) == '\n' && expectedRouting.charAt(index) == '\n') {
        differenceCount = 0;
      }
    }
    return true;
  }

  private static StoredText startReads(FutureStore store, String name) {
    return new StoredText(
        store,
        name,
        Stream.generate(() -> store.get(name, null)).limit(REQUIRED_READ_COUNT).toList());
  }

  private static String formatRouting(List<String> ids) {
    StringBuilder routing = new StringBuilder(ROUTING_HEADER);
    for (char digit : "0123456789abcdef".toCharArray()) {
      String id = ids.get(ObjectNames.getEndpointIndex(digit, ids.size()));
      routing.append(digit).append(' ').append(id).append('\n');
    }
    return routing.toString();
  }

  private static String describeMismatch(int endpointIndex, String routing) {
    String cause =
        routing.startsWith(ROUTING_HEADER)
            ? "--store-endpoint must list the stores that the bucket was first used with, in the same order."
                + " If it does, that object or an endpoint's %s is damaged".formatted(ID_NAME)
            : "it is damaged, or has a newer format version than this release reads";
    return "The object %s on the endpoint at index %d does not match: %s"
        .formatted(ROUTING_NAME, endpointIndex, cause);
  }

  /** Runs in parallel, so that the start-up time does not grow with the number of endpoints. */
  private static List<String> getOrCreateTexts(List<StoredText> texts, Supplier<String> proposeText)
      throws InterruptedException {
    List<Callable<String>> tasks = new ArrayList<>();
    for (StoredText text : texts) {
      tasks.add(() -> getOrCreateText(text, proposeText.get()));
    }
    try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      return executor.invokeAll(tasks).stream().map(Future::resultNow).toList();
    }
  }

  /** A read that finds nothing proves nothing, so a write follows. */
  private static String getOrCreateText(StoredText text, String proposedText)
      throws InterruptedException {
    FutureStore store = text.store;
    String name = text.name;
    if (text.reads.getFirst().join() instanceof Found first
        && text.reads.stream().allMatch(read -> read.join().equals(first))) {
      return first.body().toStringUtf8();
    }
    boolean exists = false;
    Multiset<ByteString> bodies = HashMultiset.create();
    long backoffMillis = MIN_BACKOFF_MILLIS;
    for (int attempt = 1; ; attempt++) {
      Object result =
          exists
              ? store.get(name, null).join()
              : store.put(name, ByteString.copyFromUtf8(proposedText), new IfAbsent()).join();
      switch (result) {
        case Written _ -> {
          return proposedText;
        }
        case Found found -> {
          bodies.add(found.body());
          if (bodies.count(found.body()) == REQUIRED_READ_COUNT) {
            return found.body().toStringUtf8();
          }
        }
        case PreconditionFailed _ -> exists = true;
        default -> {
          if (attempt % ATTEMPTS_PER_WARNING == 0) {
            String reason = result instanceof Failed failed ? failed.reason() : "stale read";
            logger.warn("Waiting for the store's object {}: {}", name, reason);
          }
          Thread.sleep(Duration.ofMillis(ThreadLocalRandom.current().nextLong(backoffMillis)));
          backoffMillis = Math.min(2 * backoffMillis, MAX_BACKOFF_MILLIS);
        }
      }
    }
  }
}
