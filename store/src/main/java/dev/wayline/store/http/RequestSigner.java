package dev.wayline.store.http;

import org.jspecify.annotations.Nullable;

/** Writes and authorizes the heads of one pool's requests. Confined to that pool's event loop. */
public interface RequestSigner {
  /** Returns the reason why there are no credentials yet, or null. Once null, it stays null. */
  @Nullable String findCredentialsError();

  /** Returns the request line and the headers, with the empty line that ends them. */
  byte[] buildSignedHead(HttpRequest request);
}
