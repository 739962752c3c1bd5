/** The leases, state, history and removal of keys. */
@NullMarked
package dev.wayline.core.key;

import org.jspecify.annotations.NullMarked;
