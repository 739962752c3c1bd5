package dev.wayline.core.frontend;

import static dev.wayline.core.frontend.ChunkCache.Admission.MUST_FETCH;
import static dev.wayline.core.frontend.ChunkCache.Admission.NO_MEMORY;
import static dev.wayline.core.frontend.ChunkCache.Admission.SHARED;
import static dev.wayline.core.frontend.ChunkCache.PROTECTION_MILLIS;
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
    assertThat(requestChunk("a", false, 0)).isEqualTo(MUST_FETCH);
    cache.subscribe("a", otherReader);
    assertThat(cache.admitChunk("a", DATA.size(), false, 0)).isEqualTo(SHARED);
    assertThat(cache.finishFetch("a", null, 0)).containsExactly(reader, otherReader);
    assertThat(requestChunk("a", false, 0)).isEqualTo(MUST_FETCH);
  }

  @Test
  void fetchesInFlightUseMemory() {
    requestChunk("a", false, 0);
    requestChunk("b", false, 0);
    assertThat(requestChunk("c", false, 100 * PROTECTION_MILLIS)).isEqualTo(NO_MEMORY);
  }

  @Test
  void slowReadersKeepTheirChunksOnlyForTheProtectionTime() {
    fillCache();
    assertThat(requestChunk("c", false, PROTECTION_MILLIS - 1)).isEqualTo(NO_MEMORY);
    assertThat(requestChunk("c", true, PROTECTION_MILLIS)).isEqualTo(NO_MEMORY);
    assertThat(requestChunk("c", false, PROTECTION_MILLIS)).isEqualTo(MUST_FETCH);
    assertThat(cache.getData("a")).isNull();
    assertThat(cache.getData("b")).isEqualTo(DATA);
  }

  @Test
  void chunksWithoutReadersAreEvictedFirst() {
    fillCache();
    cache.unsubscribe("b", reader);
    assertThat(requestChunk("c", false, PROTECTION_MILLIS)).isEqualTo(MUST_FETCH);
    assertThat(cache.getData("a")).isEqualTo(DATA);
    assertThat(cache.getData("b")).isNull();
  }

  private void fillCache() {
    for (String name : new String[] {"a", "b"}) {
      requestChunk(name, false, 0);
      cache.finishFetch(name, DATA, 0);
    }
  }

  private ChunkCache.Admission requestChunk(String name, boolean isReadAhead, long nowMillis) {
    cache.subscribe(name, reader);
    return cache.admitChunk(name, DATA.size(), isReadAhead, nowMillis);
  }
}
