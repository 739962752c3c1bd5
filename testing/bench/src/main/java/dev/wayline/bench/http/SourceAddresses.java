package dev.wayline.bench.http;

import com.google.common.base.StandardSystemProperty;
import com.google.common.net.InetAddresses;
import java.net.InetSocketAddress;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/**
 * Gives the sockets to a local server different source addresses, as a fleet of machines has. From
 * one address, Linux needs milliseconds to find a free port. See
 * journal/measurements/fleet-http.md.
 */
final class SourceAddresses {
  /** Other systems assign only 127.0.0.1 to the loopback interface. */
  private static final boolean IS_LINUX = "Linux".equals(StandardSystemProperty.OS_NAME.value());

  private static final int FIRST_ADDRESS = 0x7F01_0000;
  private static final int END_ADDRESS = 0x7FFF_0000;

  /** Above the ephemeral range, because {@code connect} skips every port that is bound. */
  private static final int FIRST_PORT = 61_000;

  private static final int END_PORT = 65_536;

  private SourceAddresses() {}

  /** Returns null if the operating system must choose. A rare duplicate fails one attempt. */
  static @Nullable InetSocketAddress chooseAddress(String serverHost) {
    if (!IS_LINUX || !serverHost.equals("127.0.0.1")) {
      return null;
    }
    ThreadLocalRandom random = ThreadLocalRandom.current();
    return new InetSocketAddress(
        InetAddresses.fromInteger(random.nextInt(FIRST_ADDRESS, END_ADDRESS)),
        random.nextInt(FIRST_PORT, END_PORT));
  }
}
