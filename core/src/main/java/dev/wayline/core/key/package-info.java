/** Leases and state, and the key's half of the task protocol. */
@NullMarked
package dev.wayline.core.key;

import org.jspecify.annotations.NullMarked;
