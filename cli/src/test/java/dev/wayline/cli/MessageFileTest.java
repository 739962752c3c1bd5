package dev.wayline.cli;

import static java.nio.charset.StandardCharsets.UTF_16;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import dev.wayline.api.Limits;
import dev.wayline.api.v1.FollowUp;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

class MessageFileTest {
  private static final String LINES =
      """
      {"queue": "load", "key": "größe", "body_text": "load", "delay_ms": 5}
      {"queue": "audit", "body_base64": "AP8="}""";

  private static final String EMPTY_MESSAGE = "{\"body_text\": \"\"}\n";

  @TempDir Path directory;

  static Stream<String> listVariants() {
    return Stream.of(LINES, LINES + "\n\n", "\uFEFF" + LINES, LINES.replace("\n", "\r\n \r\n"));
  }

  @ParameterizedTest
  @MethodSource("listVariants")
  void readsFilesAsEditorsSaveThem(String text) throws IOException {
    assertThat(MessageFile.readFollowUps(writeFile(text)))
        .containsExactly(
            FollowUp.newBuilder()
                .setQueue("load")
                .setKey("größe")
                .setBody(ByteString.copyFromUtf8("load"))
                .setDelayMs(5)
                .build(),
            FollowUp.newBuilder().setQueue("audit").setBody(ByteString.fromHex("00ff")).build());
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          {"key": "a"}                           | body_text or body_base64
          {"body": "load"}                       | body_text or body_base64
          {"body_text": "", "body_base64": ""}   | body_text or body_base64
          {"body_text": {"row_count": 1}}        | must be a JSON string
          {"key": "", "body_text": ""}           | key is empty
          {"key": null, "body_text": ""}         | key is null
          {"key": [""], "body_text": ""}         | key is an array
          {"key": false, "body_text": ""}        | key is a boolean
          {"unique_id": false, "body_text": ""}  | unique_id is a boolean
          {"group": "", "body_text": ""}         | group is empty
          {"uniqueId": null, "body_text": ""}    | uniqueId is null
          {"body_base64": "not base64"}          | character
          {"queue": "load", "body_text": ""}     | queue
          {"delay_ms": -1, "body_text": ""}      | -1
          {"delay_ms": 2e9, "body_text": ""}     | delay_ms is 2000000000
          {"key": "a"} {"key": "b"}              | one JSON object
          {                                      | one JSON object
          null                                   | one JSON object
          """)
  void namesTheLineAndTheCause(String line, String expectedCause) throws IOException {
    Path file = writeFile(EMPTY_MESSAGE + line);
    assertThatThrownBy(() -> MessageFile.readMessages(file, _ -> {}))
        .isInstanceOf(IllegalArgumentException.class)
        .hasMessageContainingAll("line 2 of " + file, expectedCause);
  }

  @Test
  void refusesAFollowUpWithAnEmptyKey() throws IOException {
    Path file = writeFile("{\"queue\": \"load\", \"key\": \"\", \"body_text\": \"\"}");
    assertThatThrownBy(() -> MessageFile.readFollowUps(file)).hasMessageContaining("key is empty");
  }

  @Test
  void refusesOtherEncodings() throws IOException {
    Path file = Files.writeString(directory.resolve("utf-16"), LINES, UTF_16);
    assertThatThrownBy(() -> MessageFile.readFollowUps(file)).hasMessageContaining("not UTF-8");
  }

  @Test
  void enforcesTheBatchLimit() throws IOException {
    String fullBatch = EMPTY_MESSAGE.repeat(Limits.MAX_BATCH_COUNT);
    assertThat(MessageFile.readFollowUps(writeFile(fullBatch))).hasSize(Limits.MAX_BATCH_COUNT);
    Path file = writeFile(fullBatch + EMPTY_MESSAGE);
    assertThatThrownBy(() -> MessageFile.readFollowUps(file))
        .hasMessageContaining("limit is 10000");
  }

  @Test
  void refusesAnEndlessLine() {
    assertThatThrownBy(() -> MessageFile.readMessages(Path.of("/dev/zero"), _ -> {}))
        .hasMessageContaining("line 1 of /dev/zero: the line exceeds");
  }

  private Path writeFile(String text) throws IOException {
    return Files.writeString(directory.resolve("messages.jsonl"), text);
  }
}
