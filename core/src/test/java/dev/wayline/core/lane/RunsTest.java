package dev.wayline.core.lane;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.wayline.api.v1.NewMessage;
import dev.wayline.core.proto.NewRun;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RunsTest {
  @ParameterizedTest
  @ValueSource(ints = {1, 7, Integer.MAX_VALUE})
  void splitRunsKeepEveryMessageInOrder(int maxCount) {
    Random random = new Random(1);
    List<NewMessage> expected = new ArrayList<>();
    for (int index = 0; index < 500; index++) {
      byte[] body = new byte[random.nextInt(3) * random.nextInt(20_000)];
      random.nextBytes(body);
      expected.add(
          NewMessage.newBuilder()
              .setBody(ByteString.copyFrom(body))
              .setKey(index % 3 == 0 ? "clé " + index : "")
              .setDelayMs(index / 200)
              .build());
    }
    List<NewMessage> actual = new ArrayList<>();
    for (NewRun whole : Runs.encodeMessages(expected)) {
      for (NewRun run : Runs.splitRun(whole, maxCount)) {
        assertThat(run.getMessageCount()).isBetween(1, maxCount);
        Runs.Reader reader = new Runs.Reader(run.getData(), 0);
        for (int index = 0; index < run.getMessageCount(); index++) {
          Runs.DecodedMessage message = reader.readMessage();
          actual.add(
              NewMessage.newBuilder()
                  .setBody(message.body())
                  .setKey(message.key())
                  .setDelayMs(run.getDelayMs())
                  .build());
        }
      }
    }
    assertThat(actual).isEqualTo(expected);
  }
}
