package dev.wayline.core.catalog;

import com.google.protobuf.Descriptors.FieldDescriptor;
import dev.wayline.api.v1.QueueSettings;
import dev.wayline.api.v1.QueueSettingsUpdate;
import java.util.function.BiPredicate;

/** Combines the settings in a request with those that the queue has. */
public final class QueueSettingsRules {
  private QueueSettingsRules() {}

  /** Returns {@code requested} with each optional setting that only {@code present} has. */
  static QueueSettings addOmitted(QueueSettings requested, QueueSettings present) {
    return retainFields(present, (field, _) -> field.hasPresence() && !requested.hasField(field))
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
    QueueSettings defaults = QueueSettings.getDefaultInstance();
    return retainFields(settings, (field, value) -> !value.equals(defaults.getField(field)))
        .build();
  }

  private static QueueSettings.Builder retainFields(
      QueueSettings settings, BiPredicate<FieldDescriptor, Object> isRetained) {
    QueueSettings.Builder result = settings.toBuilder();
    settings
        .getAllFields()
        .forEach(
            (field, value) -> {
              if (!isRetained.test(field, value)) {
                result.clearField(field);
              }
            });
    return result;
  }
}
