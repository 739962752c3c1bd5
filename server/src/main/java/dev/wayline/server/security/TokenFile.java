package dev.wayline.server.security;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.HashCode;
import com.google.common.hash.Hashing;
import com.google.gson.JsonArray;
import com.google.gson.JsonElement;
import com.google.gson.JsonObject;
import com.google.gson.JsonParseException;
import com.google.gson.JsonParser;
import com.google.gson.JsonPrimitive;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The bearer tokens of a server. Only their digests are kept, so the duration of a lookup reveals
 * nothing about a token.
 */
public final class TokenFile {
  private static final Set<String> FIELD_NAMES =
      Set.of("name", "token", "rights", "key_prefixes", "queue_prefixes");
  private static final Pattern TOKEN_PATTERN = Pattern.compile("[!-~]{16,1024}");
  private static final Pattern POSITION_PATTERN = Pattern.compile(" at line \\d+ column \\d+");

  private final Map<HashCode, Principal> principalsByDigest = new HashMap<>();

  /**
   * Parses the file's {@code text}.
   *
   * @throws IllegalArgumentException with a message that quotes nothing from {@code text}
   */
  public TokenFile(String text) {
    JsonArray entries = parseEntries(text);
    for (int index = 0; index < entries.size(); index++) {
      try {
        addEntry(entries.get(index));
      } catch (IllegalArgumentException exception) {
        throw new IllegalArgumentException(
            "tokens[" + index + "]: " + exception.getMessage(), exception);
      }
    }
  }

  @Nullable Principal findPrincipal(String token) {
    return principalsByDigest.get(computeDigest(token));
  }

  private static JsonArray parseEntries(String text) {
    JsonElement document;
    try {
      document = JsonParser.parseString(text);
    } catch (JsonParseException exception) {
      // The parser's message has a JSON path, which may contain a token.
      Matcher position = POSITION_PATTERN.matcher(String.valueOf(exception.getMessage()));
      throw new IllegalArgumentException(
          "invalid JSON" + (position.find() ? position.group() : ""));
    }
    if (document instanceof JsonObject object
        && object.get("tokens") instanceof JsonArray entries
        && !entries.isEmpty()) {
      return entries;
    }
    throw new IllegalArgumentException("expected {\"tokens\": [...]} with at least one entry");
  }

  private void addEntry(JsonElement element) {
    if (!(element instanceof JsonObject entry) || !FIELD_NAMES.containsAll(entry.keySet())) {
      throw new IllegalArgumentException(
          "expected an object with no fields other than " + new TreeSet<>(FIELD_NAMES));
    }
    String token = getString(entry.get("token"), "token");
    checkArgument(
        TOKEN_PATTERN.matcher(token).matches(),
        "token must have 16 to 1024 visible ASCII characters");
    Rights rights =
        switch (getString(entry.get("rights"), "rights")) {
          case "read" -> Rights.READ;
          case "write" -> Rights.WRITE;
          case "admin" -> Rights.ADMIN;
          default -> throw new IllegalArgumentException("rights must be read, write or admin");
        };
    Principal principal =
        new Principal(
            getString(entry.get("name"), "name"),
            rights,
            getPrefixes(entry, "key_prefixes"),
            getPrefixes(entry, "queue_prefixes"));
    checkArgument(
        principalsByDigest.put(computeDigest(token), principal) == null,
        "token equals that of an earlier entry");
  }

  private static List<String> getPrefixes(JsonObject entry, String fieldName) {
    JsonElement prefixes = entry.get(fieldName);
    if (prefixes == null) {
      return List.of();
    }
    checkArgument(prefixes.isJsonArray(), "%s must be an array", fieldName);
    return prefixes.getAsJsonArray().asList().stream()
        .map(prefix -> getString(prefix, "each of " + fieldName))
        .toList();
  }

  private static String getString(@Nullable JsonElement element, String description) {
    if (element instanceof JsonPrimitive primitive && primitive.isString()) {
      return primitive.getAsString();
    }
    throw new IllegalArgumentException(description + " must be a string");
  }

  private static HashCode computeDigest(String token) {
    return Hashing.sha256().hashString(token, UTF_8);
  }
}
