/** Paged rows that are kept for a limited time: unique IDs, and groups that have ended. */
@NullMarked
package dev.wayline.core.retention;

import org.jspecify.annotations.NullMarked;
