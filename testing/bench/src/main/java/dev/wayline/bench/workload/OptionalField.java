package dev.wayline.bench.workload;

import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;

/** Marks a field that a workload file may omit. It is then zero or null. */
@Retention(RetentionPolicy.RUNTIME)
@interface OptionalField {}
