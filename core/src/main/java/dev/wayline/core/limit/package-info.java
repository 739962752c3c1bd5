/**
 * Limits that several queues share. The catalog divides each among the partitions, which keep their
 * quotas only in memory ({@code SharedQuotas}). A unit is a delivery in flight, or a token of a
 * rate.
 *
 * <ul>
 *   <li>A partition learns of a quota only after the catalog has committed it.
 *   <li>The catalog counts a unit until a later report of that partition lacks it. No owner can
 *       then use it: the reporter has fenced the earlier ones, and committed its deliveries' ends.
 *   <li>A queue that drops a limit, or is deleted, keeps the units of its deliveries until those
 *       end.
 *   <li>A rate is a token bucket whose capacity includes the tokens that partitions hold. So it
 *       does not matter when they spend them.
 * </ul>
 */
@NullMarked
package dev.wayline.core.limit;

import org.jspecify.annotations.NullMarked;
