package dev.wayline.cli;

import java.io.BufferedOutputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassFileVersion;
import java.lang.classfile.ClassModel;
import java.lang.classfile.ClassTransform;
import java.lang.classfile.CodeTransform;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.zip.Deflater;
import java.util.zip.ZipEntry;
import java.util.zip.ZipFile;
import java.util.zip.ZipOutputStream;

/**
 * Writes the one jar from which the launcher runs the client commands. Opening a hundred jars is
 * slow, and the class cache leaves out picocli's Java 5 class files. See
 * journal/decisions/cli-startup.md.
 */
final class MergedJar {
  private static final ClassFileVersion CACHEABLE_VERSION =
      ClassFileVersion.of(ClassFile.JAVA_8_VERSION, 0);

  private MergedJar() {}

  /** The arguments are the output file and the input jars. */
  public static void main(String[] arguments) throws IOException {
    Map<String, ByteArrayOutputStream> contents = new LinkedHashMap<>();
    for (String path : List.of(arguments).subList(1, arguments.length)) {
      try (ZipFile jar = new ZipFile(path)) {
        for (ZipEntry entry : Collections.list(jar.entries())) {
          addEntry(contents, entry.getName(), jar.getInputStream(entry).readAllBytes());
        }
      }
    }
    try (ZipOutputStream output =
        new ZipOutputStream(
            new BufferedOutputStream(Files.newOutputStream(Path.of(arguments[0]))))) {
      output.setLevel(Deflater.BEST_SPEED);
      for (Map.Entry<String, ByteArrayOutputStream> entry : contents.entrySet()) {
        output.putNextEntry(new ZipEntry(entry.getKey()));
        entry.getValue().writeTo(output);
      }
    }
  }

  private static void addEntry(
      Map<String, ByteArrayOutputStream> contents, String name, byte[] bytes) {
    // A signature covers its own jar's manifest, so it would be invalid here.
    if (name.endsWith("/") || name.matches("META-INF/[^/]*\\.(MF|SF|RSA|DSA|EC)")) {
      return;
    }
    ByteArrayOutputStream content =
        contents.computeIfAbsent(name, _ -> new ByteArrayOutputStream());
    if (name.startsWith("META-INF/services/")) {
      content.writeBytes(bytes);
      content.write('\n');
    } else if (content.size() == 0) {
      content.writeBytes(name.startsWith("picocli/") ? upgradeClass(bytes) : bytes);
    }
  }

  /** Rebuilding the methods adds the stack maps that the newer version requires. */
  private static byte[] upgradeClass(byte[] bytes) {
    ClassModel model = ClassFile.of().parse(bytes);
    return ClassFile.of()
        .transformClass(
            model,
            ClassTransform.transformingMethodBodies(CodeTransform.ACCEPT_ALL)
                .andThen(ClassTransform.endHandler(builder -> builder.with(CACHEABLE_VERSION))));
  }
}
