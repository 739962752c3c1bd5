package dev.wayline.simulation;

import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.protobuf.ByteString;
import dev.wayline.core.objectstore.Digests;
import dev.wayline.core.objectstore.ObjectNames;
import dev.wayline.core.port.ObjectStore;
import dev.wayline.transport.FutureStore;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Queue;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** A thread-safe store for the offline commands. A fixed share of its answers are faults. */
final class MemoryStore implements ObjectStore {
  final NavigableMap<String, ByteString> objects = new TreeMap<>();

  /** What a stale read returns; a 404 for a name that is absent here. */
  final Map<String, ByteString> staleObjects = new HashMap<>();

  /** Runs before each write, and refuses it for good by returning false. */
  Predicate<String> writeFilter = _ -> true;

  /** Runs for each name that a listing would have, and omits it by returning false. */
  Predicate<String> listingFilter = _ -> true;

  /** The bodies that the next reads of {@code format} return; an empty one stands for a 404. */
  final Queue<ByteString> staleFormats = new ArrayDeque<>();

  private final Multiset<String> readCounts = HashMultiset.create();
  private final Multiset<String> writeCounts = HashMultiset.create();

  /** Makes the next read of each object a stale one. */
  void resetReadCounts() {
    readCounts.clear();
  }

  FutureStore toFutureStore() {
    return new FutureStore(this, Runnable::run);
  }

  @Override
  public synchronized void get(String name, Range range, Consumer<GetResult> callback) {
    int readIndex =
        name.equals(ObjectNames.FORMAT) || (name.contains("/data/") && name.hashCode() % 8 != 0)
            ? -1
            : readCounts.add(name, 1) % 8;
    ByteString body =
        name.equals(ObjectNames.FORMAT) && !staleFormats.isEmpty()
            ? staleFormats.remove()
            : (readIndex == 0 ? staleObjects : objects).get(name);
    if (body == null || (body.isEmpty() && name.equals(ObjectNames.FORMAT))) {
      callback.accept(new NotFound());
      return;
    }
    byte[] bytes =
        (range == null
                ? body
                : body.substring(
                    (int) Math.min(body.size(), range.offset()),
                    (int) Math.min(body.size(), range.offset() + range.length())))
            .toByteArray();
    if (readIndex == 1 && bytes.length > 0) {
      bytes[bytes.length - 1] ^= 1;
    }
    callback.accept(new Found(ByteString.copyFrom(bytes), Digests.computeMd5Hex(body)));
  }

  @Override
  public synchronized void put(
      String name, ByteString body, Precondition precondition, Consumer<PutResult> callback) {
    if (!writeFilter.test(name)) {
      callback.accept(new Failed(false, "interrupted", Failed.Cause.PERMANENT));
      return;
    }
    ByteString current = objects.get(name);
    if (!precondition.equals(
        current == null ? new IfAbsent() : new IfMatch(Digests.computeMd5Hex(current)))) {
      callback.accept(new PreconditionFailed());
      return;
    }
    objects.put(name, body);
    boolean isReplyLost = (writeCounts.add(name, 1) + name.hashCode()) % 4 == 0;
    callback.accept(
        isReplyLost ? new Failed(true, "timeout") : new Written(Digests.computeMd5Hex(body)));
  }

  @Override
  public synchronized void delete(List<String> names, Consumer<DeleteResult> callback) {
    names.forEach(objects::remove);
    callback.accept(new Deleted());
  }

  @Override
  public synchronized void list(String prefix, String pageToken, Consumer<ListResult> callback) {
    List<ListedObject> page =
        objects
            .subMap(requireNonNullElse(pageToken, prefix), pageToken == null, prefix + "~", false)
            .entrySet()
            .stream()
            .filter(object -> listingFilter.test(object.getKey()))
            .limit(2)
            .map(object -> new ListedObject(object.getKey(), object.getValue().size(), 0))
            .toList();
    callback.accept(new Page(page, page.isEmpty() ? null : page.getLast().name()));
  }
}
