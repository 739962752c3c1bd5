package dev.wayline.store;

import dev.wayline.core.port.ObjectStore.Failed;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A request and its callbacks, of which exactly one runs. */
record Exchange(S3Request request, Consumer<S3Response> onResponse, Consumer<Failed> onFailure) {
  private static final Logger logger = LoggerFactory.getLogger(Exchange.class);

  void reportResponse(S3Response response) {
    runCallback(onResponse, response);
  }

  void reportFailure(Failed failure) {
    runCallback(onFailure, failure);
  }

  /** Keeps a caller's exception from failing the next exchange on the same connection. */
  private static <T> void runCallback(Consumer<T> callback, T result) {
    try {
      callback.accept(result);
    } catch (RuntimeException | Error e) {
      logger.error("The callback of a store request failed", e);
    }
  }
}
