package dev.wayline.simulation;

import static java.util.Objects.requireNonNull;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;

import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import com.google.protobuf.Parser;
import dev.wayline.api.v1.AckRequest;
import dev.wayline.api.v1.Delivery;
import dev.wayline.core.objectstore.Envelope;
import dev.wayline.core.objectstore.ObjectNames;
import dev.wayline.core.port.Layout;
import dev.wayline.core.proto.ClockReadings;
import dev.wayline.core.proto.Format;
import dev.wayline.core.proto.Members;
import dev.wayline.simulator.model.Body;
import dev.wayline.simulator.model.ObjectSummary;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;

/**
 * A bucket in {@code src/test/buckets}, with data that this release no longer writes. The history
 * checker knows none of it, so tests send unrecorded calls.
 */
final class OldBucket extends StoppedBucket {
  private static final String NOTE_PREFIX = "notes/";

  /** Outlasts the migration and the start of the servers. */
  private static final long START_MILLIS = 40_000;

  private final Layout layout;
  private final Map<String, String> notes = new HashMap<>();

  OldBucket(String name, Layout layout) {
    this.layout = layout;
    Path archive = Path.of("src/test/buckets", name + "-" + layout + ".zip");
    try (var input = new ZipInputStream(Files.newInputStream(archive))) {
      for (ZipEntry entry = input.getNextEntry(); entry != null; entry = input.getNextEntry()) {
        ByteString body = ByteString.readFrom(input);
        if (entry.getName().startsWith(NOTE_PREFIX)) {
          notes.put(entry.getName().substring(NOTE_PREFIX.length()), body.toStringUtf8());
        } else {
          bucket.objects.put(entry.getName(), body);
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  String getReceipt() {
    return requireNonNull(notes.get("receipt"));
  }

  ScriptedCluster openBucket() {
    return openBucket(_ -> {});
  }

  /** Runs {@code prepareCluster} once the store has this bucket, and then starts the servers. */
  ScriptedCluster openBucket(Consumer<ScriptedCluster> prepareCluster) {
    ScriptedCluster script = new ScriptedCluster(layout);
    script.cluster.killAllServers();
    script.scheduler.runForMillis(Long.parseLong(requireNonNull(notes.get("time"))));
    script.cluster.replaceBucket(getFormat(), bucket.objects);
    prepareCluster.accept(script);
    script.cluster.startAllServers();
    script.scheduler.runForMillis(START_MILLIS);
    return script;
  }

  /** Acknowledges the messages of {@code queue} until none comes, and returns their bodies. */
  static List<String> drainQueue(ScriptedCluster script, String queue) {
    List<String> bodies = new ArrayList<>();
    for (int emptyCount = 0; emptyCount < 10; emptyCount++) {
      var dequeue = ScriptedCluster.newDequeue(queue).setWaitMs(1_000);
      for (Delivery delivery :
          UnrecordedCalls.sendUnrecorded(script, dequeue).getDequeue().getMessagesList()) {
        bodies.add(delivery.getBody().toStringUtf8());
        var ack = AckRequest.newBuilder().setQueue(queue).addReceipts(delivery.getReceipt());
        UnrecordedCalls.sendUnrecorded(script, ack);
        emptyCount = 0;
      }
      script.scheduler.runForMillis(500);
    }
    return bodies;
  }

  /**
   * Changes every object of a bucket of 0.4.0 but its roots to what servers of {@code level} leave.
   * Later servers run this release.
   */
  static void downgradeBucket(Cluster cluster, int level) {
    cluster.useLatestRelease();
    rewriteObject(
        cluster,
        ObjectNames.FORMAT,
        Envelope.Kind.FORMAT,
        Format.parser(),
        format -> format.toBuilder().setFeatureLevel(level == 1 ? 0 : level).build());
    rewriteObject(
        cluster,
        ObjectNames.CLOCKS,
        Envelope.Kind.CLOCKS,
        ClockReadings.parser(),
        clocks -> clocks.toBuilder().clearClusterTimeMs().clearWallOffsetMs().build());
    rewriteObject(
        cluster,
        ObjectNames.MEMBERS,
        Envelope.Kind.MEMBERS,
        Members.parser(),
        members -> {
          Members.Builder old = members.toBuilder().setFeatureLevel(level);
          old.getMembersBuilderList().forEach(member -> member.setMaxFeatureLevel(level));
          return old.build();
        });
  }

  private static <M extends Message> void rewriteObject(
      Cluster cluster, String name, Envelope.Kind kind, Parser<M> parser, UnaryOperator<M> change) {
    ByteString stored = ByteString.copyFrom(cluster.getStore().readObject(name));
    M message = assertDoesNotThrow(() -> Envelope.decodeObject(stored, kind, parser));
    byte[] body = Envelope.encodeObject(kind, change.apply(message)).toByteArray();
    cluster
        .getStore()
        .restoreObject(new ObjectSummary(name, body.length, "old", 0), Body.of(body), 0);
  }
}
