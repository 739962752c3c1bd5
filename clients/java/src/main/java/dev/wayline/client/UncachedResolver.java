package dev.wayline.client;

import io.netty.util.concurrent.DefaultThreadFactory;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.util.Locale;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Resolves one host name past the JVM's cache, which keeps addresses for 30 s and which a library
 * cannot clear. The cache is case-sensitive and DNS is not, so a name in another letter case is
 * looked up again. See journal/bugs/java/dns-cache-fences-holders.md.
 */
final class UncachedResolver {
  /** 256 spellings recur long after their cache entries have expired. */
  private static final int MAX_VARIED_LETTER_COUNT = 8;

  private static final Executor EXECUTOR =
      Executors.newCachedThreadPool(new DefaultThreadFactory("wayline-dns", /* daemon= */ true));

  private final String host;
  private volatile @Nullable InetAddress address;
  private volatile boolean isResolving;

  UncachedResolver(String host) {
    this.host = host;
  }

  /** Returns a random address from the previous lookup, if that succeeded, and starts the next. */
  @Nullable InetAddress pollAddress() {
    InetAddress previous = address;
    if (!isResolving) {
      isResolving = true;
      EXECUTOR.execute(this::resolveHost);
    }
    return previous;
  }

  private void resolveHost() {
    try {
      InetAddress[] addresses = InetAddress.getAllByName(varyLetterCase());
      address = addresses[ThreadLocalRandom.current().nextInt(addresses.length)];
    } catch (UnknownHostException e) {
      address = null;
    } finally {
      isResolving = false;
    }
  }

  /** There is one spelling for each second, so a process's clients share their lookups. */
  private String varyLetterCase() {
    long seconds = TimeUnit.NANOSECONDS.toSeconds(System.nanoTime());
    long bits = seconds & ((1 << MAX_VARIED_LETTER_COUNT) - 1);
    char[] characters = host.toLowerCase(Locale.ROOT).toCharArray();
    for (int index = 0; bits != 0 && index < characters.length; index++) {
      if (Character.isLetter(characters[index])) {
        if ((bits & 1) != 0) {
          characters[index] = Character.toUpperCase(characters[index]);
        }
        bits >>= 1;
      }
    }
    return new String(characters);
  }
}
