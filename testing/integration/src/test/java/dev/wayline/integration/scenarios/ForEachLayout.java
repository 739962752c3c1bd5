package dev.wayline.integration.scenarios;

import dev.wayline.core.port.Layout;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Runs a test once for each layout, concurrently with the other scenarios. */
@Retention(RetentionPolicy.RUNTIME)
@ParameterizedTest
@EnumSource(Layout.class)
@Execution(ExecutionMode.CONCURRENT)
@Timeout(400)
@interface ForEachLayout {}
