/**
 * Reads the objects, rows and request records that the releases before 0.4.0 stored. The state
 * machines use this package, so it must not use them.
 */
@NullMarked
package dev.wayline.core.migration.stored;

import org.jspecify.annotations.NullMarked;
