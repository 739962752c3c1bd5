package dev.wayline.core.frontend;

import com.google.protobuf.ByteString;
import dev.wayline.core.port.Loop;
import dev.wayline.core.port.ObjectStore;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** A store behind a link whose requests share its bandwidth, with a real adapter's timeouts. */
final class SharedLinkStore implements ObjectStore {
  private static final long STEP_MILLIS = 5;

  long latencyMillis = 50;
  long bytesPerMilli;
  long maxRequestBytesPerMilli = Long.MAX_VALUE;
  long carriedBytes;

  private final Loop loop;
  private final Map<String, ByteString> objects = new HashMap<>();
  private final List<Exchange> exchanges = new ArrayList<>();

  private static final class Exchange {
    long remainingBytes;
    long deadlineMillis;
    Runnable onCarried;
    Runnable onTimeout;
  }

  SharedLinkStore(Loop loop, long bytesPerMilli) {
    this.loop = loop;
    this.bytesPerMilli = bytesPerMilli;
    loop.execute(this::carryBytes);
  }

  @Override
  public void get(String name, Range range, Consumer<GetResult> callback) {
    ByteString body = objects.get(name);
    addExchange(body.size(), () -> callback.accept(new Found(body, "tag")), callback::accept);
  }

  @Override
  public void put(
      String name, ByteString body, Precondition precondition, Consumer<PutResult> callback) {
    Runnable onCarried =
        () -> {
          objects.put(name, body);
          callback.accept(new Written("tag"));
        };
    addExchange(body.size(), onCarried, callback::accept);
  }

  @Override
  public void delete(List<String> names, Consumer<DeleteResult> callback) {
    names.forEach(objects::remove);
    addExchange(0, () -> callback.accept(new Deleted()), callback::accept);
  }

  @Override
  public void list(String prefix, String pageToken, Consumer<ListResult> callback) {
    throw new AssertionError("a transfer lists nothing");
  }

  private void addExchange(int byteCount, Runnable onCarried, Consumer<Failed> onFailure) {
    Exchange exchange = new Exchange();
    exchange.remainingBytes = byteCount;
    exchange.deadlineMillis = loop.getMonotonicMillis() + 3000 + byteCount / 1000;
    exchange.onCarried = onCarried;
    exchange.onTimeout = () -> onFailure.accept(new Failed(true, "timeout"));
    exchanges.add(exchange);
  }

  private void carryBytes() {
    loop.schedule(STEP_MILLIS, this::carryBytes);
    long shareBytes =
        STEP_MILLIS
            * Math.min(maxRequestBytesPerMilli, bytesPerMilli / Math.max(1, exchanges.size()));
    for (Exchange exchange : List.copyOf(exchanges)) {
      carriedBytes += Math.min(shareBytes, exchange.remainingBytes);
      exchange.remainingBytes -= shareBytes;
      if (exchange.remainingBytes <= 0) {
        exchanges.remove(exchange);
        loop.schedule(latencyMillis, exchange.onCarried);
      } else if (loop.getMonotonicMillis() >= exchange.deadlineMillis) {
        exchanges.remove(exchange);
        exchange.onTimeout.run();
      }
    }
  }
}
