package dev.wayline.backup;

import com.google.common.collect.Streams;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Gatherers;

/** Runs blocking steps on virtual threads. The first exception cancels the other steps. */
final class Parallel {
  private Parallel() {}

  static <T, R> List<R> mapAll(Iterable<T> inputs, int concurrency, Function<T, R> step) {
    return Streams.stream(inputs).gather(Gatherers.mapConcurrent(concurrency, step)).toList();
  }

  static <T> void runAll(Iterable<T> inputs, int concurrency, Consumer<T> step) {
    var _ =
        mapAll(
            inputs,
            concurrency,
            input -> {
              step.accept(input);
              return true;
            });
  }
}
