/** The simulator's control API, which is JSON over HTTP, and its client. */
@NullMarked
package dev.wayline.simulator.control;

import org.jspecify.annotations.NullMarked;
