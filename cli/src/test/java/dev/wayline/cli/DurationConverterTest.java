package dev.wayline.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import picocli.CommandLine.TypeConversionException;

class DurationConverterTest {
  @ParameterizedTest
  @CsvSource({"0,0", "250ms,250", "1.5s,1500", "2m,120000", "1h,3600000", "14d,1209600000"})
  void convertsEveryUnit(String text, long expectedMillis) {
    assertThat(new DurationConverter().convert(text)).hasMillis(expectedMillis);
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "30", "-1s", "1,5s", "0.5ms", "25d", "99999999999999999999999h"})
  void refusesAmbiguousOrUnrepresentableValues(String text) {
    assertThatThrownBy(() -> new DurationConverter().convert(text))
        .isInstanceOf(TypeConversionException.class)
        .hasMessageContaining("'" + text + "'");
  }
}
