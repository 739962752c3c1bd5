package dev.wayline.store;

import com.google.protobuf.ByteString;
import dev.wayline.core.port.ObjectStore;
import dev.wayline.core.port.ObjectStore.DeleteResult;
import dev.wayline.core.port.ObjectStore.GetResult;
import dev.wayline.core.port.ObjectStore.ListResult;
import dev.wayline.core.port.ObjectStore.Precondition;
import dev.wayline.core.port.ObjectStore.PutResult;
import dev.wayline.core.port.ObjectStore.Range;
import io.netty.handler.codec.http.EmptyHttpHeaders;
import io.netty.handler.codec.http.HttpHeaders;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A thread-safe view of an {@link ObjectStore}, for tools that run outside its event loop. */
public final class FutureStore {
  private final ObjectStore store;
  private final Executor loop;

  public FutureStore(ObjectStore store, Executor loop) {
    this.store = store;
    this.loop = loop;
  }

  public int getEndpointCount() {
    return store.getEndpointCount();
  }

  public CompletableFuture<GetResult> get(String name, @Nullable Range range) {
    return callOnLoop(callback -> store.get(name, range, callback));
  }

  public CompletableFuture<PutResult> put(String name, ByteString body, Precondition precondition) {
    return callOnLoop(callback -> store.put(name, body, precondition, callback));
  }

  public CompletableFuture<DeleteResult> delete(List<String> names) {
    return callOnLoop(callback -> store.delete(names, callback));
  }

  public CompletableFuture<ListResult> list(String prefix, @Nullable String pageToken) {
    return callOnLoop(callback -> store.list(prefix, pageToken, callback));
  }

  /** As {@link S3ObjectStore#fetchMinioWriteQuorum}. */
  CompletableFuture<OptionalInt> fetchMinioWriteQuorum(String name) {
    return store instanceof S3ObjectStore s3Store
        ? callOnLoop(callback -> s3Store.fetchMinioWriteQuorum(name, callback))
        : CompletableFuture.completedFuture(OptionalInt.of(0));
  }

  /** As {@link S3ObjectStore#fetchWriteHeaders}. */
  CompletableFuture<Optional<HttpHeaders>> fetchWriteHeaders(String name) {
    return store instanceof S3ObjectStore s3Store
        ? callOnLoop(callback -> s3Store.fetchWriteHeaders(name, callback))
        : CompletableFuture.completedFuture(Optional.of(EmptyHttpHeaders.INSTANCE));
  }

  private <T> CompletableFuture<T> callOnLoop(Consumer<Consumer<T>> call) {
    CompletableFuture<T> result = new CompletableFuture<>();
    return CompletableFuture.runAsync(() -> call.accept(result::complete), loop)
        .thenCompose(_ -> result);
  }
}
