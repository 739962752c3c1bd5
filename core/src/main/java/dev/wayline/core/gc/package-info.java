/** Finds and deletes the immutable objects that a lost server left behind. */
@NullMarked
package dev.wayline.core.gc;

import org.jspecify.annotations.NullMarked;
