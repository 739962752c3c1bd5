package dev.wayline.integration.faults;

import static org.assertj.core.api.Assertions.assertThat;

import dev.wayline.cluster.ClusterOptions.StoreAccess;
import dev.wayline.core.objectstore.ObjectNames;
import dev.wayline.simulator.control.StoreControl;
import dev.wayline.simulator.model.ObjectSummary;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Predicate;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;
import java.util.zip.ZipOutputStream;

/** Copies a simulator's bucket to and from a ZIP file with one entry for each object. */
final class BucketArchive {
  private BucketArchive() {}

  static void saveBucket(StoreControl store, Path archive) throws IOException {
    // Restored servers would contact the members' ports, which another process may have by then.
    saveObjects(store, name -> !name.equals(ObjectNames.MEMBERS), archive);
  }

  static void saveObjects(StoreControl store, Predicate<String> nameFilter, Path archive)
      throws IOException {
    Files.createDirectories(archive.getParent());
    try (var output = new ZipOutputStream(Files.newOutputStream(archive))) {
      for (ObjectSummary object : store.listObjects("")) {
        if (nameFilter.test(object.name())) {
          output.putNextEntry(new ZipEntry(object.name()));
          output.write(store.readObject(object.name()));
        }
      }
    }
  }

  static void restoreBucket(Path archive, StoreAccess store)
      throws IOException, InterruptedException {
    Map<String, byte[]> bodiesByName = new HashMap<>();
    try (var input = new ZipInputStream(Files.newInputStream(archive))) {
      for (ZipEntry entry = input.getNextEntry(); entry != null; entry = input.getNextEntry()) {
        bodiesByName.put(entry.getName(), input.readAllBytes());
      }
    }
    putObjects(bodiesByName, store);
  }

  static void putObjects(Map<String, byte[]> bodiesByName, StoreAccess store)
      throws IOException, InterruptedException {
    URI prefix = store.endpoints().getFirst().resolve(store.url().replace("s3://", "/") + "/");
    try (HttpClient http = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build()) {
      for (Map.Entry<String, byte[]> object : bodiesByName.entrySet()) {
        HttpRequest request =
            HttpRequest.newBuilder(prefix.resolve(object.getKey()))
                .PUT(BodyPublishers.ofByteArray(object.getValue()))
                .build();
        assertThat(http.send(request, BodyHandlers.discarding()).statusCode()).isEqualTo(200);
      }
    }
  }
}
