/**
 * Gives messages to consumers: {@code ConsumerQueue} matches dequeues to the {@code
 * DeliveryScheduler}, {@code KeyAcquirer} acquires their keys, {@code Claimer} claims them, and
 * {@code Settlement} ends their deliveries. Each is a row of the {@code DeliveryTable} meanwhile.
 *
 * <p>A delivery is committed before its reply is sent. A task that a consumer may have received
 * stays in flight until its key has confirmed how the lease ended. Imports every part of {@code
 * queue} but {@code enqueue} and {@code admin}.
 *
 * <p>While {@code next} drains a backlog of one priority, the partition prepares the coming tasks
 * ({@code PrefetchDepth}). Such a lease uses no attempt, and is soon given up if no dequeue takes
 * it.
 *
 * <p>Before a dequeue is answered as empty, {@code MessageSearch} has every partition prove by a
 * commit that it has nothing ready. The catalog reveals new partitions only once partition 0 has
 * committed their number, so a search omits none.
 */
@NullMarked
package dev.wayline.core.queue.delivery;

import org.jspecify.annotations.NullMarked;
