/** Combines, repeats, ranks and cancels the callbacks of one loop. */
@NullMarked
package dev.wayline.core.async;

import org.jspecify.annotations.NullMarked;
