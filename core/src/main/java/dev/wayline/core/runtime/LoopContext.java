package dev.wayline.core.runtime;

import dev.wayline.core.commitlog.CommitLogs;
import dev.wayline.core.expiry.ServiceClock;
import dev.wayline.core.objectstore.Storage;
import dev.wayline.core.proto.Format;
import dev.wayline.core.table.BlockCache;
import java.util.function.Consumer;

/** What the roots of one loop share. */
record LoopContext(
    Storage storage,
    Format format,
    CommandSender sender,
    Consumer<Call> rerouter,
    ServiceClock serviceClock,
    KnownVersions knownVersions,
    EvictedDeadlines evictedDeadlines,
    BlockCache blockCache,
    CleanupRateLimiter cleanupLimiter,
    CommitPacer pacer,
    CommitLogs logs,
    RelayLinks relayLinks) {}
