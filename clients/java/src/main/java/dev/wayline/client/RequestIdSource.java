package dev.wayline.client;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import dev.wayline.api.Failures;
import dev.wayline.api.RequestIds;
import dev.wayline.api.v1.FailureCode;
import dev.wayline.api.v1.GetClusterTimeRequest;
import dev.wayline.api.v1.Request;
import dev.wayline.api.v1.Response;
import java.security.SecureRandom;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;

/**
 * Generates request IDs with the cluster time, which it samples and extrapolates. Confined to the
 * event loop.
 */
final class RequestIdSource {
  private static final int MIN_REFRESH_AGE_MILLIS = RequestIds.MAX_EXTRAPOLATION_MILLIS / 2;
  private static final int MAX_REFRESH_AGE_MILLIS = RequestIds.MAX_EXTRAPOLATION_MILLIS * 3 / 4;
  private static final SecureRandom SEEDS = new SecureRandom();
  static final Request TIME_REQUEST =
      Request.newBuilder().setGetClusterTime(GetClusterTimeRequest.getDefaultInstance()).build();

  private final Dispatcher dispatcher;
  private final BootClock clock;

  /** Splitting also randomizes the increment, so two clients' sequences do not overlap. */
  private final RandomGenerator random = new SplittableRandom(SEEDS.nextLong()).split();

  /** The jitter keeps clients that started together from refreshing together. */
  private final int refreshAgeMillis =
      random.nextInt(MIN_REFRESH_AGE_MILLIS, MAX_REFRESH_AGE_MILLIS);

  private boolean hasSample;
  private boolean isRefreshing;
  private long sampleMillis;
  private long sentNanos;
  private long receivedNanos;

  RequestIdSource(Dispatcher dispatcher, BootClock clock) {
    this.dispatcher = dispatcher;
    this.clock = clock;
  }

  /** Returns whether {@link #generateId} may be called. Refreshes a sample before it expires. */
  boolean prepareSample() {
    long ageMillis =
        hasSample ? NANOSECONDS.toMillis(clock.readNanos() - sentNanos) : Long.MAX_VALUE;
    if (ageMillis >= refreshAgeMillis && !isRefreshing) {
      isRefreshing = true;
      dispatcher.startCall(
          RetryingCall.createInternal(dispatcher, TIME_REQUEST, this::receiveSample));
    }
    return ageMillis < RequestIds.MAX_EXTRAPOLATION_MILLIS;
  }

  /** Counted from the sample's arrival, the time is never ahead of the server's. */
  String generateId() {
    long elapsedMillis = NANOSECONDS.toMillis(clock.readNanos() - receivedNanos);
    return RequestIds.generateId(sampleMillis + elapsedMillis, random);
  }

  void recordSample(long timeMillis, long sentBootNanos) {
    hasSample = true;
    sampleMillis = timeMillis;
    sentNanos = sentBootNanos;
    receivedNanos = clock.readNanos();
  }

  private void receiveSample(Reply reply) {
    isRefreshing = false;
    Response response = reply.response();
    FailureCode code = response.getFailure().getCode();
    if (!response.hasFailure()) {
      recordSample(response.getGetClusterTime().getTimeMs(), reply.sentBootNanos());
    } else if (!Failures.isRetryable(code)) {
      dispatcher.failWaiting(response);
    }
    dispatcher.dispatchWaiting();
  }
}
