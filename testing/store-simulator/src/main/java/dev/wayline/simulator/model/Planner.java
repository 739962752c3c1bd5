package dev.wayline.simulator.model;

import dev.wayline.simulator.model.StoreReply.Failure;
import dev.wayline.simulator.model.StoreRequest.Delete;
import dev.wayline.simulator.model.StoreRequest.Get;
import dev.wayline.simulator.model.StoreRequest.ListPage;
import dev.wayline.simulator.model.StoreRequest.Put;
import dev.wayline.simulator.model.StoreRequest.Unconditional;
import java.util.Collection;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Draws each request's latency and faults. */
final class Planner {
  private final Profile profile;
  private final RateLimiter rateLimiter;
  private final RandomGenerator random;

  Planner(Profile profile, String prefix, int processCount, RandomGenerator random) {
    this.profile = profile;
    this.rateLimiter = new RateLimiter(profile.rateLimits.divideAmong(processCount), prefix);
    this.random = random;
  }

  Profile getProfile() {
    return profile;
  }

  Plan planRequest(
      String caller,
      StoreRequest request,
      Faults faults,
      Collection<ActiveRule> rules,
      long nowMicros) {
    Plan plan = drawTiming(request, faults, nowMicros);
    Failure refusal = drawRefusal(request, faults, nowMicros);
    if (refusal != null) {
      return plan.withRefusal(refusal);
    }
    if (request.isWrite()) {
      for (ActiveRule rule : rules) {
        if (rule.tryIntercept(caller, request)) {
          return plan.withRule(rule);
        }
      }
      if (drawBoolean(faults.unknownWriteFraction)) {
        long lateMicros =
            random.nextBoolean() ? random.nextLong(1000 * faults.lateWriteMillis + 1) : 0;
        return drawAmbiguousOutcome(plan.withExtraDelay(lateMicros, 0), Failure.NO_REPLY);
      }
      if (faults.repeatedWriteFraction > 0 && drawBoolean(faults.repeatedWriteFraction)) {
        return plan.withRepetition();
      }
    }
    if (drawBoolean(faults.errorFraction)) {
      return drawAmbiguousOutcome(
          plan, random.nextBoolean() ? Failure.INTERNAL_ERROR : Failure.CONNECTION_RESET);
    }
    return plan;
  }

  /** A request applies at a random instant of its latency, after its body has been transferred. */
  private Plan drawTiming(StoreRequest request, Faults faults, long nowMicros) {
    Profile.Latency latency =
        switch (request) {
          case Get _ -> profile.readLatency;
          case ListPage _ -> profile.listLatency;
          case Put _, Delete _ -> profile.writeLatency;
        };
    long latencyMicros = latency.drawMicros(random);
    long afterMicros = random.nextLong(latencyMicros + 1);
    long beforeMicros = latencyMicros - afterMicros;
    if (request instanceof Put put) {
      beforeMicros += profile.getTransferMicros(put.body().getSize());
    }
    Plan plan = new Plan(1, nowMicros + beforeMicros, afterMicros, null, null);
    if (!drawBoolean(faults.slowFraction)) {
      return plan;
    }
    long slowMicros = 1000 * faults.slowMillis;
    return random.nextBoolean()
        ? plan.withExtraDelay(slowMicros, 0)
        : plan.withExtraDelay(0, slowMicros);
  }

  private @Nullable Failure drawRefusal(StoreRequest request, Faults faults, long nowMicros) {
    if (faults.outage) {
      return Failure.UNAVAILABLE;
    }
    if (drawBoolean(faults.throttleFraction) || !rateLimiter.tryAcquire(request, nowMicros)) {
      return Failure.SLOW_DOWN;
    }
    return switch (request) {
      case Get _ when drawBoolean(faults.readErrorFraction) -> Failure.INTERNAL_ERROR;
      case ListPage _ when faults.listingsDisabled -> Failure.ACCESS_DENIED;
      case Put put
          when !(put.condition() instanceof Unconditional)
              && drawBoolean(faults.conflictFraction) ->
          Failure.CONFLICT;
      default -> null;
    };
  }

  private Plan drawAmbiguousOutcome(Plan plan, Failure failure) {
    return random.nextBoolean()
        ? plan.withFailureAfterApplying(failure)
        : plan.withRefusal(failure);
  }

  private boolean drawBoolean(double probability) {
    return random.nextDouble() < probability;
  }
}
