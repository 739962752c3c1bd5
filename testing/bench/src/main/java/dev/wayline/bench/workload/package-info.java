/** The workload schema and its distributions. */
@NullMarked
package dev.wayline.bench.workload;

import org.jspecify.annotations.NullMarked;
