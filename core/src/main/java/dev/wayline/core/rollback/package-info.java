/** Detects a store that has lost acknowledged writes, and takes its servers out of service. */
@NullMarked
package dev.wayline.core.rollback;

import org.jspecify.annotations.NullMarked;
