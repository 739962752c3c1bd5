package dev.wayline.client;

import dev.wayline.api.v1.Request;

/**
 * One transmission of a call.
 *
 * @param endpoint the server that it was sent to
 * @param request as sent; its {@code call_id} is unique among the client's attempts, and a streamed
 *     write has {@code sha256} but no {@code data}
 * @param sentNanos {@link System#nanoTime} before the transmission
 */
public record Attempt(String endpoint, Request request, long sentNanos) {}
