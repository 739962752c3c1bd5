package dev.wayline.simulator.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.xml.XmlEscapers;
import dev.wayline.simulator.model.ObjectSummary;
import dev.wayline.simulator.model.StoreReply;
import dev.wayline.simulator.model.StoreReply.Failure;
import dev.wayline.simulator.model.StoreReply.Found;
import dev.wayline.simulator.model.StoreReply.Page;
import dev.wayline.simulator.model.StoreRequest;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.DateFormatter;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.DefaultHttpHeadersFactory;
import io.netty.handler.codec.http.EmptyHttpHeaders;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeadersFactory;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpVersion;
import java.net.URLEncoder;
import java.time.Instant;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.util.Base64;
import java.util.Date;
import java.util.Locale;
import java.util.function.UnaryOperator;

/** Encodes replies as S3 does. */
final class S3Responses {
  // No header value comes from a request.
  private static final HttpHeadersFactory HEADERS =
      DefaultHttpHeadersFactory.headersFactory().withValidation(false);
  private static final String XML_DECLARATION = "<?xml version=\"1.0\" encoding=\"UTF-8\"?>\n";
  private static final String XML_TYPE = "application/xml";
  private static final DateTimeFormatter TIMESTAMP =
      new DateTimeFormatterBuilder().appendInstant(3).toFormatter(Locale.ROOT);

  private S3Responses() {}

  /** Takes over the reference to a {@link Found} body. */
  static FullHttpResponse encodeReply(
      S3Request request, StoreRequest storeRequest, StoreReply reply, ByteBufAllocator allocator) {
    return switch (reply) {
      case Found found -> {
        boolean isPartial = storeRequest instanceof StoreRequest.Get get && get.range() != null;
        yield encodeObject(found, isPartial, allocator);
      }
      case StoreReply.Written written -> {
        FullHttpResponse response = createResponse(200, Unpooled.EMPTY_BUFFER);
        response.headers().add(HttpHeaderNames.ETAG, quoteTag(written.tag()));
        yield response;
      }
      case StoreReply.Deleted _ ->
          request.http.method().name().equals("DELETE")
              ? createResponse(204, Unpooled.EMPTY_BUFFER)
              : encodeBulkDelete(request, storeRequest);
      case Page page -> encodePage(request, page);
      case Failure failure ->
          failure == Failure.SLOW_DOWN && request.http.method().name().equals("POST")
              ? encodeThrottledBulkDelete(storeRequest)
              : encodeFailure(failure);
    };
  }

  static FullHttpResponse encodeError(int status, String code, String message) {
    StringBuilder xml = new StringBuilder(XML_DECLARATION).append("<Error>");
    appendElement(xml, "Code", code);
    appendElement(xml, "Message", message);
    return createTextResponse(status, XML_TYPE, xml.append("</Error>").toString());
  }

  static FullHttpResponse encodeSession(String accessKeyId, String token, Instant expiry) {
    StringBuilder xml =
        new StringBuilder(startDocument("CreateSessionResult")).append("<Credentials>");
    appendElement(xml, "SessionToken", token);
    appendElement(xml, "SecretAccessKey", "unverified");
    appendElement(xml, "AccessKeyId", accessKeyId);
    appendElement(xml, "Expiration", TIMESTAMP.format(expiry));
    return createTextResponse(
        200, XML_TYPE, xml.append("</Credentials></CreateSessionResult>").toString());
  }

  static FullHttpResponse createTextResponse(int status, String contentType, String text) {
    FullHttpResponse response =
        createResponse(status, Unpooled.wrappedBuffer(text.getBytes(UTF_8)));
    response.headers().add(HttpHeaderNames.CONTENT_TYPE, contentType);
    return response;
  }

  static FullHttpResponse createResponse(int status, ByteBuf content) {
    return new DefaultFullHttpResponse(
        HttpVersion.HTTP_1_1,
        HttpResponseStatus.valueOf(status),
        content,
        HEADERS.newHeaders().addInt(HttpHeaderNames.CONTENT_LENGTH, content.readableBytes()),
        EmptyHttpHeaders.INSTANCE);
  }

  static String decodePageToken(String token) {
    return new String(Base64.getDecoder().decode(token), UTF_8);
  }

  private static FullHttpResponse encodeFailure(Failure failure) {
    return switch (failure) {
      case NOT_FOUND -> encodeError(404, "NoSuchKey", "the key does not exist");
      case PRECONDITION_FAILED -> encodeError(412, "PreconditionFailed", "the condition is false");
      case INVALID_RANGE -> encodeError(416, "InvalidRange", "the range starts after the object");
      case CONFLICT -> encodeError(409, "ConditionalRequestConflict", "injected conflict");
      case ACCESS_DENIED -> encodeError(403, "AccessDenied", "listings are disabled");
      case SLOW_DOWN -> encodeError(503, "SlowDown", "the request rate is too high");
      case UNAVAILABLE -> encodeError(503, "ServiceUnavailable", "injected outage");
      case INTERNAL_ERROR -> encodeError(500, "InternalError", "injected error");
      case CONNECTION_RESET, NO_REPLY ->
          throw new IllegalArgumentException(failure + " has no response");
    };
  }

  private static FullHttpResponse encodeObject(
      Found found, boolean isPartial, ByteBufAllocator allocator) {
    int size = found.body().getSize();
    FullHttpResponse response =
        createResponse(isPartial ? 206 : 200, takeContent(found, allocator));
    response.headers().add(HttpHeaderNames.ETAG, quoteTag(found.tag()));
    Date modified = Date.from(Instant.ofEpochMilli(found.modifiedMillis()));
    response.headers().add(HttpHeaderNames.LAST_MODIFIED, DateFormatter.format(modified));
    if (isPartial) {
      int last = found.offset() + found.length() - 1;
      String range = "bytes " + found.offset() + "-" + last + "/" + size;
      response.headers().add(HttpHeaderNames.CONTENT_RANGE, range);
    }
    return response;
  }

  private static ByteBuf takeContent(Found found, ByteBufAllocator allocator) {
    // A copy, because the slices of a ByteBuf share a cached ByteBuffer that is not thread-safe.
    ByteBuf content = allocator.directBuffer(found.length());
    try {
      found.body().read(found.offset(), content.nioBuffer(0, found.length()));
      return content.writerIndex(found.length()).retain();
    } finally {
      content.release();
      found.body().release();
    }
  }

  private static FullHttpResponse encodePage(S3Request request, Page page) {
    boolean isUrlEncoded = request.getParameter("encoding-type", "").equals("url");
    UnaryOperator<String> encoder = key -> isUrlEncoded ? URLEncoder.encode(key, UTF_8) : key;
    StringBuilder xml = new StringBuilder(startDocument("ListBucketResult"));
    String bucket = request.getBucket();
    appendElement(xml, "Name", bucket);
    appendElement(xml, "Prefix", encoder.apply(request.getParameter("prefix", "")));
    appendElement(xml, "KeyCount", page.objects().size());
    appendElement(xml, "IsTruncated", page.isTruncated());
    if (isUrlEncoded) {
      appendElement(xml, "EncodingType", "url");
    }
    // A directory bucket's listing is not sorted.
    for (ObjectSummary object :
        request.isOnDirectoryBucket() ? page.objects().reversed() : page.objects()) {
      String key = object.name().substring(bucket.length() + 1);
      xml.append("<Contents>");
      appendElement(xml, "Key", encoder.apply(key));
      Instant modified = Instant.ofEpochMilli(object.modifiedMillis());
      appendElement(xml, "LastModified", TIMESTAMP.format(modified));
      appendElement(xml, "ETag", quoteTag(object.tag()));
      appendElement(xml, "Size", object.size());
      xml.append("</Contents>");
    }
    if (page.isTruncated()) {
      String lastKey =
          page.objects().isEmpty()
              ? ""
              : page.objects().getLast().name().substring(bucket.length() + 1);
      String token = Base64.getEncoder().encodeToString(lastKey.getBytes(UTF_8));
      appendElement(xml, "NextContinuationToken", token);
    }
    return createTextResponse(200, XML_TYPE, xml.append("</ListBucketResult>").toString());
  }

  private static FullHttpResponse encodeBulkDelete(S3Request request, StoreRequest delete) {
    StringBuilder xml = new StringBuilder(startDocument("DeleteResult"));
    if (!request.isQuietDelete) {
      for (String name : delete.names()) {
        xml.append("<Deleted>");
        appendElement(xml, "Key", name.substring(name.indexOf('/') + 1));
        xml.append("</Deleted>");
      }
    }
    return createTextResponse(200, XML_TYPE, xml.append("</DeleteResult>").toString());
  }

  /** Amazon S3 reports throttling for each key, with status 200. */
  private static FullHttpResponse encodeThrottledBulkDelete(StoreRequest delete) {
    StringBuilder xml = new StringBuilder(startDocument("DeleteResult"));
    for (String name : delete.names()) {
      xml.append("<Error>");
      appendElement(xml, "Key", name.substring(name.indexOf('/') + 1));
      appendElement(xml, "Code", "SlowDown");
      xml.append("</Error>");
    }
    return createTextResponse(200, XML_TYPE, xml.append("</DeleteResult>").toString());
  }

  private static String startDocument(String root) {
    return XML_DECLARATION + "<" + root + " xmlns=\"http://s3.amazonaws.com/doc/2006-03-01/\">";
  }

  private static void appendElement(StringBuilder xml, String element, Object value) {
    String text = XmlEscapers.xmlAttributeEscaper().escape(value.toString());
    xml.append('<').append(element).append('>').append(text);
    xml.append("</").append(element).append('>');
  }

  private static String quoteTag(String tag) {
    return '"' + tag + '"';
  }
}
