/**
 * What all transports share on the way to the core: authorization, metrics and draining.
 *
 * <p>A transport reserves memory and decodes a {@code Request}. {@code Gateway} admits, authorizes
 * and measures it as its {@code Operation} declares, deducts the time for which the server held it,
 * and enters the core through {@code LoopService}.
 */
@NullMarked
package dev.wayline.server.gateway;

import org.jspecify.annotations.NullMarked;
