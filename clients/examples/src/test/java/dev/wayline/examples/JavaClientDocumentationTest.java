package dev.wayline.examples;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.wayline.cluster.LocalCluster;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** Compiles the Java blocks of the client's manual as one Java 17 program, and runs it. */
@Execution(ExecutionMode.CONCURRENT)
final class JavaClientDocumentationTest {
  private static final String IMPORT = "(?m)^(import .*;)$";

  @TempDir Path directory;

  @Test
  void examplesPrintWhatTheirCommentsState() throws Exception {
    checkExamples(readExamples(), System.getProperty("java.class.path"));
  }

  /** The pinned jars come first, and hide the client's own versions. */
  @Test
  void onlyTheShadedClientWorksBesideOlderNettyAndProtobuf() throws Exception {
    String pinnedJars = Path.of("target/pinned").toAbsolutePath() + "/*:";
    Path shadedJar = Path.of("../java-shaded/target/wayline-client-shaded.jar").toAbsolutePath();
    String code = readExamples();

    checkExamples(
        code.replace("com.google", "dev.wayline.shaded.com.google"), pinnedJars + shadedJar);
    assertThatThrownBy(
            () -> checkExamples(code, pinnedJars + System.getProperty("java.class.path")))
        .hasMessageContaining("NoSuchMethodError");
  }

  private static String readExamples() throws Exception {
    String page = Files.readString(Path.of("../../docs/java-client.md"));
    return String.join("\n", findMatches("(?s)```java\\R(.*?)```", page));
  }

  private void checkExamples(String code, String classPath) throws Exception {
    String program =
        "%s class Manual { public static void main(String[] arguments) throws Exception { %s } }"
            .formatted(String.join("", findMatches(IMPORT, code)), code.replaceAll(IMPORT, ""));

    try (LocalCluster cluster = LocalCluster.newBuilder().setServerCount(1).start()) {
      List<String> output =
          runProgram(program.replaceAll("127.0.0.1:740\\d", cluster.getEndpoint(0)), classPath);

      assertThat(output).isNotEmpty().isEqualTo(findMatches("// prints (.*)", code));
    }
  }

  private List<String> runProgram(String program, String classPath) throws Exception {
    Files.writeString(directory.resolve("Manual.java"), program);
    Path output = directory.resolve("stdout");
    Path errors = directory.resolve("stderr");
    String java = Path.of(System.getProperty("java.home"), "bin", "java").toString();
    ProcessBuilder builder =
        new ProcessBuilder(java, "--source", "17", "Manual.java")
            .directory(directory.toFile())
            .redirectOutput(output.toFile())
            .redirectError(errors.toFile());
    builder.environment().put("CLASSPATH", classPath);
    Process process = builder.start();
    process.waitFor(3, TimeUnit.MINUTES);
    assertThat(process.destroyForcibly().waitFor()).as("%s", Files.readString(errors)).isZero();
    return Files.readAllLines(output);
  }

  private static List<String> findMatches(String regex, String text) {
    return Pattern.compile(regex).matcher(text).results().map(match -> match.group(1)).toList();
  }
}
