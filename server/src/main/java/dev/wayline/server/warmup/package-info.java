/** The store and the clients of a warm-up. See journal/decisions/warm-up.md. */
@NullMarked
package dev.wayline.server.warmup;

import org.jspecify.annotations.NullMarked;
