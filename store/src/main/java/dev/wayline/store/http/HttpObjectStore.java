package dev.wayline.store.http;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.stream.Collectors.groupingBy;

import com.google.common.base.CharMatcher;
import com.google.common.collect.Lists;
import com.google.common.escape.Escaper;
import com.google.common.net.PercentEscaper;
import com.google.protobuf.ByteString;
import dev.wayline.core.objectstore.Digests;
import dev.wayline.core.port.ObjectStore;
import dev.wayline.core.port.ObjectStore.DeleteResult;
import dev.wayline.core.port.ObjectStore.Deleted;
import dev.wayline.core.port.ObjectStore.Failed;
import dev.wayline.core.port.ObjectStore.Found;
import dev.wayline.core.port.ObjectStore.GetResult;
import dev.wayline.core.port.ObjectStore.IfAbsent;
import dev.wayline.core.port.ObjectStore.IfMatch;
import dev.wayline.core.port.ObjectStore.NotFound;
import dev.wayline.core.port.ObjectStore.PartlyDeleted;
import dev.wayline.core.port.ObjectStore.Precondition;
import dev.wayline.core.port.ObjectStore.PutResult;
import dev.wayline.core.port.ObjectStore.Range;
import dev.wayline.core.port.ObjectStore.Unconditional;
import dev.wayline.core.port.ObjectStore.Written;
import dev.wayline.store.http.HttpRequest.Header;
import java.util.ArrayList;
import java.util.Base64;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * What the adapters share: standard HTTP's ranges, conditions and tags, and the division of a
 * deletion into requests.
 */
public abstract class HttpObjectStore implements ObjectStore {
  protected static final int LIST_PAGE_SIZE = 1000;
  protected static final Escaper QUERY_ESCAPER = new PercentEscaper("-_.~", false);

  private static final Escaper KEY_ESCAPER = new PercentEscaper("-_.~/", false);
  private static final CharMatcher TAG_CHARACTERS =
      CharMatcher.inRange('!', '~').and(CharMatcher.isNot('"')).precomputed();
  private static final Failed INVALID_TAG = new Failed(true, "the response has no strong ETag");

  protected final RequestSender sender;
  protected final String storePrefix;
  private final int maxBatchNameCount;

  /** {@code maxBatchNameCount} is the most names that one request deletes. */
  protected HttpObjectStore(RequestSender sender, String storePrefix, int maxBatchNameCount) {
    this.sender = sender;
    this.storePrefix = storePrefix;
    this.maxBatchNameCount = maxBatchNameCount;
  }

  /**
   * Returns whether the object is missing. A 404 alone may be about the bucket, or come from a
   * proxy.
   */
  protected abstract boolean isObjectMissing(HttpResponse response);

  protected abstract Failed decodeFailure(HttpResponse response);

  /** Deletes objects of one endpoint with one request. */
  protected abstract void deleteBatch(List<String> names, Consumer<DeleteResult> callback);

  /**
   * Writes an empty object under the unused {@code name}. The result is empty if a request fails.
   */
  public abstract void fetchBucketSettings(
      String name, Consumer<Optional<BucketSettings>> callback);

  @Override
  public final void get(String name, @Nullable Range range, Consumer<GetResult> callback) {
    List<Header> headers = range == null ? List.of() : List.of(createRangeHeader(range));
    sender.sendRequest(
        name,
        new HttpRequest(
            "GET",
            encodeKey(name),
            "",
            headers,
            ByteString.EMPTY,
            0,
            range == null ? 0 : range.length()),
        response -> callback.accept(decodeGetResponse(response, range)),
        callback::accept);
  }

  private static Header createRangeHeader(Range range) {
    long lastIndex = range.offset() + range.length() - 1;
    return new Header("range", "bytes=" + range.offset() + "-" + lastIndex);
  }

  private GetResult decodeGetResponse(HttpResponse response, @Nullable Range range) {
    if (response.status() == 416 && range != null) {
      return Found.EMPTY_RANGE;
    }
    if (response.status() != 200 && response.status() != 206) {
      return isObjectMissing(response) ? new NotFound() : decodeFailure(response);
    }
    if (!matchesRange(response, range)) {
      return new Failed(true, "the response does not match the requested range " + range);
    }
    String tag = response.getTag();
    return isValidTag(tag) ? new Found(response.body(), tag) : INVALID_TAG;
  }

  private static boolean matchesRange(HttpResponse response, @Nullable Range range) {
    if (range == null) {
      return response.status() == 200;
    }
    // A store may answer 200, without Content-Range, to a range that covers the object.
    String contentRange = response.head().getHeader("content-range", "bytes 0-");
    return contentRange.startsWith("bytes " + range.offset() + "-")
        && response.body().size() <= range.length();
  }

  public static Header createMd5Header(ByteString body) {
    byte[] digest = HexFormat.of().parseHex(Digests.computeMd5Hex(body));
    return new Header("content-md5", Base64.getEncoder().encodeToString(digest));
  }

  protected static void addConditionHeader(Precondition precondition, List<Header> headers) {
    switch (precondition) {
      case Unconditional _ -> {}
      case IfAbsent _ -> headers.add(new Header("if-none-match", "*"));
      case IfMatch(String tag) -> {
        checkArgument(isValidTag(tag), "invalid tag '%s'", tag);
        headers.add(new Header("if-match", '"' + tag + '"'));
      }
    }
  }

  /** Returns the result of a write that the store has accepted. */
  protected static PutResult decodeWrittenTag(HttpResponse response) {
    String tag = response.getTag();
    return isValidTag(tag) ? new Written(tag) : INVALID_TAG;
  }

  /** Sends at least one request to each endpoint that holds any of {@code names}. */
  @Override
  public final void delete(List<String> names, Consumer<DeleteResult> callback) {
    checkArgument(
        names.size() <= MAX_DELETE_COUNT,
        "cannot delete %s names at once; the limit is %s",
        names.size(),
        MAX_DELETE_COUNT);
    if (names.isEmpty()) {
      sender.getLoop().execute(() -> callback.accept(new Deleted()));
      return;
    }
    List<List<String>> groups =
        names.stream().collect(groupingBy(sender::getEndpointIndex)).values().stream()
            .flatMap(group -> Lists.partition(group, maxBatchNameCount).stream())
            .toList();
    List<DeleteResult> results = new ArrayList<>();
    for (List<String> group : groups) {
      deleteBatch(
          group,
          result -> {
            results.add(result);
            if (results.size() == groups.size()) {
              callback.accept(mergeDeleteResults(results));
            }
          });
    }
  }

  private static DeleteResult mergeDeleteResults(List<DeleteResult> results) {
    List<String> remainingNames = new ArrayList<>();
    Failed partialFailure = null;
    for (DeleteResult result : results) {
      if (result instanceof Failed(boolean mayBeApplied, String reason, Failed.Cause cause)) {
        return new Failed(mayBeApplied || results.size() > 1, reason, cause);
      }
      if (result instanceof PartlyDeleted partial) {
        remainingNames.addAll(partial.remainingNames());
        partialFailure = partial.failure();
      }
    }
    return partialFailure == null
        ? new Deleted()
        : new PartlyDeleted(remainingNames, partialFailure);
  }

  @Override
  public final int getEndpointCount() {
    return sender.getEndpointCount();
  }

  @Override
  public final long getWallMillis() {
    return sender.getWallMillis();
  }

  protected final String encodeKey(String name) {
    return KEY_ESCAPER.escape(storePrefix + name);
  }

  private static boolean isValidTag(String tag) {
    return !tag.isEmpty() && TAG_CHARACTERS.matchesAllOf(tag);
  }
}
