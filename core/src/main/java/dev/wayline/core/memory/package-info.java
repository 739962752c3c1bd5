/**
 * The budget of the state that a server keeps resident.
 *
 * <p>{@code StateMemory} refuses only calls that start work, so a server that has taken over full
 * servers' roots still ends their work. {@code TenantUsage} lets one queue or owner take twice the
 * memory that is still free. Far above the budget, {@code LoadLimit} loads further shards and
 * partitions only in turns.
 */
@NullMarked
package dev.wayline.core.memory;

import org.jspecify.annotations.NullMarked;
