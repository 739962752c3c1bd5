/** The admission, age and timeouts of inbound connections, whatever their protocol. */
@NullMarked
package dev.wayline.server.connection;

import org.jspecify.annotations.NullMarked;
