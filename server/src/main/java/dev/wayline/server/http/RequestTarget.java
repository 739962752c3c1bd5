package dev.wayline.server.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.CharMatcher;
import dev.wayline.api.v1.FailureCode;
import dev.wayline.server.security.RefusedException;
import io.netty.handler.codec.http.QueryStringDecoder;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A decoded request URI.
 *
 * @param path the path, with {@code {queue}} or {@code {group}} instead of a name
 * @param pathField the request field that the path gives, and its value
 */
record RequestTarget(
    String path, Map.@Nullable Entry<String, String> pathField, Map<String, String> parameters) {
  static RequestTarget parseUri(String uri) throws RefusedException {
    try {
      QueryStringDecoder decoder = createDecoder(uri);
      Map<String, String> parameters = new HashMap<>();
      for (Map.Entry<String, List<String>> parameter : decoder.parameters().entrySet()) {
        if (parameter.getValue().size() > 1) {
          throw new RefusedException(
              FailureCode.INVALID_ARGUMENT,
              "The query parameter '"
                  + RefusedException.abbreviateText(parameter.getKey())
                  + "' is repeated.");
        }
        parameters.put(parameter.getKey(), decodeUtf8(parameter.getValue().getFirst()));
      }
      String path = decoder.rawPath();
      for (Map.Entry<String, String> route : Routes.FIELDS_BY_PREFIX.entrySet()) {
        int start = route.getKey().length();
        if (path.startsWith(route.getKey()) && path.length() > start) {
          int slashIndex = path.indexOf('/', start);
          int end = slashIndex < 0 ? path.length() : slashIndex;
          String name = decodeUtf8(createDecoder(path.substring(start, end)).path());
          return new RequestTarget(
              route.getKey() + '{' + route.getValue() + '}' + path.substring(end),
              Map.entry(route.getValue(), name),
              parameters);
        }
      }
      return new RequestTarget(path, null, parameters);
    } catch (IllegalArgumentException | CharacterCodingException exception) {
      throw new RefusedException(
          FailureCode.INVALID_ARGUMENT,
          "The URL is not percent-encoded UTF-8. Write a percent sign as %25.");
    }
  }

  /** Yields a character for each byte: lenient UTF-8 decoding would map two keys to one. */
  private static QueryStringDecoder createDecoder(String uri) {
    return QueryStringDecoder.builder().charset(ISO_8859_1).semicolonIsNormalChar(true).build(uri);
  }

  private static String decodeUtf8(String bytes) throws CharacterCodingException {
    if (CharMatcher.ascii().matchesAllOf(bytes)) {
      return bytes;
    }
    return UTF_8.newDecoder().decode(ByteBuffer.wrap(bytes.getBytes(ISO_8859_1))).toString();
  }
}
