/** Limits and failures that servers and clients share. */
@NullMarked
package dev.wayline.api;

import org.jspecify.annotations.NullMarked;
