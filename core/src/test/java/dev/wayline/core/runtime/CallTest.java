package dev.wayline.core.runtime;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.wayline.core.objectstore.ScriptedStore;
import dev.wayline.core.proto.Command;
import dev.wayline.core.proto.Forward;
import dev.wayline.core.proto.Reply;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class CallTest {
  private static final Command COMMAND_WITH_NEXT =
      Command.newBuilder().setNext(Command.getDefaultInstance()).build();

  private final ScriptedStore loop = new ScriptedStore();

  @Test
  void onlyTheFirstOwnerChangeResetsTheHopCount() {
    assertThat(listHopCountsAfterOwnerChanges(0)).containsExactly(1, 2, 3, 4);
  }

  @Test
  void everyOwnerChangeResetsTheHopCountOfALongPoll() {
    assertThat(listHopCountsAfterOwnerChanges(20_000)).containsExactly(1, 1, 1, 1);
  }

  @Test
  void replyWaitsForTheNextCommandAndIncludesItsReply() {
    List<Reply> replies = new ArrayList<>();
    Call call = new Call(loop, COMMAND_WITH_NEXT, 0, replies::add);
    Call next = requireNonNull(call.takeNext());

    call.sendReply(Reply.newBuilder().setToken(1).build());
    assertThat(replies).isEmpty();
    next.sendReply(Reply.newBuilder().setToken(2).build());

    assertThat(replies)
        .containsExactly(
            Reply.newBuilder().setToken(1).setNext(Reply.newBuilder().setToken(2)).build());
  }

  @Test
  void nextCommandStartsOnceAlthoughItsCallIsRerouted() {
    Call call = new Call(loop, COMMAND_WITH_NEXT, 0, _ -> {}).copyTo(loop, _ -> {});
    assertThat(call.toForward(millis -> millis).getCommand().hasNext()).isTrue();
    assertThat(call.takeNext()).isNotNull();

    assertThat(call.takeNext()).isNull();
    assertThat(call.copyTo(loop, _ -> {}).takeNext()).isNull();
    assertThat(call.toForward(millis -> millis).getCommand().hasNext()).isFalse();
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
