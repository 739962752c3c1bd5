package dev.wayline.core.objectstore;

import dev.wayline.core.objectstore.Digests.Digest;
import dev.wayline.core.proto.Blob;
import dev.wayline.core.proto.DataObject;
import dev.wayline.core.proto.LogPosition;
import dev.wayline.core.proto.RootRef;
import java.util.HexFormat;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Builds and parses object names. They contain digests and never a user's text, and start with a
 * hexadecimal digit that spreads them over the store's partitions.
 */
public final class ObjectNames {
  public static final String FORMAT = "format";
  public static final String MEMBERS = "members";
  public static final String CLOCKS = "clocks";
  public static final String ALARM = "alarm";
  public static final int PREFIX_COUNT = 16;

  private static final String ROOT_REGEX =
      "(?<kind>catalog|index|key|shard|queue)[-/](?<digest>[0-9a-f]{32})?\\.?(?<index>\\d{1,9})?";
  private static final Pattern ROOT_NAME = Pattern.compile("[0-9a-f]/" + ROOT_REGEX);
  private static final Pattern DATA_NAME =
      Pattern.compile(
          "[0-9a-f]/data/"
              + ROOT_REGEX
              + "_(?<fence>\\d{1,18})-(?<nonce>[0-9a-f]{16})"
              + "(?:-(?<key>[0-9a-f]{32})(?:-(?<sequence>[0-9a-f]{1,16}))?\\.\\d+)?");

  private static final Pattern LOG_ENTRY_NAME =
      Pattern.compile("[0-9a-f]/log/(?<id>[0-9a-f]{16})\\.(?<index>\\d{1,18})");

  private ObjectNames() {}

  /**
   * The parts of an immutable object's name.
   *
   * @param fence the token (for a chunk) or the epoch under which the object can be published
   * @param key the digest of the key that a chunk belongs to; null for an item or a segment
   * @param writeSequence the sequence of the only write that can publish a chunk; 0 if any can
   */
  public record DataName(
      RootId root, long fence, long nonce, @Nullable Digest key, long writeSequence) {}

  /** The name has no slash, which would make it a root's for {@link #isCommitName}. */
  public static String getPingName(int endpointIndex) {
    return endpointIndex == 0 ? "ping" : Character.forDigit(endpointIndex, PREFIX_COUNT) + "-ping";
  }

  public static String getProcessName(long processId) {
    return "processes/" + HexFormat.of().toHexDigits(processId);
  }

  public static String getProcessLogName(int shardIndex, long entryIndex) {
    return "process-log/" + getPrefix(shardIndex) + entryIndex;
  }

  public static String getRootName(RootId root) {
    return getPrefix(root.getStableHash()) + root.formatName('/');
  }

  /** Returns one of the {@link #PREFIX_COUNT} prefixes of the keys' own roots. */
  public static String getKeyRootPrefix(int prefixIndex) {
    return getPrefix(prefixIndex) + "key/";
  }

  /** A log stays in one prefix, so that a new log can avoid a prefix that fails. */
  public static String getLogEntryName(long logId, long index) {
    return getLogPrefix(logId) + HexFormat.of().toHexDigits(logId) + '.' + index;
  }

  /** Returns one of the {@link #PREFIX_COUNT} prefixes of log entries. */
  public static String getLogPrefix(long hash) {
    return getPrefix(hash) + "log/";
  }

  /** As {@link #getLogPrefix(long)}, for the logs with the upper 32 bits of {@code logId}. */
  public static String getLogPrefix(long hash, long logId) {
    return getLogPrefix(hash) + HexFormat.of().toHexDigits(logId >>> Integer.SIZE, 8);
  }

  /** Returns null when {@code name} is not the name of a log's entry or fence. */
  public static @Nullable LogPosition parseLogEntryName(String name) {
    Matcher matcher = LOG_ENTRY_NAME.matcher(name);
    return matcher.matches()
        ? LogPosition.newBuilder()
            .setLogId(HexFormat.fromHexDigitsToLong(matcher.group("id")))
            .setIndex(Long.parseLong(matcher.group("index")))
            .build()
        : null;
  }

  public static String getDataName(RootId root, DataObject object) {
    return getDataPrefix(object.getNonce())
        + formatData(root, object.getEpoch(), object.getNonce());
  }

  public static String getChunkName(RootId root, String key, Blob blob, int chunkIndex) {
    String sequenceSuffix =
        blob.getWriteSequence() == 0 ? "" : '-' + Long.toHexString(blob.getWriteSequence());
    return getDataPrefix(blob.getNonce() + chunkIndex)
        + formatData(root, blob.getToken(), blob.getNonce())
        + ('-' + Digests.hashText(key).toHex() + sequenceSuffix + '.' + chunkIndex);
  }

  /** Shards by a name's first character as a hexadecimal digit, or as 0 if it is not one. */
  public static int getEndpointIndex(char firstCharacter, int endpointCount) {
    return Math.max(0, Character.digit(firstCharacter, PREFIX_COUNT)) % endpointCount;
  }

  /** Returns whether a name that this class has built is that of a root or a log entry. */
  public static boolean isCommitName(String name) {
    return name.startsWith("/", 1)
        && !name.startsWith("data/", 2)
        && !name.startsWith("witness/", 2)
        && !name.startsWith("sentinel/", 2);
  }

  public static String getRollbackMarkerName(int endpointIndex, long processId) {
    return getRollbackMarkerPrefix(endpointIndex) + HexFormat.of().toHexDigits(processId);
  }

  public static String getRollbackMarkerPrefix(int endpointIndex) {
    return getPrefix(endpointIndex) + "witness/";
  }

  public static String getExistenceMarkerName(int endpointIndex, long processId) {
    return getPrefix(endpointIndex) + "sentinel/" + HexFormat.of().toHexDigits(processId);
  }

  /** Returns one of the {@link #PREFIX_COUNT} prefixes of immutable objects. */
  public static String getDataPrefix(long hash) {
    return getPrefix(hash) + "data/";
  }

  /** Returns null when {@code name} is not the name of an immutable object. */
  public static @Nullable DataName parseDataName(String name) {
    Matcher matcher = DATA_NAME.matcher(name);
    if (!matcher.matches()) {
      return null;
    }
    String keyHex = matcher.group("key");
    String sequenceHex = matcher.group("sequence");
    return new DataName(
        parseRoot(matcher),
        Long.parseLong(matcher.group("fence")),
        HexFormat.fromHexDigitsToLong(matcher.group("nonce")),
        keyHex == null ? null : Digest.parseHex(keyHex),
        sequenceHex == null ? 0 : HexFormat.fromHexDigitsToLong(sequenceHex));
  }

  /** Returns null when {@code name} is not the name of a root. */
  public static @Nullable RootId parseRootName(String name) {
    Matcher matcher = ROOT_NAME.matcher(name);
    return matcher.matches() ? parseRoot(matcher) : null;
  }

  private static RootId parseRoot(Matcher matcher) {
    String digestHex = matcher.group("digest");
    String index = matcher.group("index");
    Digest digest = digestHex == null ? new Digest(0, 0) : Digest.parseHex(digestHex);
    RootRef.Kind kind = RootRef.Kind.valueOf(matcher.group("kind").toUpperCase(Locale.ROOT));
    return new RootId(
        kind, digest.high(), digest.low(), index == null ? 0 : Integer.parseInt(index));
  }

  private static String getPrefix(long hash) {
    return Character.forDigit(Math.floorMod(hash, PREFIX_COUNT), PREFIX_COUNT) + "/";
  }

  private static String formatData(RootId root, long fence, long nonce) {
    return root.formatName('-') + '_' + fence + '-' + HexFormat.of().toHexDigits(nonce);
  }
}
