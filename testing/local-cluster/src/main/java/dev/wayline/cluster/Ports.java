package dev.wayline.cluster;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;

/**
 * TCP ports on the loopback interface.
 *
 * <p>A reservation is a socket that is bound and does not listen. No other reservation, in any
 * process, can bind its port, but a server can listen on it with SO_REUSEADDR.
 */
public final class Ports {
  static final String HOST = "127.0.0.1";

  // Below the ephemeral range, which starts at 16,384 on some machines, and which a benchmark
  // fills.
  private static final int MIN_PORT = 10_000;
  private static final int MAX_PORT = 16_383;
  private static final int MAX_ATTEMPT_COUNT = 100;

  /** Keeps the garbage collector from closing the sockets. */
  private static final List<Socket> reservations = new ArrayList<>();

  private Ports() {}

  /** Returns a free port, which stays reserved while this process runs. */
  public static int reservePort() {
    return reserveConsecutivePorts(1);
  }

  /** Like {@link #reservePort} for {@code portCount} consecutive ports. Returns the first. */
  public static synchronized int reserveConsecutivePorts(int portCount) {
    for (int attempt = 1; ; attempt++) {
      try {
        int firstPort = ThreadLocalRandom.current().nextInt(MIN_PORT, MAX_PORT - portCount);
        for (int offset = 0; offset < portCount; offset++) {
          bindReservation(firstPort + offset);
        }
        return firstPort;
      } catch (IOException e) {
        if (attempt == MAX_ATTEMPT_COUNT) {
          throw new UncheckedIOException("cannot reserve " + portCount + " consecutive ports", e);
        }
      }
    }
  }

  private static void bindReservation(int port) throws IOException {
    Socket reservation = new Socket();
    reservations.add(reservation);
    // The wildcard address, because BSD lets two sockets share a port only on different addresses.
    reservation.bind(new InetSocketAddress(port));
    // Set after the bind, which must fail on another process's reservation.
    reservation.setReuseAddress(true);
  }

  /**
   * It binds without listening. A process that another thread is starting keeps a copy of the
   * socket for a moment, and a listening one would pass for the port's server.
   */
  static boolean isFree(int port) {
    try (Socket socket = new Socket()) {
      socket.setReuseAddress(true);
      socket.bind(new InetSocketAddress(InetAddress.ofLiteral(HOST), port));
      return true;
    } catch (IOException e) {
      return false;
    }
  }

  static boolean isListening(int port) {
    try (var _ = new Socket(InetAddress.ofLiteral(HOST), port)) {
      return true;
    } catch (IOException e) {
      return false;
    }
  }
}
