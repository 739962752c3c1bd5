/**
 * Opens the buckets of the releases before 0.4.0. No other package knows those releases. This one
 * acts on whole buckets and roots; {@link dev.wayline.core.migration.stored} reads what stays in
 * their old form.
 */
@NullMarked
package dev.wayline.core.migration;

import org.jspecify.annotations.NullMarked;
