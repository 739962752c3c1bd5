package dev.wayline.bench.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.TextFormat;
import com.google.protobuf.util.JsonFormat;
import dev.wayline.api.v1.CompleteRequest;
import dev.wayline.api.v1.CompleteResponse;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import org.junit.jupiter.api.Test;

/** Compares both directions with Protobuf's own JSON mapping. */
class JsonMessagesTest {
  @Test
  void printsARequestWithoutTheOmittedField() throws IOException {
    CompleteRequest request =
        TextFormat.parse(
            """
            queue: "tasks" receipt: "a\\"b" state: ""
            follow_ups { queue: "one" body: "\\377\\376\\000" } follow_ups { queue: "two" }
            next { max_messages: 1 visibility_ms: 15000 }
            """,
            CompleteRequest.class);
    assertThat(
            JsonMessages.printMessage(request, CompleteRequest.QUEUE_FIELD_NUMBER).toString(UTF_8))
        .isEqualTo(
            JsonFormat.printer()
                .preservingProtoFieldNames()
                .omittingInsignificantWhitespace()
                .print(request.toBuilder().clearQueue()));
  }

  @Test
  void parsesAResultWithZeroValuesAndUnknownFields() throws IOException {
    CompleteResponse result =
        TextFormat.parse(
            """
            version: 18446744073709551615
            next {
              hint_partition: 0
              messages { body: "\\377\\376" attributes { key: "a" value: "b" } state { data: "" } }
              messages { attempt: 2 }
            }
            """,
            CompleteResponse.class);
    String json =
        JsonFormat.printer()
            .preservingProtoFieldNames()
            .alwaysPrintFieldsWithNoPresence()
            .print(result);
    assertThat(
            JsonMessages.parseMessage(
                Unpooled.copiedBuffer("{\"unknown\": {\"a\": [1]}," + json.substring(1), UTF_8),
                CompleteResponse.newBuilder()))
        .isEqualTo(result);
  }
}
