package dev.wayline.bench.measure;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Formats measured numbers. */
public final class Figures {
  private Figures() {}

  /** Rounds to at most five decimals. Returns null for a figure that has no data. */
  public static @Nullable BigDecimal roundFigure(double value) {
    if (!Double.isFinite(value)) {
      return null;
    }
    int decimalCount = Math.abs(value) >= 100 ? 1 : Math.abs(value) >= 1 ? 3 : 5;
    BigDecimal rounded =
        BigDecimal.valueOf(value).setScale(decimalCount, RoundingMode.HALF_UP).stripTrailingZeros();
    return rounded.setScale(Math.max(0, rounded.scale()), RoundingMode.UNNECESSARY);
  }

  public static void putFigure(ObjectNode report, String field, double value) {
    report.put(field, roundFigure(value));
  }

  static String formatFigure(double value, String textIfAbsent) {
    return Objects.toString(roundFigure(value), textIfAbsent);
  }
}
