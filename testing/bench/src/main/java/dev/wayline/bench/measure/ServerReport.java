package dev.wayline.bench.measure;

import static dev.wayline.bench.measure.Figures.putFigure;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.PrintWriter;
import java.util.List;
import java.util.stream.IntStream;

/** Where the time of the servers and of a completion went. {@code rows} are those of the window. */
record ServerReport(Rows rows, int serverCount) {
  private static final List<ServerFigure> STAGES =
      List.of(
          ServerFigure.ADMISSION_MS,
          ServerFigure.LOAD_MS,
          ServerFigure.COMMIT_WAIT_MS,
          ServerFigure.WRITE_MS,
          ServerFigure.REPLY_MS);

  void addFigures(ObjectNode report) {
    ObjectNode stages = report.putObject("completion_mean");
    double completionCount = sumServers(ServerFigure.COMPLETIONS);
    double forwardMillis =
        sumServers(ServerFigure.COMPLETE_CALL_MS) / sumServers(ServerFigure.COMPLETE_CALLS);
    for (ServerFigure stage : STAGES) {
      putFigure(stages, stage.getName(), sumServers(stage) / completionCount);
      forwardMillis -= sumServers(stage) / completionCount;
    }
    putFigure(stages, "forward_ms", forwardMillis);
    ArrayNode servers = report.putArray("server_times");
    IntStream.range(0, serverCount).forEach(index -> addServer(servers.addObject(), index));
  }

  /** Prints a line for each figure, and a column for each server. */
  void printTables(PrintWriter output) {
    ObjectNode report = JsonNodeFactory.instance.objectNode();
    addFigures(report);
    output.printf("mean completion: %s%n%n%-22s", report.get("completion_mean"), "server");
    IntStream.range(0, serverCount).forEach(index -> output.printf(" %8d", index));
    JsonNode servers = report.get("server_times");
    for (var field : servers.get(0).properties()) {
      output.printf("%n%-22s", field.getKey());
      servers.forEach(server -> output.printf(" %8s", server.get(field.getKey()).asText("-")));
    }
    output.printf("%n%n");
  }

  private void addServer(ObjectNode report, int index) {
    double millis = getSum(ServerFigure.SAMPLED_MS, index);
    double loopCount = rows.getMaximum(ServerFigure.LOOP_COUNT.getColumnName(index));
    double computing = getSum(ServerFigure.LOOP_USER_MS, index) / loopCount / millis;
    double sending = getSum(ServerFigure.LOOP_SYSTEM_MS, index) / loopCount / millis;
    double awaitingCore = getSum(ServerFigure.LOOP_RUNNABLE_MS, index) / loopCount / millis;
    double paused = getSum(ServerFigure.GC_PAUSE_MS, index) / millis;
    putFigure(report, "computing", computing);
    putFigure(report, "sending", sending);
    putFigure(report, "awaiting_core", awaitingCore);
    putFigure(report, "gc_pause", paused);
    putFigure(report, "idle", 1 - computing - sending - awaitingCore - paused);
    putFigure(report, "control_loop", getSum(ServerFigure.CONTROL_LOOP_MS, index) / millis);
    putFigure(report, "compiling", getSum(ServerFigure.COMPILATION_MS, index) / millis);
    putFigure(report, "cpu_cores", getSum(ServerFigure.CPU_MS, index) / millis);
    putFigure(report, "share", rows.getMeanOfKnown(ServerFigure.SHARE.getColumnName(index)));
    putFigure(
        report, "loop_lag_ms", rows.getMeanOfKnown(ServerFigure.LOOP_LAG_MS.getColumnName(index)));
    for (ServerFigure rate :
        List.of(ServerFigure.COMMANDS, ServerFigure.FORWARDS, ServerFigure.STORE_WRITES)) {
      putFigure(report, rate.getName() + "_per_second", 1000 * getSum(rate, index) / millis);
    }
    putFigure(
        report,
        "cpu_ms_per_command",
        getSum(ServerFigure.CPU_MS, index) / getSum(ServerFigure.COMMANDS, index));
    for (ServerFigure stage : STAGES) {
      putFigure(
          report, stage.getName(), getSum(stage, index) / getSum(ServerFigure.COMPLETIONS, index));
    }
  }

  private double getSum(ServerFigure figure, int index) {
    return rows.getSum(figure.getColumnName(index));
  }

  private double sumServers(ServerFigure figure) {
    return IntStream.range(0, serverCount).mapToDouble(index -> getSum(figure, index)).sum();
  }
}
