package dev.wayline.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.io.CharSource;
import com.google.common.io.MoreFiles;
import com.google.common.io.Resources;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.net.URL;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * The build of Wayline that a cluster's servers run.
 *
 * @param jvmFlags the flags of its {@code server.options}
 */
public record ServerDistribution(String classPath, List<String> jvmFlags) {
  private static final String OPTIONS_FILE = "server.options";

  /** Returns the build that this JVM runs. */
  static ServerDistribution loadCurrent() {
    List<String> flags =
        new ArrayList<>(
            readFlags(
                Resources.asCharSource(
                    Resources.getResource(LocalCluster.class, OPTIONS_FILE), UTF_8)));
    // The launcher names the ahead-of-time cache that it gives to `wayline server`.
    String cache = System.getProperty("wayline.serverCache");
    if (cache != null) {
      flags.add("-XX:AOTCache=" + cache);
    }
    return new ServerDistribution(System.getProperty("java.class.path"), flags);
  }

  /**
   * {@code directory} is an unpacked distribution, or a checkout whose {@code ./wayline} has run.
   */
  public static ServerDistribution loadDirectory(Path directory) {
    Path library =
        Stream.of("lib", ".tools/distribution/lib")
            .map(directory.toAbsolutePath()::resolve)
            .filter(path -> Files.exists(path.resolve(OPTIONS_FILE)))
            .findFirst()
            .orElseThrow(
                () ->
                    new IllegalArgumentException(
                        directory + " is neither a Wayline distribution nor a built checkout"));
    // This module comes last, and adds only what the other build lacks: SocketInstrumentation.
    URL module = SocketInstrumentation.class.getProtectionDomain().getCodeSource().getLocation();
    return new ServerDistribution(
        library.resolve("*") + File.pathSeparator + Path.of(URI.create(module.toString())),
        readFlags(MoreFiles.asCharSource(library.resolve(OPTIONS_FILE), UTF_8)));
  }

  private static List<String> readFlags(CharSource source) {
    try {
      return source.readLines().stream().filter(line -> line.startsWith("-")).toList();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
