package dev.wayline.integration.support;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import com.sun.security.auth.module.UnixSystem;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.channels.FileLock;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Scanner;
import java.util.concurrent.locks.ReentrantLock;
import org.junit.jupiter.api.extension.BeforeAllCallback;
import org.junit.jupiter.api.extension.BeforeEachCallback;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.ExtensionContext.Namespace;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.platform.commons.support.AnnotationSupport;

/**
 * Limits the tests that run on this machine to one for each core. A class with sequential tests
 * holds one slot throughout, and in a class with {@link Execution} each test holds its own. A slot
 * is a lock on one byte of the file that .ci/runner/slots.py also uses.
 *
 * <p>A cluster needs less than a core while its test waits, but several while it starts. So most
 * slots are given out only while the load is low. See journal/decisions/concurrent-ci.md.
 */
public final class ClusterSlots implements BeforeAllCallback, BeforeEachCallback {
  private static final int SLOT_COUNT = Runtime.getRuntime().availableProcessors();

  /** These slots ensure progress on a machine that other programs keep busy. */
  private static final int UNCONDITIONAL_SLOT_COUNT = Math.min(SLOT_COUNT, 2 + SLOT_COUNT / 4);

  private static final int MAX_RUNNABLE_THREAD_COUNT = 2 * SLOT_COUNT;
  private static final int MIN_LOW_LOAD_SAMPLE_COUNT = 8;
  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);
  private static final Namespace NAMESPACE = Namespace.create(ClusterSlots.class);

  /** Never closed, because closing any descriptor of a file ends all of the process's locks. */
  private final FileChannel slotFile;

  /** Fair, so that waiting tests start in their order. */
  private final ReentrantLock pollingLock = new ReentrantLock(true);

  public ClusterSlots() throws IOException {
    Path path = Path.of("/tmp/wayline-test-slots-" + new UnixSystem().getUid());
    slotFile = FileChannel.open(path, CREATE, WRITE);
  }

  @Override
  public void beforeAll(ExtensionContext context) throws IOException, InterruptedException {
    if (!AnnotationSupport.isAnnotated(context.getRequiredTestClass(), Execution.class)) {
      holdSlot(context);
    }
  }

  @Override
  public void beforeEach(ExtensionContext context) throws IOException, InterruptedException {
    holdSlot(context);
  }

  /** The store also finds the slot of an enclosing context, and closes its own when it ends. */
  private void holdSlot(ExtensionContext context) throws IOException, InterruptedException {
    ExtensionContext.Store store = context.getStore(NAMESPACE);
    if (store.get(FileLock.class) == null) {
      store.put(FileLock.class, acquireSlot());
    }
  }

  private FileLock acquireSlot() throws IOException, InterruptedException {
    pollingLock.lock();
    try {
      // Only a series of samples shows that the load is low, and that earlier tests have added
      // theirs.
      int lowLoadSampleCount = 0;
      while (true) {
        int slotCount =
            lowLoadSampleCount >= MIN_LOW_LOAD_SAMPLE_COUNT ? SLOT_COUNT : UNCONDITIONAL_SLOT_COUNT;
        for (int index = 0; index < slotCount; index++) {
          FileLock slot = tryLockSlot(index);
          if (slot != null) {
            return slot;
          }
        }
        Thread.sleep(POLL_INTERVAL);
        lowLoadSampleCount =
            readRunnableThreadCount() <= MAX_RUNNABLE_THREAD_COUNT ? lowLoadSampleCount + 1 : 0;
      }
    } finally {
      pollingLock.unlock();
    }
  }

  /** The present count. The load average would lag by a minute. */
  private static int readRunnableThreadCount() throws IOException {
    try (Scanner scanner = new Scanner(Path.of("/proc/loadavg"), US_ASCII)) {
      return Integer.parseInt(scanner.findInLine("\\d+(?=/)"));
    }
  }

  private FileLock tryLockSlot(int index) throws IOException {
    try {
      return slotFile.tryLock(index, 1, false);
    } catch (OverlappingFileLockException heldByThisProcess) {
      return null;
    }
  }
}
