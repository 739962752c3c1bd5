package dev.wayline.server;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.gson.Gson;
import com.google.gson.GsonBuilder;
import com.google.gson.JsonElement;
import com.google.gson.JsonParser;
import com.google.gson.Strictness;
import com.google.protobuf.ByteString;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Message;
import com.google.protobuf.UnknownFieldSet;
import com.google.protobuf.util.JsonFormat;
import dev.wayline.api.v1.EnqueueRequest;
import dev.wayline.api.v1.RedriveQueueRequest;
import dev.wayline.api.v1.Request;
import dev.wayline.api.v1.RequestBatch;
import dev.wayline.api.v1.Response;
import dev.wayline.api.v1.ResponseBatch;
import dev.wayline.api.v1.WaylineGrpc;
import dev.wayline.server.gateway.Operation;
import io.grpc.ManagedChannel;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** Compares the server's streaming codecs with the protobuf library's, on random messages. */
class CodecTest {
  private static final int[] CODE_POINTS = "aZ0 /\"\\\n\0<é鍵😀".codePoints().toArray();
  private static final UnknownFieldSet UNKNOWN_FIELDS =
      UnknownFieldSet.newBuilder()
          .addField(
              999,
              UnknownFieldSet.Field.newBuilder()
                  .addVarint(-1)
                  .addFixed32(1)
                  .addFixed64(2)
                  .addLengthDelimited(ByteString.copyFromUtf8("future"))
                  .build())
          .build();

  @AutoClose private final TestServer server = new TestServer();
  private final ManagedChannel channel = server.openChannel();
  private final Random random = new Random(1);

  CodecTest() throws IOException {}

  @Test
  void jsonMatchesTheProto3Mapping() throws Exception {
    JsonFormat.Printer responsePrinter =
        JsonFormat.printer().preservingProtoFieldNames().alwaysPrintFieldsWithNoPresence();
    try (RawHttp http = server.openHttp()) {
      for (int round = 0; round < 1000; round++) {
        Operation operation = drawOperation();
        if (operation.rpc().isClientStreaming() || operation.rpc().isServerStreaming()) {
          continue;
        }
        Message request = drawMessage(operation.requestPrototype().newBuilderForType());
        Message result =
            drawMessage(Response.newBuilder().newBuilderForField(operation.resultField()));
        server.node.responder =
            _ ->
                Response.newBuilder()
                    .setField(
                        operation.resultField(),
                        result.toBuilder().setUnknownFields(UNKNOWN_FIELDS).build())
                    .build();
        // A redrive with an empty message_ids is refused.
        boolean omitsDefaults = round % 2 == 0 || request instanceof RedriveQueueRequest;
        http.sendRequest(
            operation.options().getMethod()
                + " "
                + operation.options().getPath().replaceFirst("\\{\\w+}", "q"),
            ByteString.copyFromUtf8(
                (omitsDefaults ? JsonFormat.printer() : responsePrinter).print(request)));
        assertThat(http.readReply().parseJson())
            .isEqualTo(JsonParser.parseString(responsePrinter.print(result)));
        assertThat(server.node.requests.remove().getField(operation.requestField()))
            .isEqualTo(request);
      }
    }
  }

  /** The server reads JSON by itself, so a strict library judges each body that it accepts. */
  @Test
  void changedJsonIsAcceptedOnlyIfAStrictParserReadsTheSameRequest() throws Exception {
    String original =
        """
        {"messages": [{"body": "+/8=", "key": "a\\"\\\\\\n\\u00e9\\ud83d\\ude00 鍵 and more", "delay_ms": 1.0e2},
          {"attributes": {"a": "b", "c": ""}, "group": null, "delayMs": "70"}],
          "partition": 10, "first_attempt": true}""";
    Gson strictParser = new GsonBuilder().setStrictness(Strictness.STRICT).create();
    int acceptedCount = 0;
    try (RawHttp http = server.openHttp()) {
      for (int round = 0; round < 5000; round++) {
        StringBuilder body = new StringBuilder(original);
        for (int count = round % 3; count > 0; count--) {
          int index = random.nextInt(body.length());
          String symbols = "{}[],:\"\\ \n\0-.01eud";
          int symbolIndex = random.nextInt(symbols.length());
          body.replace(
              index,
              index + random.nextInt(2),
              symbols.substring(symbolIndex, symbolIndex + random.nextInt(2)));
        }
        http.sendRequest("POST /v1/queues/q/enqueue", ByteString.copyFromUtf8(body.toString()));
        int status = http.readReply().status();
        if (status != 200) {
          assertThat(status).as("%s", body).isEqualTo(400);
          assertThat(body.toString()).isNotEqualTo(original);
          continue;
        }
        acceptedCount++;
        EnqueueRequest.Builder expected = EnqueueRequest.newBuilder().setQueue("q");
        assertThat(strictParser.fromJson(body.toString(), JsonElement.class)).isNotNull();
        JsonFormat.parser().merge(body.toString(), expected);
        assertThat(server.node.requests.remove().getEnqueue())
            .as("%s", body)
            .isEqualTo(expected.build());
      }
    }
    assertThat(acceptedCount).isBetween(2000, 4000);
  }

  @Test
  void batchesSurviveFrameBoundariesAndUnknownFields() throws Exception {
    List<Request> requests = new ArrayList<>();
    RequestBatch.Builder batch = RequestBatch.newBuilder().setUnknownFields(UNKNOWN_FIELDS);
    while (requests.size() < 20_000) {
      requests.add(drawRequest());
      batch.addRequests(requests.getLast().toBuilder().setUnknownFields(UNKNOWN_FIELDS));
      batch.addCancelledCallIds(random.nextLong());
    }
    assertThat(sendBytes(batch.build().toByteArray()).awaitStatus()).isEqualTo(Status.Code.OK);
    assertThat(getReceivedRequests()).isEqualTo(requests);
  }

  @Test
  void truncatedBatchIsAcceptedOnlyIfTheLibraryParsesIt() throws Exception {
    RequestBatch.Builder batch = RequestBatch.newBuilder().addCancelledCallIds(-1);
    for (int index = 0; index < 5; index++) {
      batch.addRequests(drawRequest());
    }
    ByteString bytes = batch.setUnknownFields(UNKNOWN_FIELDS).build().toByteString();
    for (int length = 0; length < bytes.size(); length++) {
      byte[] prefix = bytes.substring(0, length).toByteArray();
      server.node.requests.clear();
      Status.Code status = sendBytes(prefix).awaitStatus();
      try {
        List<Request> expected = RequestBatch.parseFrom(prefix).getRequestsList();
        assertThat(status).isEqualTo(Status.Code.OK);
        assertThat(getReceivedRequests()).isEqualTo(expected);
      } catch (InvalidProtocolBufferException exception) {
        assertThat(status).isEqualTo(Status.Code.DEADLINE_EXCEEDED);
      }
    }
    TestServer.waitUntil(() -> server.getReservedBytes() == 0);
  }

  private GrpcCall<byte[], ResponseBatch> sendBytes(byte[] bytes) {
    var exchange = WaylineGrpc.getExchangeMethod();
    MethodDescriptor.Marshaller<byte[]> marshaller =
        new MethodDescriptor.Marshaller<>() {
          @Override
          public InputStream stream(byte[] value) {
            return new ByteArrayInputStream(value);
          }

          @Override
          public byte[] parse(InputStream stream) {
            throw new UnsupportedOperationException();
          }
        };
    return new GrpcCall<>(
            channel, exchange.toBuilder(marshaller, exchange.getResponseMarshaller()).build())
        .sendLast(bytes);
  }

  /** A busy loop deducts its lag from the timeouts. */
  private List<Request> getReceivedRequests() {
    return server.node.requests.stream()
        .map(request -> request.toBuilder().clearTimeoutMs().build())
        .toList();
  }

  private Operation drawOperation() {
    return Operation.ALL.get(random.nextInt(Operation.ALL.size()));
  }

  private Request drawRequest() {
    Operation operation = drawOperation();
    return Request.newBuilder()
        .setCallId(random.nextLong() >>> random.nextInt(64))
        .setField(
            operation.requestField(), drawMessage(operation.requestPrototype().newBuilderForType()))
        .build();
  }

  private Message drawMessage(Message.Builder message) {
    for (FieldDescriptor field : message.getDescriptorForType().getFields()) {
      if (field.getName().equals("queue") || field.getName().equals("group")) {
        message.setField(field, "q");
      } else if (field.isRepeated()) {
        for (int count = random.nextInt(3); count > 0; count--) {
          message.addRepeatedField(field, drawValue(message, field));
        }
      } else if (random.nextBoolean() && !field.getName().matches("wait_ms|next_page_token")) {
        message.setField(field, drawValue(message, field));
      }
    }
    return message.build();
  }

  private Object drawValue(Message.Builder message, FieldDescriptor field) {
    return switch (field.getJavaType()) {
      case BOOLEAN -> random.nextBoolean();
      case INT -> {
        int value = random.nextInt() >>> random.nextInt(32);
        // ZeroFieldsTest covers the zeros that are refused.
        yield value == 0
                && field.getName().matches("(ttl|visibility|unique_for)_ms|max_messages|page_size")
            ? 1
            : value;
      }
      case LONG -> random.nextLong() >>> random.nextInt(64);
      case FLOAT -> random.nextFloat();
      case DOUBLE -> random.nextDouble();
      case BYTE_STRING -> TestServer.createRandomBytes(random.nextInt(50));
      case MESSAGE -> drawMessage(message.newBuilderForField(field));
      case ENUM ->
          field
              .getEnumType()
              .getValues()
              .get(random.nextInt(field.getEnumType().getValues().size()));
      case STRING -> {
        int[] text =
            random
                .ints(random.nextInt(9), 0, CODE_POINTS.length)
                .map(index -> CODE_POINTS[index])
                .toArray();
        yield new String(text, 0, text.length);
      }
    };
  }
}
