/**
 * A partition's stored messages: their encoding as enqueued batches, their IDs, and the sorted
 * ranges of rows (subqueues) in which they wait.
 *
 * <p>A message is in one row at a time, and its ID is never used again. Imports no other part of
 * {@code queue}.
 *
 * <p>There are subqueues for new, retried, delayed, dead and redriven messages of each priority in
 * use ({@code SubqueueSet}), and for each held key's tasks ({@code KeySubqueues}). A purge and a
 * redrive change only a counter in the rows' keys.
 *
 * <p>In an ordered queue, {@code KeySequencer} admits only each key's first task.
 */
@NullMarked
package dev.wayline.core.queue.storage;

import org.jspecify.annotations.NullMarked;
