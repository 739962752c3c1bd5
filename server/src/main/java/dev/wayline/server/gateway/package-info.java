/** What all transports share on the way to the core: authorization, metrics and draining. */
@NullMarked
package dev.wayline.server.gateway;

import org.jspecify.annotations.NullMarked;
