/**
 * A log of numbered entries, which carries the commits of all busy shards of one loop. A shard's
 * root object is then a checkpoint: its newest version is that object, plus its deltas in the
 * entries from the object's {@code log_position} up to the first fence.
 *
 * <p>{@code testing/models/commit_log.py} loses an acknowledged commit without any of these rules:
 *
 * <ul>
 *   <li>Entries and fences are only created if absent. Entries are acknowledged in order, each
 *       after a check of the rollback marker.
 *   <li>No entry is acknowledged after an outage of the store, which may have lost earlier ones.
 *   <li>A root logs deltas only between a proved CAS that names the log, and the start of one that
 *       does not.
 *   <li>A load finds the end by a fence, never by a 404. It counts only after a CAS on the version
 *       from which it started.
 *   <li>An entry is deleted once no root's proved or sent version needs it. A fence is deleted only
 *       by the log's writer, after it has closed the log.
 * </ul>
 *
 * <p>A store can also go back without an outage. So each entry is read back ({@code
 * EntryVerifier}), and so is the root object with which a root enters the log.
 *
 * <p>Any trouble closes the log, and its roots continue by CAS. See
 * journal/decisions/commit-log.md.
 */
@NullMarked
package dev.wayline.core.commitlog;

import org.jspecify.annotations.NullMarked;
