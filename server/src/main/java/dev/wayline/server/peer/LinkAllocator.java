package dev.wayline.server.peer;

import static java.util.Comparator.comparingInt;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import java.util.Collections;
import java.util.List;

/**
 * Assigns peer connections to threads. It fills each thread before it uses the next, because one
 * wake-up for many connections is cheaper. Once all are full, they grow evenly. Thread-safe.
 */
final class LinkAllocator<T> {
  private final List<T> threads;
  private final int connectionsPerThread;
  private final Multiset<T> connections = HashMultiset.create();

  LinkAllocator(List<T> threads, int connectionsPerThread) {
    this.threads = threads;
    this.connectionsPerThread = connectionsPerThread;
  }

  synchronized T addConnection() {
    T thread =
        Collections.min(
            threads,
            comparingInt(each -> Math.max(connections.count(each), connectionsPerThread - 1)));
    connections.add(thread);
    return thread;
  }

  synchronized void removeConnection(T thread) {
    connections.remove(thread);
  }
}
