/**
 * The sorted names of keys, for listings and for expiry. See journal/decisions/key-index.md.
 *
 * <p>In {@code packed}, a shard stores a name in the commit that creates its key. In {@code
 * objects}, any of the index roots may have a name. It gets there from the key's owner, during the
 * key's own write, or from the name log of the partition that claimed the key's task.
 *
 * <p>{@code KeyExpirer} passes over the names under each policy, marks the due keys ({@code
 * ExpiryMarks}), and removes those for which {@code TaskKeySearch} finds no task.
 */
@NullMarked
package dev.wayline.core.index;

import org.jspecify.annotations.NullMarked;
