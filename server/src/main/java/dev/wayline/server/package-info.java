/** The server process: its command line, event loops, listener and life cycle. */
@NullMarked
package dev.wayline.server;

import org.jspecify.annotations.NullMarked;
