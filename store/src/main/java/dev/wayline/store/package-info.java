/**
 * The S3 adapter, the start-up probe and {@code wayline doctor}.
 *
 * <p>A request goes from {@code S3ObjectStore} (S3 semantics) through {@code ConnectionPool} to a
 * {@code Connection} (HTTP/1.1), all on the caller's event loop.
 */
@NullMarked
package dev.wayline.store;

import org.jspecify.annotations.NullMarked;
