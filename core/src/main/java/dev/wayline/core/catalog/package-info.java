/** The list of queues, their settings and partitions, and the way from a request to a partition. */
@NullMarked
package dev.wayline.core.catalog;

import org.jspecify.annotations.NullMarked;
