package dev.wayline.store.azure;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.protobuf.ByteString;
import dev.wayline.core.port.ObjectStore.DeleteResult;
import dev.wayline.core.port.ObjectStore.Failed;
import dev.wayline.core.port.ObjectStore.IfAbsent;
import dev.wayline.core.port.ObjectStore.ListResult;
import dev.wayline.core.port.ObjectStore.ListedObject;
import dev.wayline.core.port.ObjectStore.Page;
import dev.wayline.core.port.ObjectStore.Precondition;
import dev.wayline.core.port.ObjectStore.PreconditionFailed;
import dev.wayline.core.port.ObjectStore.PutResult;
import dev.wayline.store.http.BucketSettings;
import dev.wayline.store.http.HttpObjectStore;
import dev.wayline.store.http.HttpRequest;
import dev.wayline.store.http.HttpRequest.Header;
import dev.wayline.store.http.HttpResponse;
import dev.wayline.store.http.RequestSender;
import dev.wayline.store.http.ResponseHead;
import java.time.Instant;
import java.time.format.DateTimeFormatter;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.protocols.query.unmarshall.XmlDomParser;
import software.amazon.awssdk.protocols.query.unmarshall.XmlElement;

/** Translates store calls to requests of the Blob service, and its responses to results. */
final class AzureObjectStore extends HttpObjectStore {
  private static final Header BLOCK_BLOB = new Header("x-ms-blob-type", "BlockBlob");

  private final List<AzureSigner> subrequestSigners;

  /** {@code subrequestSigners} has an element for each endpoint of {@code sender}. */
  AzureObjectStore(RequestSender sender, String storePrefix, List<AzureSigner> subrequestSigners) {
    super(sender, storePrefix, BlobBatch.MAX_SUBREQUEST_COUNT);
    this.subrequestSigners = subrequestSigners;
  }

  @Override
  public void put(
      String name, ByteString body, Precondition precondition, Consumer<PutResult> callback) {
    sender.sendRequest(
        name,
        createPutRequest(name, body, precondition),
        response -> callback.accept(decodePutResponse(response, precondition)),
        callback::accept);
  }

  private HttpRequest createPutRequest(String name, ByteString body, Precondition precondition) {
    List<Header> headers = new ArrayList<>(List.of(BLOCK_BLOB, createMd5Header(body)));
    addConditionHeader(precondition, headers);
    return new HttpRequest("PUT", encodeKey(name), "", headers, body, 0);
  }

  private static PutResult decodePutResponse(HttpResponse response, Precondition precondition) {
    if (response.status() == 201) {
      return decodeWrittenTag(response);
    }
    return AzureErrors.isConditionFalse(response.head(), precondition)
        ? new PreconditionFailed()
        : AzureErrors.toFailure(response.head());
  }

  /**
   * Only the response to a deletion shows soft deletion, and only that to a write shows versioning.
   */
  @Override
  public void fetchBucketSettings(String name, Consumer<Optional<BucketSettings>> callback) {
    Consumer<Failed> onFailure = _ -> callback.accept(Optional.empty());
    sender.sendRequest(
        name,
        createPutRequest(name, ByteString.EMPTY, new IfAbsent()),
        write -> {
          if (write.status() != 201) {
            callback.accept(Optional.empty());
            return;
          }
          sender.sendRequest(
              name,
              new HttpRequest("DELETE", encodeKey(name), "", List.of(), ByteString.EMPTY, 0),
              deletion ->
                  callback.accept(
                      Optional.of(decodeSettings(write.head(), deletion.head()))
                          .filter(_ -> deletion.status() == 202 || isObjectMissing(deletion))),
              onFailure);
        },
        onFailure);
  }

  private static BucketSettings decodeSettings(ResponseHead write, ResponseHead deletion) {
    // Soft deletion also keeps a snapshot of each overwritten blob.
    boolean keepsVersions =
        write.findHeader("x-ms-version-id") != null
            || deletion.getHeader("x-ms-delete-type-permanent", "").equalsIgnoreCase("false");
    return new BucketSettings(
        /* isUnsynced= */ write.getHeader("server", "").startsWith("Azurite"),
        keepsVersions,
        List.of());
  }

  @Override
  protected void deleteBatch(List<String> names, Consumer<DeleteResult> callback) {
    AzureSigner signer = subrequestSigners.get(sender.getEndpointIndex(names.getFirst()));
    String credentialsError = signer.findCredentialsError();
    if (credentialsError != null) {
      sender.getLoop().execute(() -> callback.accept(new Failed(false, credentialsError)));
      return;
    }
    ByteString body =
        BlobBatch.encodeRequest(
            names.stream().map(name -> signer.formatDeleteSubrequest(encodeKey(name))).toList());
    List<Header> headers = List.of(new Header("content-type", BlobBatch.CONTENT_TYPE));
    sender.sendRequest(
        names.getFirst(),
        new HttpRequest("POST", "", "comp=batch&restype=container", headers, body, names.size()),
        response -> callback.accept(BlobBatch.decodeResponse(response, names)),
        callback::accept);
  }

  @Override
  public void list(String prefix, @Nullable String pageToken, Consumer<ListResult> callback) {
    String query =
        "comp=list"
            + (pageToken == null ? "" : "&marker=" + QUERY_ESCAPER.escape(pageToken))
            + "&maxresults="
            + LIST_PAGE_SIZE
            + "&prefix="
            + QUERY_ESCAPER.escape(storePrefix + prefix)
            + "&restype=container";
    sender.sendRequest(
        prefix,
        HttpRequest.createGet("", query, LIST_PAGE_SIZE),
        response -> callback.accept(decodeListResponse(response)),
        callback::accept);
  }

  private ListResult decodeListResponse(HttpResponse response) {
    if (response.status() != 200) {
      return decodeFailure(response);
    }
    try {
      XmlElement root = XmlDomParser.parse(response.body().newInput());
      List<ListedObject> objects =
          getChild(root, "Blobs").getElementsByName("Blob").stream().map(this::decodeBlob).toList();
      String marker = getChild(root, "NextMarker").textContent();
      return new Page(objects, marker.isEmpty() ? null : marker);
    } catch (RuntimeException e) {
      return new Failed(true, "malformed List Blobs response: " + e.getMessage());
    }
  }

  private ListedObject decodeBlob(XmlElement blob) {
    String key = getChild(blob, "Name").textContent();
    checkArgument(key.startsWith(storePrefix), "blob '%s' is outside the prefix", key);
    XmlElement properties = getChild(blob, "Properties");
    return new ListedObject(
        key.substring(storePrefix.length()),
        Long.parseLong(getChild(properties, "Content-Length").textContent()),
        DateTimeFormatter.RFC_1123_DATE_TIME
            .parse(getChild(properties, "Last-Modified").textContent(), Instant::from)
            .toEpochMilli());
  }

  private static XmlElement getChild(XmlElement parent, String name) {
    return parent
        .getOptionalElementByName(name)
        .orElseThrow(() -> new IllegalArgumentException(parent.elementName() + " has no " + name));
  }

  @Override
  protected boolean isObjectMissing(HttpResponse response) {
    return AzureErrors.isBlobMissing(response.head());
  }

  @Override
  protected Failed decodeFailure(HttpResponse response) {
    return AzureErrors.toFailure(response.head());
  }
}
