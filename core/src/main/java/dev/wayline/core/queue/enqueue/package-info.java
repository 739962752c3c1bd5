/**
 * Adds messages to a partition.
 *
 * <p>An enqueue commits whole in one partition, with its unique IDs and its groups' counts. An item
 * object is written before the commit that publishes it. Imports every part of {@code queue} but
 * {@code admin}.
 */
@NullMarked
package dev.wayline.core.queue.enqueue;

import org.jspecify.annotations.NullMarked;
