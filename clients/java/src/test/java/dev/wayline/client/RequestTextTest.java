package dev.wayline.client;

import static dev.wayline.api.v1.Request.OperationCase.ENQUEUE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.wayline.api.v1.EnqueueRequest;
import dev.wayline.api.v1.EnqueueResponse;
import dev.wayline.api.v1.FailureCode;
import dev.wayline.api.v1.NewMessage;
import dev.wayline.api.v1.Request;
import dev.wayline.api.v1.Response;
import java.util.List;
import org.junit.jupiter.api.Test;

final class RequestTextTest extends ClientTestBase {
  private static final String EMOJI = Character.toString(0x1F600);

  @Test
  void refusesAnUnpairedSurrogateInAnyField() throws Exception {
    String text = EMOJI.substring(0, 1);
    for (NewMessage.Builder message :
        List.of(
            NewMessage.newBuilder().setKey(text),
            NewMessage.newBuilder().setUniqueId(text),
            NewMessage.newBuilder().putAttributes("name", text))) {
      Response response = enqueueMessage(message);

      assertThat(response.getFailure().getCode()).isEqualTo(FailureCode.INVALID_ARGUMENT);
      assertThat(response.getFailure().getMessage()).endsWith("has an unpaired surrogate");
    }
    assertThat(server.requests).isEmpty();
  }

  @Test
  void sendsASurrogatePair() throws Exception {
    assertThat(enqueueMessage(NewMessage.newBuilder().setKey(EMOJI)).hasEnqueue()).isTrue();
  }

  private Response enqueueMessage(NewMessage.Builder message) throws Exception {
    server.setHandler(
        ENQUEUE, request -> Response.newBuilder().setEnqueue(EnqueueResponse.getDefaultInstance()));
    EnqueueRequest.Builder enqueue =
        EnqueueRequest.newBuilder().setQueue("queue").addMessages(message);
    return createClient()
        .getExchangeClient()
        .send(Request.newBuilder().setEnqueue(enqueue).build())
        .get()
        .response();
  }
}
