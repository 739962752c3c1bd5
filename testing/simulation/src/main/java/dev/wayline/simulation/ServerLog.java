package dev.wayline.simulation;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.classic.spi.ThrowableProxy;
import ch.qos.logback.core.UnsynchronizedAppenderBase;
import com.google.common.base.VerifyException;
import dev.wayline.core.objectstore.StoreClient;
import java.util.Objects;
import org.slf4j.LoggerFactory;

/**
 * Copies the servers' log to the trace of the run on the current thread. An error fails the run.
 */
final class ServerLog extends UnsynchronizedAppenderBase<ILoggingEvent> {
  private static final ThreadLocal<VirtualScheduler> SCHEDULER = new ThreadLocal<>();

  static {
    Logger root = (Logger) LoggerFactory.getLogger(Logger.ROOT_LOGGER_NAME);
    ServerLog appender = new ServerLog();
    appender.setContext(root.getLoggerContext());
    appender.start();
    root.detachAndStopAllAppenders();
    root.addAppender(appender);
  }

  private ServerLog() {}

  static void redirectCurrentThread(VirtualScheduler scheduler) {
    SCHEDULER.set(scheduler);
  }

  @Override
  protected void append(ILoggingEvent event) {
    VirtualScheduler scheduler = Objects.requireNonNull(SCHEDULER.get());
    scheduler.traceEvent("log", event);
    Throwable cause =
        event.getThrowableProxy() instanceof ThrowableProxy proxy ? proxy.getThrowable() : null;
    boolean isExpected =
        cause == null
            ? (FaultInjector.hasFrequentDamage(scheduler) && isCorruptionReport(event))
                || isFencedRollbackMarkerReport(scheduler, event.getFormattedMessage())
                || RollbackRun.isExpectedAlarm(scheduler, event.getMessage())
            : cause instanceof TaskFaults.InjectedException;
    if (event.getLevel().equals(Level.ERROR) && !isExpected) {
      // As an event of its own, because the logging library swallows an appender's exceptions.
      scheduler.schedule(
          0,
          () -> {
            throw new VerifyException("A server logged " + event, cause);
          });
    }
  }

  private static boolean isFencedRollbackMarkerReport(VirtualScheduler scheduler, String message) {
    ServerProcess fenced = scheduler.getFencedProcess();
    return fenced != null
        && fenced.getLoops().stream().anyMatch(fenced::isRunning)
        && message.matches("The stored object ./witness/.*");
  }

  private static boolean isCorruptionReport(ILoggingEvent event) {
    return event.getLoggerName().equals(StoreClient.class.getName());
  }
}
