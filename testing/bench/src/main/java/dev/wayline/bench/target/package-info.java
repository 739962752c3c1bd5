/** The cluster under test: its faults and its resource use. */
@NullMarked
package dev.wayline.bench.target;

import org.jspecify.annotations.NullMarked;
