package dev.wayline.core.index;

import com.google.protobuf.ByteString;
import java.util.function.Consumer;

/** Finds the keys whose names a root of the index lacks. */
public interface NameScan {
  /** Creates the scan of one root. */
  interface Factory {
    NameScan createScan(Consumer<ByteString> addName);
  }

  /** Starts or resumes the scan, and returns false if it is complete. */
  boolean startIfIncomplete();
}
