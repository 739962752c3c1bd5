package dev.wayline.store;

import static com.google.protobuf.ByteString.copyFromUtf8;
import static dev.wayline.store.MockServer.WRITTEN;
import static dev.wayline.store.MockServer.formatError;
import static dev.wayline.store.MockServer.formatResponse;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.wayline.core.port.ObjectStore.DeleteResult;
import dev.wayline.core.port.ObjectStore.Deleted;
import dev.wayline.core.port.ObjectStore.Failed;
import dev.wayline.core.port.ObjectStore.Found;
import dev.wayline.core.port.ObjectStore.GetResult;
import dev.wayline.core.port.ObjectStore.IfAbsent;
import dev.wayline.core.port.ObjectStore.IfMatch;
import dev.wayline.core.port.ObjectStore.ListResult;
import dev.wayline.core.port.ObjectStore.ListedObject;
import dev.wayline.core.port.ObjectStore.NotFound;
import dev.wayline.core.port.ObjectStore.Page;
import dev.wayline.core.port.ObjectStore.PartlyDeleted;
import dev.wayline.core.port.ObjectStore.Precondition;
import dev.wayline.core.port.ObjectStore.PreconditionFailed;
import dev.wayline.core.port.ObjectStore.PutResult;
import dev.wayline.core.port.ObjectStore.Range;
import dev.wayline.core.port.ObjectStore.Written;
import dev.wayline.store.http.HttpResponse;
import dev.wayline.store.http.ResponseHead;
import dev.wayline.store.s3.S3Xml;
import dev.wayline.transport.FutureStore;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The result of each response that a store may give. No response causes a second request. */
@Timeout(300)
final class ResponseMappingTest {
  private static final ByteString BODY = copyFromUtf8("123456789");

  @ParameterizedTest
  @CsvSource({
    "400, BadDigest, false, TRANSIENT",
    "400, EntityTooLarge, false, PERMANENT",
    "403, AccessDenied, false, TRANSIENT",
    "409, ConditionalRequestConflict, false, CONFLICT",
    "200, InternalError, true, TRANSIENT",
    "307, TemporaryRedirect, true, TRANSIENT",
    "404, NoSuchBucket, true, TRANSIENT",
    "413, TooLarge, true, PERMANENT",
    "429, TooManyRequests, true, THROTTLED",
    "500, InternalError, true, TRANSIENT",
    "503, SlowDown, true, THROTTLED"
  })
  void mapsWriteErrors(int status, String code, boolean mayBeApplied, Failed.Cause cause)
      throws Exception {
    assertThat(putObject(new IfMatch("old"), formatError(status, code, "ETag: \"tag\"")))
        .isEqualTo(new Failed(mayBeApplied, "HTTP " + status + " " + code, cause));
  }

  @Test
  void failureNamesTheRequestId() throws Exception {
    assertThat(
            getObject(
                null, formatError(500, "InternalError", "x-amz-request-id: A1", "x-amz-id-2: B2")))
        .isEqualTo(new Failed(true, "HTTP 500 InternalError (request ID A1, host ID B2)"));
  }

  @Test
  void missingKeyFailsOnlyIfMatch() throws Exception {
    assertThat(putObject(new IfAbsent(), formatResponse(412, "")))
        .isEqualTo(new PreconditionFailed());
    assertThat(putObject(new IfMatch("old"), formatError(404, "NoSuchKey")))
        .isEqualTo(new PreconditionFailed());
    assertThat(putObject(new IfAbsent(), formatError(404, "NoSuchKey")))
        .isEqualTo(new Failed(true, "HTTP 404 NoSuchKey"));
  }

  @Test
  void redirectNamesTheRegion() throws Exception {
    assertThat(
            putObject(
                new IfAbsent(),
                formatError(301, "PermanentRedirect", "x-amz-bucket-region: eu-west-1")))
        .isEqualTo(
            new Failed(true, "HTTP 301 PermanentRedirect (the bucket is in region eu-west-1)"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"Server: none", "ETag: \"\"", "ETag: W/\"weak\""})
  void writeWithoutAStrongTagIsUnknown(String header) throws Exception {
    assertThat(putObject(new IfAbsent(), formatResponse(200, "", header)))
        .isEqualTo(new Failed(true, "the response has no strong ETag"));
  }

  @Test
  void skipsInformationalResponses() throws Exception {
    assertThat(putObject(new IfAbsent(), "HTTP/1.1 100 Continue\r\n\r\n" + WRITTEN))
        .isEqualTo(new Written("tag"));
  }

  @Test
  void onlyNoSuchKeyIsNotFound() throws Exception {
    assertThat(getObject(null, formatError(404, "NoSuchKey"))).isEqualTo(new NotFound());
    assertThat(getObject(null, formatResponse(404, "<html>proxy</html>")))
        .isEqualTo(new Failed(true, "HTTP 404"));
  }

  @Test
  void readsChunkedBodies() throws Exception {
    String head = "HTTP/1.1 200 OK\r\nETag: unquoted\r\nTransfer-Encoding: chunked\r\n\r\n";
    assertThat(getObject(null, head + "2\r\nab\r\n1\r\nc\r\n0\r\n\r\n"))
        .isEqualTo(new Found(copyFromUtf8("abc"), "unquoted"));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "",
        "not HTTP at all\r\n\r\n",
        "HTTP/1.1 200 OK\r\nETag: tag\r\n",
        "HTTP/1.1 200 OK\r\nETag: tag\r\nContent-Length: 4\r\n\r\nabc",
        "HTTP/1.1 200 OK\r\nETag: tag\r\nContent-Length: 99999999999\r\n\r\nabc",
        "HTTP/1.1 200 OK\r\nETag: tag\r\nTransfer-Encoding: chunked\r\n\r\n2\r\nab\r\n"
      })
  void incompleteResponseIsUnknown(String response) throws Exception {
    assertThat(List.of(getObject(null, response), putObject(new IfAbsent(), response)))
        .allMatch(result -> result instanceof Failed failed && failed.mayBeApplied());
  }

  @Test
  void rangeAfterTheEndOfAnObjectHasNoBytes() throws Exception {
    String refusal = formatResponse(416, "<Error><Code>InvalidRange</Code></Error>");
    assertThat(getObject(new Range(2, 2), refusal)).isEqualTo(Found.EMPTY_RANGE);
    assertThat(getObject(null, refusal)).isInstanceOf(Failed.class);
  }

  @Test
  void rejectsBytesOfAnotherRange() throws Exception {
    String partial = formatResponse(206, "cd", "ETag: tag", "Content-Range: bytes 2-3/9");
    assertThat(getObject(new Range(2, 2), partial)).isEqualTo(new Found(copyFromUtf8("cd"), "tag"));
    assertThat(getObject(new Range(1, 2), partial)).isInstanceOf(Failed.class);
    assertThat(getObject(new Range(2, 1), partial)).isInstanceOf(Failed.class);
    assertThat(getObject(null, partial)).isInstanceOf(Failed.class);
    assertThat(getObject(new Range(2, 9), formatResponse(200, "abcd", "ETag: tag")))
        .isInstanceOf(Failed.class);
  }

  @Test
  void deleteReportsErrorsInsideStatus200() throws Exception {
    String missing = "<Error><Key>a/1</Key><Code>NoSuchKey</Code></Error>";
    String denied = "<Error><Key>a/2</Key><Code>AccessDenied</Code></Error>";
    assertThat(deleteObjects("<DeleteResult/>")).isEqualTo(new Deleted());
    assertThat(deleteObjects("<DeleteResult>" + missing + "</DeleteResult>"))
        .isEqualTo(new Deleted());
    assertThat(deleteObjects("<DeleteResult>" + missing + denied + "</DeleteResult>"))
        .isEqualTo(new Failed(true, "cannot delete 1 of the objects; a/2: AccessDenied"));
    assertThat(deleteObjects("<Error><Code>SlowDown</Code></Error>"))
        .isEqualTo(new Failed(true, "HTTP 200 SlowDown", Failed.Cause.THROTTLED));
    assertThat(deleteObjects("<DeleteResult>")).isInstanceOf(Failed.class);
    assertThat(deleteObjects("")).isInstanceOf(Failed.class);
  }

  @Test
  void slowDownForOneKeyOfADeleteIsThrottling() throws Exception {
    String response =
        "<DeleteResult><Error><Key>%s</Key><Code>SlowDown</Code></Error></DeleteResult>";
    String reason = "cannot delete 1 of the objects; %s: SlowDown";

    var body = ByteString.copyFromUtf8(response.formatted("prefix/a/1"));
    assertThat(
            S3Xml.decodeDeleteResponse(
                new HttpResponse(ResponseHead.EMPTY, body), "prefix/", List.of("a/1", "a/2")))
        .isEqualTo(
            new PartlyDeleted(
                List.of("a/1"),
                new Failed(true, reason.formatted("prefix/a/1"), Failed.Cause.THROTTLED)));
    assertThat(deleteObjects(response.formatted("other")))
        .isEqualTo(new Failed(true, reason.formatted("other"), Failed.Cause.THROTTLED));
  }

  @Test
  void decodesListedKeysOnlyIfTheStoreEncodedThem() throws Exception {
    String page =
        "<ListBucketResult><Contents><Key>a/%%41</Key><Size>7</Size><LastModified>1970-01-01T00:00:01.500Z</LastModified></Contents>%s</ListBucketResult>";
    assertThat(listObjects(page.formatted("")))
        .isEqualTo(new Page(List.of(new ListedObject("a/%41", 7, 1500)), null));
    assertThat(listObjects(page.formatted("<EncodingType>url</EncodingType>")))
        .isEqualTo(new Page(List.of(new ListedObject("a/A", 7, 1500)), null));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "",
        "<html></html>",
        "<ListBucketResult><Contents>",
        "<ListBucketResult><Contents><Key>a/1</Key></Contents></ListBucketResult>",
        "<ListBucketResult><IsTruncated>true</IsTruncated></ListBucketResult>"
      })
  void malformedListingIsNotAnEmptyPage(String body) throws Exception {
    assertThat(listObjects(body)).isInstanceOf(Failed.class);
  }

  private static PutResult putObject(Precondition precondition, String response) throws Exception {
    return callStore(response, store -> store.put("a/1", BODY, precondition));
  }

  private static GetResult getObject(Range range, String response) throws Exception {
    return callStore(response, store -> store.get("a/1", range));
  }

  private static DeleteResult deleteObjects(String responseBody) throws Exception {
    return callStore(
        formatResponse(200, responseBody), store -> store.delete(List.of("a/1", "a/2")));
  }

  private static ListResult listObjects(String responseBody) throws Exception {
    return callStore(formatResponse(200, responseBody), store -> store.list("a/", null));
  }

  /** The server sends {@code response}, and then closes the connection. */
  private static <T> T callStore(String response, Function<FutureStore, CompletableFuture<T>> call)
      throws Exception {
    MockServer.Script script =
        request -> {
          request.sendResponse(response);
          request.socket().close();
        };
    try (MockServer server = new MockServer(script);
        TestClient client = new TestClient("s3://bucket", server.getUrl())) {
      T result = call.apply(client.store).get();
      assertThat(server.requestHeads).hasSize(1);
      return result;
    }
  }
}
