/** The logical clients, each on a virtual thread, and the calls that they make. */
@NullMarked
package dev.wayline.bench.load;

import org.jspecify.annotations.NullMarked;
