package dev.wayline.store.http;

import dev.wayline.core.port.ObjectStore.Failed;
import dev.wayline.transport.UncaughtExceptions;
import java.util.function.Consumer;

/** A request and its callbacks, of which exactly one runs. */
record Exchange(
    HttpRequest request, Consumer<HttpResponse> onResponse, Consumer<Failed> onFailure) {
  void reportResponse(HttpResponse response) {
    UncaughtExceptions.runTask(() -> onResponse.accept(response));
  }

  void reportFailure(Failed failure) {
    UncaughtExceptions.runTask(() -> onFailure.accept(failure));
  }
}
