package dev.wayline.simulation;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.spi.ToolProvider;
import java.util.stream.Stream;

/** Compiles the patched sources of {@code plant-bugs}. A JVM for each patch would take minutes. */
public final class PatchCompiler {
  private PatchCompiler() {}

  /** Compiles the sources in each of {@code directories} into its subdirectory {@code classes}. */
  public static void main(String[] directories) throws IOException {
    ToolProvider compiler = ToolProvider.findFirst("javac").orElseThrow();
    int exitStatus = 0;
    for (String directory : directories) {
      try (Stream<Path> files = Files.walk(Path.of(directory))) {
        String[] arguments =
            Stream.concat(
                    Stream.of("-proc:none", "-d", directory + "/classes"),
                    files.map(Path::toString).filter(name -> name.endsWith(".java")))
                .toArray(String[]::new);
        if (compiler.run(System.out, System.out, arguments) != 0) {
          System.out.println(Path.of(directory).getFileName() + ".patch no longer compiles");
          exitStatus = 1;
        }
      }
    }
    System.exit(exitStatus);
  }
}
