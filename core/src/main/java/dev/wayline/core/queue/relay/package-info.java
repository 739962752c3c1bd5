/**
 * Sends follow-ups and moved messages to other partitions.
 *
 * <p>Each part has a number, and stays in the {@code Outbox} until its destination has committed
 * that number, so it arrives exactly once. Only a message that was never delivered moves. Of {@code
 * queue}, it imports {@code storage}, {@code scaling} and {@code partition}.
 *
 * <p>The follow-ups of one commit share a row ({@code OutgoingRows}), and a loop sends all its
 * roots' follow-ups for a shard as one command ({@code RelayLinks}). {@code MessageMover} takes
 * tasks to their keys' shards or servers, and spreads a backlog after the queue has grown.
 */
@NullMarked
package dev.wayline.core.queue.relay;

import org.jspecify.annotations.NullMarked;
