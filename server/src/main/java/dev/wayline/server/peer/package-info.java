/** The protocol between servers: a handshake, then frames that are flushed in batches. */
@NullMarked
package dev.wayline.server.peer;

import org.jspecify.annotations.NullMarked;
