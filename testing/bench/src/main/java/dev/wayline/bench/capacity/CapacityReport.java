package dev.wayline.bench.capacity;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.base.Stopwatch;
import java.io.PrintWriter;
import java.util.Locale;

/** Prints each figure when it is known, and all of them as JSON at the end. */
final class CapacityReport {
  private final PrintWriter output;
  private final ObjectNode figures = JsonNodeFactory.instance.objectNode();

  CapacityReport(PrintWriter output) {
    this.output = output;
  }

  void addFigure(String name, long value) {
    figures.put(name, value);
    output.printf(Locale.ROOT, "%-40s %,15d%n", name, value).flush();
  }

  void measureDuration(String name, Runnable action) {
    Stopwatch stopwatch = Stopwatch.createStarted();
    action.run();
    addFigure(name + "_ms", stopwatch.elapsed().toMillis());
  }

  void printJson() {
    output.println(figures);
    output.flush();
  }
}
