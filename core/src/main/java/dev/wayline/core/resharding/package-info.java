/**
 * Doubles and halves the shard count under load. Each step moves one range of keys between a shard
 * and its parent, with their names, task results and request records. Partitions and groups never
 * move: a queue follows by its own resizing.
 *
 * <ol>
 *   <li>The source goes on serving, and copies its paged rows in numbered pages, and then those
 *       that have changed meanwhile. The destination, in {@code STAGING}, stores but ignores them.
 *       A new owner of the source starts another attempt, for which the destination first removes
 *       them.
 *   <li>In {@code CLOSING}, each commit of the source lists the rows that it has not copied.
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
