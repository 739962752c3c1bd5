/**
 * The protocol between a task's partition and its key.
 *
 * <ol>
 *   <li><b>Acquire</b>, on the key: grants a lease for the task, unless the key is held or has the
 *       task's completion.
 *   <li><b>Claim</b>, on the partition: marks the task in flight with that token. In the other
 *       order, a server that paused in between could deliver a finished task.
 *   <li><b>Complete</b>, on the key: publishes the checkpoint, stores a result, and releases.
 *   <li><b>Hand over</b>, on the partition: replaces the task with its follow-ups. Only then does
 *       the key drop the result.
 * </ol>
 *
 * <p>A message to another root leaves after its sender's commit. Within one root it is delivered at
 * once, so steps 1 and 2 are one commit, and steps 3 and 4 another.
 *
 * <p>After a change of owner, a partition loads the moved keys of its tasks in flight, which resend
 * their results, and a key asks a moved partition whether its lease was ever claimed ({@code
 * ClaimVerifier}).
 */
@NullMarked
package dev.wayline.core.task;

import org.jspecify.annotations.NullMarked;
