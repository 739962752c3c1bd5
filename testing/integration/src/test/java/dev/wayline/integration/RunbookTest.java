package dev.wayline.integration;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import dev.wayline.cluster.ClusterOptions;
import dev.wayline.cluster.LocalCluster;
import dev.wayline.cluster.Ports;
import dev.wayline.core.port.Layout;
import dev.wayline.integration.support.Waits;
import dev.wayline.simulator.model.Faults;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.DisplayName;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInfo;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/**
 * Causes each symptom of docs/runbook.md, and runs its commands as they are written. A test's
 * display name is the symptom's heading. The commands' arguments come from earlier commands'
 * output.
 */
@Execution(ExecutionMode.CONCURRENT)
class RunbookTest {
  private static final Pattern BLOCK = Pattern.compile("(?s)```sh no-run\n(.*?)```");

  @TempDir private Path directory;
  @AutoClose private LocalCluster cluster;
  @AutoClose private Shell shell;
  private Queue<String> blocks;

  @BeforeAll
  static void verifyThatEachSymptomHasATest() throws IOException {
    assertThat(RunbookTest.class.getDeclaredMethods())
        .filteredOn(method -> method.isAnnotationPresent(Test.class))
        .extracting(method -> method.getAnnotation(DisplayName.class).value())
        .containsExactlyInAnyOrderElementsOf(readSections().keySet());
  }

  @BeforeEach
  void readBlocks(TestInfo test) throws IOException {
    String section = readSections().get(test.getDisplayName());
    blocks =
        new ArrayDeque<>(BLOCK.matcher(section).results().map(match -> match.group(1)).toList());
    shell = new Shell(directory, Shell.DISTRIBUTION);
    Map.of("QUEUE", "imports", "KEY", "users/7", "PREFIX", "users/").forEach(shell::setVariable);
  }

  @AfterEach
  void verifyThatEachBlockRan() {
    assertThat(blocks).isEmpty();
  }

  @Test
  @DisplayName("A server has died")
  void newServerHasTheDataOfADeadOne() throws Exception {
    startCluster(newOptions());
    shell.runScript("wayline queue enqueue imports saved");
    cluster.killServers();

    shell.assertFailure(blocks.remove(), 85, "UNAVAILABLE");
    shell.setEndpoints(List.of(startServer(blocks.remove())));
    assertThat(shell.runScript("wayline queue dequeue imports --wait 1m")).contains("saved");
  }

  @Test
  @DisplayName("A server refuses to start")
  void formatShowsTheLayoutThatAServerNeeds() throws Exception {
    startCluster(newOptions().setLayout(Layout.PACKED));
    shell.setVariable("WAYLINE_LISTEN", "127.0.0.1:" + Ports.reservePort());
    shell.assertFailure("wayline server --layout objects", 1, "layout");

    shell.setVariable("WAYLINE_LAYOUT", findGroup("layout: \"(\\w+)\"", runNextBlock()));
    startServer("wayline server");
  }

  @Test
  @DisplayName("Calls fail with `UNAVAILABLE` or `OUTCOME_UNKNOWN`")
  void metricsAndDoctorShowAFailingStore() throws Exception {
    startCluster(newOptions());
    cluster.getStore().setFaults(Faults.NONE.withThrottle(1));
    shell.assertFailure("wayline lease get users/7 --timeout 2s", 85, "wayline: ");

    assertThat(runNextBlock()).contains("status=\"503\"");
    String doctor = blocks.remove();
    assertThat(shell.startScript(doctor).awaitResult().output()).contains("unreachable", "503");
    cluster.getStore().setFaults(Faults.NONE);
    shell.runScript(doctor + "wayline lease acquire users/7 --timeout 2m");
    assertThat(shell.runScript("curl -sS $SERVER/metrics"))
        .contains("wayline_store_request_duration_seconds_count{method=\"PUT\"}");
  }

  @Test
  @DisplayName("Calls fail with `OVERLOADED`")
  void anotherServerEndsAnOverload() throws Exception {
    startCluster(newOptions().addServerFlags("--max-connections=1", "--threads=1"));
    shell.startScript(
        "while curl -sS $SERVER/v1/queues/idle/dequeue -d '{\"wait_ms\": 60000}'; do sleep 1; done");
    awaitOutput("curl -sS \"$SERVER/v1/leases?key=a\"", "OVERLOADED.*connections");

    assertThat(runNextBlock())
        .contains("loop_lag", "memory_refusals", "store_throttled")
        .containsPattern("wayline_connections [2-9]");
    shell.setEndpoints(List.of(startServer(blocks.remove())));
    shell.runScript("wayline lease acquire a");
  }

  @Test
  @DisplayName("Write conflicts keep rising")
  void statusOmitsAServerWithAnotherPeerSecret() throws Exception {
    shell.runScript("echo right-0123456789abcdef >right; echo wrong-0123456789abcdef >wrong");
    startCluster(newOptions().addServerFlags("--peer-secret-file=" + directory.resolve("right")));
    String address =
        startServer("echo $$ >pid; exec wayline server --peer-secret-file wrong 2>log");
    awaitOutput(
        "curl -sS {$SERVER,$WAYLINE_LISTEN}/v1/leases?key=a $SERVER/metrics",
        "wayline_cas_conflicts_total [1-9]");

    awaitOutput(blocks.remove(), address);
    String status = blocks.remove();
    assertThat(shell.runScript(status)).doesNotContain(address);
    awaitOutput("cat log", "Peer connection failed.*peer-secret-file");
    shell.runScript("kill -KILL $(<pid)");
    awaitOutput(status, startServer("wayline server --peer-secret-file right") + " +owning");
  }

  @Test
  @Tag("slow")
  @DisplayName("One server is slow")
  void statusShowsTheSlowServerAndItsReturn() throws Exception {
    startCluster(newOptions().setServerCount(3).instrumentSockets());
    String status = blocks.remove();
    String share = cluster.getEndpoint(2) + "\",\"share_eighths\":";
    awaitOutput(status, share + 8);

    cluster.setSendDelay(2, Duration.ofMillis(200));
    awaitOutput(status, share + "0.*peer_round_trips_ms.*:\"[2-9]\\d\\d\"");
    cluster.setSendDelay(2, Duration.ZERO);
    awaitOutput(status, share + "[1-8]");
  }

  @Test
  @DisplayName("A key stays held")
  void revocationFreesAKeyThatIsStillRenewed() throws Exception {
    startCluster(newOptions());
    Shell.Script holder =
        shell.startScript(
            "wayline lease run users/7 --owner stuck --ttl 5s -- sh -c 'echo started; sleep 600'");
    holder.awaitOutput("started");

    shell.setVariable("TOKEN", findGroup("users/7 .*stuck +(\\d+)", runNextBlock()));
    runNextBlock();
    assertThat(holder.awaitResult().status()).isEqualTo(81);
    shell.runScript("wayline lease acquire users/7 --wait 1m");
  }

  @Test
  @DisplayName("Workers get `FENCED`")
  void longerTtlOutlastsAPause() throws Exception {
    startCluster(newOptions());
    shell.setVariable(
        "TOKEN", shell.runScript("wayline lease acquire users/7 --ttl 2s --json | jq -j .token"));
    shell.runScript("wayline lease acquire users/7 --owner successor --ttl 10m --wait 1m");
    shell.assertFailure("wayline state put users/7 late --token $TOKEN", 81, "FENCED");

    shell.runScript(
        "wayline lease release users/7 --token "
            + findGroup("owner: successor\ntoken: (\\d+)", runNextBlock()));
    // The job's parent is its guard process, whose parent is the JVM that renews the lease.
    writeJob(
        """
        read -r _ _ _ jvm_id _ </proc/$PPID/stat
        kill -STOP $jvm_id && sleep 3 && kill -CONT $jvm_id && echo saved >$WAYLINE_NEW_STATE_FILE
        """);
    runNextBlock();
    assertThat(shell.runScript("wayline state get users/7")).isEqualTo("saved");
  }

  @Test
  @DisplayName("A queue grows")
  void listingsExplainABacklogAndWorkersDrainIt() throws Exception {
    startCluster(newOptions());
    shell.runScript(
        """
        wayline lease acquire held --ttl 1h
        jq -nc '{body_text: "", key: ("held", "hung", "failing", "a", "b")}' | wayline queue enqueue-batch imports
        wayline queue dequeue imports --visibility 1h --wait 1m
        wayline queue dequeue imports --wait 1m --json | jq -r '.messages[].receipt' |
          xargs wayline queue nack imports --delay 1h --error 'database is down'
        """);

    assertThat(runNextBlock())
        .contains("ready_count: 3", "blocked_count: 1", "consumer_count: 0")
        .containsPattern("(?s)0-\\d+ +held .*MESSAGE_ID.*0-\\d+ .*MESSAGE_ID.*database is down");
    writeJob("true");
    runNextBlock();
    assertThat(shell.runScript("wayline queue get imports")).contains("ready_count: 1");
  }

  @Test
  @DisplayName("There are dead letters")
  void deadLettersAreExplainedDeletedAndRedriven() throws Exception {
    startCluster(newOptions());
    shell.runScript(
        "wayline queue configure imports --max-attempts 1; jq -nc '{body_text: (\"7\", \"8\", \"9\")}' | wayline queue enqueue-batch imports");
    shell.assertFailure("wayline work imports --max-messages 3 -- sh -c 'exit $(cat)'", 9, "9");
    String listBodies =
        "wayline queue messages imports --json | jq -c '[.messages[].body | @base64d] | sort'";

    String deadLetters = runNextBlock();
    shell.setVariable("BAD_ID", findGroup("(0-\\d+) .*status 7", deadLetters));
    shell.setVariable("MESSAGE_ID", findGroup("(0-\\d+) .*status 8", deadLetters));
    runNextBlock();
    assertThat(shell.runScript(listBodies)).isEqualTo("[\"8\"]");
    runNextBlock();
    assertThat(shell.runScript(listBodies)).isEqualTo("[\"8\",\"9\"]");
  }

  @Test
  @DisplayName("A job wrote a bad checkpoint")
  void earlierVersionIsRestored() throws Exception {
    startCluster(newOptions());
    shell.runScript(
        """
        wayline key-policy put users/ --history-count 1
        for value in good x; do wayline lease run users/7 -- sh -c "printf $value >\\$WAYLINE_NEW_STATE_FILE"; done
        """);

    shell.setVariable("VERSION", findGroup("(?m)^(\\d+) +4 ", runNextBlock()));
    runNextBlock();
    assertThat(shell.runScript("wayline state get users/7")).isEqualTo("good");
  }

  @Test
  @DisplayName("A call fails with `DATA_CORRUPTED`")
  void damagedCheckpointIsReplacedAndDamagedMessageIsDeleted() throws Exception {
    startCluster(newOptions().setLayout(Layout.OBJECTS));
    shell.runScript(
        """
        wayline lease run users/7 -- sh -c 'head -c 100000 /dev/zero >$WAYLINE_NEW_STATE_FILE'
        head -c 100000 /dev/zero | wayline queue enqueue imports
        echo rebuilt >checkpoint
        """);
    cluster.killServers();
    cluster.getStore().listObjects("").stream()
        .filter(object -> object.size() > 100_000)
        .forEach(object -> cluster.getStore().corruptObject(object.name(), 50_000));
    cluster.startServers();
    String error = shell.startScript("wayline state get users/7").awaitResult().errors();

    shell.setVariable("OBJECT", findGroup("DATA_CORRUPTED.* object (\\S+)", error));
    assertThat(shell.startScript(blocks.remove()).awaitResult().errors()).contains("checksum");
    runNextBlock();
    assertThat(shell.runScript("wayline state get users/7")).isEqualTo("rebuilt");
    String id =
        findGroup("(0-\\d+) .*DATA_CORRUPTED", shell.runScript("wayline queue messages imports"));
    assertThat(shell.runScript("wayline queue delete-messages imports " + id))
        .contains("message_count: 1");
  }

  private static Map<String, String> readSections() throws IOException {
    String page = Files.readString(Shell.REPOSITORY.resolve("docs/runbook.md"));
    return Maps.uniqueIndex(
        Iterables.skip(Splitter.on("\n## ").split(page), 1),
        section -> section.lines().findFirst().orElseThrow());
  }

  private static ClusterOptions newOptions() {
    return LocalCluster.newBuilder().setServerCount(1);
  }

  private static String findGroup(String regex, String text) {
    assertThat(text).containsPattern(regex);
    return Pattern.compile(regex).matcher(text).results().findFirst().orElseThrow().group(1);
  }

  private void startCluster(ClusterOptions options) {
    cluster = options.start();
    shell.setEndpoints(cluster.getEndpoints());
    shell.setStore(cluster);
    shell.setVariable("SERVER", "http://" + cluster.getEndpoint(0));
  }

  /** Returns the address of the server that {@code script} starts, once it is ready. */
  private String startServer(String script) throws IOException {
    String address = "127.0.0.1:" + Ports.reservePort();
    shell.setVariable("WAYLINE_LISTEN", address);
    shell.startScript(script);
    awaitOutput("curl -s $WAYLINE_LISTEN/readyz || true", "^ready");
    return address;
  }

  private String runNextBlock() throws IOException, InterruptedException {
    return shell.runScript(blocks.remove());
  }

  private void awaitOutput(String script, String regex) {
    Waits.pollUntil(() -> shell.runScript(script), Pattern.compile(regex).asPredicate());
  }

  private void writeJob(String commands) throws IOException, InterruptedException {
    Files.writeString(directory.resolve("job"), "#!/bin/sh\n" + commands);
    shell.runScript("chmod +x job");
  }
}
