/** A store and servers as local processes, for development, tests and benchmarks. */
@NullMarked
package dev.wayline.cluster;

import org.jspecify.annotations.NullMarked;
