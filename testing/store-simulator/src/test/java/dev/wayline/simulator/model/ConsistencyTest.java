package dev.wayline.simulator.model;

import static java.util.function.Function.identity;
import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import dev.wayline.simulator.model.StoreReply.Failure;
import dev.wayline.simulator.model.StoreReply.Written;
import dev.wayline.simulator.model.StoreRequest.IfAbsent;
import dev.wayline.simulator.model.StoreRequest.IfMatch;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ConsistencyTest extends StoreFixture {
  @Test
  void conditionsSeeTheNewestVersionWhileReadsAreStale() {
    store.setFaults(Faults.NONE.withFixedReadLag(30_000));
    String firstTag = writeText("a", "one");
    String secondTag = writeText("a", "two");

    assertThat(readText("a")).isEqualTo(NOT_FOUND);
    assertThat(runRequest(createPut("a", "x", new IfAbsent())))
        .isEqualTo(Failure.PRECONDITION_FAILED);
    assertThat(runRequest(createPut("a", "x", new IfMatch(firstTag))))
        .isEqualTo(Failure.PRECONDITION_FAILED);
    assertThat(runRequest(createPut("a", "two", new IfMatch(secondTag))))
        .isInstanceOf(Written.class);
    deleteObject("a");
    assertThat(runRequest(createPut("a", "x", new IfMatch(secondTag))))
        .isEqualTo(Failure.NOT_FOUND);
    assertThat(runRequest(createPut("a", "x", new IfAbsent()))).isInstanceOf(Written.class);
  }

  @Test
  void onlyMd5TagsRepeatForEqualBodies() {
    assertThat(writeText("a", "abc")).isEqualTo("900150983cd24fb0d6963f7d28e17f72");

    store = new SimulatedStore(Profile.INSTANT, TagKind.OPAQUE, new SplittableRandom(1));
    assertThat(Stream.generate(() -> writeText("a", "abc")).limit(10)).doesNotHaveDuplicates();
  }

  @Test
  void fixedLagDelaysEveryChangeExactly() {
    store.setFaults(Faults.NONE.withFixedReadLag(1000).withListLag(2000));
    writeText("a", "one");
    scheduler.advanceMillis(999);
    assertThat(readText("a")).isEqualTo(NOT_FOUND);

    scheduler.advanceMillis(1);
    deleteObject("a");
    assertThat(readText("a")).isEqualTo("one");
    assertThat(listNames()).isEmpty();

    scheduler.advanceMillis(1000);
    assertThat(readText("a")).isEqualTo(NOT_FOUND);
    assertThat(listNames()).containsExactly("a");

    scheduler.advanceMillis(1000);
    assertThat(listNames()).isEmpty();
  }

  @Test
  void staleReadsAreUniformOverTheLag() {
    store.setFaults(Faults.NONE.withStaleReads(0.2, 5000));
    writeText("a", "one");
    scheduler.advanceMillis(3000);
    writeText("a", "two");
    scheduler.advanceMillis(1000);

    Map<String, Long> counts = countReadResults("a", 10_000);

    assertThat(counts.get(NOT_FOUND)).isCloseTo(400, within(80L));
    assertThat(counts.get("one")).isCloseTo(1200, within(130L));
    assertThat(store.getCounters().staleReads()).isEqualTo(10_000 - counts.get("two"));
  }

  @Test
  void unboundedLagReturnsEveryVersion() {
    store.setFaults(Faults.NONE.withUnboundedReadLag(1));
    writeText("a", "one");
    writeText("a", "two");
    scheduler.advanceMillis(1_000_000_000);

    assertThat(countReadResults("a", 100)).containsOnlyKeys(NOT_FOUND, "one", "two");
  }

  @Test
  void historyServesALagThatIsSetLater() {
    store.setFaults(Faults.NONE.withHistory(1000));
    writeText("a", "one");
    scheduler.advanceMillis(5000);
    writeText("a", "two");

    store.setFaults(Faults.NONE.withFixedReadLag(1000));

    assertThat(readText("a")).isEqualTo("one");
  }

  @Test
  void cachedNotFoundHidesOnlyANameThatWasReadBeforeItsCreation() {
    store.setFaults(Faults.NONE.withNotFoundCache(1000));
    assertThat(readText("a")).isEqualTo(NOT_FOUND);
    writeText("a", "one");
    writeText("b", "one");

    assertThat(readText("a")).isEqualTo(NOT_FOUND);
    assertThat(readText("b")).isEqualTo("one");
    scheduler.advanceMillis(1000);
    assertThat(readText("a")).isEqualTo("one");
  }

  @Test
  void deletedObjectIsReadAndListedDuringTheDeleteLag() {
    store.setFaults(Faults.NONE.withDeleteLag(1000));
    writeText("a", "one");
    deleteObject("a");

    assertThat(readText("a")).isEqualTo("one");
    assertThat(listNames()).containsExactly("a");
    assertThat(store.listObjects("")).isEmpty();
    assertThat(store.getCounters().storedBytes()).isZero();
    scheduler.advanceMillis(1000);
    assertThat(readText("a")).isEqualTo(NOT_FOUND);
    assertThat(listNames()).isEmpty();
  }

  private Map<String, Long> countReadResults(String name, int readCount) {
    return Stream.generate(() -> readText(name))
        .limit(readCount)
        .collect(groupingBy(identity(), counting()));
  }
}
