package dev.wayline.cli;

import static dev.wayline.api.v1.Request.OperationCase.LIST_KEYS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.wayline.api.v1.ListKeysRequest;
import java.io.IOException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class KeyCommandTest extends CommandTestBase {
  @ParameterizedTest
  @CsvSource({"--held,true", "--free,false", "--held=false,false", "--free=false,true"})
  void filtersByTheValueOfAnOption(String option, boolean expectedHeld) throws IOException {
    assertThat(runCommand("key list " + option)).isZero();
    assertThat(getRequests(LIST_KEYS).getFirst().getListKeys())
        .returns(true, ListKeysRequest::hasHeld)
        .returns(expectedHeld, ListKeysRequest::getHeld);
  }

  @Test
  void listsEveryKeyIfBothFiltersAreOff() throws IOException {
    assertThat(runCommand("key list --held=false --free=false")).isZero();
    assertThat(getRequests(LIST_KEYS).getFirst().getListKeys().hasHeld()).isFalse();
  }
}
