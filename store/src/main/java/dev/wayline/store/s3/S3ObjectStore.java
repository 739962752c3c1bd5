package dev.wayline.store.s3;

import static java.util.Objects.requireNonNullElse;

import com.google.common.primitives.Ints;
import com.google.protobuf.ByteString;
import dev.wayline.core.port.ObjectStore.DeleteResult;
import dev.wayline.core.port.ObjectStore.Failed;
import dev.wayline.core.port.ObjectStore.IfAbsent;
import dev.wayline.core.port.ObjectStore.IfMatch;
import dev.wayline.core.port.ObjectStore.ListResult;
import dev.wayline.core.port.ObjectStore.Page;
import dev.wayline.core.port.ObjectStore.Precondition;
import dev.wayline.core.port.ObjectStore.PreconditionFailed;
import dev.wayline.core.port.ObjectStore.PutResult;
import dev.wayline.core.port.ObjectStore.Written;
import dev.wayline.store.http.BucketSettings;
import dev.wayline.store.http.Endpoint;
import dev.wayline.store.http.HttpObjectStore;
import dev.wayline.store.http.HttpRequest;
import dev.wayline.store.http.HttpRequest.Header;
import dev.wayline.store.http.HttpResponse;
import dev.wayline.store.http.RequestSender;
import dev.wayline.store.http.ResponseHead;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Translates store calls to S3 requests, and S3 responses to results. */
public final class S3ObjectStore extends HttpObjectStore {
  public static final int UNKNOWN_QUORUM = -1;

  private static final long DIRECTORY_COMMIT_INTERVAL_MILLIS = 20;
  private static final ByteString INTACT_BODY = ByteString.copyFromUtf8("Wayline checksum probe 0");
  private static final ByteString DAMAGED_BODY =
      ByteString.copyFromUtf8("Wayline checksum probe 1");

  private final List<Header> encryptionHeaders;
  private final List<UploadChecksums> checksums;
  private final boolean hasCustomEndpoint;
  private final boolean isDirectoryBucket;

  /** {@code checksums} has an element for each endpoint of {@code sender}. */
  S3ObjectStore(RequestSender sender, S3Bucket bucket, List<UploadChecksums> checksums) {
    super(sender, bucket.prefix(), MAX_DELETE_COUNT);
    this.checksums = checksums;
    this.isDirectoryBucket = bucket.isDirectory();
    // A directory bucket takes them from the session.
    this.encryptionHeaders = isDirectoryBucket ? List.of() : bucket.encryption().listHeaders();
    this.hasCustomEndpoint = bucket.hasCustomEndpoint();
  }

  @Override
  public void put(
      String name, ByteString body, Precondition precondition, Consumer<PutResult> callback) {
    List<Header> headers = new ArrayList<>(encryptionHeaders);
    getChecksums(name).addHeaders(body, headers);
    addConditionHeader(precondition, headers);
    sender.sendRequest(
        name,
        new HttpRequest("PUT", encodeKey(name), "", headers, body, 0),
        response -> callback.accept(decodePutResponse(response, precondition)),
        callback::accept);
  }

  /**
   * Stops sending MD5 digests to the endpoint of the unused {@code name} if it refuses a body with
   * a wrong CRC32C, and then accepts the intact one. Reports false if a failure left that open.
   */
  public void selectChecksums(String name, Consumer<Boolean> callback) {
    if (!getChecksums(name).needsMd5()) {
      callback.accept(true);
      return;
    }
    List<Header> headers = new ArrayList<>(encryptionHeaders);
    headers.add(UploadChecksums.createCrc32cHeader(INTACT_BODY));
    // The second write then also proves that the first stored nothing.
    headers.add(new Header("if-none-match", "*"));
    Consumer<Failed> onFailure = _ -> callback.accept(false);
    sender.sendRequest(
        name,
        new HttpRequest("PUT", encodeKey(name), "", headers, DAMAGED_BODY, 0),
        damaged -> {
          if (!S3Errors.isChecksumMismatch(damaged)) {
            callback.accept(damaged.status() == 200);
            return;
          }
          sender.sendRequest(
              name,
              new HttpRequest("PUT", encodeKey(name), "", headers, INTACT_BODY, 0),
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

  @Override
  public void fetchBucketSettings(String name, Consumer<Optional<BucketSettings>> callback) {
    List<Header> headers = new ArrayList<>(encryptionHeaders);
    // The trials have shown that the bucket's policy allows a conditional write.
    headers.add(new Header("if-none-match", "*"));
    sender.sendRequest(
        name,
        new HttpRequest("PUT", encodeKey(name), "", headers, ByteString.EMPTY, 0),
        response ->
            callback.accept(
                Optional.of(decodeSettings(response.head())).filter(_ -> response.status() == 200)),
        _ -> callback.accept(Optional.empty()));
  }

  private static BucketSettings decodeSettings(ResponseHead write) {
    boolean paysForKms =
        write.getHeader(Encryption.HEADER, "").startsWith(Encryption.KMS)
            && !write.getHeader(Encryption.BUCKET_KEY_HEADER, "").equalsIgnoreCase("true");
    return new BucketSettings(
        /* isUnsynced= */ write.getHeader("server", "").startsWith("SeaweedFS"),
        // A bucket whose versioning is suspended answers with the ID "null".
        /* keepsVersions= */ !write.getHeader("x-amz-version-id", "null").equals("null"),
        paysForKms
            ? List.of(
                "Objects are encrypted with KMS and no Bucket Key, so each request also pays for a KMS call. Enable Bucket Keys.")
            : List.of());
  }

  /**
   * Reports how many drives a write needs if MinIO serves the unused {@code name}, otherwise 0. The
   * result is {@link #UNKNOWN_QUORUM} if a proxy hides the number, and empty after a failure.
   */
  public void fetchMinioWriteQuorum(String name, Consumer<OptionalInt> callback) {
    if (!hasCustomEndpoint) {
      callback.accept(OptionalInt.of(0));
      return;
    }
    Consumer<Failed> onFailure = _ -> callback.accept(OptionalInt.empty());
    List<Header> headers = new ArrayList<>(encryptionHeaders);
    headers.add(new Header("if-match", '"' + "0".repeat(32) + '"'));
    sender.sendRequest(
        name,
        new HttpRequest("PUT", encodeKey(name), "", headers, ByteString.EMPTY, 0),
        write -> {
          // A proxy can replace the header, but not hide that MinIO's If-Match creates the object.
          if (write.status() == 200 || "MinIO".equals(write.head().findHeader("server"))) {
            sender.sendRequest(
                name,
                HttpRequest.createGet(Endpoint.MINIO_HEALTH_PATH, "", 0),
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
            callback.accept(S3Errors.isNoSuchKey(write) ? OptionalInt.of(0) : OptionalInt.empty());
          }
        },
        onFailure);
  }

  private static OptionalInt decodeWriteQuorum(HttpResponse response) {
    int quorum =
        requireNonNullElse(
            Ints.tryParse(response.head().getHeader("x-minio-write-quorum", "")), UNKNOWN_QUORUM);
    boolean isTransient =
        response.status() >= 500 || response.status() == 429 || response.status() == 408;
    return quorum <= 0 && isTransient ? OptionalInt.empty() : OptionalInt.of(quorum);
  }

  private static PutResult decodePutResponse(HttpResponse response, Precondition precondition) {
    if (response.status() == 412
        || (precondition instanceof IfMatch && S3Errors.isNoSuchKey(response))) {
      return new PreconditionFailed();
    }
    if (response.status() != 200 || !S3Errors.getErrorCode(response).isEmpty()) {
      return S3Errors.toFailure(response);
    }
    return decodeWrittenTag(response);
  }

  @Override
  protected void deleteBatch(List<String> names, Consumer<DeleteResult> callback) {
    ByteString body = S3Xml.encodeDeleteRequest(storePrefix, names);
    // DeleteObjects requires a checksum, and older stores accept only MD5.
    Header checksum =
        isDirectoryBucket ? UploadChecksums.createCrc32cHeader(body) : createMd5Header(body);
    sender.sendRequest(
        names.getFirst(),
        new HttpRequest("POST", "", "delete=", List.of(checksum), body, names.size()),
        response -> callback.accept(S3Xml.decodeDeleteResponse(response, storePrefix, names)),
        callback::accept);
  }

  @Override
  public void list(String prefix, @Nullable String pageToken, Consumer<ListResult> callback) {
    // A directory bucket lists only whole directories.
    String listedPrefix =
        isDirectoryBucket ? prefix.substring(0, prefix.lastIndexOf('/') + 1) : prefix;
    String query =
        (pageToken == null ? "" : "continuation-token=" + QUERY_ESCAPER.escape(pageToken) + "&")
            + "encoding-type=url&list-type=2&max-keys="
            + LIST_PAGE_SIZE
            + "&prefix="
            + QUERY_ESCAPER.escape(storePrefix + listedPrefix);
    sender.sendRequest(
        prefix,
        HttpRequest.createGet("", query, LIST_PAGE_SIZE),
        response ->
            callback.accept(filterPage(S3Xml.decodeListResponse(response, storePrefix), prefix)),
        callback::accept);
  }

  private ListResult filterPage(ListResult result, String prefix) {
    return isDirectoryBucket && result instanceof Page page
        ? new Page(
            page.objects().stream().filter(object -> object.name().startsWith(prefix)).toList(),
            page.nextPageToken())
        : result;
  }

  private UploadChecksums getChecksums(String name) {
    return checksums.get(sender.getEndpointIndex(name));
  }

  @Override
  protected boolean isObjectMissing(HttpResponse response) {
    return S3Errors.isNoSuchKey(response);
  }

  @Override
  protected Failed decodeFailure(HttpResponse response) {
    return S3Errors.toFailure(response);
  }

  /** See journal/decisions/s3-express.md. */
  @Override
  public long getMinCommitIntervalMillis() {
    return isDirectoryBucket ? DIRECTORY_COMMIT_INTERVAL_MILLIS : 0;
  }

  // MinIO is ready 470 ms after its start, even on a busy machine.
  @Override
  public long getMinRestartMillis() {
    return hasCustomEndpoint ? 200 : super.getMinRestartMillis();
  }
}
