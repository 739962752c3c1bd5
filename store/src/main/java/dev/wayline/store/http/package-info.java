/**
 * The HTTP/1.1 client that all store adapters share.
 *
 * <p>A request goes from an {@code HttpObjectStore} (the service's semantics) through {@code
 * RequestSender} and an endpoint's {@code ConnectionPool} to a {@code Connection}, all on the
 * caller's event loop.
 */
@NullMarked
package dev.wayline.store.http;

import org.jspecify.annotations.NullMarked;
