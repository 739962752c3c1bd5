/** The budget of the state that a server keeps resident. */
@NullMarked
package dev.wayline.core.memory;

import org.jspecify.annotations.NullMarked;
