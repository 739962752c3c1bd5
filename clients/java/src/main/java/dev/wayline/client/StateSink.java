package dev.wayline.client;

import java.io.IOException;
import java.io.OutputStream;

/** The destination of a streamed read. Its content is valid only once the read has succeeded. */
@FunctionalInterface
public interface StateSink {
  /** Opens a stream that replaces whatever an earlier attempt wrote. The client closes it. */
  OutputStream openStream() throws IOException;
}
