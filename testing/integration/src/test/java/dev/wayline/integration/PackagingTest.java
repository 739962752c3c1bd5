package dev.wayline.integration;

import static org.assertj.core.api.Assertions.assertThat;

import dev.wayline.server.ServerCommand;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import picocli.CommandLine;

/** The distribution archive and the Maven artifacts, used outside the checkout. */
@Execution(ExecutionMode.CONCURRENT)
class PackagingTest {
  private static final String VERSION = System.getProperty("wayline.version");

  @TempDir Path directory;
  private Shell shell;

  @BeforeEach
  void extractArchive() throws Exception {
    shell = new Shell(directory, directory.resolve("with space/wayline-" + VERSION));
    shell.setVariable("VERSION", VERSION);
    shell.runScript(
        "mkdir 'with space'; tar -C 'with space' -xf \"$REPOSITORY/cli/target/wayline-$VERSION.tar.gz\"");
  }

  @AfterEach
  void closeShell() {
    shell.close();
  }

  @Test
  void stopsTheDevClusterOnSigintAndRestartsItWithItsData() throws Exception {
    Shell.Script dev = DevCluster.start(shell, "wayline").script();
    shell.runScript(
        """
        wayline lease run key -- sh -c 'echo saved >$WAYLINE_NEW_STATE_FILE'
        wayline queue enqueue queue body --key key
        """);
    List<ProcessHandle> children = dev.process().children().toList();

    shell.sendSignal(dev, "INT");
    dev.awaitResult();

    assertThat(children).hasSize(4).noneMatch(ProcessHandle::isAlive);
    DevCluster.start(shell, "wayline");
    // With AOTMode=on, the JVM fails unless the launcher has recorded a usable class cache.
    shell.setVariable("WAYLINE_JAVA_OPTS", "-XX:AOTMode=on");
    // The command's parent is its guard process, whose parent is the JVM.
    assertThat(
            shell.runScript(
                """
                wayline work queue --max-messages 1 -- sh -c '
                  read -r _ _ _ jvm_id _ </proc/$PPID/stat
                  cat $WAYLINE_STATE_FILE - /proc/$jvm_id/cmdline'
                """))
        .startsWith("saved\nbody")
        .contains("-XX:AOTCache=");
  }

  @Test
  void runsAJobCycleFromAJava17ProjectWithOnlyTheClientArtifact() throws Exception {
    DevCluster.start(shell, "wayline");
    shell.setVariable("LOCAL_REPOSITORY", System.getProperty("localRepository"));
    // The tail repository is only read, so Wayline's artifacts never enter the developer's own.
    String output =
        shell.runScript(
            """
            publish_file() {
              install -D "$REPOSITORY/$1" "repository/dev/wayline/$2/$VERSION/$2-$VERSION.$3"
            }
            cp -R "$REPOSITORY/testing/integration/src/test/resources/consumer/." .
            publish_file pom.xml wayline-parent pom
            for module in api client; do
              directory=${module/client/clients/java}
              publish_file $directory/pom.xml wayline-$module pom
              publish_file $directory/target/wayline-$module-$VERSION.jar wayline-$module jar
            done
            "$REPOSITORY/mvnw" --batch-mode --quiet -Djdk="$REPOSITORY/.tools/jdk-17/lib/jvm" \\
              -Dmaven.repo.local=local -Dmaven.repo.local.tail="$LOCAL_REPOSITORY" \\
              -Dwayline.version=$VERSION compile exec:exec
            """);
    assertThat(output).contains("Java 17: checkpoint rows=10, follow-up orders");
  }

  @ParameterizedTest
  @ValueSource(strings = {"deploy/Dockerfile", "deploy/kubernetes.yaml"})
  void deploymentFilesSetOnlyVariablesThatTheServerReads(String file) throws Exception {
    List<String> options =
        Pattern.compile("WAYLINE_(?!CACHE_DIR)(\\w+)")
            .matcher(Files.readString(Shell.REPOSITORY.resolve(file)))
            .results()
            .map(match -> "--" + match.group(1).toLowerCase(Locale.ROOT).replace('_', '-'))
            .toList();
    assertThat(options)
        .isNotEmpty()
        .isSubsetOf(new CommandLine(new ServerCommand()).getCommandSpec().optionsMap().keySet());
  }
}
