package dev.wayline.api;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** A credential that is loaded again when one of its files has changed. Thread-safe. */
public final class ReloadingValue<T> implements Supplier<T> {
  private static final long CHECK_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final List<Path> files;
  private final Loader<T> loader;
  private final Consumer<Exception> onFailure;
  private List<String> fileVersions;
  private List<String> failedVersions = List.of();
  private volatile T value;
  private volatile long checkNanos = System.nanoTime();

  /** Reads the files. */
  @FunctionalInterface
  public interface Loader<T> {
    /** Throws {@link IllegalArgumentException} if their content is invalid. */
    T loadValue() throws IOException;
  }

  /**
   * Loads the first value. A later failure goes to {@code onFailure}, and keeps the previous one.
   */
  public ReloadingValue(List<Path> files, Loader<T> loader, Consumer<Exception> onFailure)
      throws IOException {
    this.files = List.copyOf(files);
    this.loader = loader;
    this.onFailure = onFailure;
    this.fileVersions = readVersions();
    this.value = loader.loadValue();
  }

  @Override
  public T get() {
    if (System.nanoTime() - checkNanos >= CHECK_INTERVAL_NANOS) {
      checkNanos = System.nanoTime();
      reloadIfChanged();
    }
    return value;
  }

  private synchronized void reloadIfChanged() {
    // Before the load, so that a change during it causes another.
    List<String> versions = readVersions();
    if (!versions.equals(fileVersions)) {
      try {
        value = loader.loadValue();
        fileVersions = versions;
      } catch (IOException | IllegalArgumentException e) {
        // The cause may be transient, so each check tries again.
        if (!versions.equals(failedVersions)) {
          failedVersions = versions;
          onFailure.accept(e);
        }
      }
    }
  }

  private List<String> readVersions() {
    return files.stream().map(ReloadingValue::readVersion).toList();
  }

  private static String readVersion(Path file) {
    try {
      BasicFileAttributes attributes = Files.readAttributes(file, BasicFileAttributes.class);
      // A pipe can be read only once.
      return attributes.isRegularFile()
          ? attributes.fileKey()
              + " "
              + attributes.size()
              + " "
              + attributes.lastModifiedTime()
              + " "
              + Files.isReadable(file)
          : "";
    } catch (IOException e) {
      return "";
    }
  }
}
