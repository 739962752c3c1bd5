package dev.wayline.cluster;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.channels.DatagramChannel;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;

/** TCP ports on the loopback interface. */
public final class Ports {
  static final String HOST = "127.0.0.1";

  // Below the ephemeral range, so that no outgoing connection takes the port of a stopped process.
  private static final int MIN_PORT = 20_000;
  private static final int MAX_PORT = 32_767;
  private static final int MAX_ATTEMPTS = 1000;

  /** A bound UDP port with the same number tells other processes that a TCP port is reserved. */
  private static final List<DatagramChannel> reservations = new ArrayList<>();

  private Ports() {}

  /** Returns a free port that no other caller, in any process, gets while this process runs. */
  public static synchronized int reservePort() {
    IOException failure = null;
    for (int attempt = 0; attempt < MAX_ATTEMPTS; attempt++) {
      int port = ThreadLocalRandom.current().nextInt(MIN_PORT, MAX_PORT + 1);
      try {
        DatagramChannel reservation = DatagramChannel.open();
        reservations.add(reservation);
        reservation.bind(new InetSocketAddress(InetAddress.ofLiteral(HOST), port));
        if (isFree(port)) {
          return port;
        }
      } catch (IOException e) {
        failure = e;
      }
    }
    throw new IllegalStateException("no free port from " + MIN_PORT + " to " + MAX_PORT, failure);
  }

  static boolean isFree(int port) {
    try (var _ = new ServerSocket(port, 1, InetAddress.ofLiteral(HOST))) {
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
