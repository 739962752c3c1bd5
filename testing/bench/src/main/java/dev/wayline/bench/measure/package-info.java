/** Counters, histograms, the timeline and the report. */
@NullMarked
package dev.wayline.bench.measure;

import org.jspecify.annotations.NullMarked;
