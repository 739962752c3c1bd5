/**
 * Object names and encoding, and store access with retries, hedging and caching.
 *
 * <p>{@code StoreRequest} retries and hedges. A {@code CongestionController} finds the rate of
 * reads or of writes that the store accepts, {@code PrefixMonitor} paces a throttled prefix by
 * itself, and {@code RequestScheduler} starts the requests in order of priority. Large objects also
 * pass a {@code TransferWindow}, which keeps them within the bandwidth.
 */
@NullMarked
package dev.wayline.core.objectstore;

import org.jspecify.annotations.NullMarked;
