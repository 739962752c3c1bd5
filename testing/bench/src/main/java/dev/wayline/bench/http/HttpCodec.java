package dev.wayline.bench.http;

import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import com.google.protobuf.UnsafeByteOperations;
import dev.wayline.api.v1.Request;
import dev.wayline.api.v1.Response;
import dev.wayline.api.v1.State;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.DefaultFullHttpRequest;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.QueryStringEncoder;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;

/** Converts the operations that the load uses to HTTP requests, and their responses back. */
final class HttpCodec {

  private HttpCodec() {}

  static FullHttpRequest createPing() {
    return createGet("/healthz");
  }

  static FullHttpRequest encodeRequest(Request request) {
    FieldDescriptor field = getOperationField(request);
    Message operation = (Message) request.getField(field);
    return switch (request.getOperationCase()) {
      case ACQUIRE, RENEW, RELEASE -> createPost("/v1/leases/" + field.getName(), operation, 0);
      case ENQUEUE, DEQUEUE, ACK, NACK, EXTEND, COMPLETE -> {
        FieldDescriptor queue = operation.getDescriptorForType().findFieldByName("queue");
        yield createPost(
            "/v1/queues/" + operation.getField(queue) + "/" + field.getName(),
            operation,
            queue.getNumber());
      }
      case PUT_STATE ->
          createRequest(
              HttpMethod.PUT,
              appendQuery("/v1/state", request.getPutState().toBuilder().clearData().build()),
              Unpooled.wrappedBuffer(
                  request
                      .getPutState()
                      .getData()
                      .asReadOnlyByteBufferList()
                      .toArray(ByteBuffer[]::new)));
      case GET_STATE -> createGet(appendQuery("/v1/state", operation));
      case GET_QUEUE -> createGet("/v1/queues/" + request.getGetQueue().getQueue());
      case GET_CLUSTER_STATUS -> createGet(appendQuery("/v1/cluster", operation));
      case GET_CLUSTER_TIME -> createGet("/v1/time");
      default ->
          throw new IllegalArgumentException("The load has no HTTP route for " + field.getName());
    };
  }

  static Response decodeResponse(Request request, FullHttpResponse http) {
    Response.Builder response = Response.newBuilder();
    boolean isSuccess = http.status().equals(HttpResponseStatus.OK);
    if (isSuccess && request.hasGetState()) {
      return response
          .setGetState(
              State.newBuilder()
                  .setVersion(Long.parseLong(http.headers().get("Wayline-Version")))
                  .setSha256(http.headers().get("Wayline-Sha256"))
                  .setSize(http.content().readableBytes())
                  .setData(UnsafeByteOperations.unsafeWrap(ByteBufUtil.getBytes(http.content()))))
          .build();
    }
    FieldDescriptor field =
        Response.getDescriptor()
            .findFieldByNumber(
                isSuccess ? request.getOperationCase().getNumber() : Response.FAILURE_FIELD_NUMBER);
    try {
      return response
          .setField(
              field, JsonMessages.parseMessage(http.content(), response.newBuilderForField(field)))
          .build();
    } catch (IOException e) {
      throw new UncheckedIOException("Cannot parse the HTTP response " + http.status(), e);
    }
  }

  private static FieldDescriptor getOperationField(Request request) {
    return Request.getDescriptor().findFieldByNumber(request.getOperationCase().getNumber());
  }

  private static String appendQuery(String path, Message operation) {
    QueryStringEncoder uri = new QueryStringEncoder(path);
    operation
        .getAllFields()
        .forEach((field, value) -> uri.addParam(field.getName(), value.toString()));
    return uri.toString();
  }

  private static FullHttpRequest createGet(String uri) {
    return createRequest(HttpMethod.GET, uri, Unpooled.EMPTY_BUFFER);
  }

  private static FullHttpRequest createPost(
      String path, Message operation, int omittedFieldNumber) {
    try {
      FullHttpRequest request =
          createRequest(
              HttpMethod.POST, path, JsonMessages.printMessage(operation, omittedFieldNumber));
      request.headers().set(HttpHeaderNames.CONTENT_TYPE, HttpHeaderValues.APPLICATION_JSON);
      return request;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static FullHttpRequest createRequest(HttpMethod method, String uri, ByteBuf body) {
    FullHttpRequest request = new DefaultFullHttpRequest(HttpVersion.HTTP_1_1, method, uri, body);
    HttpUtil.setContentLength(request, body.readableBytes());
    return request;
  }
}
