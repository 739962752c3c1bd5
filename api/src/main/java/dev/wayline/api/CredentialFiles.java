package dev.wayline.api;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.Charset;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;

/** Reads tokens, certificates and keys as editors save them. Each error names its file. */
public final class CredentialFiles {
  private static final String ENCODING_ERROR = " is not UTF-8 text; save it with that encoding";

  private CredentialFiles() {}

  public static String readText(Path file) throws IOException {
    return readString(file, UTF_8).replace("\uFEFF", "");
  }

  /** Netty refuses white space around a line. The text between PEM's blocks may have any bytes. */
  public static InputStream readPem(Path file) throws IOException {
    String text = readString(file, ISO_8859_1).lines().map(String::strip).collect(joining("\n"));
    return new ByteArrayInputStream(text.getBytes(ISO_8859_1));
  }

  private static String readString(Path file, Charset charset) throws IOException {
    String text;
    try {
      text = Files.readString(file, charset);
    } catch (CharacterCodingException e) {
      throw new IOException(file + ENCODING_ERROR, e);
    } catch (IOException e) {
      throw e instanceof FileSystemException ? e : new IOException(file + ": " + e.getMessage(), e);
    }
    // UTF-16 has a NUL in each ASCII character.
    if (text.indexOf('\0') >= 0) {
      throw new IOException(file + ENCODING_ERROR);
    }
    return text;
  }
}
