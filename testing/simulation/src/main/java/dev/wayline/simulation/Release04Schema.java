package dev.wayline.simulation;

import static com.google.common.base.Verify.verify;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Splitter;
import com.google.common.collect.ImmutableSetMultimap;
import com.google.common.io.Resources;
import com.google.protobuf.Message;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;

/**
 * The field numbers of each message in a root or row of release 0.4.0, which refuses any other. The
 * simulated servers of that release run the present code, and would accept it.
 */
final class Release04Schema {
  private static final ImmutableSetMultimap<String, Integer> NUMBERS_BY_TYPE = readFieldNumbers();

  private Release04Schema() {}

  static void verifyFields(Message message) {
    String type = message.getDescriptorForType().getFullName();
    message
        .getAllFields()
        .forEach(
            (field, value) -> {
              verify(
                  NUMBERS_BY_TYPE.containsEntry(type, field.getNumber()),
                  "%s was stored below feature level 4",
                  field.getFullName());
              for (Object element : value instanceof List<?> list ? list : List.of(value)) {
                if (element instanceof Message nested) {
                  verifyFields(nested);
                }
              }
            });
  }

  private static ImmutableSetMultimap<String, Integer> readFieldNumbers() {
    var numbers = ImmutableSetMultimap.<String, Integer>builder();
    try {
      for (String line :
          Resources.readLines(
              Resources.getResource(Release04Schema.class, "fields-0.4.0.txt"), UTF_8)) {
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
