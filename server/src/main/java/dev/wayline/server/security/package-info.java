/** Authentication, authorization and TLS. */
@NullMarked
package dev.wayline.server.security;

import org.jspecify.annotations.NullMarked;
