/**
 * The Java client. Start with {@link dev.wayline.client.WaylineClient}, which blocks and offers
 * self-renewing handles. {@link dev.wayline.client.ExchangeClient} is the asynchronous layer under
 * it, and holds all failover and retry logic.
 */
@NullMarked
package dev.wayline.client;

import org.jspecify.annotations.NullMarked;
