/** Queue partitions, the catalog, and the partition's half of the task protocol. */
@NullMarked
package dev.wayline.core.queue;

import org.jspecify.annotations.NullMarked;
