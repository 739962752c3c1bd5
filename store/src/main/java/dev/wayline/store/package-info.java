/**
 * Opens the store that a URL names. Also has the start-up probe and {@code wayline doctor}, which
 * work on any store.
 *
 * <p>Each service has an adapter in a subpackage, on the client in {@code http}. No subpackage uses
 * this one.
 */
@NullMarked
package dev.wayline.store;

import org.jspecify.annotations.NullMarked;
