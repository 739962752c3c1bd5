package dev.wayline.core.frontend;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;

final class NackValidationTest {
  @Test
  void errorIsLimitedByItselfAndOverAllReceipts() {
    String error = "e".repeat(4096);

    assertThatCode(() -> Validation.checkError(error, 2048)).doesNotThrowAnyException();
    assertThatThrownBy(() -> Validation.checkError(error + "e", 1)).hasMessageContaining("4096");
    assertThatThrownBy(() -> Validation.checkError(error, 2049)).hasMessageContaining("receipts");
  }
}
