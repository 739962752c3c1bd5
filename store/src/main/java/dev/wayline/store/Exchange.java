package dev.wayline.store;

import dev.wayline.core.port.ObjectStore.Failed;
import dev.wayline.transport.UncaughtExceptions;
import java.util.function.Consumer;

/** A request and its callbacks, of which exactly one runs. */
record Exchange(S3Request request, Consumer<S3Response> onResponse, Consumer<Failed> onFailure) {
  void reportResponse(S3Response response) {
    UncaughtExceptions.runTask(() -> onResponse.accept(response));
  }

  void reportFailure(Failed failure) {
    UncaughtExceptions.runTask(() -> onFailure.accept(failure));
  }
}
