/**
 * Backs up a stopped bucket and restores it in any layout, on virtual threads. See
 * journal/backup.md.
 */
@NullMarked
package dev.wayline.store.backup;

import org.jspecify.annotations.NullMarked;
