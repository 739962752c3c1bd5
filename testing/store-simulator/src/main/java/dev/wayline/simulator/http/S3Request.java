package dev.wayline.simulator.http;

import static com.google.common.base.Preconditions.checkArgument;
import static dev.wayline.simulator.http.S3Exception.createNotImplemented;

import com.google.common.base.Utf8;
import dev.wayline.simulator.model.StoreRequest;
import dev.wayline.simulator.model.StoreRequest.Condition;
import dev.wayline.simulator.model.StoreRequest.Range;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufInputStream;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.QueryStringDecoder;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import javax.xml.stream.XMLInputFactory;
import javax.xml.stream.XMLStreamConstants;
import javax.xml.stream.XMLStreamException;
import javax.xml.stream.XMLStreamReader;
import org.jspecify.annotations.Nullable;

/**
 * Parses an S3 request: in path style, or in virtual-host style for a directory bucket. The model's
 * name of an object is {@code bucket/key}.
 */
final class S3Request {
  private static final int MAX_KEY_COUNT = 1000;
  private static final int MAX_KEY_BYTES = 1024;
  private static final Pattern RANGE = Pattern.compile("bytes=(?:(\\d{1,18})-|-(?=.))(\\d{1,18})?");
  private static final String CREDENTIAL = "Credential=";

  final HttpRequest http;
  final String path;
  final boolean isVirtualHosted;
  boolean isQuietDelete;
  private final Map<String, List<String>> parameters;

  S3Request(HttpRequest http) {
    var decoder = new QueryStringDecoder(http.uri());
    this.http = http;
    String host = http.headers().get(HttpHeaderNames.HOST, "");
    int suffixIndex = host.indexOf(DirectoryBuckets.SUFFIX + ".");
    this.isVirtualHosted = suffixIndex >= 0;
    this.path =
        isVirtualHosted
            ? "/" + host.substring(0, suffixIndex) + DirectoryBuckets.SUFFIX + decoder.path()
            : decoder.path();
    this.parameters = decoder.parameters();
    checkArgument(path.length() > 1 && path.startsWith("/"), "path '%s' has no bucket", path);
  }

  /** Returns the access key ID. Signatures are not verified. */
  String getCaller() {
    String authorization = http.headers().get(HttpHeaderNames.AUTHORIZATION, "");
    int start = authorization.indexOf(CREDENTIAL);
    int end = authorization.indexOf('/', start);
    return start < 0 || end < 0 ? "" : authorization.substring(start + CREDENTIAL.length(), end);
  }

  String getBucket() {
    int end = path.indexOf('/', 1);
    return path.substring(1, end < 0 ? path.length() : end);
  }

  String getParameter(String name, String defaultValue) {
    List<String> values = parameters.get(name);
    return values == null ? defaultValue : values.getFirst();
  }

  /** Returns whether this is CreateBucket or HeadBucket. Every bucket exists. */
  boolean isBucketCheck() {
    return !hasKey()
        && parameters.isEmpty()
        && (http.method().equals(HttpMethod.PUT) || http.method().equals(HttpMethod.HEAD));
  }

  boolean isSessionCreation() {
    return !hasKey() && parameters.containsKey("session") && http.method().equals(HttpMethod.GET);
  }

  boolean isOnDirectoryBucket() {
    int end = path.indexOf('/', 1);
    return path.startsWith(
        DirectoryBuckets.SUFFIX,
        (end < 0 ? path.length() : end) - DirectoryBuckets.SUFFIX.length());
  }

  /** A {@code Put} holds its own reference to {@code payload}. */
  StoreRequest toStoreRequest(ByteBuf payload, @Nullable String md5) {
    String method = http.method().name();
    if (!hasKey()) {
      if (method.equals("GET") && getParameter("list-type", "").equals("2")) {
        return parseList();
      }
      if (method.equals("POST") && parameters.containsKey("delete")) {
        return parseBulkDelete(payload);
      }
    } else if (parameters.size() == (parameters.containsKey("x-id") ? 1 : 0)) {
      // Any other parameter selects a subresource, such as a part or the object's tagging.
      String name = path.substring(1);
      if (Utf8.encodedLength(name) - path.indexOf('/', 1) > MAX_KEY_BYTES) {
        throw new S3Exception(
            400, "KeyTooLongError", "the key exceeds " + MAX_KEY_BYTES + " bytes");
      }
      return switch (method) {
        case "GET", "HEAD" -> new StoreRequest.Get(name, parseRange());
        case "PUT" -> {
          Condition condition = parseCondition();
          yield new StoreRequest.Put(name, new BufferBody(payload.retain()), condition, md5);
        }
        case "DELETE" -> new StoreRequest.Delete(List.of(name));
        default -> throw createNotImplemented(method + " of an object");
      };
    }
    throw createNotImplemented(method + " " + http.uri());
  }

  private boolean hasKey() {
    int slashIndex = path.indexOf('/', 1);
    return slashIndex >= 0 && slashIndex < path.length() - 1;
  }

  /** Like S3, ignores a header that is not one valid range. */
  private @Nullable Range parseRange() {
    String header = http.headers().get(HttpHeaderNames.RANGE);
    Matcher matcher = header == null ? null : RANGE.matcher(header);
    if (matcher == null || !matcher.matches()) {
      return null;
    }
    long last = matcher.group(2) == null ? Long.MAX_VALUE - 1 : Long.parseLong(matcher.group(2));
    if (matcher.group(1) == null) {
      return new Range(last == 0 ? Long.MAX_VALUE : -last, last);
    }
    long first = Long.parseLong(matcher.group(1));
    return first > last ? null : new Range(first, last - first + 1);
  }

  private Condition parseCondition() {
    String ifMatch = http.headers().get(HttpHeaderNames.IF_MATCH);
    String ifNoneMatch = http.headers().get(HttpHeaderNames.IF_NONE_MATCH);
    if (ifNoneMatch == null) {
      return ifMatch == null
          ? new StoreRequest.Unconditional()
          : new StoreRequest.IfMatch(ifMatch.replace("\"", ""));
    }
    if (ifMatch != null || !ifNoneMatch.equals("*")) {
      throw createNotImplemented("If-None-Match with a tag or together with If-Match");
    }
    return new StoreRequest.IfAbsent();
  }

  private StoreRequest parseList() {
    if (!getParameter("delimiter", "").isEmpty()) {
      throw createNotImplemented("A listing with a delimiter");
    }
    int maxCount = Integer.parseInt(getParameter("max-keys", Integer.toString(MAX_KEY_COUNT)));
    checkArgument(maxCount >= 0, "max-keys is %s; expected at least 0", maxCount);
    String token = getParameter("continuation-token", "");
    String startAfter =
        token.isEmpty() ? getParameter("start-after", "") : S3Responses.decodePageToken(token);
    String root = getBucket() + "/";
    return new StoreRequest.ListPage(
        root + getParameter("prefix", ""), root + startAfter, Math.min(maxCount, MAX_KEY_COUNT));
  }

  private StoreRequest parseBulkDelete(ByteBuf payload) {
    if (!PayloadVerifier.hasChecksum(http.headers())) {
      throw new S3Exception(400, "InvalidRequest", "DeleteObjects needs Content-MD5 or a checksum");
    }
    XMLInputFactory factory = XMLInputFactory.newDefaultFactory();
    factory.setProperty(XMLInputFactory.SUPPORT_DTD, false);
    String root = getBucket() + "/";
    List<String> names = new ArrayList<>();
    try {
      XMLStreamReader xml = factory.createXMLStreamReader(new ByteBufInputStream(payload));
      while (xml.hasNext() && names.size() <= MAX_KEY_COUNT) {
        String element = xml.next() == XMLStreamConstants.START_ELEMENT ? xml.getLocalName() : "";
        if (element.equals("Key")) {
          names.add(root + xml.getElementText());
        } else if (element.equals("Quiet")) {
          isQuietDelete = Boolean.parseBoolean(xml.getElementText());
        }
      }
    } catch (XMLStreamException e) {
      throw new S3Exception(400, "MalformedXML", "the body is not valid XML: " + e.getMessage());
    }
    if (names.isEmpty() || names.size() > MAX_KEY_COUNT) {
      throw new S3Exception(400, "MalformedXML", "expected 1 to " + MAX_KEY_COUNT + " keys");
    }
    return new StoreRequest.Delete(names);
  }
}
