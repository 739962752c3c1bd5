/**
 * When a lease or a delivery whose deadline has passed may expire. {@link
 * dev.wayline.core.expiry.ExpiryRule} decides; the other classes collect its evidence.
 *
 * <p>Everything here can only delay an expiry, so an error can restart a job, but cannot give a key
 * two holders. Times are monotonic. Imports only {@code port} and {@code proto}.
 */
@NullMarked
package dev.wayline.core.expiry;

import org.jspecify.annotations.NullMarked;
