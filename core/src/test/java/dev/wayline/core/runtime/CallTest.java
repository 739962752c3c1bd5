package dev.wayline.core.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import dev.wayline.core.objectstore.ScriptedStore;
import dev.wayline.core.proto.Command;
import dev.wayline.core.proto.Forward;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class CallTest {
  private final ScriptedStore loop = new ScriptedStore();

  @Test
  void onlyTheFirstOwnerChangeResetsTheHopCount() {
    assertThat(listHopCountsAfterOwnerChanges(0)).containsExactly(1, 2, 3, 4);
  }

  @Test
  void everyOwnerChangeResetsTheHopCountOfALongPoll() {
    assertThat(listHopCountsAfterOwnerChanges(20_000)).containsExactly(1, 1, 1, 1);
  }

  private List<Integer> listHopCountsAfterOwnerChanges(int waitMillis) {
    Command command = Command.newBuilder().setWaitMs(waitMillis).build();
    Forward forward = new Call(loop, command, 0, _ -> {}).toForward(millis -> millis);
    List<Integer> hopCounts = new ArrayList<>();
    while (hopCounts.size() < 4) {
      Call call = Call.fromForward(loop, forward, _ -> {}).copyTo(loop, _ -> {});
      call.resetRoute();
      forward = call.toForward(millis -> millis);
      hopCounts.add(forward.getHopCount());
    }
    return hopCounts;
  }
}
