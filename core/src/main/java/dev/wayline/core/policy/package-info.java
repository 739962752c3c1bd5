/**
 * Key policies and the retention clock: stored in the catalog, and cached by every server. See
 * journal/decisions/key-expiry.md.
 */
@NullMarked
package dev.wayline.core.policy;

import org.jspecify.annotations.NullMarked;
