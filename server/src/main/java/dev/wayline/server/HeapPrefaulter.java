package dev.wayline.server;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.IOException;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandleProxies;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Has Linux back the heap with memory in the background. Page faults in collections would otherwise
 * cause long pauses for the first minute, and {@code -XX:+AlwaysPreTouch} does the same work before
 * the server can start. See journal/cold-start.md.
 */
final class HeapPrefaulter {
  /** The launcher sets this system property on Linux 5.14 and later. */
  private static final String PROPERTY = "wayline.prefaultHeap";

  private static final Logger LOGGER = LoggerFactory.getLogger(HeapPrefaulter.class);

  /** This advice changes no byte, and fails on a range that is no longer mapped. */
  private static final int MADV_POPULATE_WRITE = 23;

  /** A call blocks every {@code mmap} of the process, so it covers one huge page. */
  private static final long STEP_BYTES = 2 << 20;

  /** Each call is followed by a pause this many times as long, in which other threads can map. */
  private static final int PAUSE_FACTOR = 5;

  private static final Pattern ANONYMOUS_MAPPING =
      Pattern.compile("(\\p{XDigit}+)-(\\p{XDigit}+) rw-p 0+ 00:00 0\\s*");

  /** The C function {@code madvise}. A proxy needs a public interface. */
  public interface MemoryAdviser {
    int adviseRange(long address, long byteCount, int advice);
  }

  /** The addresses from {@code start} to before {@code end}. */
  record Mapping(long start, long end) {}

  private HeapPrefaulter() {}

  static void startIfEnabled() {
    if (Boolean.getBoolean(PROPERTY)) {
      // Besides the heap, no mapping of a starting JVM is this large.
      long minBytes = Runtime.getRuntime().totalMemory() / 4;
      Thread.ofPlatform().daemon().name("heap-prefault").start(() -> prefaultHeap(minBytes));
    }
  }

  /** Returns the writable anonymous mappings of at least {@code minBytes} in a process's maps. */
  static List<Mapping> findMappings(List<String> mapsLines, long minBytes) {
    return mapsLines.stream()
        .map(ANONYMOUS_MAPPING::matcher)
        .filter(Matcher::matches)
        .map(line -> new Mapping(parseAddress(line.group(1)), parseAddress(line.group(2))))
        .filter(mapping -> mapping.end - mapping.start >= minBytes)
        .toList();
  }

  /** Returns whether the kernel has backed every page of {@code mapping}. */
  @SuppressWarnings("restricted")
  private static boolean populateMapping(Mapping mapping) {
    Linker linker = Linker.nativeLinker();
    MemoryAdviser adviser =
        MethodHandleProxies.asInterfaceInstance(
            MemoryAdviser.class,
            linker.downcallHandle(
                linker.defaultLookup().findOrThrow("madvise"),
                FunctionDescriptor.of(JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_INT)));
    // G1 takes old regions from the start. Allocation touches the young ones outside any pause.
    for (long address = mapping.start; address < mapping.end; address += STEP_BYTES) {
      long startNanos = System.nanoTime();
      long byteCount = Math.min(STEP_BYTES, mapping.end - address);
      if (adviser.adviseRange(address, byteCount, MADV_POPULATE_WRITE) != 0) {
        return false;
      }
      LockSupport.parkNanos(PAUSE_FACTOR * (System.nanoTime() - startNanos));
    }
    return true;
  }

  private static void prefaultHeap(long minBytes) {
    try {
      List<String> mapsLines =
          Files.readAllLines(Path.of("/proc/self/maps"), StandardCharsets.ISO_8859_1);
      List<Mapping> mappings = findMappings(mapsLines, minBytes);
      if (mappings.isEmpty() || !mappings.stream().allMatch(HeapPrefaulter::populateMapping)) {
        LOGGER.warn("Cannot prefault the heap; add -XX:+AlwaysPreTouch to WAYLINE_JAVA_OPTS");
      }
    } catch (IOException exception) {
      LOGGER.warn("Cannot find the heap to prefault it: {}", exception.toString());
    }
  }

  private static long parseAddress(String hexadecimal) {
    return Long.parseUnsignedLong(hexadecimal, 16);
  }
}
