package dev.wayline.transport;

import com.google.protobuf.ByteString;
import dev.wayline.core.port.ObjectStore;
import dev.wayline.core.port.ObjectStore.DeleteResult;
import dev.wayline.core.port.ObjectStore.GetResult;
import dev.wayline.core.port.ObjectStore.ListResult;
import dev.wayline.core.port.ObjectStore.PartlyDeleted;
import dev.wayline.core.port.ObjectStore.Precondition;
import dev.wayline.core.port.ObjectStore.PutResult;
import dev.wayline.core.port.ObjectStore.Range;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BiConsumer;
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

  /** Reports a partial deletion as its failure, after which the caller repeats all of it. */
  public CompletableFuture<DeleteResult> delete(List<String> names) {
    return this.<DeleteResult>callOnLoop(callback -> store.delete(names, callback))
        .thenApply(result -> result instanceof PartlyDeleted partial ? partial.failure() : result);
  }

  public CompletableFuture<ListResult> list(String prefix, @Nullable String pageToken) {
    return callOnLoop(callback -> store.list(prefix, pageToken, callback));
  }

  /** Runs an operation that only the adapter {@code type} has. Any other gives {@code fallback}. */
  public <S, T> CompletableFuture<T> callAdapter(
      Class<S> type, BiConsumer<S, Consumer<T>> call, T fallback) {
    return type.isInstance(store)
        ? callOnLoop(callback -> call.accept(type.cast(store), callback))
        : CompletableFuture.completedFuture(fallback);
  }

  private <T> CompletableFuture<T> callOnLoop(Consumer<Consumer<T>> call) {
    CompletableFuture<T> result = new CompletableFuture<>();
    return CompletableFuture.runAsync(() -> call.accept(result::complete), loop)
        .thenCompose(_ -> result);
  }
}
