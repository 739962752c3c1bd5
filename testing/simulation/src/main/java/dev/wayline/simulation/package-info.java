/**
 * Runs the real server logic, a faulty store and many clients on one thread, in virtual time. A run
 * is a function of its seed. Start reading at {@link dev.wayline.simulation.Simulation}.
 */
@NullMarked
package dev.wayline.simulation;

import org.jspecify.annotations.NullMarked;
