package dev.wayline.store.http;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Set;

/** Orders a host's addresses at random, with those that failed recently last. Thread-safe. */
final class AddressSelector {
  private static final Duration FAILURE_RETENTION = Duration.ofSeconds(30);
  private static final int MAX_FAILURE_COUNT = 1024;

  private final Resolver resolver;
  private final Cache<InetAddress, Boolean> failures =
      CacheBuilder.newBuilder()
          .expireAfterWrite(FAILURE_RETENTION)
          .maximumSize(MAX_FAILURE_COUNT)
          .build();

  /** Looks up the host. It may block. */
  interface Resolver {
    InetAddress[] resolveHost() throws UnknownHostException;
  }

  AddressSelector(Resolver resolver) {
    this.resolver = resolver;
  }

  List<InetAddress> listAddresses() throws UnknownHostException {
    List<InetAddress> addresses = new ArrayList<>(List.of(resolver.resolveHost()));
    Collections.shuffle(addresses);
    // A copy, because the order must not change during the sort.
    Set<InetAddress> failed = Set.copyOf(failures.asMap().keySet());
    addresses.sort(Comparator.comparing(failed::contains));
    return addresses;
  }

  void recordFailure(InetAddress address) {
    failures.put(address, true);
  }
}
