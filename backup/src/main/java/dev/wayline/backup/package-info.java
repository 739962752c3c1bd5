/**
 * Backs up a stopped bucket and restores it in any layout, on virtual threads. It reaches a store
 * only through the {@code ObjectStore} port. See journal/decisions/backup.md.
 */
@NullMarked
package dev.wayline.backup;

import org.jspecify.annotations.NullMarked;
