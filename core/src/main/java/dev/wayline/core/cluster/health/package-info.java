/**
 * Measures this server, its peers and its store, and derives the weight with which it takes roots.
 *
 * <p>A server judges only itself, and announces the result, so that all views agree. Of {@code
 * cluster}, it imports only {@code placement}.
 *
 * <p>{@code WeightController} raises the weight gradually, and {@code HealthComparison} has the
 * conditions that lower it.
 */
@NullMarked
package dev.wayline.core.cluster.health;

import org.jspecify.annotations.NullMarked;
