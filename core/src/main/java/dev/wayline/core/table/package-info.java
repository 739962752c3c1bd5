/**
 * Everything that a root stores: sorted rows, request records, and the objects that hold them.
 *
 * <p>{@code TreeReader} loads a command's rows before its rule runs. {@code Compactor} moves inline
 * rows to segments off the commit path, merges segments by size tier, and evacuates objects that
 * are mostly dead.
 */
@NullMarked
package dev.wayline.core.table;

import org.jspecify.annotations.NullMarked;
