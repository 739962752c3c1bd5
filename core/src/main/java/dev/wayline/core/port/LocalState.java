package dev.wayline.core.port;

import com.google.protobuf.ByteString;
import java.util.Map;

/**
 * One small record for each server process of a store, on this machine's disk. Any record may be
 * lost, old or damaged. No method blocks.
 */
public interface LocalState {
  /** Keeps nothing. */
  LocalState NONE =
      new LocalState() {
        @Override
        public Map<String, ByteString> getRecords() {
          return Map.of();
        }

        @Override
        public void saveRecord(ByteString body) {}

        @Override
        public void deleteRecord(String name) {}
      };

  /** Returns by name the records that existed when this process started. */
  Map<String, ByteString> getRecords();

  /** Replaces this process's record in the background. */
  void saveRecord(ByteString body);

  /** Deletes another process's record in the background, if this one's has been saved by then. */
  void deleteRecord(String name);
}
