package dev.wayline.integration;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** {@code wayline lease run} and {@code wayline work}. */
class CliJobsTest extends CliFixture {
  /** A background process of the command holds a file lock until it is killed. */
  private static final String HOLD_LOCK =
      " -- sh -c 'flock lock sh -c \"echo locked; sleep 600\" & wait'";

  @Test
  void passesTheTokenAndStateAndCommitsOnlyOnSuccess() throws Exception {
    shell.runScript("echo first | wayline lease run state -- sh -c 'cat >$WAYLINE_NEW_STATE_FILE'");
    shell.assertFailure(
        "wayline lease run state -- sh -c 'cat $WAYLINE_STATE_FILE >&2; echo second >$WAYLINE_NEW_STATE_FILE; exit 7'",
        7,
        "first");
    assertThat(
            shell.runScript(
                """
                wayline lease run state --wait 0 -- sh -c 'cat $WAYLINE_STATE_FILE
                  wayline state put $WAYLINE_KEY third --token $WAYLINE_FENCING_TOKEN \\
                    --expected-version $WAYLINE_STATE_VERSION >/dev/null'
                wayline state get state
                """))
        .isEqualTo("first\nthird");
    shell.assertFailure("wayline lease run state -- missing-program", 127, "missing-program");
  }

  @ParameterizedTest
  @CsvSource({"lease run,KILL", "lease run,STOP", "lease run,TERM", "work,KILL", "work,STOP"})
  void killsTheProcessGroupBeforeTheNextHolderRuns(String command, String signal) throws Exception {
    shell.setVariable("NAME", command.replace(' ', '-') + signal);
    shell.runScript("wayline queue enqueue $NAME body --key $NAME");
    // With a resume timeout, the watchdog of a frozen CLI stops the command, which keeps its lock.
    String resumeTimeout = signal.equals("STOP") ? " --resume-timeout 0" : "";
    Shell.Script holder =
        shell.startScript(
            "exec wayline " + command + " $NAME --ttl 5s" + resumeTimeout + HOLD_LOCK);
    holder.awaitOutput("locked");
    shell.assertFailure("flock --nonblock --verbose lock true", 1, "failed to get lock");
    Shell.Script successor =
        shell.startScript("wayline lease run $NAME -- flock --nonblock lock true");

    shell.sendSignal(holder, signal);

    assertThat(successor.awaitResult()).isEqualTo(new Shell.Result(0, "", ""));
    // The watchdog deletes the job's directory once the CLI has ended.
    holder.process().destroyForcibly().waitFor();
  }

  @ParameterizedTest
  @CsvSource({"lease run,CONT", "work,CONT", "work,KILL"})
  void stoppedCommandNeverRunsBesideOrAfterTheNextHolder(String command, String finalSignal)
      throws Exception {
    shell.setVariable("NAME", command.replace(' ', '-') + "-suspended-" + finalSignal);
    shell.setVariable("COMMAND", command);
    Shell.Script holder =
        shell.startScript(
            """
            wayline queue enqueue $NAME body --key $NAME
            exec wayline $COMMAND $NAME --ttl 5s -- flock lock timeout 200 sh -c '
              trap "" HUP; sleep 1; echo locked; while echo >>log; do sleep 0.01; done'
            """);
    holder.awaitOutput("locked");

    shell.sendSignal(holder, "STOP");

    String size = shell.runScript("wayline lease run $NAME -- sh -c 'wc -c <log; sleep 1'");
    shell.assertFailure("flock --nonblock --verbose lock true", 1, "failed to get lock");
    shell.sendSignal(holder, finalSignal);
    assertThat(shell.runScript("flock --timeout 60 lock wc -c <log")).isEqualTo(size);
  }

  @ParameterizedTest
  @CsvSource({
    "lease run,,WAYLINE_NEW_STATE_FILE",
    "work,--max-messages 1,WAYLINE_NEW_STATE_FILE",
    "work,--max-messages 1,WAYLINE_FOLLOW_UPS_FILE"
  })
  void danglingOutputLinkFailsTheJob(String command, String flags, String variable)
      throws Exception {
    shell.setVariable("NAME", command.replace(' ', '-') + variable);
    shell.runScript("wayline queue enqueue $NAME body --key $NAME");

    shell.assertFailure(
        "wayline %s $NAME %s -- sh -c 'ln -s missing $%s'"
            .formatted(command, Objects.toString(flags, ""), variable),
        1,
        "such file or directory");
  }

  @Test
  void filesOfARunningJobDoNotAge() throws Exception {
    shell.runScript(
        """
        wayline lease run aging -- timeout 30 sh -c 'cd $(dirname $WAYLINE_STATE_FILE)
          ln -s state link; touch -h -a -d "3 days ago" *; sleep 0.1
          start=@$(date +%s.%N)
          while find . -type f,l ! -newerat $start | grep -q .; do sleep 0.1; done'
        """);
  }

  /** A new change time fails tar, and a cleaner must not delete an output before the permit. */
  @Test
  void recentFilesKeepTheirChangeTimes() throws Exception {
    shell.runScript(
        """
        wayline lease run recent -- sh -c 'cd $(dirname $WAYLINE_STATE_FILE)
          before=$(stat -c %z *); sleep 2; test "$before" = "$(stat -c %z *)"'
        """);
  }

  /** Without CAP_KILL, root cannot signal another user, like a user whose command runs sudo. */
  @Test
  void leaseIsKeptWhileAProcessCannotBeKilled() throws Exception {
    Shell.Script holder = startUnkillableCommand("other-user");

    shell.sendSignal(holder, "TERM");

    try {
      shell.assertFailure("wayline lease run other-user --wait 7s -- true", 80, "LEASE_HELD");
    } finally {
      shell.runScript("echo >input");
    }
    assertThat(holder.awaitResult().errors()).contains("no permission to kill");
    shell.runScript("wayline lease run other-user --wait 0 -- true");
  }

  /**
   * A known issue, expected to fail: the kernel refuses the signals of the CLI and its watchdog.
   */
  @Test
  void commandOfAnotherUserEndsBeforeARevokedKeyIsFree() throws Exception {
    Shell.Script holder = startUnkillableCommand("revoked-user");
    ProcessHandle command =
        ProcessHandle.of(Long.parseLong(shell.runScript("cat id"))).orElseThrow();
    try {
      shell.runScript(
          """
          wayline lease revoke revoked-user --token $(wayline lease get revoked-user --json | jq -r .token)
          wayline lease run revoked-user -- true
          """);

      assertThatThrownBy(() -> assertThat(command.isAlive()).isFalse())
          .isInstanceOf(AssertionError.class);
    } finally {
      shell.runScript("echo 1<>input");
    }
    assertThat(holder.awaitResult().errors()).contains("they run without a lease");
  }

  /** The command changes its user, and runs until the FIFO {@code input} has a line. */
  private Shell.Script startUnkillableCommand(String key) throws Exception {
    String changeUser = "setpriv --reuid=61002 ";
    String dropCapability = "setpriv --bounding-set=-kill --inh-caps=-kill ";
    assumeTrue(shell.startScript(dropCapability + changeUser + "true").awaitResult().status() == 0);
    Shell.Script holder =
        shell.startScript(
            """
            mkfifo input; exec 3<>input
            exec %s wayline lease run %s --ttl 5s --grace-period 0 -- \\
              sh -c 'echo $$ >id; exec %s sh -c "echo started; read line"' <&3
            """
                .formatted(dropCapability, key, changeUser));
    holder.awaitOutput("started");
    return holder;
  }

  @Test
  void nestedCommandIsStoppedBeforeTheNextHolderOfTheOuterKeyRuns() throws Exception {
    Shell.Script holder =
        shell.startScript(
            """
            exec wayline lease run nested/outer --ttl 5s -- wayline lease run nested/inner --ttl 1h -- \\
              sh -c 'echo $$ >id; echo started; exec sleep 600'
            """);
    holder.awaitOutput("started");

    shell.sendSignal(holder, "STOP");

    try {
      assertThat(shell.runScript("wayline lease run nested/outer -- cat /proc/$(cat id)/status"))
          .contains("T (stopped)");
    } finally {
      holder.process().destroyForcibly().waitFor();
    }
  }

  @Test
  void filesOfACommandAreUnderTmpdir() throws Exception {
    shell.runScript(
        """
        mkdir 'a volume'
        TMPDIR="$PWD/a volume" wayline lease run tmpdir -- printenv WAYLINE_STATE_FILE | grep -F "$PWD/a volume/"
        """);
  }

  @Test
  void commandThatEmptiesTmpdirIsCommitted() throws Exception {
    shell.runScript(
        """
        mkdir scratch
        TMPDIR="$PWD/scratch" wayline lease run emptied-tmpdir -- sh -c \\
          'echo 1 >"$WAYLINE_NEW_STATE_FILE"; rm -rf "${TMPDIR:?}"/*'
        test "$(wayline state get emptied-tmpdir)" = 1
        """);
  }

  @Test
  void messageWithoutAKeyDoesNotInheritTheOuterKey() throws Exception {
    shell.runScript(
        """
        wayline queue enqueue keyless-inner body
        wayline lease run keyless-outer -- wayline work keyless-inner --max-messages 1 -- \\
          sh -c 'test -z "$WAYLINE_KEY$WAYLINE_FENCING_TOKEN$WAYLINE_STATE_FILE"'
        """);
  }

  @Test
  void nestedCommandRunsPastTheTtlOfTheOuterLease() throws Exception {
    shell.runScript(
        "wayline lease run renewed/outer --ttl 5s -- wayline lease run renewed/inner -- sleep 7");
  }

  @Test
  void renewsPastTheTtlAndKillsTheCommandOnRevocation() throws Exception {
    Shell.Script holder = shell.startScript("exec wayline lease run revoked --ttl 5s" + HOLD_LOCK);
    holder.awaitOutput("locked");
    shell.assertFailure("wayline lease run revoked --wait 6s -- true", 80, "LEASE_HELD");

    shell.runScript(
        "wayline lease revoke revoked --token $(wayline lease get revoked --json | jq -r .token)");

    assertThat(holder.awaitResult().status()).isEqualTo(81);
    shell.runScript("flock --timeout 60 lock true");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "export SHELLOPTS BASHOPTS",
        "set -o pipefail; export SHELLOPTS",
        "set -o noglob -o noclobber; export SHELLOPTS",
        "shopt -s failglob; export BASHOPTS",
        "shopt -s failglob; export BASHOPTS WAYLINE_JAVA_OPTS='-Dpattern=*'",
        "set -o keyword; export SHELLOPTS",
        "true"
      })
  void commandGetsTheShellOptionsOfTheCaller(String setup) throws Exception {
    shell.runScript(
        """
        set +euo pipefail; shopt -s extglob; %s
        diff <(bash -c 'set +o; shopt') <(wayline lease run options -- bash -c 'set +o; shopt')
        """
            .formatted(setup));
  }

  @Test
  void commandGetsTheVariablesOfTheCaller() throws Exception {
    shell.runScript(
        """
        names=(root distribution caller_options option launcher library_directory java_home java
          class_path cache_prefix throughput_flags large_heap_flags)
        for name in "${names[@]}"; do export "$name=$name"; done
        diff <(printenv "${names[@]}") <(wayline lease run variables -- printenv "${names[@]}")
        """);
  }

  @Test
  void killsBackgroundProcessesWhenTheCommandExits() throws Exception {
    shell.runScript(
        """
        wayline lease run background -- sh -c 'exec 3>lock; flock 3; sleep 600 &'
        flock --timeout 60 lock true
        """);
  }

  @Test
  void completesTasksWithLargeCheckpointsAndFollowUps() throws Exception {
    assertThat(
            shell.runScript(
                """
                jq -nc '{key: "counter", body_text: ("a", "b", "c")}' | wayline queue enqueue-batch count >ids
                wayline work count --concurrency 3 --max-messages 3 -- sh -ec '
                  head -c 3000000 /dev/zero | cat $WAYLINE_STATE_FILE - >$WAYLINE_NEW_STATE_FILE
                  jq -Rc "{queue: \\"counted\\", body_text: .}" >$WAYLINE_FOLLOW_UPS_FILE'
                wayline state get counter | wc -c
                wayline work counted --max-messages 3 -- awk 1 | sort
                wayline work count --wait 0 -- false
                """))
        .isEqualTo("9000000\na\nb\nc");
  }

  @Test
  void returnsAFailedTaskToTheQueueWithoutItsCheckpoint() throws Exception {
    shell.runScript("wayline queue enqueue failing body --key failing");
    String work =
        "wayline work failing --max-messages 1 --retry-delay 0 -- sh -c 'echo new >$WAYLINE_NEW_STATE_FILE; ";
    shell.assertFailure(work + "exit 9'", 9, "attempt 1");
    shell.assertFailure(work + "echo invalid >$WAYLINE_FOLLOW_UPS_FILE'", 2, "line 1");
    shell.assertFailure("wayline state get failing", 83, "NOT_FOUND");
    assertThat(shell.runScript(work + "echo $WAYLINE_ATTEMPT'; wayline state get failing"))
        .isEqualTo("3\nnew");
  }

  @Test
  void commandThatCannotStartOrIsInterruptedUsesNoAttempt() throws Exception {
    shell.runScript(
        """
        wayline queue configure refunded --max-attempts 1
        wayline queue enqueue refunded body --key refunded/key
        """);
    shell.assertFailure(
        "wayline work refunded --wait 1m -- ./no-such-script",
        127,
        "with key \"refunded/key\" failed: ./no-such-script could not be started");
    shell.assertFailure(
        "exec wayline work refunded -- sh -c 'kill -s INT $PPID; sleep 600'", 130, "");

    assertThat(shell.runScript("wayline work refunded --max-messages 1 --wait 1m -- cat"))
        .isEqualTo("body");
  }

  @Test
  void hungCommandFailsItsAttemptAtTheTaskTimeout() throws Exception {
    shell.assertFailure(
        """
        wayline queue configure hung --max-attempts 1
        wayline queue enqueue hung body
        wayline work hung --max-messages 1 --task-timeout 1s -- sleep 600
        """,
        124,
        "exceeded --task-timeout");

    assertThat(shell.runScript("wayline queue get hung --json | jq -r .dead_count")).isEqualTo("1");
  }

  @Test
  void doesNotCompleteATaskWhoseCommandWasInterrupted() throws Exception {
    Shell.Script worker =
        shell.startScript(
            """
            wayline queue enqueue stopped body --key stopped
            exec wayline work stopped --ttl 1h -- \\
              sh -c 'trap "echo terminated; exit 0" TERM; sleep 600 & echo started; wait'
            """);
    worker.awaitOutput("started");

    shell.sendSignal(worker, "INT");

    assertThat(worker.awaitResult().status()).isEqualTo(130);
    worker.awaitOutput("terminated");
    assertThat(shell.runScript("wayline queue dequeue stopped --wait 1m")).contains("attempt: 2");
  }

  @ParameterizedTest
  @ValueSource(strings = {"lease run", "work"})
  void killsEveryGroupWhenTheWatchdogIsKilledToo(String command) throws Exception {
    shell.setVariable("NAME", command.replace(' ', '-') + "-unwatched");
    shell.runScript("wayline queue enqueue $NAME body --key $NAME");
    // timeout inherits the file lock, and moves to a process group of its own.
    Shell.Script holder =
        shell.startScript(
            "exec wayline "
                + command
                + " $NAME --ttl 5s -- flock lock timeout 100 sh -c 'sleep 3; echo locked; sleep 100'");
    holder.awaitOutput("locked");
    long watchdogId =
        Long.parseLong(
            shell.runScript(
                """
                for id in $(cat /proc/%d/task/*/children); do
                  if grep -qazx watchdog /proc/$id/cmdline; then echo $id; fi
                done
                """
                    .formatted(holder.process().pid())));

    shell.runScript(
        "kill -s STOP %1$d; kill -s KILL %2$d %1$d".formatted(watchdogId, holder.process().pid()));

    shell.runScript("wayline lease run $NAME -- flock --nonblock lock true");
  }

  @Test
  void drainsOnSigtermWithoutTakingAnotherMessage() throws Exception {
    Shell.Script worker =
        shell.startScript(
            """
            jq -nc '{key: "drained", body_text: ("a", "b")}' | wayline queue enqueue-batch drained
            exec wayline work drained --concurrency 2 --grace-period 1h -- \\
              sh -c 'kill $PPID; sleep 3; echo done >$WAYLINE_NEW_STATE_FILE'
            """);

    assertThat(worker.awaitResult().status()).isZero();
    assertThat(shell.runScript("wayline state get drained")).isEqualTo("done");
    assertThat(shell.runScript("wayline queue dequeue drained --wait 1m")).contains("attempt: 1");
  }

  @ParameterizedTest
  @CsvSource({
    "service,kill $PPID $$",
    "handling-service,trap \"exit 1\" TERM; kill $PPID; sleep 3; kill $$"
  })
  void refundsACommandThatEndsByTheSigtermOfItsWorker(String queue, String script)
      throws Exception {
    shell.setVariable("NAME", queue);
    shell.setVariable("SCRIPT", script);
    shell.runScript(
        """
        wayline queue configure $NAME --max-attempts 1
        wayline queue enqueue $NAME body
        exec wayline work $NAME -- sh -c "$SCRIPT"
        """);

    assertThat(shell.runScript("wayline queue get $NAME --json | jq -r .dead_count"))
        .isEqualTo("0");
  }

  @Test
  void doesNotCompleteATaskThatOutlastsTheDrain() throws Exception {
    shell.assertFailure(
        """
        wayline queue enqueue undrained body --key undrained
        exec wayline work undrained --ttl 1h --grace-period 2s -- \\
          sh -c 'trap "echo terminated >&2; exit 0" TERM; kill $PPID; sleep 600 & wait'
        """,
        143,
        "terminated");

    assertThat(shell.runScript("wayline queue dequeue undrained --wait 1m")).contains("attempt: 2");
  }
}
