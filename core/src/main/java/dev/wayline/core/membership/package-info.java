/** Membership, ownership and routing. Nothing here is needed for safety. */
@NullMarked
package dev.wayline.core.membership;

import org.jspecify.annotations.NullMarked;
