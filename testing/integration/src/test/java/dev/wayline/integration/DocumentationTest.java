package dev.wayline.integration;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.MoreFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Runs the shell examples of README.md and docs/. CONTRIBUTING.md has the convention. */
@Execution(ExecutionMode.CONCURRENT)
class DocumentationTest {
  private static final Pattern RUNNABLE_BLOCK =
      Pattern.compile(
          "^ *```(?:sh|bash|shell) *\\R(.*?)^ *```", Pattern.MULTILINE | Pattern.DOTALL);
  private static final Pattern DEV_ENDPOINT =
      Pattern.compile("(?:localhost|127\\.0\\.0\\.1):740([0-2])\\b");

  static Stream<Path> listPagesWithExamples() throws IOException {
    List<Path> pages = new ArrayList<>(List.of(Shell.REPOSITORY.resolve("README.md")));
    for (Path page : MoreFiles.listFiles(Shell.REPOSITORY.resolve("docs"))) {
      if (page.toString().endsWith(".md") && !readExamples(page).isEmpty()) {
        pages.add(page);
      }
    }
    return pages.stream();
  }

  @ParameterizedTest
  @MethodSource("listPagesWithExamples")
  void runsEveryExample(Path page, @TempDir Path directory) throws Exception {
    String examples = readExamples(page);
    assertThat(examples).isNotBlank();
    Path launcher =
        Files.createSymbolicLink(
            directory.resolve("wayline"), Shell.DISTRIBUTION.resolve("bin/wayline"));
    try (Shell shell = new Shell(directory, Shell.DISTRIBUTION)) {
      List<String> endpoints = DevCluster.start(shell, "./wayline").endpoints();
      shell.runScript(
          "set -x\n"
              + DEV_ENDPOINT
                  .matcher(examples)
                  .replaceAll(match -> endpoints.get(Integer.parseInt(match.group(1)))));
    } finally {
      // JUnit warns of a link that leaves its temporary directory.
      Files.delete(launcher);
    }
  }

  private static String readExamples(Path page) throws IOException {
    return RUNNABLE_BLOCK
        .matcher(Files.readString(page))
        .results()
        .map(match -> match.group(1))
        .collect(Collectors.joining());
  }
}
