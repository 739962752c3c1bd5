/**
 * The priority that each operation declares, and the order in which a saturated loop starts calls.
 *
 * <p>Calls that lack a resource wait in an {@code AdmissionQueue}, in which queues take equal
 * turns. In {@code packed}, a completion with {@code next} waits as new work, so that jobs do not
 * outrun their follow-ups. While other completions are late, new work gets an eighth of its share.
 * Renewals never wait. {@code CallScheduler} divides a loop's time, and {@code StoreAdmission}
 * delays the loads of new work behind a congested store.
 */
@NullMarked
package dev.wayline.core.admission;

import org.jspecify.annotations.NullMarked;
