package dev.wayline.store;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Semaphore;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import javax.net.ServerSocketFactory;

/** An HTTP server on loopback whose script controls every byte of each response. */
public final class MockServer implements AutoCloseable {
  static final String WRITTEN = formatResponse(200, "", "ETag: \"tag\"");

  public interface Script {
    void handleRequest(Request request) throws Exception;
  }

  /** A request whose body has not been read. */
  public record Request(String head, DataInputStream input, Socket socket) {
    private static final Pattern CONTENT_LENGTH = Pattern.compile("(?i)content-length: (\\d+)");

    String readBody() throws IOException {
      Matcher matcher = CONTENT_LENGTH.matcher(head);
      int length = matcher.find() ? Integer.parseInt(matcher.group(1)) : 0;
      return new String(input.readNBytes(length), ISO_8859_1);
    }

    void writeText(String text) throws IOException {
      socket.getOutputStream().write(text.getBytes(ISO_8859_1));
    }

    public void sendResponse(String response) throws IOException {
      readBody();
      writeText(response);
    }
  }

  public final List<String> requestHeads = new CopyOnWriteArrayList<>();
  final List<Socket> connections = new CopyOnWriteArrayList<>();

  /** Gains a permit whenever a connection has closed. */
  final Semaphore closedConnections = new Semaphore(0);

  private final ServerSocket listener;
  private final Script script;

  public MockServer(Script script) throws IOException {
    this(ServerSocketFactory.getDefault(), script);
  }

  MockServer(ServerSocketFactory factory, Script script) throws IOException {
    this.listener = factory.createServerSocket(0, 4096, InetAddress.getLoopbackAddress());
    this.script = script;
    Thread.startVirtualThread(this::acceptConnections);
  }

  public static String formatResponse(int status, String body, String... headers) {
    StringBuilder text = new StringBuilder("HTTP/1.1 " + status + " Reason\r\n");
    for (String header : headers) {
      text.append(header).append("\r\n");
    }
    return text + "Content-Length: " + body.length() + "\r\n\r\n" + body;
  }

  public static String formatError(int status, String code, String... headers) {
    String body = "<Error><Code>" + code + "</Code><Message>secret</Message></Error>";
    return formatResponse(status, body, headers);
  }

  public int getPort() {
    return listener.getLocalPort();
  }

  String getUrl() {
    return "http://127.0.0.1:" + getPort();
  }

  private void acceptConnections() {
    try {
      while (true) {
        Socket socket = listener.accept();
        connections.add(socket);
        Thread.startVirtualThread(() -> serveConnection(socket));
      }
    } catch (IOException expected) {
      // The listener was closed.
    }
  }

  private void serveConnection(Socket socket) {
    try (socket) {
      DataInputStream input = new DataInputStream(new BufferedInputStream(socket.getInputStream()));
      while (!socket.isClosed()) {
        StringBuilder head = new StringBuilder();
        while (head.indexOf("\r\n\r\n", head.length() - 4) < 0) {
          head.append((char) input.readUnsignedByte());
        }
        requestHeads.add(head.toString());
        script.handleRequest(new Request(head.toString(), input, socket));
      }
    } catch (IOException expected) {
      // The client closed the connection.
    } catch (Exception e) {
      throw new AssertionError("the script failed", e);
    } finally {
      closedConnections.release();
    }
  }

  @Override
  public void close() throws IOException {
    listener.close();
    for (Socket socket : connections) {
      socket.close();
    }
  }
}
