package dev.wayline.bench.http;

import io.netty.handler.ssl.SslContext;
import java.util.concurrent.Semaphore;
import org.jspecify.annotations.Nullable;

/**
 * What all HTTP sockets of a process share.
 *
 * @param permits one for each socket; in a stall, scheduled calls would otherwise use every file
 *     descriptor
 */
public record SocketSettings(
    @Nullable SslContext tls, @Nullable String bearerToken, Semaphore permits) {}
