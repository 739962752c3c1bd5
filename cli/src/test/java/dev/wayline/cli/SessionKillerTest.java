package dev.wayline.cli;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.BufferedReader;
import java.lang.foreign.FunctionDescriptor;
import java.lang.invoke.MethodHandle;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A stopped group runs again if its parent exits first, so children must be killed first. */
@Timeout(120)
class SessionKillerTest {
  private static final MethodHandle DUP2 =
      SessionKiller.linkFunction("dup2", FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT));

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void firstDescriptorThatTheKernelReleasesKillsTheChild(boolean isAscending) throws Exception {
    // timeout calls setpgid. The leader reports the end of its child, unless it is killed first.
    String script = "timeout 100 sh -c 'echo started; exec sleep 100' 2>&1; echo status $?";
    Process leader = new ProcessBuilder("setsid", "sh", "-c", script).start();
    try (SessionKiller session = new SessionKiller(leader.pid());
        BufferedReader output = leader.inputReader()) {
      assertThat(output.readLine()).isEqualTo("started");
      session.guardLeader();
      assertThat(session.guardNewGroups()).isTrue();
      List<Integer> descriptors = session.listDescriptors();

      // dup2 releases the pipe's end, and keeps the descriptor valid for close.
      int released = isAscending ? descriptors.getFirst() : descriptors.getLast();
      assertThat(SessionKiller.callFunction(DUP2, 2, released)).isEqualTo(released);

      assertThat(leader.waitFor()).isZero();
      assertThat(output.lines()).endsWith("status 137");
    }
  }

  @Test
  void ancestorsComeFirstAfterProcessIdsHaveWrappedAround() {
    ProcessStatus leader = new ProcessStatus(32_766, false, 1, 32_766, 32_766);
    ProcessStatus child = new ProcessStatus(32_767, false, 32_766, 32_767, 32_766);
    ProcessStatus grandchild = new ProcessStatus(300, false, 32_767, 300, 32_766);

    assertThat(ProcessStatus.sortAncestorsFirst(List.of(grandchild, leader, child)))
        .containsExactly(leader, child, grandchild);
  }
}
