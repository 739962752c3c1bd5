package dev.wayline.server;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;
import static java.nio.file.StandardOpenOption.WRITE;
import static java.util.Objects.requireNonNull;

import com.google.common.base.Functions;
import com.google.common.base.Strings;
import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Iterables;
import com.google.common.collect.Ordering;
import com.google.protobuf.ByteString;
import dev.wayline.core.objectstore.Digests;
import dev.wayline.core.port.LocalState;
import dev.wayline.store.StoreConfig;
import java.io.IOException;
import java.io.InputStream;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryIteratorException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The files of {@code --state-directory}. Each process writes only its own, so servers of any
 * number of stores can share a directory. A failure costs only the detection of a rollback.
 */
final class StateDirectory implements LocalState {
  static final int MAX_FILE_COUNT = 1024;

  private static final Logger LOGGER = LoggerFactory.getLogger(StateDirectory.class);
  private static final String FILE_GLOB = "wayline-server-*.{state,tmp}";
  private static final int MAX_FILE_BYTES = 4096;

  private final Path directory;
  private final Executor executor;
  private final String baseName = "wayline-server-" + UUID.randomUUID();

  /** Starts each file. A copy of a bucket has the original's ID, but not its location. */
  private final ByteString locationDigest;

  private final Map<String, ByteString> recordsByName = new HashMap<>();
  private final AtomicReference<@Nullable ByteString> unsavedBody = new AtomicReference<>();
  private boolean isSaved;
  private boolean hasWarned;

  /** Reads the existing files. {@code executor} must run its tasks one at a time, in order. */
  StateDirectory(Path directory, StoreConfig store, Executor executor) {
    this.directory = directory;
    this.executor = executor;
    this.locationDigest =
        ByteString.copyFromUtf8(
            Digests.hashText(store.getUrl() + " " + store.region() + " " + store.endpoints())
                .toHex());
    runOrWarn(this::readFiles);
  }

  /** Follows the XDG Base Directory Specification. */
  static Path getDefaultPath(UnaryOperator<@Nullable String> environment) {
    Path stateHome = Path.of(Strings.nullToEmpty(environment.apply("XDG_STATE_HOME")));
    if (stateHome.isAbsolute()) {
      return stateHome.resolve("wayline");
    }
    Path home = Path.of(Strings.nullToEmpty(environment.apply("HOME")));
    // Java has "?" for a user without an account, which would be a relative path.
    return (home.isAbsolute() ? home : Path.of("/", System.getProperty("user.home")))
        .resolve(".local/state/wayline");
  }

  @Override
  public Map<String, ByteString> getRecords() {
    return ImmutableMap.copyOf(recordsByName);
  }

  @Override
  public void saveRecord(ByteString body) {
    if (unsavedBody.getAndSet(body) == null) {
      executor.execute(() -> runOrWarn(this::writeFile));
    }
  }

  @Override
  public void deleteRecord(String name) {
    executor.execute(
        () -> {
          if (isSaved) {
            runOrWarn(() -> Files.deleteIfExists(directory.resolve(name)));
          }
        });
  }

  private void readFiles() throws IOException {
    Files.createDirectories(directory);
    Map<Path, Long> modifiedMillisByFile = new HashMap<>();
    try (DirectoryStream<Path> entries = Files.newDirectoryStream(directory, FILE_GLOB)) {
      entries.forEach(file -> modifiedMillisByFile.put(file, file.toFile().lastModified()));
    }
    List<Path> files = new ArrayList<>(modifiedMillisByFile.keySet());
    files.sort(Ordering.natural().reverse().onResultOf(Functions.forMap(modifiedMillisByFile)));
    for (Path file : Iterables.limit(files, MAX_FILE_COUNT)) {
      if (file.toString().endsWith(".state") && Files.isRegularFile(file)) {
        runOrWarn(() -> readFile(file));
      }
    }
    for (Path file : Iterables.skip(files, MAX_FILE_COUNT)) {
      Files.deleteIfExists(file);
    }
  }

  private void readFile(Path file) throws IOException {
    try (InputStream input = Files.newInputStream(file)) {
      ByteString content = ByteString.copyFrom(input.readNBytes(MAX_FILE_BYTES));
      if (content.startsWith(locationDigest)) {
        recordsByName.put(file.getFileName().toString(), content.substring(locationDigest.size()));
      }
    } catch (NoSuchFileException expected) {
      // Another server has replaced it with its own.
    }
  }

  private void writeFile() throws IOException {
    ByteString body = requireNonNull(unsavedBody.getAndSet(null));
    Path temporary = Files.createDirectories(directory).resolve(baseName + ".tmp");
    try (FileChannel file = FileChannel.open(temporary, CREATE, WRITE, TRUNCATE_EXISTING)) {
      locationDigest.concat(body).writeTo(Channels.newOutputStream(file));
      file.force(/* metaData= */ true);
    }
    Files.move(temporary, directory.resolve(baseName + ".state"), StandardCopyOption.ATOMIC_MOVE);
    try (FileChannel parent = FileChannel.open(directory)) {
      parent.force(/* metaData= */ true);
    }
    isSaved = true;
  }

  private void runOrWarn(FileOperation operation) {
    try {
      operation.run();
    } catch (IOException | DirectoryIteratorException e) {
      if (!hasWarned) {
        hasWarned = true;
        LOGGER.warn(
            "Cannot use --state-directory {}, so a rollback of the store while no server runs may go undetected: {}",
            directory,
            e.toString());
      }
    }
  }

  private interface FileOperation {
    void run() throws IOException;
  }
}
