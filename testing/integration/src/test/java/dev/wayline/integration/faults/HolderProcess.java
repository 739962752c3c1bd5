package dev.wayline.integration.faults;

import static dev.wayline.integration.support.Requests.createAck;
import static dev.wayline.integration.support.Requests.createAcquire;
import static dev.wayline.integration.support.Requests.createComplete;
import static dev.wayline.integration.support.Requests.createPutState;
import static dev.wayline.integration.support.Requests.createRandomBytes;
import static dev.wayline.integration.support.Requests.createRelease;
import static dev.wayline.integration.support.Requests.createRenew;

import com.google.protobuf.ByteString;
import dev.wayline.api.v1.Delivery;
import dev.wayline.api.v1.Request;
import dev.wayline.api.v1.Response;
import java.util.List;

/**
 * A worker that ignores its own clock. It takes a lease, a message and a task, and sends half of an
 * upload to each server. After reading a line it tries everything through every server, and prints
 * each result.
 */
final class HolderProcess {
  static final String KEY = "key";
  static final String MESSAGES = "messages";
  static final String TASKS = "tasks";
  static final String FOLLOW_UPS = "follow-ups";
  static final int TTL_MILLIS = 15_000;
  static final int UPLOAD_BYTES = 50_000_000;

  private HolderProcess() {}

  public static void main(String[] endpoints) {
    try (TestClient client = TestClient.connectTo(List.of(endpoints))) {
      ByteString value = createRandomBytes(UPLOAD_BYTES, 1);
      Delivery message = client.receiveMessage(MESSAGES, TTL_MILLIS);
      Delivery task = client.receiveMessage(TASKS, TTL_MILLIS);
      long token = client.runRequest(createAcquire(KEY, TTL_MILLIS, 0)).getAcquire().getToken();
      client.runRequest(createPutState(KEY, token, "before the pause"));
      List<ServerConnection.Upload> uploads =
          client.getConnections().stream()
              .map(
                  server -> server.startUpload(createPutState(KEY, token, value), UPLOAD_BYTES / 2))
              .toList();
      IO.readln();
      uploads.forEach(
          upload -> IO.println("UPLOAD " + upload.sendRemainder().getFailure().getOutcome()));
      for (int index = 0; index < endpoints.length; index++) {
        for (Request request :
            List.of(
                createPutState(KEY, token, "after the pause"),
                createPutState(KEY, token, value),
                createRenew(KEY, token),
                createRelease(KEY, token),
                createAck(MESSAGES, message),
                createComplete(TASKS, task, FOLLOW_UPS))) {
          Response response = client.selectServer(index).settleRequest(request);
          IO.println(request.getOperationCase() + " " + TestClient.getFailureCode(response));
        }
      }
    }
  }
}
