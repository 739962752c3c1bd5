/**
 * The list of queues, their settings and partitions, and the way from a request to a partition.
 *
 * <p>A call on a whole queue goes first to the catalog, which alone can find its request ID in
 * conflict. {@code QueueAnnouncer} sends a changed entry to the partitions until they have
 * committed it. In {@code QueueRoutes}, a request's first partition depends only on the request.
 */
@NullMarked
package dev.wayline.core.catalog;

import org.jspecify.annotations.NullMarked;
