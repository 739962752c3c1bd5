/** Prometheus metrics. */
@NullMarked
package dev.wayline.server.metrics;

import org.jspecify.annotations.NullMarked;
