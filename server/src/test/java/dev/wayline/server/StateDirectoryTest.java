package dev.wayline.server;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.wayline.store.StoreConfig;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class StateDirectoryTest {
  private static final StoreConfig STORE = createStore("s3://bucket/prefix", "http://store");
  private static final ByteString FIRST = ByteString.copyFromUtf8("first");
  private static final ByteString SECOND = ByteString.copyFromUtf8("second");

  @Test
  void eachProcessKeepsItsNewestRecord(@TempDir Path directory) {
    StateDirectory state = openDirectory(directory, STORE);
    state.saveRecord(FIRST);
    state.saveRecord(SECOND);
    openDirectory(directory, STORE).saveRecord(FIRST);

    assertThat(openDirectory(directory, STORE).getRecords().values())
        .containsExactlyInAnyOrder(FIRST, SECOND);
  }

  @Test
  void recordOfAnotherLocationIsIgnored(@TempDir Path directory) {
    openDirectory(directory, createStore("s3://bucket/copy", "http://store")).saveRecord(FIRST);
    openDirectory(directory, createStore("s3://bucket/prefix", "http://copy")).saveRecord(FIRST);

    assertThat(openDirectory(directory, STORE).getRecords()).isEmpty();
  }

  @Test
  void savesWaitForTheExecutorAndShareOneWrite(@TempDir Path directory) {
    List<Runnable> tasks = new ArrayList<>();
    StateDirectory state = new StateDirectory(directory, STORE, tasks::add);
    state.saveRecord(FIRST);
    state.saveRecord(SECOND);

    assertThat(directory).isEmptyDirectory();
    assertThat(tasks).hasSize(1).first().satisfies(Runnable::run);
    assertThat(openDirectory(directory, STORE).getRecords().values()).containsExactly(SECOND);
  }

  @Test
  void recordIsDeletedOnlyAfterItsSuccessorWasSaved(@TempDir Path directory) {
    openDirectory(directory, STORE).saveRecord(FIRST);
    StateDirectory state = openDirectory(directory, STORE);
    state.getRecords().keySet().forEach(state::deleteRecord);
    assertThat(openDirectory(directory, STORE).getRecords()).hasSize(1);

    state.saveRecord(SECOND);
    state.getRecords().keySet().forEach(state::deleteRecord);

    assertThat(openDirectory(directory, STORE).getRecords().values()).containsExactly(SECOND);
  }

  @Test
  void unusableDirectoryIsUsedOnceItWorks(@TempDir Path parent) throws IOException {
    Path directory = Files.createFile(parent.resolve("state"));
    StateDirectory state = openDirectory(directory, STORE);
    state.saveRecord(FIRST);
    Files.delete(directory);
    state.saveRecord(SECOND);

    assertThat(openDirectory(directory, STORE).getRecords().values()).containsExactly(SECOND);
  }

  @Test
  void onlyTheOldestOwnFilesAboveTheLimitAreDeleted(@TempDir Path directory) throws IOException {
    Path foreign = createFile(directory.resolve("notes.state"), 0);
    for (int index = 0; index <= StateDirectory.MAX_FILE_COUNT; index++) {
      createFile(directory.resolve("wayline-server-" + index + ".state"), 1000L * index);
    }

    assertThat(openDirectory(directory, STORE).getRecords()).isEmpty();
    assertThat(directory.resolve("wayline-server-0.state")).doesNotExist();
    assertThat(directory.resolve("wayline-server-1.state")).exists();
    assertThat(foreign).exists();
  }

  @Test
  void defaultIsTheUsersStateDirectory() {
    assertThat(StateDirectory.getDefaultPath(Map.of("XDG_STATE_HOME", "/s", "HOME", "/h")::get))
        .isEqualTo(Path.of("/s/wayline"));
    assertThat(StateDirectory.getDefaultPath(Map.of("XDG_STATE_HOME", "", "HOME", "/h")::get))
        .isEqualTo(Path.of("/h/.local/state/wayline"));
  }

  private static Path createFile(Path file, long modifiedMillis) throws IOException {
    return Files.setLastModifiedTime(Files.createFile(file), FileTime.fromMillis(modifiedMillis));
  }

  private static StoreConfig createStore(String url, String endpoint) {
    return StoreConfig.parse(url, List.of(endpoint), "us-east-1");
  }

  private static StateDirectory openDirectory(Path directory, StoreConfig store) {
    return new StateDirectory(directory, store, Runnable::run);
  }
}
