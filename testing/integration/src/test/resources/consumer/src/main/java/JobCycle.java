import com.google.protobuf.ByteString;
import dev.wayline.client.Completion;
import dev.wayline.client.ReceivedMessage;
import dev.wayline.client.StateSource;
import dev.wayline.client.WaylineClient;
import java.time.Duration;

public final class JobCycle {
  private static final Duration TIMEOUT = Duration.ofMinutes(1);

  public static void main(String[] arguments) throws Exception {
    try (WaylineClient client = new WaylineClient(System.getenv("WAYLINE_ENDPOINTS"))) {
      client.getQueue("extract").enqueueTask("job", ByteString.copyFromUtf8("orders")).getOrThrow();
      ReceivedMessage task = dequeueMessage(client, "extract");
      Completion completion =
          new Completion()
              .setState(StateSource.ofUtf8("rows=10"))
              .addMessage("load", task.getBody());
      task.complete(completion).getOrThrow();
      System.out.printf(
          "Java %d: checkpoint %s, follow-up %s%n",
          Runtime.version().feature(),
          client.getState("job").getOrThrow().getData().toStringUtf8(),
          dequeueMessage(client, "load").getBody().toStringUtf8());
    }
  }

  private static ReceivedMessage dequeueMessage(WaylineClient client, String queue)
      throws InterruptedException {
    return client.getQueue(queue).dequeue(1, TIMEOUT, TIMEOUT).getOrThrow().get(0);
  }
}
