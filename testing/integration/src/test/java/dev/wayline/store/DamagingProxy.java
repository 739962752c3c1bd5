package dev.wayline.store;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.wayline.core.port.ObjectStore.Failed;
import dev.wayline.core.port.ObjectStore.IfAbsent;
import dev.wayline.core.port.ObjectStore.NotFound;
import dev.wayline.transport.FutureStore;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;

/** A TCP proxy on loopback that replaces each byte 1 of a request with 2. */
final class DamagingProxy implements AutoCloseable {
  private final ServerSocket listener = new ServerSocket(0, 256, InetAddress.getLoopbackAddress());
  private final int storePort;
  private volatile String damagedHead = "";

  DamagingProxy(String storeUrl) throws IOException {
    storePort = URI.create(storeUrl).getPort();
    Thread.startVirtualThread(this::acceptConnections);
  }

  String getUrl() {
    return "http://127.0.0.1:" + listener.getLocalPort();
  }

  /** Asserts that a damaged upload is refused and not stored, and returns the request's head. */
  String sendDamagedUpload(FutureStore store, String name) {
    assertThat(store.put(name, ByteString.copyFromUtf8("\1"), new IfAbsent()).join())
        .isInstanceOfSatisfying(
            Failed.class, failed -> assertThat(failed.reason()).startsWith("HTTP 400"));
    assertThat(store.get(name, null).join()).isEqualTo(new NotFound());
    assertThat(damagedHead).contains(name);
    return damagedHead;
  }

  private void acceptConnections() {
    try {
      while (true) {
        Socket client = listener.accept();
        Socket store = new Socket(InetAddress.getLoopbackAddress(), storePort);
        Thread.startVirtualThread(() -> forwardRequests(client, store));
        Thread.startVirtualThread(() -> forwardResponses(store, client));
      }
    } catch (IOException expected) {
      // The listener was closed.
    }
  }

  private void forwardRequests(Socket client, Socket store) {
    try (store) {
      StringBuilder history = new StringBuilder();
      byte[] buffer = new byte[4096];
      for (int count; (count = client.getInputStream().read(buffer)) > 0; ) {
        String text = new String(buffer, 0, count, ISO_8859_1);
        history.append(text);
        if (text.contains("\1")) {
          damagedHead = history.substring(history.lastIndexOf("PUT /"));
        }
        store.getOutputStream().write(text.replace('\1', '\2').getBytes(ISO_8859_1));
      }
    } catch (IOException expected) {
      // One side closed the connection.
    }
  }

  private static void forwardResponses(Socket store, Socket client) {
    try (client) {
      store.getInputStream().transferTo(client.getOutputStream());
    } catch (IOException expected) {
      // One side closed the connection.
    }
  }

  @Override
  public void close() throws IOException {
    listener.close();
  }
}
