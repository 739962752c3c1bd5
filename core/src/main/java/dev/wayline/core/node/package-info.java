/** Assembles a server, and runs its background work. */
@NullMarked
package dev.wayline.core.node;

import org.jspecify.annotations.NullMarked;
