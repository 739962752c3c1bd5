/**
 * The event loops and the file descriptor budget that a server and its store adapter share. It
 * knows no protocol.
 */
@NullMarked
package dev.wayline.transport;

import org.jspecify.annotations.NullMarked;
