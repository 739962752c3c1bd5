package dev.wayline.simulation;

import static com.google.common.base.Verify.verify;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.google.common.base.Splitter;
import com.google.common.collect.ImmutableSetMultimap;
import com.google.common.io.Resources;
import com.google.protobuf.Message;
import dev.wayline.core.objectstore.FeatureLevel;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;

/**
 * The field numbers of each message in a root or row of an earlier release, which refuses any
 * other. The simulated servers of that release run the present code, and would accept it.
 */
final class ReleaseSchema {
  private static final Map<Integer, ReleaseSchema> SCHEMAS_BY_LEVEL =
      Map.of(
          FeatureLevel.RELEASE_0_4, new ReleaseSchema("0.4.0"),
          FeatureLevel.RELEASE_0_5, new ReleaseSchema("0.5.0"));

  private final String release;
  private final ImmutableSetMultimap<String, Integer> numbersByType;

  private ReleaseSchema(String release) {
    this.release = release;
    this.numbersByType = readFieldNumbers(release);
  }

  /** Returns the schema of the release that can read a root of {@code level}, below the latest. */
  static ReleaseSchema getForLevel(int level) {
    return requireNonNull(SCHEMAS_BY_LEVEL.get(Math.max(level, FeatureLevel.OLDEST)));
  }

  void verifyFields(Message message) {
    String type = message.getDescriptorForType().getFullName();
    message
        .getAllFields()
        .forEach(
            (field, value) -> {
              verify(
                  numbersByType.containsEntry(type, field.getNumber()),
                  "%s was stored at the feature level of release %s",
                  field.getFullName(),
                  release);
              for (Object element : value instanceof List<?> list ? list : List.of(value)) {
                if (element instanceof Message nested) {
                  verifyFields(nested);
                }
              }
            });
  }

  private static ImmutableSetMultimap<String, Integer> readFieldNumbers(String release) {
    var numbers = ImmutableSetMultimap.<String, Integer>builder();
    try {
      for (String line :
          Resources.readLines(
              Resources.getResource(ReleaseSchema.class, "fields-" + release + ".txt"), UTF_8)) {
        List<String> words = Splitter.on(' ').splitToList(line);
        words.stream()
            .skip(1)
            .forEach(word -> numbers.put(words.getFirst(), Integer.valueOf(word)));
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return numbers.build();
  }
}
