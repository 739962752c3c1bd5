/** The store simulator as a process. */
@NullMarked
package dev.wayline.simulator;

import org.jspecify.annotations.NullMarked;
