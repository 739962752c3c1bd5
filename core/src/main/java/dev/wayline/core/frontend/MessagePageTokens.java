package dev.wayline.core.frontend;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.io.BaseEncoding;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.wayline.core.objectstore.ShardMap;
import dev.wayline.core.proto.MessageFilter;
import dev.wayline.core.proto.MessagePageToken;
import java.util.Collections;
import java.util.List;

/**
 * The text of a {@link MessagePageToken}. It has a sequence number for each partition, and must fit
 * in a URL. Those numbers start at a time, so a long token has them after a dot, as differences.
 */
final class MessagePageTokens {
  /** The longest token of the most partitions, with a difference of 6 bytes for each. */
  static final int MAX_LENGTH = 8 * ShardMap.MAX_SHARD_COUNT + 8192;

  /** Release 0.5.0 reads only the plain form, and only up to this length. */
  private static final int MAX_PLAIN_LENGTH = 8192;

  private static final BaseEncoding ENCODING = BaseEncoding.base64Url().omitPadding();

  private MessagePageTokens() {}

  static String formatToken(MessagePageToken token) {
    String plain = ENCODING.encode(token.toByteArray());
    List<Long> sequences = token.getFilter().getLastSequencesList();
    if (plain.length() <= MAX_PLAIN_LENGTH || sequences.isEmpty()) {
      return plain;
    }
    long base = Collections.max(sequences) + 1;
    MessagePageToken.Builder head = token.toBuilder();
    head.getFilterBuilder().clearLastSequences().addLastSequences(base);
    MessageFilter.Builder differences = MessageFilter.newBuilder();
    sequences.forEach(sequence -> differences.addLastSequences(subtractNonzero(base, sequence)));
    return ENCODING.encode(head.build().toByteArray())
        + "."
        + ENCODING.encode(differences.build().toByteArray());
  }

  /** Throws {@link IllegalArgumentException} too, if {@code text} is not a token. */
  static MessagePageToken parseToken(String text) throws InvalidProtocolBufferException {
    int dotIndex = text.indexOf('.');
    if (dotIndex < 0) {
      return MessagePageToken.parseFrom(ENCODING.decode(text));
    }
    MessagePageToken.Builder token = parseToken(text.substring(0, dotIndex)).toBuilder();
    MessageFilter.Builder filter = token.getFilterBuilder();
    List<Long> differences =
        MessageFilter.parseFrom(ENCODING.decode(text.substring(dotIndex + 1)))
            .getLastSequencesList();
    checkArgument(
        filter.getLastSequencesCount() == 1 && differences.size() <= ShardMap.MAX_SHARD_COUNT);
    long base = filter.getLastSequences(0);
    filter.clearLastSequences();
    differences.forEach(difference -> filter.addLastSequences(subtractNonzero(base, difference)));
    return token.build();
  }

  /** Its own inverse. A partition that never had a message has the number 0, which stays short. */
  private static long subtractNonzero(long base, long number) {
    return number == 0 ? 0 : base - number;
  }
}
