/**
 * The state that the parts of one partition share: its counters and its groups' counts.
 *
 * <p>A group's counts change in the same commit as its messages. Of {@code queue}, it imports
 * {@code storage} and {@code scaling}.
 */
@NullMarked
package dev.wayline.core.queue.partition;

import org.jspecify.annotations.NullMarked;
