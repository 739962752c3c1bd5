package dev.wayline.simulation;

import com.google.protobuf.ByteString;
import dev.wayline.core.port.LocalState;
import java.util.Map;
import java.util.TreeMap;

/** A process's view of a state directory. A crash loses the changes that it has not synced yet. */
final class SimulatedLocalState implements LocalState {
  private static final long SYNC_MILLIS = 20;

  private final Map<String, ByteString> directory;
  private final Map<String, ByteString> initialRecords;
  private final String fileName;
  private final VirtualScheduler scheduler;
  private final ServerProcess process;
  private boolean isSaved;

  SimulatedLocalState(
      Map<String, ByteString> directory,
      String fileName,
      VirtualScheduler scheduler,
      ServerProcess process) {
    this.directory = directory;
    this.initialRecords = new TreeMap<>(directory);
    this.fileName = fileName;
    this.scheduler = scheduler;
    this.process = process;
  }

  @Override
  public Map<String, ByteString> getRecords() {
    return initialRecords;
  }

  @Override
  public void saveRecord(ByteString body) {
    runAfterSync(
        () -> {
          directory.put(fileName, body);
          isSaved = true;
        });
  }

  @Override
  public void deleteRecord(String name) {
    runAfterSync(
        () -> {
          if (isSaved) {
            directory.remove(name);
          }
        });
  }

  private void runAfterSync(Runnable change) {
    scheduler.scheduleMillis(
        SYNC_MILLIS,
        () -> {
          if (process.isAlive()) {
            change.run();
          }
        });
  }
}
