package dev.wayline.core.catalog;

import dev.wayline.api.v1.QueueSettings;

/** The settings {@code ordered_by_key} and {@code max_in_flight}, which a request can omit. */
public final class QueueSettingsRules {
  private QueueSettingsRules() {}

  /** Returns {@code requested} with each of these settings that only {@code present} has. */
  public static QueueSettings addOmitted(QueueSettings requested, QueueSettings present) {
    return present.toBuilder()
        .clearPartitions()
        .clearMaxAttempts()
        .clearMaxMessagesPerItem()
        .mergeFrom(requested)
        .build();
  }

  /** A disabled setting is stored and reported as an absent one. */
  public static QueueSettings omitDisabled(QueueSettings settings) {
    QueueSettings.Builder enabled = settings.toBuilder();
    if (!settings.getOrderedByKey()) {
      enabled.clearOrderedByKey();
    }
    if (settings.getMaxInFlight() == 0) {
      enabled.clearMaxInFlight();
    }
    return enabled.build();
  }
}
