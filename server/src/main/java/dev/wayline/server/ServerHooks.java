package dev.wayline.server;

import dev.wayline.core.port.Node;

/**
 * Lets a launcher wrap a server's parts, so that fault injection needs no switch in production
 * code. Each method runs before the node starts, and later for the private nodes of a warm-up.
 */
public interface ServerHooks {
  ServerHooks NONE = new ServerHooks() {};

  /** Returns the resources that the node gets for the loop at {@code loopIndex}. */
  default Node.LoopResources decorateResources(int loopIndex, Node.LoopResources resources) {
    return resources;
  }

  /** Returns the node that the transports call. */
  default Node decorateNode(Node node) {
    return node;
  }
}
