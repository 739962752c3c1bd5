/**
 * Schedules, which the catalog stores. One commit adds an occurrence's task to the catalog's outbox
 * and advances its schedule, so the task is enqueued exactly once.
 */
@NullMarked
package dev.wayline.core.schedule;

import org.jspecify.annotations.NullMarked;
