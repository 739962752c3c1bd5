package dev.wayline.core.frontend;

import static dev.wayline.core.frontend.ChunkCache.PROTECTION_MILLIS;
import static dev.wayline.core.frontend.ChunkCache.Subscription.MUST_FETCH;
import static dev.wayline.core.frontend.ChunkCache.Subscription.NO_MEMORY;
import static dev.wayline.core.frontend.ChunkCache.Subscription.SHARED;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import org.junit.jupiter.api.Test;

class ChunkCacheTest {
  private static final ByteString DATA = ByteString.copyFromUtf8("0123456789");

  private final ChunkCache cache = new ChunkCache(2L * DATA.size());
  private final ChunkCache.Subscriber reader = _ -> {};

  @Test
  void readersShareAFetchAndRepeatAFailedOne() {
    ChunkCache.Subscriber otherReader = _ -> {};
    assertThat(subscribe("a", false, 0)).isEqualTo(MUST_FETCH);
    assertThat(cache.subscribe("a", DATA.size(), false, 0, otherReader)).isEqualTo(SHARED);
    assertThat(cache.finishFetch("a", null, 0)).containsExactly(reader, otherReader);
    assertThat(subscribe("a", false, 0)).isEqualTo(MUST_FETCH);
  }

  @Test
  void fetchesInFlightUseMemory() {
    subscribe("a", false, 0);
    subscribe("b", false, 0);
    assertThat(subscribe("c", false, 100 * PROTECTION_MILLIS)).isEqualTo(NO_MEMORY);
  }

  @Test
  void slowReadersKeepTheirChunksOnlyForTheProtectionTime() {
    fillCache();
    assertThat(subscribe("c", false, PROTECTION_MILLIS - 1)).isEqualTo(NO_MEMORY);
    assertThat(subscribe("c", true, PROTECTION_MILLIS)).isEqualTo(NO_MEMORY);
    assertThat(subscribe("c", false, PROTECTION_MILLIS)).isEqualTo(MUST_FETCH);
    assertThat(cache.getData("a")).isNull();
    assertThat(cache.getData("b")).isEqualTo(DATA);
  }

  @Test
  void chunksWithoutReadersAreEvictedFirst() {
    fillCache();
    cache.unsubscribe("b", reader);
    assertThat(subscribe("c", false, PROTECTION_MILLIS)).isEqualTo(MUST_FETCH);
    assertThat(cache.getData("a")).isEqualTo(DATA);
    assertThat(cache.getData("b")).isNull();
  }

  private void fillCache() {
    for (String name : new String[] {"a", "b"}) {
      subscribe(name, false, 0);
      cache.finishFetch(name, DATA, 0);
    }
  }

  private ChunkCache.Subscription subscribe(String name, boolean isReadAhead, long nowMillis) {
    return cache.subscribe(name, DATA.size(), isReadAhead, nowMillis, reader);
  }
}
