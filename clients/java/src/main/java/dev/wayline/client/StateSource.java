package dev.wayline.client;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;

/** A value to write. It is read once for its digest and once for each attempt. */
@FunctionalInterface
public interface StateSource {
  /** Opens a new stream. Every stream must have the same bytes. */
  InputStream openStream() throws IOException;

  static StateSource of(ByteString data) {
    return data::newInput;
  }

  static StateSource of(Path file) {
    return () -> Files.newInputStream(file);
  }

  static StateSource ofUtf8(String text) {
    return of(ByteString.copyFromUtf8(text));
  }
}
