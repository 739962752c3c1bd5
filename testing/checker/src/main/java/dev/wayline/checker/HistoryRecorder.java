package dev.wayline.checker;

import com.google.common.collect.Iterables;
import dev.wayline.api.Failures;
import dev.wayline.api.v1.Delivery;
import dev.wayline.api.v1.FailureCode;
import dev.wayline.api.v1.Request;
import dev.wayline.api.v1.Response;
import dev.wayline.checker.proto.Event;
import dev.wayline.checker.proto.Event.Kind;
import dev.wayline.checker.proto.Event.Outcome;
import dev.wayline.checker.proto.Violation.Check;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Turns one process's calls into {@link Event}s and routes them to checkers. Thread-safe.
 *
 * <p>The workload must record every mutation of the keys and queues that it uses, and start each
 * message body with a unique 8-byte ID. It may delete a message only by an ID from a recorded
 * response.
 */
public final class HistoryRecorder {
  public static final int BODY_ID_BYTES = Long.BYTES;

  private static final Response NO_RESPONSE =
      Response.newBuilder()
          .setFailure(Failures.create(FailureCode.OUTCOME_UNKNOWN, "No response arrived."))
          .build();

  private final LongSupplier clockMicros;
  private final long maxClockOffsetMicros;
  private final EventRouter router;
  private final Set<Attempt> openAttempts = ConcurrentHashMap.newKeySet();
  private final TaskConfirmations taskConfirmations = new TaskConfirmations();
  private volatile KeyExpectations keyExpectations = KeyExpectations.NONE;
  // A random start keeps the numbers of different processes apart.
  private final AtomicLong requestNumbers = new AtomicLong(ThreadLocalRandom.current().nextLong());

  /**
   * Creates a recorder.
   *
   * @param clockMicros a monotonic clock whose origin all recorders share
   * @param maxClockOffsetMicros the bound on this clock's error against the shared time
   * @param shards the checkers, in the same order for all recorders
   */
  public HistoryRecorder(
      LongSupplier clockMicros, long maxClockOffsetMicros, List<? extends Consumer<Event>> shards) {
    this.clockMicros = clockMicros;
    this.maxClockOffsetMicros = maxClockOffsetMicros;
    router = new EventRouter(List.copyOf(shards));
  }

  /**
   * Call this before {@code request} is first sent. A streamed write is recorded with its {@code
   * sha256} and no data.
   */
  public Attempt begin(Request request) {
    return begin(request, List.of());
  }

  /** Begins an ack, nack, extend or complete; {@code deliveries} are those of its receipts. */
  public Attempt begin(Request request, List<Delivery> deliveries) {
    return new Attempt(request, deliveries, "", null).open();
  }

  /** Begins a complete whose {@code staged_state} has the digest {@code sha256}. */
  public Attempt beginStagedComplete(Request request, Delivery delivery, String sha256) {
    return new Attempt(request, List.of(delivery), sha256, null).open();
  }

  /** Call this before the workload sets a key policy or lists keys. */
  public void setKeyExpectations(KeyExpectations expectations) {
    keyExpectations = expectations;
  }

  /** Returns a time such that the shards have received every attempt that was sent before it. */
  public long getWatermarkMicros() {
    long watermarkMicros = clockMicros.getAsLong() - maxClockOffsetMicros;
    for (Attempt attempt : openAttempts) {
      watermarkMicros = Math.min(watermarkMicros, attempt.sendMicros);
    }
    return watermarkMicros;
  }

  /** One transmission of a request, or one call of a client library that retries by itself. */
  public final class Attempt {
    private final Request request;
    private final List<Delivery> deliveries;
    private final String stagedSha256;
    private final Attempt first;
    private final long requestNumber;
    private final DeliveryReplays replays;
    private volatile long sendMicros = clockMicros.getAsLong() - maxClockOffsetMicros;

    /** In the first attempt: the first final result of each of the request's effects. */
    private @Nullable Event @Nullable [] settledEffects;

    private Attempt(
        Request request, List<Delivery> deliveries, String stagedSha256, @Nullable Attempt first) {
      this.request = request;
      this.deliveries = deliveries;
      this.stagedSha256 = stagedSha256;
      this.first = first == null ? this : first;
      this.requestNumber = first == null ? requestNumbers.incrementAndGet() : first.requestNumber;
      this.replays = first == null ? new DeliveryReplays() : first.replays;
    }

    private Attempt open() {
      openAttempts.add(this);
      // Read again: a concurrent getWatermarkMicros that missed this attempt has an earlier time.
      sendMicros = clockMicros.getAsLong() - maxClockOffsetMicros;
      return this;
    }

    /** Begins another attempt with the same request ID. This one may still be open. */
    public Attempt retry(Request nextRequest) {
      return new Attempt(nextRequest, deliveries, stagedSha256, first).open();
    }

    /** Ends the attempt. Every attempt must end exactly once, or the watermark stops. */
    public void end(Response response) {
      end(response, 0);
    }

    /** Ends an attempt whose deadline on the server is known, as it is in a simulation. */
    public void end(Response response, long deadlineMicros) {
      if (!openAttempts.contains(this)) {
        throw new IllegalStateException("The attempt has already ended: " + request);
      }
      Event template =
          Event.newBuilder()
              .setRequestNumber(requestNumber)
              .setSendMicros(sendMicros)
              .setDurationMicros(clockMicros.getAsLong() + maxClockOffsetMicros - sendMicros)
              .setDeadlineMicros(deadlineMicros)
              .setRetryDelayMicros(sendMicros - first.sendMicros)
              .build();
      CallEvents events = new CallEvents(template, request, response, deliveries, stagedSha256);
      first.recordEffects(events.getEffects());
      List<Event> observations = events.getObservations();
      if (keyExpectations.weakestPolicy().getRetentionMs() > 0) {
        taskConfirmations.recordEnqueues(events.getEffects());
        observations = taskConfirmations.addToReads(observations);
      }
      for (Event observation :
          Iterables.concat(
              observations, keyExpectations.listObservations(template, request, response))) {
        router.accept(keyExpectations.addPolicy(observation));
      }
      replays.recordResponse(template, request, response);
      replays.checkAttempt(events.getObservations()).ifPresent(router);
      openAttempts.remove(this);
    }

    /** Ends an attempt that got no response. */
    public void endUnknown() {
      end(NO_RESPONSE);
    }

    /** Compares each effect with its earlier final result, which the checker may have dropped. */
    private synchronized void recordEffects(List<Event> effects) {
      if (settledEffects == null) {
        settledEffects = new Event[effects.size()];
      }
      for (int index = 0; index < effects.size(); index++) {
        Event effect = effects.get(index);
        Event settled = settledEffects[index];
        if (settled == null) {
          settledEffects[index] = Events.isFinal(effect) ? effect : null;
          // A failed acquisition says nothing, and pollers produce them without limit.
          if (effect.getKind() != Kind.GRANT || Events.isApplied(effect)) {
            router.accept(effect);
          }
        } else if (Events.isFinal(effect) && !hasSameResult(settled, effect)) {
          boolean isRefused = settled.getOutcome() != effect.getOutcome();
          router.accept(
              Events.createViolation(
                  isRefused ? Check.UNEXPLAINED_EFFECT : Check.APPLIED_TWICE,
                  Events.describeViolation(
                      Events.getSubject(effect),
                      "two attempts of one request have different final results",
                      settled,
                      effect)));
        } else if (effect.getOutcome() == Outcome.APPLIED && effect.getValidityMicros() > 0) {
          router.accept(effect);
        }
      }
    }

    private static boolean hasSameResult(Event left, Event right) {
      return left.getOutcome() == right.getOutcome()
          && left.getToken() == right.getToken()
          && left.getVersion() == right.getVersion()
          && left.getMessageIdHash() == right.getMessageIdHash();
    }
  }
}
