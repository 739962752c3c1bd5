package dev.wayline.integration;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** An HTTP gateway that loses the reply to every third PUT and sends it again, as nginx does. */
final class RepeatingProxy implements AutoCloseable {
  private static final Pattern CONTENT_LENGTH = Pattern.compile("(?i)\ncontent-length: (\\d+)");

  private final ServerSocket listener = new ServerSocket(0, 1024, InetAddress.getLoopbackAddress());
  private final URI target;
  private final AtomicInteger putCount = new AtomicInteger();
  private final AtomicInteger hiddenSuccessCount = new AtomicInteger();

  RepeatingProxy(String targetUrl) throws IOException {
    target = URI.create(targetUrl);
    Thread.startVirtualThread(this::acceptConnections);
  }

  String getUrl() {
    return "http://127.0.0.1:" + listener.getLocalPort();
  }

  /** Returns the number of writes of a key that were applied and answered with 412. */
  int getHiddenSuccessCount() {
    return hiddenSuccessCount.get();
  }

  @Override
  public void close() throws IOException {
    listener.close();
  }

  private void acceptConnections() {
    try {
      while (true) {
        Socket client = listener.accept();
        Thread.startVirtualThread(() -> serveRequests(client));
      }
    } catch (IOException e) {
      if (!listener.isClosed()) {
        throw new UncheckedIOException(e);
      }
    }
  }

  private void serveRequests(Socket client) {
    try (client) {
      while (true) {
        String request = readMessage(client);
        String response = forwardRequest(request);
        if (request.startsWith("PUT") && putCount.incrementAndGet() % 3 == 0) {
          if (response.startsWith("HTTP/1.1 200") && request.contains("/key/")) {
            hiddenSuccessCount.incrementAndGet();
          }
          response = forwardRequest(request);
        }
        client.getOutputStream().write(response.getBytes(ISO_8859_1));
      }
    } catch (IOException expected) {
      // One side has closed its connection.
    }
  }

  private String forwardRequest(String request) throws IOException {
    try (Socket server = new Socket(target.getHost(), target.getPort())) {
      server.getOutputStream().write(request.getBytes(ISO_8859_1));
      return readMessage(server);
    }
  }

  /** Nothing is pipelined, so the buffer holds no byte of a later message. */
  private static String readMessage(Socket socket) throws IOException {
    var input = new DataInputStream(new BufferedInputStream(socket.getInputStream()));
    StringBuilder message = new StringBuilder();
    while (message.indexOf("\r\n\r\n", message.length() - 4) < 0) {
      message.append((char) input.readUnsignedByte());
    }
    Matcher length = CONTENT_LENGTH.matcher(message);
    byte[] body = input.readNBytes(length.find() ? Integer.parseInt(length.group(1)) : 0);
    return message + new String(body, ISO_8859_1);
  }
}
