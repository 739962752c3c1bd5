package dev.wayline.bench.load;

import dev.wayline.api.v1.AcquireResponse;
import dev.wayline.api.v1.FailureCode;
import dev.wayline.bench.measure.Measurements;
import dev.wayline.bench.workload.Workload;
import dev.wayline.client.Reply;
import java.util.function.Consumer;

/** The contenders for one hot lease. */
final class HotKey {
  private final Generator generator;
  private final Measurements measurements;
  private final StopSignal stop;
  private final String name;
  private final String key;
  private final int ttlMillis;
  private final WaiterOrder waiters = new WaiterOrder();

  HotKey(Generator generator, Measurements measurements, String name, StopSignal stop) {
    this.generator = generator;
    this.measurements = measurements;
    this.stop = stop;
    this.name = name;
    key = generator.topology.formatHotKey(name);
    ttlMillis = generator.workload.job().leaseTtlMillis();
  }

  void runContender(Session session, Workload.HotLease settings, Runnable onEnd) {
    if (stop.isRaised()) {
      onEnd.run();
      return;
    }
    long startMicros = generator.clock.getMicros();
    Runnable repeat = () -> runContender(session, settings, onEnd);
    Consumer<Reply> callback =
        reply -> {
          if (reply.response().hasAcquire()) {
            measurements.recordHotGrant(
                name, generator.clock.getMicros(), waiters.hasEarlierWaiter(startMicros));
            holdLease(session, reply, settings.holdMillis(), repeat);
          } else {
            session.backOffIfFailed(reply, repeat);
          }
        };
    if (settings.mode() == Workload.HotLease.Mode.WAIT) {
      String waiterId = session.createWaiterId();
      waiters.addWaiter(waiterId, startMicros);
      waitForLease(session, waiterId, callback);
    } else {
      session.startCall(Requests.createAcquire(key, ttlMillis, 0, ""), callback);
    }
  }

  private void waitForLease(Session session, String waiterId, Consumer<Reply> callback) {
    session.startLongPoll(
        Requests.createAcquire(key, ttlMillis, Requests.LONG_POLL_MILLIS, waiterId),
        stop,
        reply -> {
          if (reply.response().getFailure().getCode() == FailureCode.LEASE_HELD
              && !stop.isRaised()) {
            waitForLease(session, waiterId, callback);
          } else {
            waiters.removeWaiter(waiterId);
            callback.accept(reply);
          }
        });
  }

  private void holdLease(Session session, Reply grant, int holdMillis, Runnable onEnd) {
    AcquireResponse lease = grant.response().getAcquire();
    Renewer renewer =
        new Renewer(
            generator,
            session,
            ttlMillis,
            callback -> session.startCall(Requests.createRenew(key, lease.getToken()), callback),
            _ -> {});
    renewer.startRenewing(grant, lease.getValidForMs());
    session.scheduleAt(
        Math.min(
            generator.clock.getMicros() + holdMillis * 1000L,
            measurements.getWindow().getEndMicros()),
        () -> {
          renewer.stopRenewing();
          session.startCall(
              Requests.createRelease(key, lease.getToken()), _ -> renewer.awaitTermination(onEnd));
        });
  }
}
