/**
 * Time on which servers agree, whatever their wall clocks say.
 *
 * <p>{@code RootClock} continues a root's logical clock by a lower bound of the time since its
 * version was built, which {@code ProcessClocks} derives from heartbeats. {@code ServiceClock}
 * stops during an outage, as {@code OutageTracker} finds it. {@code ClusterClock} is the time of
 * delays and request IDs, and {@code ClockChecks} bounds it after a time without servers.
 */
@NullMarked
package dev.wayline.core.clock;

import org.jspecify.annotations.NullMarked;
