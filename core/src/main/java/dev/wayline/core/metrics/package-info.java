/** The counters that all loops of a server share. */
@NullMarked
package dev.wayline.core.metrics;

import org.jspecify.annotations.NullMarked;
