/**
 * The Java client. Start with {@link dev.wayline.client.WaylineClient}, which blocks and offers
 * self-renewing handles. {@link dev.wayline.client.ExchangeClient} is the asynchronous layer under
 * it, and holds all failover and retry logic.
 *
 * <p>A retry keeps its request ID, also after a refusal, which may be for a proxy's copy of an
 * applied attempt. A budget bounds the retries, except those of renewals and those after a lost
 * connection. Pings find a frozen server, and a busy client keeps a standby connection, so that a
 * failover needs no handshake. Behind a load balancer, another server is a new connection.
 */
@NullMarked
package dev.wayline.client;

import org.jspecify.annotations.NullMarked;
