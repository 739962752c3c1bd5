/**
 * Queue partitions. {@code PartitionMachine} connects the parts of one, which are in the
 * subpackages. Each of these may import only those before it, as {@code ArchitectureTest} checks:
 *
 * <ol>
 *   <li>{@code storage}: the rows in which messages wait
 *   <li>{@code scaling}: the queue's partition count, and the matching of consumers to partitions
 *   <li>{@code partition}: the state that the parts of one partition share
 *   <li>{@code relay}: follow-ups and messages on their way to another partition
 *   <li>{@code delivery}: dequeues, and the end of each delivery
 *   <li>{@code enqueue} and {@code admin}: new messages; listings and edits
 * </ol>
 *
 * <p>These classes change rows in place, and cause everything else through {@code Effects}. Only
 * {@code Partitions}, {@code PartitionImporter} and {@code ItemStager} use the root itself.
 */
@NullMarked
package dev.wayline.core.queue;

import org.jspecify.annotations.NullMarked;
