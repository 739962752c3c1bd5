package dev.wayline.core.migration.stored;

import com.google.protobuf.ByteString;
import dev.wayline.core.objectstore.CorruptObjectException;
import dev.wayline.core.objectstore.Envelope;
import dev.wayline.core.proto.Members;

/**
 * Keeps a member list of format 1 in that format. A server of release 0.1.0 that resumes never
 * exits, and would keep replacing a list that it cannot read or that lacks its address.
 *
 * @param isFormat1 whether the list was last read in format 1
 */
public record Format1Members(boolean isFormat1) {
  public static final Format1Members NONE = new Format1Members(false);

  public static Format1Members detectFormat(ByteString body) throws CorruptObjectException {
    return new Format1Members(Envelope.decodeObject(body).formatVersion() == 1);
  }

  /** In format 2, those addresses are markers, whose removal shows that a server is running. */
  public void removeMarkers(Members.Builder members) {
    if (!isFormat1) {
      members.clearLegacyAddresses();
    }
  }

  public ByteString encodeMembers(Members members) {
    ByteString body = Envelope.encodeObject(Envelope.Kind.MEMBERS, members);
    return isFormat1 ? Envelope.withFormatVersion(body, 1) : body;
  }
}
