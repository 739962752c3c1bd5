package dev.wayline.backup;

import static java.util.Objects.requireNonNullElse;

import com.google.common.base.Stopwatch;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.collect.Multiset;
import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import com.google.protobuf.Parser;
import dev.wayline.core.commitlog.StoredEntry;
import dev.wayline.core.objectstore.CorruptObjectException;
import dev.wayline.core.objectstore.Digests;
import dev.wayline.core.objectstore.Envelope;
import dev.wayline.core.objectstore.ObjectRepair;
import dev.wayline.core.objectstore.StoreClient.Decoder;
import dev.wayline.core.port.ObjectStore;
import dev.wayline.core.port.ObjectStore.Failed;
import dev.wayline.core.port.ObjectStore.Found;
import dev.wayline.core.port.ObjectStore.GetResult;
import dev.wayline.core.port.ObjectStore.IfAbsent;
import dev.wayline.core.port.ObjectStore.IfMatch;
import dev.wayline.core.port.ObjectStore.ListedObject;
import dev.wayline.core.port.ObjectStore.NotFound;
import dev.wayline.core.port.ObjectStore.Page;
import dev.wayline.core.port.ObjectStore.Precondition;
import dev.wayline.core.port.ObjectStore.PreconditionFailed;
import dev.wayline.core.port.ObjectStore.Range;
import dev.wayline.core.port.ObjectStore.Written;
import dev.wayline.core.table.RootCodec;
import dev.wayline.transport.FutureStore;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Store operations that repeat failed, stale and damaged attempts. Thread-safe. */
final class BlockingStore {
  private static final Duration RETRY_TIMEOUT = Duration.ofMinutes(2);
  private static final int MAX_REQUEST_COUNT = 1024;
  private static final int MAX_DAMAGED_READ_COUNT = 5;

  /** The damaged bytes are written back, so damage in transit must be ruled out first. */
  private static final int MIN_SALVAGED_READ_COUNT = 10;

  private static final int MAX_PROBE_COUNT = 12;
  private static final int MAX_BACKOFF_MILLIS = 2000;

  private final FutureStore store;
  private final Budget requests = new Budget(MAX_REQUEST_COUNT);

  BlockingStore(FutureStore store) {
    this.store = store;
  }

  int getEndpointCount() {
    return store.getEndpointCount();
  }

  /** Reads an object that must exist, so a 404 is taken for stale. */
  <T> T readObject(String name, @Nullable Range range, Decoder<T> decoder) {
    Retries retries = new Retries(name);
    while (true) {
      GetResult result = sendRequest(() -> store.get(name, range));
      try {
        if (result instanceof Found found) {
          return decoder.decodeBody(found.body());
        }
      } catch (CorruptObjectException e) {
        retries.recordDamage(e);
      }
      retries.awaitRetry(result);
    }
  }

  /** As {@link #readObject}, for a whole object, whose checksum it verifies. */
  ByteString readEnvelope(String name) {
    return readObject(
        name,
        null,
        body -> {
          Envelope.decodeObject(body);
          return body;
        });
  }

  /**
   * Returns some version of an object, or null for a 404, which may be stale. It is intact, unless
   * it is a root whose inline values, or a log entry whose deltas, are damaged in the store.
   */
  @Nullable Found findObject(String name) {
    return findObject(name, HashMultiset.create());
  }

  /** As {@link #findObject}, but repeats a 404 for a few seconds, since nothing can prove it. */
  @Nullable Found findObjectWithRetries(String name) {
    Retries retries = new Retries(name);
    Found found = findObject(name);
    for (int count = 1; found == null && count < MAX_PROBE_COUNT; count++) {
      retries.awaitRetry(new NotFound());
      found = findObject(name);
    }
    return found;
  }

  /** {@code damagedChecksums} counts the damaged bodies across the attempts of one update. */
  private @Nullable Found findObject(String name, Multiset<Integer> damagedChecksums) {
    Retries retries = new Retries(name);
    while (true) {
      GetResult result = sendRequest(() -> store.get(name, null));
      try {
        if (result instanceof Found found) {
          Found repaired = ObjectRepair.repairIfDamaged(name, found);
          Envelope.decodeObject(repaired.body());
          return repaired;
        }
      } catch (CorruptObjectException e) {
        Found damaged = (Found) result;
        if (!isSalvageable(damaged.body())) {
          retries.recordDamage(e);
        } else if (damagedChecksums.add(Digests.computeCrc32c(damaged.body()), 1) + 1
            >= MIN_SALVAGED_READ_COUNT) {
          return damaged;
        }
      }
      if (result instanceof NotFound) {
        return null;
      }
      retries.awaitRetry(result);
    }
  }

  private static boolean isSalvageable(ByteString body) {
    try {
      return !StoredEntry.decodeEntry(body).isIntact();
    } catch (CorruptObjectException e) {
      return RootCodec.salvageRoot(body) != null;
    }
  }

  /**
   * Replaces an object by CAS, and returns the new body. Even an unchanged body is written, because
   * only that proves that {@code update} has seen the newest version.
   *
   * @param update receives null for an absent object
   */
  ByteString updateObject(String name, Function<@Nullable ByteString, ByteString> update) {
    Retries retries = new Retries(name);
    Multiset<Integer> damagedChecksums = HashMultiset.create();
    while (true) {
      Found found = findObject(name, damagedChecksums);
      ByteString body = update.apply(found == null ? null : found.body());
      if (tryWrite(name, body, found == null ? new IfAbsent() : new IfMatch(found.tag()))) {
        return body;
      }
      retries.awaitRetry(new PreconditionFailed());
    }
  }

  /** As {@link #updateObject}, for an object that must exist, so a 404 is taken for stale. */
  ByteString replaceObject(String name, UnaryOperator<ByteString> update) {
    Retries retries = new Retries(name);
    while (true) {
      Found found = findObject(name);
      if (found == null) {
        retries.awaitRetry(new NotFound());
        continue;
      }
      ByteString body = update.apply(found.body());
      if (tryWrite(name, body, new IfMatch(found.tag()))) {
        return body;
      }
      retries.awaitRetry(new PreconditionFailed());
    }
  }

  /**
   * Writes {@code body} only over {@code confirmed}, which {@link #confirmObject} has returned.
   * Returns false if the object has changed since.
   */
  boolean tryReplaceObject(String name, ByteString confirmed, ByteString body) {
    return updateObject(name, stored -> stored == null || stored.equals(confirmed) ? body : stored)
        .equals(body);
  }

  /** Returns the newest body. An absent object is created with {@code defaultBody}. */
  ByteString confirmObject(String name, ByteString defaultBody) {
    return updateObject(name, stored -> requireNonNullElse(stored, defaultBody));
  }

  /** As {@link #confirmObject}, but returns {@code defaultBody} for a damaged object too. */
  ByteString confirmUnlessDamaged(String name, ByteString defaultBody) {
    try {
      return confirmObject(name, defaultBody);
    } catch (BackupException e) {
      if (e.isDamage()) {
        return defaultBody;
      }
      throw e;
    }
  }

  /** Creates an object unless it exists, and returns the body that is stored. */
  ByteString createObject(String name, ByteString body) {
    return tryWrite(name, body, new IfAbsent()) ? body : confirmObject(name, body);
  }

  /** Returns false within seconds if the store refuses to list {@code prefix}. */
  boolean canListObjects(String prefix) {
    Retries retries = new Retries(prefix);
    for (int count = 0; count < MAX_PROBE_COUNT; count++) {
      var result = sendRequest(() -> store.list(prefix, null));
      if (result instanceof Page) {
        return true;
      }
      retries.awaitRetry(result);
    }
    return false;
  }

  /** Waits until listings have caught up with the creation of {@code name}. */
  void awaitListing(String name) {
    Retries retries = new Retries(name);
    String pageToken = null;
    while (true) {
      Page page = readPage(name, pageToken);
      if (Iterables.any(page.objects(), object -> object.name().equals(name))) {
        return;
      }
      pageToken = page.nextPageToken();
      if (pageToken == null) {
        retries.awaitRetry(page);
      }
    }
  }

  void deleteObjects(List<String> names) {
    for (List<String> batch : Lists.partition(names, ObjectStore.MAX_DELETE_COUNT)) {
      var _ = repeatUntilAnswered(batch.getFirst(), () -> store.delete(batch));
    }
  }

  void listObjects(String prefix, Consumer<List<ListedObject>> onPage) {
    String nextPageToken = null;
    do {
      Page page = readPage(prefix, nextPageToken);
      onPage.accept(page.objects());
      nextPageToken = page.nextPageToken();
    } while (nextPageToken != null);
  }

  /** Decodes a body whose checksum has been verified. */
  static <T extends Message> T decodeObject(
      String name, ByteString body, Envelope.Kind kind, Parser<T> parser) {
    try {
      return Envelope.decodeObject(body, kind, parser);
    } catch (CorruptObjectException e) {
      throw new BackupException(name, e);
    }
  }

  private Page readPage(String prefix, @Nullable String pageToken) {
    return (Page) repeatUntilAnswered(prefix, () -> store.list(prefix, pageToken));
  }

  private boolean tryWrite(String name, ByteString body, Precondition precondition) {
    return repeatUntilAnswered(name, () -> store.put(name, body, precondition)) instanceof Written;
  }

  private <R> R repeatUntilAnswered(String name, Supplier<CompletableFuture<R>> request) {
    Retries retries = new Retries(name);
    while (true) {
      R result = sendRequest(request);
      if (!(result instanceof Failed)) {
        return result;
      }
      retries.awaitRetry(result);
    }
  }

  private <R> R sendRequest(Supplier<CompletableFuture<R>> request) {
    return requests.callStep(1, () -> request.get().join());
  }

  private static final class Retries {
    private final String name;
    private final Stopwatch stopwatch = Stopwatch.createStarted();
    private int backoffMillis = 10;
    private int damagedReadCount;

    Retries(String name) {
      this.name = name;
    }

    void recordDamage(CorruptObjectException exception) {
      if (++damagedReadCount == MAX_DAMAGED_READ_COUNT) {
        throw new BackupException(name, exception);
      }
    }

    void awaitRetry(Object result) {
      boolean isPermanent =
          result instanceof Failed failed && failed.cause() == Failed.Cause.PERMANENT;
      if (isPermanent || stopwatch.elapsed().compareTo(RETRY_TIMEOUT) > 0) {
        String reason =
            switch (result) {
              case Failed failed -> failed.reason();
              case NotFound _ -> "it does not exist";
              case Page _ -> "the store's listings still omit it; repeat the command later";
              default -> "it keeps changing, or its reads are stale";
            };
        throw new BackupException(
            "The requests for " + name + " fail: " + reason, result instanceof Failed);
      }
      backoffMillis = Math.min(2 * backoffMillis, MAX_BACKOFF_MILLIS);
      LockSupport.parkNanos(
          ThreadLocalRandom.current().nextLong(TimeUnit.MILLISECONDS.toNanos(backoffMillis)));
    }
  }
}
