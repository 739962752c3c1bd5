/**
 * Queue partitions. {@code PartitionMachine} connects the parts of one.
 *
 * <ul>
 *   <li>Arrival: {@code Enqueuer}; between roots, {@code Outbox} and {@code Inbox}.
 *   <li>Delivery: {@code ConsumerQueue} matches dequeues to the {@code Backlog}, {@code Claimer}
 *       acquires their keys, and {@code Settlement} ends their deliveries.
 *   <li>Load: {@code LoadReporter} answers the coordinator in {@code sizing}, and {@code
 *       MessageMover} spreads messages.
 * </ul>
 *
 * <p>The classes named {@code *Rules} are pure; the others perform their decisions.
 */
@NullMarked
package dev.wayline.core.queue;

import org.jspecify.annotations.NullMarked;
