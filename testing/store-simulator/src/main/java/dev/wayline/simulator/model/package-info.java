/** A deterministic model of a faulty object store, with no threads, system time or I/O. */
@NullMarked
package dev.wayline.simulator.model;

import org.jspecify.annotations.NullMarked;
