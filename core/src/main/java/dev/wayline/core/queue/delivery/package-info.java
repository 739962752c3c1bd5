/**
 * Gives messages to consumers: {@code ConsumerQueue} matches dequeues to the {@code
 * DeliveryScheduler}, {@code KeyAcquirer} acquires their keys, {@code Claimer} claims them, and
 * {@code Settlement} ends their deliveries. Each is a row of the {@code DeliveryTable} meanwhile.
 *
 * <p>A delivery is committed before its reply is sent. A task that a consumer may have received
 * stays in flight until its key has confirmed how the lease ended. Imports every part of {@code
 * queue} but {@code enqueue} and {@code admin}.
 */
@NullMarked
package dev.wayline.core.queue.delivery;

import org.jspecify.annotations.NullMarked;
