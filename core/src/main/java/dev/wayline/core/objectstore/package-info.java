/** Object names and encoding, and store access with retries, hedging and caching. */
@NullMarked
package dev.wayline.core.objectstore;

import org.jspecify.annotations.NullMarked;
