/** Time on which servers agree, whatever their wall clocks say. */
@NullMarked
package dev.wayline.core.clock;

import org.jspecify.annotations.NullMarked;
