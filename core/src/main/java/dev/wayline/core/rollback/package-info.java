/**
 * Detects a store that has lost acknowledged writes, and takes its servers out of service.
 *
 * <p>After an interruption, {@code CommitBarrier} holds replies and deletions until the server has
 * rewritten its {@code RollbackMarker}. Otherwise they wait for a shared read of it ({@code
 * CheckSequence}). {@code LocalEvidence} passes the marker to a server's successor, and {@code
 * NumberFloors} keeps numbers from repeating after a rollback that nobody detects.
 */
@NullMarked
package dev.wayline.core.rollback;

import org.jspecify.annotations.NullMarked;
