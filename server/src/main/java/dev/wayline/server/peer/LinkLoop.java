package dev.wayline.server.peer;

import io.netty.channel.EventLoop;
import java.util.concurrent.Executor;

/**
 * A thread that runs peer connections.
 *
 * @param nextTick runs tasks on {@code eventLoop} in batches
 * @param client has this thread's outbound connections
 */
record LinkLoop(EventLoop eventLoop, Executor nextTick, PeerClient client) {}
