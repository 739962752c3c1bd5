/** The measurement of servers that have more data than memory. */
@NullMarked
package dev.wayline.bench.capacity;

import org.jspecify.annotations.NullMarked;
