package dev.wayline.core.table;

import com.google.protobuf.ByteString;
import dev.wayline.api.v1.Failure;
import dev.wayline.core.async.TaskScope;
import dev.wayline.core.objectstore.ObjectNames;
import dev.wayline.core.objectstore.RootId;
import dev.wayline.core.objectstore.Storage;
import dev.wayline.core.objectstore.TransferGroup;
import dev.wayline.core.proto.DataObject;
import java.util.function.Consumer;

/**
 * Writes a root's immutable objects. An object can be published only under the epoch in its name,
 * so cleanup may delete it after any commit that has a higher epoch and does not reference it.
 */
public final class ObjectStager {
  private final RootId root;
  private final Storage storage;
  private final TaskScope scope;
  private final SpaceMap space;
  private final BlockCache cache;
  private long epoch;

  ObjectStager(
      RootId root, Storage storage, TaskScope scope, SpaceMap space, BlockCache cache, long epoch) {
    this.root = root;
    this.storage = storage;
    this.scope = scope;
    this.space = space;
    this.cache = cache;
    this.epoch = epoch;
  }

  long getEpoch() {
    return epoch;
  }

  public DataObject createObject(int size) {
    long nonce = storage.loop().getRandom().nextLong();
    return DataObject.newBuilder().setEpoch(epoch).setNonce(nonce).setSize(size).build();
  }

  /** Writes an object. No callback runs if the root has been closed. */
  public void writeObject(
      DataObject object,
      ByteString body,
      TransferGroup group,
      Runnable onWritten,
      Consumer<Failure> onFailure) {
    Runnable finish =
        () -> {
          if (scope.isClosed()) {
            deleteObject(object);
          } else {
            scope.runTask(onWritten);
          }
        };
    String name = ObjectNames.getDataName(root, object);
    storage.store().putData(name, body, group, finish, scope.guardCallback(onFailure));
  }

  /**
   * Allows references to a written object until the next commit, which deletes it if it has none.
   * Returns false when its epoch has ended, because cleanup may then have deleted it.
   */
  public boolean tryAdopt(DataObject object) {
    space.registerObject(object);
    return object.getEpoch() == epoch;
  }

  public boolean isAdopted(DataObject object) {
    return space.containsObject(object.getNonce());
  }

  /** Returns whether an object is unreferenced, and if so prevents any later reference to it. */
  public boolean tryFenceOrphan(long objectEpoch, long nonce) {
    if (space.containsObject(nonce)) {
      return false;
    }
    epoch = Math.max(epoch, objectEpoch + 1);
    return true;
  }

  public void deleteObject(DataObject object) {
    storage.reader().removeFromCache(object);
    storage.deleter().deleteObject(ObjectNames.getDataName(root, object));
  }

  ObjectBuilder createBuilder(int size) {
    return new ObjectBuilder(createObject(size), storage.config().limits().blockBytes());
  }

  /** Writes a segment object, and reports whether it has been adopted. */
  void stageObject(ObjectBuilder builder, Consumer<Boolean> onResult) {
    DataObject object = builder.object;
    writeObject(
        object,
        builder.buildAndCache(storage.reader(), cache),
        TransferGroup.createForBackground(),
        () -> onResult.accept(tryAdopt(object)),
        _ -> onResult.accept(false));
  }
}
