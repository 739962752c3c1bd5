package dev.wayline.integration.faults;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;

/** Starts JVMs on the test's class path. */
final class JavaProcesses {
  private JavaProcesses() {}

  /** Starts {@code mainClass}, with pipes as its standard input and output. */
  static Process startMain(Class<?> mainClass, List<String> arguments) throws IOException {
    ProcessBuilder builder =
        new ProcessBuilder(
            Path.of(System.getProperty("java.home"), "bin", "java").toString(),
            "--enable-native-access=ALL-UNNAMED",
            "--sun-misc-unsafe-memory-access=allow",
            "-XX:TieredStopAtLevel=1",
            mainClass.getName());
    builder.command().addAll(arguments);
    builder.environment().put("CLASSPATH", System.getProperty("java.class.path"));
    return builder.redirectError(ProcessBuilder.Redirect.INHERIT).start();
  }
}
