/** The append-only log that makes the simulator durable. */
@NullMarked
package dev.wayline.simulator.log;

import org.jspecify.annotations.NullMarked;
