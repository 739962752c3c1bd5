package dev.wayline.simulation;

import com.google.protobuf.ByteString;
import dev.wayline.core.port.LocalState;
import dev.wayline.core.port.Loop;
import java.util.Map;
import java.util.TreeMap;

/** A process's view of a state directory. A crash loses the changes that it has not synced yet. */
final class SimulatedLocalState implements LocalState {
  private static final long SYNC_MILLIS = 20;

  private final Map<String, ByteString> directory;
  private final Map<String, ByteString> initialRecords;
  private final String fileName;
  private final Loop loop;
  private boolean isSaved;

  SimulatedLocalState(Map<String, ByteString> directory, String fileName, Loop loop) {
    this.directory = directory;
    this.initialRecords = new TreeMap<>(directory);
    this.fileName = fileName;
    this.loop = loop;
  }

  @Override
  public Map<String, ByteString> getRecords() {
    return initialRecords;
  }

  @Override
  public void saveRecord(ByteString body) {
    loop.schedule(
        SYNC_MILLIS,
        () -> {
          directory.put(fileName, body);
          isSaved = true;
        });
  }

  @Override
  public void deleteRecord(String name) {
    loop.schedule(
        2 * SYNC_MILLIS,
        () -> {
          if (isSaved) {
            directory.remove(name);
          }
        });
  }
}
