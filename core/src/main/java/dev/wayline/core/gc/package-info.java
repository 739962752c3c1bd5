/**
 * Finds and deletes the immutable objects that a lost server left behind.
 *
 * <p>{@code Sweeper} finds them in listings. {@code OrphanCollector} deletes one only after a
 * commit that does not reference it, and that ends the epoch, token or write sequence in its name.
 */
@NullMarked
package dev.wayline.core.gc;

import org.jspecify.annotations.NullMarked;
