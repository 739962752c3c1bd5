package dev.wayline.integration;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a command inherits through {@code wayline}, and what shells and containers expect of it. */
class CliProcessTest extends CliFixture {
  /** Defines {@code wait_until}, which repeats a command for up to a minute. */
  private static final String WAIT_UNTIL =
      """
      wait_until() { for _ in $(seq 1200); do if eval "$1"; then return; fi; sleep 0.05; done; return 1; }
      """;

  @ParameterizedTest
  @ValueSource(
      strings = {
        "env",
        "env -u PWD LC_ALL= PS1=prompt OLDPWD=/missing IFS=x SHLVL=7 BYTES=$'\\xff' a.b=c",
        "env JAVA_TOOL_OPTIONS=-XX:+UseG1GC JDK_JAVA_OPTIONS=-XX:MaxPermSize=1m _JAVA_OPTIONS=-Xms2g",
        "env --ignore-signal=HUP,INT,QUIT,PIPE,USR1 --block-signal=USR2,ALRM",
        "umask 027; ulimit -S -n 300 -s 4096; exec 5>>log 200</dev/null; nice",
        "exec 0<&-; env"
      })
  void commandInheritsWhatItWouldFromTheCaller(String prefix) throws Exception {
    shell.runScript(
        """
        compare() {
          (%1$s "$@" &>expected)
          (%1$s wayline lease run inheritance -- "$@" &>actual)
          diff <(grep -avE "$ignored" expected | sort) <(grep -avE "$ignored" actual | sort) >&2
        }
        ignored='^(WAYLINE_(KEY|FENCING|STATE|NEW_STATE|GUARD)|_=)'
        compare env
        compare grep -hE '^(Umask|Max )' /proc/self/status /proc/self/limits
        compare env --list-signal-handling true
        compare ls /proc/self/fd
        """
            .formatted(prefix));
  }

  @Test
  void commandReadsAProcessSubstitutionOfTheCaller() throws Exception {
    assertThat(shell.runScript("wayline lease run substitution -- cat <(echo text)"))
        .isEqualTo("text");
  }

  @Test
  void userSignalsReachTheCommand() throws Exception {
    Shell.Script holder =
        shell.startScript(
            """
            exec wayline lease run signals -- sh -c 'trap "echo USR1" USR1; trap "exit 5" USR2
              echo started; while :; do sleep 0.05; done'
            """);
    holder.awaitOutput("started");

    shell.sendSignal(holder, "USR1");
    holder.awaitOutput("USR1");
    shell.sendSignal(holder, "USR2");

    assertThat(holder.awaitResult().status()).isEqualTo(5);
  }

  /** xargs exits with 125 if a signal ended its command, and with 123 after status 130. */
  @ParameterizedTest
  @ValueSource(strings = {"INT", "TERM"})
  void endsByTheSignalThatInterruptedIt(String signal) throws Exception {
    shell.assertFailure(
        "xargs wayline lease run %1$s -- sh -c 'kill -s %1$s $PPID; sleep 600'".formatted(signal),
        125,
        "terminated by signal");
  }

  @Test
  void reapsTheOrphansThatItAdoptsAsProcessOne() throws Exception {
    String unshare = "unshare --user --map-root-user --pid --fork --kill-child --mount-proc ";
    assumeTrue(shell.startScript(unshare + "true").awaitResult().status() == 0);
    // The launcher inherits a child that it did not start, as after `docker exec`.
    Files.writeString(
        directory.resolve("job.sh"),
        WAIT_UNTIL + "kill $orphan; wait_until '! test -e /proc/$orphan'");

    shell.runScript(
        unshare + "sh -c 'sleep 600 & orphan=$! exec wayline lease run init -- sh job.sh'");
  }

  @Test
  void commandUsesTheTerminalAndFollowsJobControl() throws Exception {
    Files.writeString(
        directory.resolve("job.sh"),
        """
        echo $$ >id
        until test -e read; do sleep 0.05; done
        read -r line </dev/tty; echo "got $line"
        read -r line; echo "got $line"
        exec sleep 600
        """);
    Shell.Script terminal =
        shell.startScript(
            """
            mkfifo keys; exec 3<>keys; echo opened
            exec env --default-signal script -qec 'bash --norc --noediting -i' /dev/null <&3
            """);
    terminal.awaitOutput("opened");
    typeText("wayline lease run terminal --ttl 1h -- sh job.sh\n");
    shell.runScript(WAIT_UNTIL + "wait_until 'test -s id'");

    stopAndContinueJob(terminal, 1);
    shell.runScript("touch read");
    typeText("first\n");
    terminal.awaitOutput("got first");
    stopAndContinueJob(terminal, 2);
    typeText("second\n");
    terminal.awaitOutput("got second");
    typeText("\u0003");
    shell.runScript("wayline lease run terminal --wait 1m -- true");
    typeText("exit $?\n");

    assertThat(terminal.awaitResult().status()).isEqualTo(130);
  }

  /** Without CAP_KILL, root cannot signal another user, like a user whose command runs sudo. */
  @Test
  void delegatedCgroupEndsACommandOfAnotherUser() throws Exception {
    Shell.Result creation =
        shell
            .startScript(
                """
                setpriv --bounding-set=-kill --inh-caps=-kill setpriv --reuid=61002 true
                root=$(findmnt -fn -t cgroup2 -o TARGET)
                mktemp -d "$root$(sed -n 's/^0:://p' /proc/self/cgroup)/wayline-test-XXXXXX"
                """)
            .awaitResult();
    assumeTrue(creation.status() == 0, creation.errors());
    Path cgroup = Path.of(creation.output().strip());
    try {
      assumeTrue(Files.exists(cgroup.resolve("cgroup.kill")));
      Files.setAttribute(cgroup, "user:delegate", "1".getBytes(UTF_8));
      shell.setVariable("CGROUP", cgroup);
      Shell.Script holder =
          shell.startScript(
              """
              echo $$ >$CGROUP/cgroup.procs
              exec setpriv --bounding-set=-kill --inh-caps=-kill wayline lease run cgroup --ttl 5s -- \\
                flock lock setpriv --reuid=61002 sh -c 'echo started; exec sleep 100'
              """);
      holder.awaitOutput("started");

      shell.sendSignal(holder, "STOP");
      try {
        shell.runScript("wayline lease run cgroup -- grep 'frozen 1' $CGROUP/*/cgroup.events");
      } finally {
        shell.sendSignal(holder, "CONT");
      }

      assertThat(holder.awaitResult().status()).isEqualTo(81);
      shell.runScript("flock --nonblock lock true; ! test -e $CGROUP/wayline-*");
    } finally {
      shell.runScript(
          WAIT_UNTIL
              + "echo 1 >%1$s/cgroup.kill || true; wait_until 'find %1$s -depth -type d -exec rmdir {} +'"
                  .formatted(cgroup));
    }
  }

  private void stopAndContinueJob(Shell.Script terminal, int stopCount) throws Exception {
    typeText("\u001a");
    shell.runScript(
        WAIT_UNTIL
            + "wait_until 'test $(grep -c Stopped %s) = %d'\n"
                .formatted(terminal.outputFile(), stopCount)
            + "wait_until 'grep -q stopped /proc/$(cat id)/status'");
    typeText("fg\n");
    shell.runScript(WAIT_UNTIL + "wait_until '! grep -q stopped /proc/$(cat id)/status'");
  }

  private void typeText(String text) throws IOException {
    Files.writeString(directory.resolve("keys"), text, StandardOpenOption.WRITE);
  }
}
