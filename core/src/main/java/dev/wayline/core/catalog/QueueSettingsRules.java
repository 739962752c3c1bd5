package dev.wayline.core.catalog;

import dev.wayline.api.v1.QueueSettings;
import dev.wayline.api.v1.QueueSettingsUpdate;

/** Combines the settings in a request with those that the queue has. */
public final class QueueSettingsRules {
  private QueueSettingsRules() {}

  /** Returns {@code requested} with each optional setting that only {@code present} has. */
  static QueueSettings addOmitted(QueueSettings requested, QueueSettings present) {
    return present.toBuilder()
        .clearPartitions()
        .clearMaxAttempts()
        .clearMaxMessagesPerItem()
        .mergeFrom(requested)
        .build();
  }

  /** Returns {@code present} with the settings that {@code update} has. */
  public static QueueSettings applyUpdate(QueueSettingsUpdate update, QueueSettings present) {
    QueueSettings.Builder settings = present.toBuilder();
    update
        .getAllFields()
        .forEach(
            (field, value) ->
                settings.setField(
                    QueueSettings.getDescriptor().findFieldByName(field.getName()), value));
    return settings.build();
  }

  /** A disabled setting is stored and reported as an absent one. */
  static QueueSettings omitDisabled(QueueSettings settings) {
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
