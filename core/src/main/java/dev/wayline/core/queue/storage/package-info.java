/**
 * A partition's stored messages: their encoding as enqueued batches, their IDs, and the sorted
 * ranges of rows (subqueues) in which they wait.
 *
 * <p>A message is in one row at a time, and its ID is never used again. Imports no other part of
 * {@code queue}.
 */
@NullMarked
package dev.wayline.core.queue.storage;

import org.jspecify.annotations.NullMarked;
