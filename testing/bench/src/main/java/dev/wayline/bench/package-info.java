/** The {@code wayline bench} command and the phases of a run. */
@NullMarked
package dev.wayline.bench;

import org.jspecify.annotations.NullMarked;
