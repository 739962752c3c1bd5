package dev.wayline.server.http;

import dev.wayline.api.v1.FailureCode;
import dev.wayline.server.gateway.Operation;
import dev.wayline.server.security.RefusedException;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.util.AsciiString;
import java.util.List;
import java.util.stream.Stream;

/** Refuses the standard headers that a mutation could not ignore without changing its meaning. */
final class UnsupportedHeaders {
  /** These names keep their hashes. */
  private static final List<AsciiString> CONDITIONS =
      Stream.of("If-Match", "If-None-Match", "If-Unmodified-Since")
          .map(AsciiString::cached)
          .toList();

  private UnsupportedHeaders() {}

  static void checkRequest(HttpHeaders headers, Operation operation) throws RefusedException {
    if (!operation.options().getMutates()) {
      return;
    }
    for (AsciiString name : CONDITIONS) {
      if (headers.contains(name)) {
        throw createRefusal(
            name.toString(), "For a conditional write or delete of a state, use expected_version.");
      }
    }
    // A JSON body that is partial or encoded does not parse, but a state may have any bytes.
    if (operation.rpc().isClientStreaming()) {
      if (headers.contains("Content-Range")) {
        throw createRefusal("Content-Range", "A write replaces the whole state; send all of it.");
      }
      checkCoding(headers, "Content-Encoding", "identity");
      checkCoding(headers, "Transfer-Encoding", "chunked");
    }
  }

  private static void checkCoding(HttpHeaders headers, String name, String supportedCoding)
      throws RefusedException {
    if (!headers.getAll(name).stream().allMatch(supportedCoding::equalsIgnoreCase)) {
      throw createRefusal(
          name + " other than " + supportedCoding, "The body is stored as it is, and not decoded.");
    }
  }

  private static RefusedException createRefusal(String header, String advice) {
    return new RefusedException(
        FailureCode.INVALID_ARGUMENT,
        "The header %s is not supported. %s".formatted(header, advice));
  }
}
