package dev.wayline.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.CharacterCodingException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;

/** Reads tokens, certificates and keys as editors save them. Each error names its file. */
final class CredentialFiles {
  private CredentialFiles() {}

  static String readText(Path file) throws IOException {
    try {
      return Files.readString(file).replace("\uFEFF", "");
    } catch (CharacterCodingException e) {
      throw new IOException(file + " is not UTF-8 text; save it with that encoding", e);
    } catch (IOException e) {
      throw e instanceof FileSystemException ? e : new IOException(file + ": " + e.getMessage(), e);
    }
  }

  /** Netty's parser refuses whitespace around a line. */
  static InputStream readPem(Path file) throws IOException {
    String text = readText(file).lines().map(String::strip).collect(joining("\n", "", "\n"));
    return new ByteArrayInputStream(text.getBytes(UTF_8));
  }
}
