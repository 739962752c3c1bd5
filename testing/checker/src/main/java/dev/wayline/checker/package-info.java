/**
 * Checks what clients sent and received against the promises in docs/guarantees.md.
 *
 * <p>A {@link dev.wayline.checker.HistoryRecorder} turns calls into events, each about one key or
 * one message. A {@link dev.wayline.checker.HistoryChecker} accepts them in any order.
 */
@NullMarked
package dev.wayline.checker;

import org.jspecify.annotations.NullMarked;
