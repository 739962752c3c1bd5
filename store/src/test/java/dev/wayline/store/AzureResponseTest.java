package dev.wayline.store;

import static dev.wayline.store.MockServer.formatResponse;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.wayline.core.port.ObjectStore.DeleteResult;
import dev.wayline.core.port.ObjectStore.Failed;
import dev.wayline.core.port.ObjectStore.IfAbsent;
import dev.wayline.core.port.ObjectStore.IfMatch;
import dev.wayline.core.port.ObjectStore.Page;
import dev.wayline.core.port.ObjectStore.PartlyDeleted;
import dev.wayline.core.port.ObjectStore.Precondition;
import dev.wayline.core.port.ObjectStore.PreconditionFailed;
import dev.wayline.core.port.ObjectStore.PutResult;
import java.io.IOException;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The responses of Azure Blob Storage that its emulator never gives. */
@Timeout(300)
final class AzureResponseTest {
  private static final List<String> NAMES = List.of("a/0", "a/1", "a/2");

  private volatile Function<String, String> respond;
  private MockServer server;
  private TestClient client;

  @BeforeEach
  void startServer() throws IOException {
    server = new MockServer(request -> request.sendResponse(respond.apply(request.head())));
    client = new TestClient("azure://account/container/prefix", server.getUrl());
  }

  @AfterEach
  void stopServer() throws IOException {
    client.close();
    server.close();
  }

  @ParameterizedTest
  @CsvSource({
    "true, 409, BlobAlreadyExists",
    "true, 412, ConditionNotMet",
    "false, 412, ConditionNotMet",
    "false, 404, BlobNotFound"
  })
  void recognizesAFalseCondition(boolean isCreation, int status, String code) {
    respond = _ -> formatError(status, code);

    assertThat(writeObject(isCreation ? new IfAbsent() : new IfMatch("0x1")))
        .isEqualTo(new PreconditionFailed());
  }

  @ParameterizedTest
  @CsvSource({
    "412, LeaseIdMissing, true, TRANSIENT",
    "409, BlobImmutableDueToPolicy, false, TRANSIENT",
    "404, ContainerNotFound, true, TRANSIENT",
    "401, InvalidAuthenticationInfo, false, TRANSIENT",
    "413, RequestBodyTooLarge, true, PERMANENT",
    "500, InternalError, true, TRANSIENT",
    "500, OperationTimedOut, true, THROTTLED",
    "503, ServerBusy, true, THROTTLED"
  })
  void otherErrorsAreFailures(int status, String code, boolean mayBeApplied, Failed.Cause cause) {
    respond = _ -> formatError(status, code);
    Failed expected = new Failed(mayBeApplied, "HTTP " + status + " " + code, cause);

    assertThat(writeObject(new IfAbsent())).isEqualTo(expected);
    assertThat(writeObject(new IfMatch("0x1"))).isEqualTo(expected);
    assertThat(client.store.get("a/0", null).join()).isEqualTo(expected);
    assertThat(client.store.list("a/", null).join()).isEqualTo(expected);
    assertThat(deleteObjects()).isEqualTo(expected);
  }

  @Test
  void successOfAProxyIsNeitherAWriteNorADeletion() {
    respond = _ -> formatResponse(200, "", "ETag: \"1\"");

    assertThat(writeObject(new IfAbsent())).isEqualTo(new Failed(true, "HTTP 200"));
    assertThat(deleteObjects()).isEqualTo(new Failed(true, "HTTP 200"));
  }

  @Test
  void matchesThePartsOfABatchByTheirIds() {
    respond =
        _ ->
            formatBatch(
                formatPart(2, formatError(404, "BlobNotFound")),
                formatPart(0, formatError(503, "ServerBusy")),
                // The service omits the empty line here.
                formatPart(1, "HTTP/1.1 202 Accepted\r\nx-ms-delete-type-permanent: true\r\n"));

    assertThat(deleteObjects())
        .isEqualTo(
            new PartlyDeleted(
                List.of("a/0"),
                new Failed(
                    true,
                    "cannot delete 1 of the objects: HTTP 503 ServerBusy",
                    Failed.Cause.THROTTLED)));
  }

  @Test
  void nameWithoutAPartIsNotDeleted() {
    respond =
        _ ->
            formatBatch(
                formatPart(1, formatResponse(202, "")),
                "Content-Type: application/http\r\n\r\n" + formatError(400, "InvalidInput"));

    assertThat(deleteObjects())
        .isEqualTo(
            new PartlyDeleted(
                List.of("a/0", "a/2"),
                new Failed(true, "cannot delete 2 of the objects: HTTP 400 InvalidInput")));
  }

  @Test
  void listsAnEmptyPageThatHasAByteOrderMarkAndASuccessor() {
    respond =
        _ ->
            formatResponse(
                200,
                "\357\273\277<?xml version=\"1.0\" encoding=\"utf-8\"?><EnumerationResults><Blobs /><NextMarker>2!a=</NextMarker></EnumerationResults>");

    assertThat(client.store.list("a/", "1!a=").join()).isEqualTo(new Page(List.of(), "2!a="));
    assertThat(server.requestHeads.getLast()).contains("&marker=1%21a%3D&");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "",
        "<html></html>",
        "<EnumerationResults><Blobs/></EnumerationResults>",
        "<EnumerationResults><Blobs><Blob><Name>prefix/a/1</Name></Blob></Blobs><NextMarker/></EnumerationResults>"
      })
  void malformedListingIsNotAnEmptyPage(String body) {
    respond = _ -> formatResponse(200, body);

    assertThat(client.store.list("a/", null).join()).isInstanceOf(Failed.class);
  }

  @ParameterizedTest
  @CsvSource({"x-other, true, false", "x-ms-version-id, true, true", "x-other, false, true"})
  void versioningAndSoftDeletionAreRisks(
      String writeHeader, boolean isPermanent, boolean expectsRisk) {
    respond =
        head ->
            head.startsWith("PUT")
                ? formatResponse(201, "", writeHeader + ": 1")
                : formatResponse(202, "", "x-ms-delete-type-permanent: " + isPermanent);

    assertThat(
            StoreRisk.findRisks(
                StoreQueries.fetchBucketSettings(client.store, "a/0").join().orElseThrow()))
        .isEqualTo(expectsRisk ? Set.of(StoreRisk.VERSIONED) : Set.of());
  }

  private PutResult writeObject(Precondition precondition) {
    return client.store.put("a/0", ByteString.copyFromUtf8("1"), precondition).join();
  }

  private DeleteResult deleteObjects() {
    CompletableFuture<DeleteResult> result = new CompletableFuture<>();
    client.loop.execute(() -> client.loopStore.delete(NAMES, result::complete));
    return result.join();
  }

  private static String formatError(int status, String code) {
    return MockServer.formatError(status, code, "x-ms-error-code: " + code);
  }

  private static String formatPart(int index, String response) {
    return "Content-Type: application/http\r\nContent-ID: " + index + "\r\n\r\n" + response;
  }

  private static String formatBatch(String... parts) {
    String body =
        "--batchresponse_1\r\n"
            + String.join("\r\n--batchresponse_1\r\n", parts)
            + "\r\n--batchresponse_1--";
    return formatResponse(202, body, "Content-Type: multipart/mixed; boundary=batchresponse_1");
  }
}
