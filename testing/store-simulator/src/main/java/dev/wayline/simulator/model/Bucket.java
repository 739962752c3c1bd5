package dev.wayline.simulator.model;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNullElse;

import com.google.common.hash.Hashing;
import dev.wayline.simulator.model.StoreReply.Deleted;
import dev.wayline.simulator.model.StoreReply.Failure;
import dev.wayline.simulator.model.StoreReply.Found;
import dev.wayline.simulator.model.StoreReply.Written;
import dev.wayline.simulator.model.StoreRequest.Delete;
import dev.wayline.simulator.model.StoreRequest.Get;
import dev.wayline.simulator.model.StoreRequest.IfAbsent;
import dev.wayline.simulator.model.StoreRequest.IfMatch;
import dev.wayline.simulator.model.StoreRequest.ListPage;
import dev.wayline.simulator.model.StoreRequest.Put;
import dev.wayline.simulator.model.StoreRequest.Range;
import java.util.HexFormat;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Applies each request atomically: writes to the newest version, reads to a possibly stale one. */
final class Bucket {
  final ObjectTable table = new ObjectTable();
  long staleReadCount;
  long preconditionFailureCount;

  private final TagKind tagKind;
  private final Persistence persistence;
  private final RandomGenerator random;
  private final VersionSelector selector;

  Bucket(TagKind tagKind, Persistence persistence, RandomGenerator random) {
    this.tagKind = tagKind;
    this.persistence = persistence;
    this.random = random;
    this.selector = new VersionSelector(random);
  }

  StoreReply applyRequest(StoreRequest request, Faults faults, long nowMicros) {
    StoreReply reply =
        switch (request) {
          case Get get -> applyGet(get, faults, nowMicros);
          case Put put -> applyPut(put, nowMicros);
          case Delete delete -> applyDelete(delete, nowMicros);
          case ListPage list ->
              table.listObjects(
                  list, nowMicros - 1000 * faults.listLagMillis, 1000 * faults.deleteLagMillis);
        };
    table.pruneVersions(nowMicros - faults.getRetentionMicros());
    return reply;
  }

  StoreReply readNewest(String name) {
    return readVersion(table.getNewest(name), null);
  }

  void corruptObject(String name, int offset) {
    Version version = table.getNewest(name);
    if (version == null || version.body == null) {
      throw new IllegalArgumentException("object '" + name + "' does not exist");
    }
    int size = version.body.getSize();
    checkArgument(
        offset >= 0 && offset < size, "offset is %s, but '%s' has %s bytes", offset, name, size);
    byte[] bytes = requireNonNullElse(version.corruptedBody, version.body).readBytes(0, size);
    bytes[offset] ^= 1;
    version.corruptedBody = Body.of(bytes);
  }

  void repairObject(String name) {
    for (Version version = table.getNewest(name); version != null; version = version.older) {
      version.corruptedBody = null;
    }
  }

  private StoreReply applyGet(Get get, Faults faults, long nowMicros) {
    Version newest = table.getNewest(get.name());
    Version selected = selector.selectVersion(get.name(), newest, faults, nowMicros);
    if (selected == null ? newest != null && newest.body != null : selected.newer != null) {
      staleReadCount++;
    }
    StoreReply reply = readVersion(selected, get.range());
    boolean isDamaged =
        faults.damagedReadFraction > 0 && random.nextDouble() < faults.damagedReadFraction;
    if (isDamaged && reply instanceof Found found && found.length() > 0) {
      var body = new DamagedBody(found.body(), found.offset() + random.nextInt(found.length()));
      return new Found(body, found.offset(), found.length(), found.tag(), found.modifiedMillis());
    }
    return reply;
  }

  private static StoreReply readVersion(@Nullable Version version, @Nullable Range range) {
    if (version == null || version.body == null) {
      return Failure.NOT_FOUND;
    }
    Body body = version.corruptedBody == null ? version.body : version.corruptedBody;
    int size = body.getSize();
    int offset = 0;
    int length = size;
    if (range != null) {
      long start = range.offset() < 0 ? Math.max(0, size + range.offset()) : range.offset();
      if (start >= size) {
        return Failure.INVALID_RANGE;
      }
      offset = (int) start;
      length = (int) Math.min(range.length(), size - start);
    }
    body.retain();
    return new Found(body, offset, length, version.tag, version.createdMicros / 1000);
  }

  private StoreReply applyPut(Put put, long nowMicros) {
    Version newest = table.getNewest(put.name());
    Body replaced = newest == null ? null : newest.body;
    String currentTag = newest == null || replaced == null ? null : newest.tag;
    if ((put.condition() instanceof IfAbsent && currentTag != null)
        || (put.condition() instanceof IfMatch match && !match.tag().equals(currentTag))) {
      preconditionFailureCount++;
      return currentTag == null ? Failure.NOT_FOUND : Failure.PRECONDITION_FAILED;
    }
    String tag = createTag(put, nowMicros);
    var summary = new ObjectSummary(put.name(), put.body().getSize(), tag, nowMicros / 1000);
    Body stored = persistence.recordPut(summary, put.body(), replaced);
    table.addVersion(put.name(), new Version(stored, tag, nowMicros));
    return new Written(tag);
  }

  @SuppressWarnings("deprecation") // S3 defines the tag as MD5.
  private String createTag(Put put, long nowMicros) {
    if (tagKind == TagKind.OPAQUE) {
      // It has the form of an MD5, as on an encrypted bucket, so that the form proves nothing.
      // The time keeps it unique after a restart with the same seed.
      HexFormat hex = HexFormat.of();
      return hex.toHexDigits(random.nextLong()) + hex.toHexDigits(nowMicros);
    }
    if (put.md5() != null) {
      return put.md5();
    }
    return Hashing.md5().hashBytes(put.body().readBytes(0, put.body().getSize())).toString();
  }

  private StoreReply applyDelete(Delete delete, long nowMicros) {
    for (String name : delete.names()) {
      Version newest = table.getNewest(name);
      if (newest != null && newest.body != null) {
        persistence.recordDelete(newest.body);
        table.addVersion(name, new Version(null, "", nowMicros));
      }
    }
    return new Deleted();
  }
}
