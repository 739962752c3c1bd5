/**
 * When a lease or a delivery whose deadline has passed may expire. {@link
 * dev.wayline.core.expiry.ExpiryRule} decides; the other classes collect its evidence.
 *
 * <p>Everything here can only delay an expiry, so an error can restart a job, but cannot give a key
 * two holders. Times are monotonic. Imports only {@code port} and {@code proto}.
 *
 * <p>{@code RootStalls} has a root's loads and commits, and {@code ServerStalls} the outages,
 * blocked loops and silent peers. {@code LoopProbes} measures how far each loop has processed its
 * input, heartbeats carry that as {@code InputProgress}, and {@code PeerProgress} includes the
 * servers that call through a relay.
 */
@NullMarked
package dev.wayline.core.expiry;

import org.jspecify.annotations.NullMarked;
