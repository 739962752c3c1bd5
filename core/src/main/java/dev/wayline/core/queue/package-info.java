/** Queue partitions: how messages enter, move and are delivered, and how a queue is sized. */
@NullMarked
package dev.wayline.core.queue;

import org.jspecify.annotations.NullMarked;
