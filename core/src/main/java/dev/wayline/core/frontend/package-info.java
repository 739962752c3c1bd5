/** Validates public requests and translates them into commands on roots. */
@NullMarked
package dev.wayline.core.frontend;

import org.jspecify.annotations.NullMarked;
