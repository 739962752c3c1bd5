package dev.wayline.core.group;

import com.google.protobuf.ByteString;
import dev.wayline.core.objectstore.Digests;
import dev.wayline.core.objectstore.Digests.Digest;
import dev.wayline.core.objectstore.RootId;
import dev.wayline.core.proto.Format;
import dev.wayline.core.proto.MemberCountsOrBuilder;
import dev.wayline.core.proto.PartitionRef;
import dev.wayline.core.proto.RootRef;
import dev.wayline.core.table.RowKey;
import dev.wayline.core.table.RowKind;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/** The roots and row keys of groups and their members. */
public final class GroupIds {
  /** The order of the names' UTF-8 bytes, and so of their rows. */
  public static final Comparator<String> NAME_ORDER = GroupIds::compareCodePoints;

  private GroupIds() {}

  /** Differs from the digest of a queue with the same name, because both can be members. */
  public static Digest hashName(String group) {
    Digest digest = Digests.hashText(group);
    return new Digest(~digest.high(), ~digest.low());
  }

  /** Returns a root that is loaded after every change of owner, even if no client uses it. */
  public static RootId getGroupRoot(Format format, String group) {
    return getRoot(format, toMember(group));
  }

  public static List<RootId> listGroupRoots(Format format) {
    return format.getShardCount() == 0
        ? List.of(RootId.CATALOG)
        : IntStream.range(0, format.getShardCount()).mapToObj(RootId::forShard).toList();
  }

  /** Names a group as a member of the groups that its follow-ups join. */
  static PartitionRef toMember(String group) {
    Digest digest = hashName(group);
    return PartitionRef.newBuilder()
        .setRootKind(RootRef.Kind.CATALOG)
        .setHigh(digest.high())
        .setLow(digest.low())
        .build();
  }

  public static boolean isGroup(PartitionRef member) {
    return member.getRootKind() == RootRef.Kind.CATALOG;
  }

  public static RootId getRoot(Format format, PartitionRef member) {
    if (!isGroup(member)) {
      return RootId.forPartition(format, member);
    }
    return format.getShardCount() == 0 ? RootId.CATALOG : RootId.forKey(format, getDigest(member));
  }

  public static Digest getDigest(PartitionRef member) {
    return new Digest(member.getHigh(), member.getLow());
  }

  static RowKey toRowKey(RowKind kind, String group) {
    return kind.toKey().withDigest(hashName(group));
  }

  public static RowKey toRowKey(RowKind kind, MemberCountsOrBuilder memberCounts) {
    return toRowKey(kind, memberCounts.getGroup())
        .withDigest(getDigest(memberCounts.getMember()))
        .withInt(memberCounts.getMember().getIndex());
  }

  /** Returns the key of the row that lists an ended group. */
  static RowKey toNameKey(String group) {
    return RowKind.ENDED_GROUP_NAME.toKey().withBytes(ByteString.copyFromUtf8(group));
  }

  private static int compareCodePoints(String first, String second) {
    for (int index = 0; index < Math.min(first.length(), second.length()); index++) {
      if (first.charAt(index) != second.charAt(index)) {
        return Integer.compare(first.codePointAt(index), second.codePointAt(index));
      }
    }
    return Integer.compare(first.length(), second.length());
  }
}
