package dev.wayline.store.azure;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.Objects.requireNonNullElse;

import com.google.common.base.Splitter;
import com.google.protobuf.ByteString;
import dev.wayline.core.port.ObjectStore.DeleteResult;
import dev.wayline.core.port.ObjectStore.Deleted;
import dev.wayline.core.port.ObjectStore.Failed;
import dev.wayline.core.port.ObjectStore.PartlyDeleted;
import dev.wayline.store.http.HttpResponse;
import dev.wayline.store.http.ResponseHead;
import java.net.ProtocolException;
import java.util.BitSet;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/** The multipart bodies of a Blob Batch request that deletes blobs, and of its response. */
final class BlobBatch {
  static final int MAX_SUBREQUEST_COUNT = 256;

  /** No line of a subrequest can start with the delimiter, so it need not be random. */
  private static final String BOUNDARY = "batch_8d5c1f0e-7b52-4c0a-9a53-3f6d2e41b7c9";

  static final String CONTENT_TYPE = "multipart/mixed; boundary=" + BOUNDARY;

  private static final Pattern RESPONSE_BOUNDARY = Pattern.compile("boundary=\"?([^\";\\s]+)");

  private static final Pattern CONTENT_ID = Pattern.compile("(?im)^Content-ID: *(\\d{1,3})$");

  private BlobBatch() {}

  static ByteString encodeRequest(List<String> subrequests) {
    StringBuilder body = new StringBuilder();
    for (int index = 0; index < subrequests.size(); index++) {
      body.append(
              "--"
                  + BOUNDARY
                  + "\r\nContent-Type: application/http\r\nContent-Transfer-Encoding: binary\r\nContent-ID: ")
          .append(index)
          .append("\r\n\r\n")
          .append(subrequests.get(index));
    }
    return ByteString.copyFromUtf8(body.append("--" + BOUNDARY + "--\r\n").toString());
  }

  /** A name counts as deleted only if a part with its index says so. */
  static DeleteResult decodeResponse(HttpResponse response, List<String> names) {
    Matcher boundary = RESPONSE_BOUNDARY.matcher(response.head().getHeader("content-type", ""));
    if (response.status() != 202 || !boundary.find()) {
      return AzureErrors.toFailure(response.head());
    }
    BitSet deletedIndexes = new BitSet();
    Failed failure = null;
    for (String part :
        Splitter.on("--" + boundary.group(1)).split(response.body().toString(ISO_8859_1))) {
      int headStart = part.indexOf("HTTP/1.1 ");
      if (headStart < 0) {
        continue;
      }
      // The empty line after the headers may be missing from a part without a body.
      int headEnd = part.indexOf("\r\n\r\n", headStart);
      ResponseHead head;
      try {
        head =
            ResponseHead.parseText(
                part.substring(headStart, headEnd < 0 ? part.length() : headEnd + 2));
      } catch (ProtocolException e) {
        return new Failed(true, "malformed Blob Batch response: " + e.getMessage());
      }
      Matcher contentId = CONTENT_ID.matcher(part).region(0, headStart);
      if (head.getStatus() != 202 && !AzureErrors.isBlobMissing(head)) {
        if (failure == null || failure.cause() != Failed.Cause.THROTTLED) {
          failure = AzureErrors.toFailure(head);
        }
      } else if (contentId.find()) {
        deletedIndexes.set(Integer.parseInt(contentId.group(1)));
      }
    }
    List<String> remainingNames =
        IntStream.range(0, names.size())
            .filter(index -> !deletedIndexes.get(index))
            .mapToObj(names::get)
            .toList();
    if (remainingNames.isEmpty()) {
      return new Deleted();
    }
    Failed worst =
        requireNonNullElse(failure, new Failed(true, "the response has no part for them"));
    return new PartlyDeleted(
        remainingNames,
        new Failed(
            true,
            "cannot delete %d of the objects: %s".formatted(remainingNames.size(), worst.reason()),
            worst.cause()));
  }
}
