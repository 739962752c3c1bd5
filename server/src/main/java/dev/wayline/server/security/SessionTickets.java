package dev.wayline.server.security;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import io.netty.buffer.ByteBuf;
import io.netty.handler.ssl.OpenSslServerSessionContext;
import io.netty.handler.ssl.OpenSslSessionTicketKey;
import io.netty.handler.ssl.SslContext;
import java.util.Arrays;
import java.util.List;

/**
 * Lets the clients of a lost server resume their TLS sessions on any server with the same files,
 * which saves the signature. See journal/decisions/tls-resumption.md.
 *
 * <p>The ticket key lasts as long as the certificate, so it is only for TLS 1.3. A ticket of TLS
 * 1.2 contains its connection's secret, and would end forward secrecy.
 */
final class SessionTickets {
  /** The record's header, the message's header, the legacy version and the random bytes. */
  private static final int SESSION_ID_OFFSET = 5 + 4 + 2 + 32;

  private static final int SUPPORTED_VERSIONS_EXTENSION = 43;
  private static final int TLS_1_3 = 0x0304;

  private SessionTickets() {}

  /**
   * Derives the ticket key of {@code context}. Does nothing without the native TLS library.
   *
   * @param settings all that decides which clients the context trusts
   */
  static void deriveKey(SslContext context, byte[] privateKey, List<byte[]> settings) {
    if (context.sessionContext() instanceof OpenSslServerSessionContext sessions) {
      Hasher hasher = Hashing.hmacSha512(privateKey).newHasher().putString("wayline-ticket", UTF_8);
      settings.forEach(setting -> hasher.putInt(setting.length).putBytes(setting));
      byte[] bytes = hasher.hash().asBytes();
      sessions.setTicketKeys(
          new OpenSslSessionTicketKey(
              Arrays.copyOfRange(bytes, 0, 16),
              Arrays.copyOfRange(bytes, 16, 32),
              Arrays.copyOfRange(bytes, 32, 48)));
      sessions.setSessionIdContext(Arrays.copyOfRange(bytes, 48, 64));
    }
  }

  /** Returns whether {@code firstRecord} is a ClientHello that offers TLS 1.3. */
  static boolean offersTls13(ByteBuf firstRecord) {
    ByteBuf hello = firstRecord.slice();
    try {
      hello.skipBytes(SESSION_ID_OFFSET);
      hello.skipBytes(hello.readUnsignedByte()); // The session ID.
      hello.skipBytes(hello.readUnsignedShort()); // The cipher suites.
      hello.skipBytes(hello.readUnsignedByte()); // The compression methods.
      hello.skipBytes(Short.BYTES); // The length of the extensions.
      while (hello.readUnsignedShort() != SUPPORTED_VERSIONS_EXTENSION) {
        hello.skipBytes(hello.readUnsignedShort());
      }
      hello.skipBytes(Short.BYTES);
      ByteBuf versions = hello.readSlice(hello.readUnsignedByte());
      while (versions.readUnsignedShort() != TLS_1_3) {}
      return true;
    } catch (IndexOutOfBoundsException _) {
      return false;
    }
  }
}
