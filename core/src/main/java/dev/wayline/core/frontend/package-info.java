/**
 * Validates public requests and translates them into commands on roots.
 *
 * <p>All clients of a new queue start at partition 0, so {@code PartitionWindows} limits each
 * loop's open calls on a partition. Further calls wait where they arrived, until one ends or the
 * queue has grown.
 */
@NullMarked
package dev.wayline.core.frontend;

import org.jspecify.annotations.NullMarked;
