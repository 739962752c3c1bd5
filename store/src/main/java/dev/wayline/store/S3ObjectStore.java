package dev.wayline.store;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNullElse;
import static java.util.stream.Collectors.groupingBy;

import com.google.common.base.CharMatcher;
import com.google.common.escape.Escaper;
import com.google.common.net.PercentEscaper;
import com.google.common.primitives.Ints;
import com.google.protobuf.ByteString;
import dev.wayline.core.objectstore.ObjectNames;
import dev.wayline.core.port.ObjectStore;
import dev.wayline.core.port.ObjectStore.DeleteResult;
import dev.wayline.core.port.ObjectStore.Deleted;
import dev.wayline.core.port.ObjectStore.Failed;
import dev.wayline.core.port.ObjectStore.Found;
import dev.wayline.core.port.ObjectStore.GetResult;
import dev.wayline.core.port.ObjectStore.IfAbsent;
import dev.wayline.core.port.ObjectStore.IfMatch;
import dev.wayline.core.port.ObjectStore.ListResult;
import dev.wayline.core.port.ObjectStore.NotFound;
import dev.wayline.core.port.ObjectStore.PartlyDeleted;
import dev.wayline.core.port.ObjectStore.Precondition;
import dev.wayline.core.port.ObjectStore.PreconditionFailed;
import dev.wayline.core.port.ObjectStore.PutResult;
import dev.wayline.core.port.ObjectStore.Range;
import dev.wayline.core.port.ObjectStore.Unconditional;
import dev.wayline.core.port.ObjectStore.Written;
import dev.wayline.store.S3Request.Header;
import io.netty.channel.EventLoop;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Translates store calls to S3 requests, and S3 responses to results. */
final class S3ObjectStore implements ObjectStore {
  static final int UNKNOWN_QUORUM = -1;

  private static final int LIST_PAGE_SIZE = 1000;
  private static final Escaper KEY_ESCAPER = new PercentEscaper("-_.~/", false);
  private static final Escaper QUERY_ESCAPER = new PercentEscaper("-_.~", false);
  private static final CharMatcher TAG_CHARACTERS =
      CharMatcher.inRange('!', '~').and(CharMatcher.isNot('"')).precomputed();
  private static final Failed INVALID_TAG = new Failed(true, "the response has no strong ETag");
  private static final ByteString INTACT_BODY = ByteString.copyFromUtf8("Wayline checksum probe 0");
  private static final ByteString DAMAGED_BODY =
      ByteString.copyFromUtf8("Wayline checksum probe 1");

  private final EventLoop loop;
  private final String storePrefix;
  private final List<Header> encryptionHeaders;
  private final List<ConnectionPool> pools;
  private final List<UploadChecksums> checksums;
  private final DateHeaderClock clock;
  private final boolean hasCustomEndpoint;
  private RequestObserver observer = (_, _, _) -> {};

  /** {@code pools} and {@code checksums} have an element for each endpoint. */
  S3ObjectStore(
      EventLoop loop,
      StoreConfig config,
      List<ConnectionPool> pools,
      List<UploadChecksums> checksums,
      DateHeaderClock clock) {
    this.checksums = checksums;
    this.clock = clock;
    this.loop = loop;
    this.storePrefix = config.prefix();
    this.encryptionHeaders = config.encryption().listHeaders();
    this.pools = pools;
    this.hasCustomEndpoint = !config.endpoints().isEmpty();
  }

  @Override
  public long getWallMillis() {
    return clock.getWallMillis();
  }

  void setObserver(RequestObserver observer) {
    this.observer = observer;
  }

  @Override
  public void get(String name, @Nullable Range range, Consumer<GetResult> callback) {
    List<Header> headers = range == null ? List.of() : List.of(createRangeHeader(range));
    sendRequest(
        name,
        new S3Request(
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

  private static GetResult decodeGetResponse(S3Response response, @Nullable Range range) {
    if (response.status() == 416 && range != null) {
      return Found.EMPTY_RANGE;
    }
    if (response.status() != 200 && response.status() != 206) {
      return response.isNoSuchKey() ? new NotFound() : response.toFailure();
    }
    if (!matchesRange(response, range)) {
      return new Failed(true, "the response does not match the requested range " + range);
    }
    String tag = response.getTag();
    return isValidTag(tag) ? new Found(response.body(), tag) : INVALID_TAG;
  }

  private static boolean matchesRange(S3Response response, @Nullable Range range) {
    if (range == null) {
      return response.status() == 200;
    }
    // A store may answer 200, without Content-Range, to a range that covers the object.
    String contentRange = response.head().getHeader("content-range", "bytes 0-");
    return contentRange.startsWith("bytes " + range.offset() + "-")
        && response.body().size() <= range.length();
  }

  @Override
  public void put(
      String name, ByteString body, Precondition precondition, Consumer<PutResult> callback) {
    List<Header> headers = new ArrayList<>(encryptionHeaders);
    getChecksums(name).addHeaders(body, headers);
    switch (precondition) {
      case Unconditional _ -> {}
      case IfAbsent _ -> headers.add(new Header("if-none-match", "*"));
      case IfMatch(String tag) -> {
        checkArgument(isValidTag(tag), "invalid tag '%s'", tag);
        headers.add(new Header("if-match", '"' + tag + '"'));
      }
    }
    sendRequest(
        name,
        new S3Request("PUT", encodeKey(name), "", headers, body, 0),
        response -> callback.accept(decodePutResponse(response, precondition)),
        callback::accept);
  }

  /**
   * Stops sending MD5 digests to the endpoint of the unused {@code name} if it refuses a body with
   * a wrong CRC32C, and then accepts the intact one. Reports false if a failure left that open.
   */
  void selectChecksums(String name, Consumer<Boolean> callback) {
    if (!getChecksums(name).needsMd5()) {
      callback.accept(true);
      return;
    }
    List<Header> headers = new ArrayList<>(encryptionHeaders);
    headers.add(UploadChecksums.createCrc32cHeader(INTACT_BODY));
    // The second write then also proves that the first stored nothing.
    headers.add(new Header("if-none-match", "*"));
    Consumer<Failed> onFailure = _ -> callback.accept(false);
    sendRequest(
        name,
        new S3Request("PUT", encodeKey(name), "", headers, DAMAGED_BODY, 0),
        damaged -> {
          if (!damaged.isChecksumMismatch()) {
            callback.accept(damaged.status() == 200);
            return;
          }
          sendRequest(
              name,
              new S3Request("PUT", encodeKey(name), "", headers, INTACT_BODY, 0),
              intact -> {
                boolean isWritten = decodePutResponse(intact, new IfAbsent()) instanceof Written;
                if (isWritten) {
                  getChecksums(name).omitMd5();
                }
                callback.accept(isWritten);
              },
              onFailure);
        },
        onFailure);
  }

  /** Writes an empty object, and reports the response's headers, unless the write fails. */
  void fetchWriteHeaders(String name, Consumer<Optional<ResponseHead>> callback) {
    List<Header> headers = new ArrayList<>(encryptionHeaders);
    // The trials have shown that the bucket's policy allows a conditional write.
    headers.add(new Header("if-none-match", "*"));
    sendRequest(
        name,
        new S3Request("PUT", encodeKey(name), "", headers, ByteString.EMPTY, 0),
        response ->
            callback.accept(Optional.of(response.head()).filter(_ -> response.status() == 200)),
        _ -> callback.accept(Optional.empty()));
  }

  /**
   * Reports how many drives a write needs if MinIO serves the unused {@code name}, otherwise 0. The
   * result is {@link #UNKNOWN_QUORUM} if a proxy hides the number, and empty after a failure.
   */
  void fetchMinioWriteQuorum(String name, Consumer<OptionalInt> callback) {
    if (!hasCustomEndpoint) {
      callback.accept(OptionalInt.of(0));
      return;
    }
    Consumer<Failed> onFailure = _ -> callback.accept(OptionalInt.empty());
    List<Header> headers = new ArrayList<>(encryptionHeaders);
    headers.add(new Header("if-match", '"' + "0".repeat(32) + '"'));
    sendRequest(
        name,
        new S3Request("PUT", encodeKey(name), "", headers, ByteString.EMPTY, 0),
        write -> {
          // A proxy can replace the header, but not hide that MinIO's If-Match creates the object.
          if (write.status() == 200 || "MinIO".equals(write.head().findHeader("server"))) {
            sendRequest(
                name,
                new S3Request(
                    "GET", Endpoint.MINIO_HEALTH_PATH, "", List.of(), ByteString.EMPTY, 0),
                health -> callback.accept(decodeWriteQuorum(health)),
                onFailure);
          } else if (write.status() == 412) {
            // MinIO answers so if a gateway has repeated the write, but then the object exists.
            put(
                name,
                ByteString.EMPTY,
                new IfAbsent(),
                created ->
                    callback.accept(
                        created instanceof Written ? OptionalInt.of(0) : OptionalInt.empty()));
          } else {
            // Any other refusal can be a proxy's, which says nothing about the store.
            callback.accept(write.isNoSuchKey() ? OptionalInt.of(0) : OptionalInt.empty());
          }
        },
        onFailure);
  }

  private static OptionalInt decodeWriteQuorum(S3Response response) {
    int quorum =
        requireNonNullElse(
            Ints.tryParse(response.head().getHeader("x-minio-write-quorum", "")), UNKNOWN_QUORUM);
    boolean isTransient =
        response.status() >= 500 || response.status() == 429 || response.status() == 408;
    return quorum <= 0 && isTransient ? OptionalInt.empty() : OptionalInt.of(quorum);
  }

  private static PutResult decodePutResponse(S3Response response, Precondition precondition) {
    if (response.status() == 412 || (precondition instanceof IfMatch && response.isNoSuchKey())) {
      return new PreconditionFailed();
    }
    if (response.status() != 200 || !response.getErrorCode().isEmpty()) {
      return response.toFailure();
    }
    String tag = response.getTag();
    return isValidTag(tag) ? new Written(tag) : INVALID_TAG;
  }

  /** Sends one request to each endpoint that holds any of {@code names}. */
  @Override
  public void delete(List<String> names, Consumer<DeleteResult> callback) {
    checkArgument(
        names.size() <= MAX_DELETE_COUNT,
        "cannot delete %s names at once; the limit is %s",
        names.size(),
        MAX_DELETE_COUNT);
    if (names.isEmpty()) {
      loop.execute(() -> callback.accept(new Deleted()));
      return;
    }
    Collection<List<String>> groups = names.stream().collect(groupingBy(this::getPool)).values();
    List<DeleteResult> results = new ArrayList<>();
    for (List<String> group : groups) {
      deleteAtEndpoint(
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

  private void deleteAtEndpoint(List<String> names, Consumer<DeleteResult> callback) {
    ByteString body = S3Xml.encodeDeleteRequest(storePrefix, names);
    // DeleteObjects requires a checksum, and older stores accept only this one.
    Header checksum = UploadChecksums.createMd5Header(body);
    sendRequest(
        names.getFirst(),
        new S3Request("POST", "", "delete=", List.of(checksum), body, names.size()),
        response -> callback.accept(S3Xml.decodeDeleteResponse(response, storePrefix, names)),
        callback::accept);
  }

  @Override
  public void list(String prefix, @Nullable String pageToken, Consumer<ListResult> callback) {
    String query =
        (pageToken == null ? "" : "continuation-token=" + QUERY_ESCAPER.escape(pageToken) + "&")
            + "encoding-type=url&list-type=2&max-keys="
            + LIST_PAGE_SIZE
            + "&prefix="
            + QUERY_ESCAPER.escape(storePrefix + prefix);
    sendRequest(
        prefix,
        new S3Request("GET", "", query, List.of(), ByteString.EMPTY, LIST_PAGE_SIZE),
        response -> callback.accept(S3Xml.decodeListResponse(response, storePrefix)),
        callback::accept);
  }

  private void sendRequest(
      String name, S3Request request, Consumer<S3Response> onResponse, Consumer<Failed> onFailure) {
    checkState(loop.inEventLoop(), "an ObjectStore may only be called on its event loop");
    long startNanos = System.nanoTime();
    ConnectionPool pool = getPool(name);
    pool.submitExchange(
        new Exchange(
            request,
            response -> {
              observer.onRequestEnded(
                  request.method(), response.status(), System.nanoTime() - startNanos);
              if (pool.equals(pools.getFirst())) {
                clock.recordHeader(response.head().findHeader("date"));
              }
              onResponse.accept(response);
            },
            failure -> {
              observer.onRequestEnded(
                  request.method(), RequestObserver.NO_RESPONSE, System.nanoTime() - startNanos);
              onFailure.accept(failure);
            }));
  }

  private ConnectionPool getPool(String name) {
    return pools.get(getEndpointIndex(name));
  }

  private UploadChecksums getChecksums(String name) {
    return checksums.get(getEndpointIndex(name));
  }

  private int getEndpointIndex(String name) {
    return ObjectNames.getEndpointIndex(name.charAt(0), pools.size());
  }

  @Override
  public int getEndpointCount() {
    return pools.size();
  }

  // MinIO is ready 470 ms after its start, even on a busy machine.
  @Override
  public long getMinRestartMillis() {
    return hasCustomEndpoint ? 200 : ObjectStore.super.getMinRestartMillis();
  }

  private String encodeKey(String name) {
    return KEY_ESCAPER.escape(storePrefix + name);
  }

  private static boolean isValidTag(String tag) {
    return !tag.isEmpty() && TAG_CHARACTERS.matchesAllOf(tag);
  }
}
