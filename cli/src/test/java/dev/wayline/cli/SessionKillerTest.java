package dev.wayline.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.BufferedReader;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A stopped group runs again if its parent exits first, so children must be killed first. */
@Timeout(120)
class SessionKillerTest {
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void firstDescriptorThatTheKernelReleasesKillsTheChild(boolean isAscending) throws Exception {
    // timeout calls setpgid. The leader reports the end of its child, unless it is killed first.
    String script = "timeout 100 sh -c 'echo started; exec sleep 100' 2>&1; echo status $?";
    Process leader = new ProcessBuilder("setsid", "sh", "-c", script).start();
    try (SessionKiller session =
            new SessionKiller(new ProcessTree(/* reaperId= */ 0, (int) leader.pid()));
        BufferedReader output = leader.inputReader()) {
      assertThat(output.readLine()).isEqualTo("started");
      session.guardLeader();
      assertThat(session.guardNewGroups()).isTrue();
      List<Integer> descriptors = session.listDescriptors();

      // dup2 releases the pipe's end, and keeps the descriptor valid for close.
      int released = isAscending ? descriptors.getFirst() : descriptors.getLast();
      assertThat(LibC.callFunction("dup2", 2, released)).isEqualTo(released);

      assertThat(leader.waitFor()).isZero();
      assertThat(output.lines()).endsWith("status 137");
    }
  }

  @Test
  void ancestorsComeFirstAfterProcessIdsHaveWrappedAround() {
    ProcessStatus leader = new ProcessStatus(32_766, "sh", 'S', 1, 32_766, -1, 0);
    ProcessStatus child = new ProcessStatus(32_767, "sh", 'S', 32_766, 32_767, -1, 0);
    ProcessStatus grandchild = new ProcessStatus(300, "sh", 'S', 32_767, 300, -1, 0);

    assertThat(ProcessStatus.sortAncestorsFirst(List.of(grandchild, leader, child)))
        .containsExactly(leader, child, grandchild);
  }
}
