package dev.wayline.store.http;

/** What all of a process's adapters for one bucket share, such as credentials. Thread-safe. */
public interface StoreService extends AutoCloseable {
  RequestSigner createSigner(Endpoint endpoint);

  HttpObjectStore createStore(RequestSender sender);

  @Override
  void close();
}
