package dev.wayline.bench.load;

import dev.wayline.api.v1.AcquireResponse;
import dev.wayline.api.v1.FailureCode;
import dev.wayline.api.v1.Request;
import dev.wayline.bench.measure.Measurements;
import dev.wayline.bench.workload.Workload;
import dev.wayline.client.Reply;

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

  void runContender(Session session, Workload.HotLease settings) {
    while (!stop.isRaised()) {
      long startMicros = generator.clock.getMicros();
      Reply reply =
          settings.mode() == Workload.HotLease.Mode.WAIT
              ? waitForLease(session, startMicros)
              : session.runCall(Requests.createAcquire(key, ttlMillis, 0, ""));
      if (reply.response().hasAcquire()) {
        measurements.recordHotGrant(
            name, generator.clock.getMicros(), waiters.hasEarlierWaiter(startMicros));
        holdLease(session, reply, settings.holdMillis());
      }
      generator.backOffIfFailed(reply);
    }
  }

  private Reply waitForLease(Session session, long startMicros) {
    String waiterId = session.createWaiterId();
    Request acquire = Requests.createAcquire(key, ttlMillis, Requests.LONG_POLL_MILLIS, waiterId);
    waiters.addWaiter(waiterId, startMicros);
    Reply reply;
    do {
      reply = session.runLongPoll(acquire, stop);
    } while (reply.response().getFailure().getCode() == FailureCode.LEASE_HELD && !stop.isRaised());
    waiters.removeWaiter(waiterId);
    return reply;
  }

  private void holdLease(Session session, Reply grant, int holdMillis) {
    AcquireResponse lease = grant.response().getAcquire();
    Renewer renewer =
        new Renewer(
            generator,
            ttlMillis,
            callback -> session.startCall(Requests.createRenew(key, lease.getToken()), callback),
            _ -> {});
    renewer.startRenewing(grant, lease.getValidForMs());
    generator.clock.sleepUntil(
        Math.min(
            generator.clock.getMicros() + holdMillis * 1000L,
            measurements.getWindow().getEndMicros()));
    renewer.stopRenewing();
    session.runCall(Requests.createRelease(key, lease.getToken()));
    renewer.awaitTermination();
  }
}
