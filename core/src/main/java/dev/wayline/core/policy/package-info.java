/**
 * Key policies and the retention clock: stored in the catalog, and cached by every server. See
 * journal/decisions/key-expiry.md.
 *
 * <p>A server stamps a key with an upper bound of that clock when its lease ends.
 */
@NullMarked
package dev.wayline.core.policy;

import org.jspecify.annotations.NullMarked;
