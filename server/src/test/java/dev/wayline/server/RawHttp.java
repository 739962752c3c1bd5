package dev.wayline.server;

import com.google.common.base.Splitter;
import com.google.common.collect.ObjectArrays;
import com.google.gson.JsonObject;
import com.google.gson.JsonParser;
import com.google.protobuf.ByteString;
import java.io.BufferedInputStream;
import java.io.Closeable;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.net.Socket;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;

/** An HTTP client that sends exactly the bytes that a test gives it. */
final class RawHttp implements Closeable {
  private final Socket socket;
  private final InputStream input;

  /** Header names are in lower case. */
  record Reply(int status, Map<String, String> headers, ByteString body) {
    String getText() {
      return body.toStringUtf8();
    }

    JsonObject parseJson() {
      return JsonParser.parseString(getText()).getAsJsonObject();
    }
  }

  RawHttp(Socket socket) throws IOException {
    socket.setSoTimeout(TestServer.TIMEOUT_SECONDS * 1000);
    socket.setTcpNoDelay(true);
    this.socket = socket;
    this.input = new BufferedInputStream(socket.getInputStream());
  }

  void sendRequest(String methodAndUri, ByteString body, String... headers) throws IOException {
    sendHeaders(methodAndUri, ObjectArrays.concat(headers, "Content-Length: " + body.size()));
    sendBytes(body);
  }

  void sendHeaders(String methodAndUri, String... headers) throws IOException {
    StringBuilder text = new StringBuilder(methodAndUri + " HTTP/1.1\r\n");
    for (String header : headers) {
      text.append(header).append("\r\n");
    }
    sendText(text + "\r\n");
  }

  void sendText(String text) throws IOException {
    sendBytes(ByteString.copyFromUtf8(text));
  }

  void sendBytes(ByteString bytes) throws IOException {
    bytes.writeTo(socket.getOutputStream());
  }

  boolean hasInput() throws IOException {
    return input.available() > 0;
  }

  Reply readReply() throws IOException {
    int status = Integer.parseInt(Splitter.on(' ').splitToList(readLine()).get(1));
    Map<String, String> headers = new HashMap<>();
    for (String line = readLine(); !line.isEmpty(); line = readLine()) {
      String[] parts = line.split(": ", 2);
      headers.put(parts[0].toLowerCase(Locale.ROOT), parts[1]);
    }
    int length = Integer.parseInt(headers.getOrDefault("content-length", "0"));
    return new Reply(status, headers, ByteString.copyFrom(input.readNBytes(length)));
  }

  ByteString readUntilClosed() throws IOException {
    return ByteString.readFrom(input);
  }

  private String readLine() throws IOException {
    StringBuilder line = new StringBuilder();
    for (int character = input.read(); character != '\n'; character = input.read()) {
      if (character < 0) {
        throw new EOFException("The server closed the connection");
      }
      line.append((char) character);
    }
    return line.toString().strip();
  }

  @Override
  public void close() throws IOException {
    socket.close();
  }
}
