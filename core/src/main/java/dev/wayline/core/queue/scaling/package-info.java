/**
 * Decisions about a whole queue, from the loads of its partitions: {@code Coordinator} transfers
 * consumers between them, and {@code QueueSizer} sets their count.
 *
 * <p>The loads can be outdated, so a transfer is only a hint. No partition at or above the queue's
 * index limit has messages. Of {@code queue}, it imports only {@code storage}.
 */
@NullMarked
package dev.wayline.core.queue.scaling;

import org.jspecify.annotations.NullMarked;
