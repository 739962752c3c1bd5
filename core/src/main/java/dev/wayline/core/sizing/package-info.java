/**
 * Decisions about a whole queue, from the loads of its partitions: {@code Coordinator} transfers
 * consumers between them, and {@code QueueSizer} sets their count. The classes named {@code *Rules}
 * are pure.
 */
@NullMarked
package dev.wayline.core.sizing;

import org.jspecify.annotations.NullMarked;
