package dev.wayline.core.objectstore;

import dev.wayline.core.port.Loop;

/** One attempt of a request that passes a transfer window. */
final class Transfer {
  final int byteCount;
  final boolean isStream;
  final Loop loop;
  final Runnable onTurn;
  boolean hasStartedUncontended;

  Transfer(int byteCount, boolean isStream, Loop loop, Runnable onTurn) {
    this.byteCount = byteCount;
    this.isStream = isStream;
    this.loop = loop;
    this.onTurn = onTurn;
  }
}
