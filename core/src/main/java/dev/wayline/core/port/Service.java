package dev.wayline.core.port;

import com.google.protobuf.ByteString;
import dev.wayline.api.v1.Failure;
import dev.wayline.api.v1.GetStateRequest;
import dev.wayline.api.v1.PutStateRequest;
import dev.wayline.api.v1.Request;
import dev.wayline.api.v1.Response;
import dev.wayline.api.v1.State;
import dev.wayline.core.proto.PeerRequest;
import dev.wayline.core.proto.PeerResponse;
import java.util.OptionalInt;
import java.util.function.Consumer;

/**
 * Everything that a transport can ask of a server. It validates requests, but does not authorize
 * the names in them.
 *
 * <p>An instance belongs to one {@link Loop}: call it, and the handles that it returns, only there.
 * Each callback runs exactly once, on that loop, possibly before the call has returned.
 */
public interface Service {
  /**
   * Runs one operation. The response's {@code call_id} is unset.
   *
   * @param arrivalMillis the monotonic time from which the timeout and {@code valid_for_ms} count.
   *     It must not precede the sending of the request. A future time means now.
   * @param fingerprint that of {@code request}, if the transport could compute it from its bytes
   * @param scope limits the stored names on which the operation may act
   * @return a handle that ends the operation's wait; the callback still runs
   */
  Cancellable call(
      Request request,
      OptionalInt fingerprint,
      CallerScope scope,
      long arrivalMillis,
      Consumer<Response> callback);

  default Cancellable call(Request request, long arrivalMillis, Consumer<Response> callback) {
    return call(request, OptionalInt.empty(), CallerScope.UNRESTRICTED, arrivalMillis, callback);
  }

  /** Runs an operation that arrives now. */
  default Cancellable call(Request request, Consumer<Response> callback) {
    return call(request, Long.MAX_VALUE, callback);
  }

  /** Runs a call of another server; see {@link #call}. */
  Cancellable callFromPeer(PeerRequest request, Consumer<PeerResponse> callback);

  /**
   * Starts a streamed state write. {@code header.data} is the start of the value. The callback runs
   * before {@link Upload#finish} when the write fails early; later writes are then discarded.
   */
  Upload openUpload(PutStateRequest header, Consumer<Response> callback);

  /** Starts a streamed state read. The handle stops it. */
  Cancellable openDownload(GetStateRequest request, DownloadSink sink);

  /** The producer's side of a streamed state write. */
  interface Upload {
    /** Appends {@code data}, and runs {@code onReady} once there is buffer space for more. */
    void write(ByteString data, Runnable onReady);

    /**
     * Ends the input. The write's timeout counts from {@code arrivalMillis}, at latest from now.
     */
    void finish(long arrivalMillis);

    default void finish() {
      finish(Long.MAX_VALUE);
    }

    /** Abandons the write with a failure, unless its publication has begun. */
    void abort();
  }

  /** The consumer's side of a streamed state read. It ends with onComplete or onFailure. */
  interface DownloadSink {
    /** Receives the version, size and digest, once the first bytes have been verified. */
    void onHeader(State header);

    /** Returns the most bytes for the next {@link #onData}. */
    default int getMaxDataBytes() {
      return Integer.MAX_VALUE;
    }

    /** Receives verified bytes. The next call follows once the sink has run {@code onReady}. */
    void onData(ByteString data, Runnable onReady);

    void onComplete();

    void onFailure(Failure failure);
  }
}
