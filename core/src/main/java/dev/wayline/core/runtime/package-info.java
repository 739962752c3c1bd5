/**
 * Loads, commits and evicts roots, and runs their state machines, for every kind of entity.
 *
 * <p>{@code RootHost} admits a command, and starts the root's {@code RootCache} if there is none.
 * {@code Root.applyCall} applies it to the cached, tentative version, through the entity that its
 * {@code CommandType} names. {@code Deduplicator} adds the request record, and {@code CommitLoop}
 * holds the reply until the next version is committed. While a loop lags, {@code CommitPacer}
 * spaces the commits. A {@code Call} knows whether it was ever part of an ambiguous write or
 * forward.
 *
 * <p>Rules see their root as a {@code RootView} and a call as a {@code CallView}, and ask {@code
 * Effects} for everything else, as {@code ArchitectureTest} checks. Work that no call waits for is
 * a {@code BackgroundJob}, which derives from the stored state whether it has work. Nothing is
 * evicted while one of its jobs runs.
 */
@NullMarked
package dev.wayline.core.runtime;

import org.jspecify.annotations.NullMarked;
