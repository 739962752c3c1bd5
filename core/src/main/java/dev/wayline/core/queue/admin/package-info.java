/**
 * Counts, lists, redrives and deletes a partition's messages, for operators and for cleanup.
 *
 * <p>A scan reads a bounded number of rows at a time, and a listing misses no message that moves
 * meanwhile. Imports every part of {@code queue} but {@code enqueue}.
 */
@NullMarked
package dev.wayline.core.queue.admin;

import org.jspecify.annotations.NullMarked;
