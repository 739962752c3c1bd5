/**
 * Which servers cooperate: the member list, heartbeats, the quorum and the resulting view.
 *
 * <p>Two processes cooperate only once they have proved that they share live storage. Imports
 * {@code placement} and {@code health}.
 *
 * <p>{@code ServingQuorum} decides whether this server's side serves, from the list that {@code
 * ClocksWriter} stores.
 */
@NullMarked
package dev.wayline.core.cluster.membership;

import org.jspecify.annotations.NullMarked;
