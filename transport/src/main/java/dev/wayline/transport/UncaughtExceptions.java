package dev.wayline.transport;

import io.netty.channel.EventLoopGroup;

/**
 * Takes the exceptions of the core's tasks and callbacks to their thread's handler. Netty would
 * only log them, and leave the calls that the task served without an answer.
 */
public final class UncaughtExceptions {
  private UncaughtExceptions() {}

  public static void setHandler(EventLoopGroup group, Thread.UncaughtExceptionHandler handler) {
    group.forEach(
        loop -> loop.execute(() -> Thread.currentThread().setUncaughtExceptionHandler(handler)));
  }

  public static void runTask(Runnable task) {
    try {
      task.run();
    } catch (RuntimeException | Error exception) {
      Thread thread = Thread.currentThread();
      thread.getUncaughtExceptionHandler().uncaughtException(thread, exception);
    }
  }
}
