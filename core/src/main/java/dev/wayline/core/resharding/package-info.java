/**
 * Doubles and halves the shard count under load. Each step moves one range of keys between a shard
 * and its parent, with their names, task results and request records. Partitions and groups never
 * move: a queue follows by its own resizing.
 *
 * <ol>
 *   <li>The source goes on serving in {@code COPYING}. It scans its paged rows, and each commit
 *       lists those that the scan has found or that have changed since. It sends them in numbered
 *       pages, each after a commit, and lists a row until its page is confirmed. So any new owner
 *       continues the copy.
 *   <li>The destination, in {@code STAGING}, stores but ignores them. If it fails for long, the
 *       source starts another attempt, for which the destination first removes them.
 *   <li>Once few rows are listed, the source commits {@code CLOSING}.
 *   <li>Any load of such a version gives the keys up, and is {@code FROZEN}. Once that is
 *       committed, it sends the listed rows and the resident ones. Calls on the keys wait.
 *   <li>The last page makes the destination {@code OPENING}, and any load of that owns the keys.
 *   <li>After the destination's reply, the source passes the calls on, and removes the rows in
 *       {@code CLEANING}.
 * </ol>
 *
 * <p>A range thus changes only with a load, so no rule has state in memory for a key that leaves or
 * arrives. {@code testing/models/key_move.py} checks the protocol.
 */
@NullMarked
package dev.wayline.core.resharding;

import org.jspecify.annotations.NullMarked;
