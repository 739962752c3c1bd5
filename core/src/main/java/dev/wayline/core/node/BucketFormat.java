package dev.wayline.core.node;

import com.google.protobuf.ByteString;
import dev.wayline.core.objectstore.CorruptObjectException;
import dev.wayline.core.objectstore.Envelope;
import dev.wayline.core.objectstore.ObjectNames;
import dev.wayline.core.objectstore.Priority;
import dev.wayline.core.objectstore.Storage;
import dev.wayline.core.port.Layout;
import dev.wayline.core.port.NodeConfig;
import dev.wayline.core.port.ObjectStore.Failed;
import dev.wayline.core.port.ObjectStore.Found;
import dev.wayline.core.port.ObjectStore.IfAbsent;
import dev.wayline.core.port.ObjectStore.PreconditionFailed;
import dev.wayline.core.port.ObjectStore.Written;
import dev.wayline.core.proto.Format;
import java.util.function.Consumer;

/** Creates or checks the object that fixes a bucket's layout. */
final class BucketFormat {
  private BucketFormat() {}

  /** Writes first, because a read that finds nothing proves nothing. */
  static void openBucket(Storage storage, Consumer<Format> onOpen, Consumer<String> onRefused) {
    NodeConfig config = storage.config();
    Format proposed =
        Format.newBuilder()
            .setBucketId(storage.loop().getRandom().nextLong())
            .setLayout(config.layout().toString())
            .setShardCount(config.layout() == Layout.PACKED ? config.shardCount() : 0)
            .build();
    ByteString body = Envelope.encodeObject(Envelope.Kind.FORMAT, proposed);
    storage
        .store()
        .putObject(
            ObjectNames.FORMAT,
            body,
            new IfAbsent(),
            Priority.URGENT,
            (result, _) -> {
              if (result instanceof Written) {
                onOpen.accept(proposed);
              } else if (result instanceof PreconditionFailed) {
                readExisting(storage, onOpen, onRefused);
              }
              return !(result instanceof Failed);
            });
  }

  private static void readExisting(
      Storage storage, Consumer<Format> onOpen, Consumer<String> onRefused) {
    storage
        .store()
        .getObject(
            ObjectNames.FORMAT,
            Priority.URGENT,
            (result, _) -> {
              if (!(result instanceof Found found)) {
                return false;
              }
              try {
                Format format =
                    Envelope.decodeObject(found.body(), Envelope.Kind.FORMAT, Format.parser());
                Layout layout = storage.config().layout();
                if (format.getLayout().equals(layout.toString())) {
                  onOpen.accept(format);
                } else {
                  onRefused.accept(
                      "The bucket has the layout \"%s\", but --layout is \"%s\"; a bucket's layout cannot change"
                          .formatted(format.getLayout(), layout));
                }
              } catch (CorruptObjectException e) {
                onRefused.accept("The bucket's format object cannot be used: " + e.getMessage());
              }
              return true;
            });
  }
}
