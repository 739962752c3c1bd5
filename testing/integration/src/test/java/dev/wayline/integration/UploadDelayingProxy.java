package dev.wayline.integration;

import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;

/** Proxies one HTTP/2 connection, and holds back the frame that ends its first upload. */
final class UploadDelayingProxy implements AutoCloseable {
  private static final int PREFACE_BYTES = 24;
  private static final int HEADER_BYTES = 9;
  private static final int TIMEOUT_MILLIS = 120_000;

  private final ServerSocket listener = new ServerSocket(0, 0, InetAddress.getLoopbackAddress());
  private final URI target;
  private Socket client = new Socket();
  private Socket server = new Socket();
  private volatile byte[] heldFrame;
  private final FutureTask<byte[]> response = new FutureTask<>(() -> copyFrames(server, client));

  UploadDelayingProxy(String targetEndpoint) throws IOException {
    target = URI.create("tcp://" + targetEndpoint);
    listener.setSoTimeout(TIMEOUT_MILLIS);
  }

  String getEndpoint() {
    return "127.0.0.1:" + listener.getLocalPort();
  }

  void forwardUntilUploadEnds() throws IOException {
    client = listener.accept();
    server = new Socket(target.getHost(), target.getPort());
    server.getOutputStream().write(client.getInputStream().readNBytes(PREFACE_BYTES));
    Thread.startVirtualThread(response);
    heldFrame = copyFrames(client, server);
  }

  /** Returns once the server has answered the upload. */
  void finishUpload() throws IOException, InterruptedException, ExecutionException {
    server.getOutputStream().write(heldFrame);
    response.get();
  }

  @Override
  public void close() throws IOException {
    listener.close();
    client.close();
    server.close();
  }

  /** Returns the first DATA or HEADERS frame with END_STREAM, without copying it. */
  private byte[] copyFrames(Socket source, Socket destination) throws IOException {
    DataInputStream input = new DataInputStream(source.getInputStream());
    while (true) {
      byte[] header = new byte[HEADER_BYTES];
      input.readFully(header);
      int payloadBytes = ByteBuffer.wrap(header).getInt() >>> 8;
      byte[] frame = Arrays.copyOf(header, HEADER_BYTES + payloadBytes);
      input.readFully(frame, HEADER_BYTES, payloadBytes);
      if (header[3] <= 1 && (header[4] & 1) != 0) {
        return frame;
      }
      if (heldFrame == null) {
        destination.getOutputStream().write(frame);
      }
    }
  }
}
