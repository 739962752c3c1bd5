package dev.wayline.simulation;

import dev.wayline.core.port.CommitLogMode;
import dev.wayline.core.port.CoreLimits;
import dev.wayline.core.port.Layout;
import dev.wayline.core.port.NodeConfig;
import dev.wayline.simulator.model.Profile;
import dev.wayline.simulator.model.TagKind;
import java.util.List;
import java.util.stream.IntStream;

/** The configuration of the servers and the store in one run. */
record Scenario(
    Layout layout,
    int serverCount,
    int shardCount,
    Profile storeProfile,
    TagKind tagKind,
    boolean hasMd5Tags,
    boolean hasSeedAddresses,
    long cacheBytes,
    int cleanupIntervalMillis,
    int rootFlushBytes,
    int chunkBytes,
    CoreLimits limits) {

  /** The workload's resident state always fits in this. */
  private static final int SUFFICIENT_STATE_BYTES = 512 << 10;

  /** Draws sizes so small that flushes, merges, evictions and cleanups happen all the time. */
  static Scenario draw(RandomSource random) {
    TagKind tagKind = random.drawElement(List.of(TagKind.values()));
    return new Scenario(
        random.drawElement(List.of(Layout.values())),
        random.drawElement(List.of(1, 2, 2, 3, 3, 4)),
        random.drawElement(List.of(1, 2, 4)),
        random.drawElement(List.of(Profile.S3_STANDARD, Profile.S3_STANDARD, Profile.S3_EXPRESS)),
        tagKind,
        tagKind == TagKind.MD5 ? random.drawBoolean(0.9) : random.drawBoolean(0.3),
        random.nextBoolean(),
        random.drawLogUniform(1 << 8, 1 << 22),
        random.drawLogUniform(2_000, 60_000),
        random.drawLogUniform(64, 8 << 10),
        random.drawLogUniform(2 << 10, 64 << 10),
        new CoreLimits(
            random.drawBoolean(0.25)
                ? random.drawLogUniform(6 << 10, 64 << 10)
                : random.drawLogUniform(SUFFICIENT_STATE_BYTES, 64 << 20),
            random.drawLogUniform(64, 4 << 10),
            random.drawLogUniform(512, 64 << 10),
            random.drawLogUniform(2, 200),
            random.drawLogUniform(500, 10_000)));
  }

  boolean lacksMemory() {
    return limits.stateBytes() < SUFFICIENT_STATE_BYTES;
  }

  Scenario withSufficientMemory() {
    return withStateBytes(Math.max(SUFFICIENT_STATE_BYTES, limits.stateBytes()));
  }

  Scenario withStateBytes(long stateBytes) {
    return withMemory(stateBytes, cacheBytes);
  }

  Scenario withMemory(long stateBytes, long cacheBytes) {
    return new Scenario(
        layout,
        serverCount,
        shardCount,
        storeProfile,
        tagKind,
        hasMd5Tags,
        hasSeedAddresses,
        cacheBytes,
        cleanupIntervalMillis,
        rootFlushBytes,
        chunkBytes,
        new CoreLimits(
            stateBytes,
            limits.blockBytes(),
            limits.segmentBytes(),
            limits.partitionWorkPerSecond(),
            limits.shrinkDelayMillis()));
  }

  List<String> getAddresses() {
    return IntStream.range(0, serverCount).mapToObj(index -> "s" + index + ":1").toList();
  }

  NodeConfig createNodeConfig(String address, CommitLogMode commitLogMode) {
    return new NodeConfig(
        address,
        hasSeedAddresses ? getAddresses() : List.of(),
        layout,
        shardCount,
        hasMd5Tags,
        cacheBytes,
        cleanupIntervalMillis,
        rootFlushBytes,
        chunkBytes,
        limits,
        commitLogMode);
  }
}
