/**
 * A partition's stored messages: their encoding as runs, their IDs, and the sorted ranges of rows
 * in which they wait.
 */
@NullMarked
package dev.wayline.core.lane;

import org.jspecify.annotations.NullMarked;
