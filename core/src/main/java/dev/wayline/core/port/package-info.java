/** What the core needs from its host (time, a store, peers) and what it offers in return. */
@NullMarked
package dev.wayline.core.port;

import org.jspecify.annotations.NullMarked;
