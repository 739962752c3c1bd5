/** The HTTP/JSON transport and the endpoints for operators. */
@NullMarked
package dev.wayline.server.http;

import org.jspecify.annotations.NullMarked;
