/**
 * Which server and loop own each root.
 *
 * <p>Ownership is only an optimization: servers may disagree, and each root's CAS decides. Imports
 * no other part of {@code cluster}.
 *
 * <p>{@code LoadBalancer} swaps slots between saturated loops and the others, by their measured
 * commands a second.
 */
@NullMarked
package dev.wayline.core.cluster.placement;

import org.jspecify.annotations.NullMarked;
