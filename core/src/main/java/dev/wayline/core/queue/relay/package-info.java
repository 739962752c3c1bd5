/**
 * Sends follow-ups and moved messages to other partitions.
 *
 * <p>Each part has a number, and stays in the {@code Outbox} until its destination has committed
 * that number, so it arrives exactly once. Only a message that was never delivered moves. Of {@code
 * queue}, it imports {@code storage}, {@code scaling} and {@code partition}.
 */
@NullMarked
package dev.wayline.core.queue.relay;

import org.jspecify.annotations.NullMarked;
