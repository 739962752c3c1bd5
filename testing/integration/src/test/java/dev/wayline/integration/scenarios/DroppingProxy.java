package dev.wayline.integration.scenarios;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;

/** A TCP proxy that can discard all traffic while its connections stay open. */
final class DroppingProxy implements AutoCloseable {
  private final ServerSocket listener = new ServerSocket(0, 0, InetAddress.getLoopbackAddress());
  private final URI target;
  private volatile boolean isDropping;

  DroppingProxy(String targetEndpoint) throws IOException {
    target = URI.create("tcp://" + targetEndpoint);
    Thread.startVirtualThread(this::acceptConnections);
  }

  String getEndpoint() {
    return "127.0.0.1:" + listener.getLocalPort();
  }

  void startDropping() {
    isDropping = true;
  }

  @Override
  public void close() throws IOException {
    listener.close();
  }

  private void acceptConnections() {
    try {
      while (true) {
        Socket client = listener.accept();
        Socket server = new Socket(target.getHost(), target.getPort());
        Thread.startVirtualThread(() -> copyBytes(client, server));
        Thread.startVirtualThread(() -> copyBytes(server, client));
      }
    } catch (IOException e) {
      if (!listener.isClosed()) {
        throw new UncheckedIOException(e);
      }
    }
  }

  private void copyBytes(Socket source, Socket destination) {
    try (source;
        destination) {
      byte[] buffer = new byte[8_192];
      for (int count; (count = source.getInputStream().read(buffer)) >= 0; ) {
        if (!isDropping) {
          destination.getOutputStream().write(buffer, 0, count);
        }
      }
    } catch (IOException expected) {
      // The opposite direction has closed both sockets.
    }
  }
}
