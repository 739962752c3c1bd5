package dev.wayline.client;

import dev.wayline.api.v1.AcquireResponse;
import dev.wayline.api.v1.PutStateRequest;
import dev.wayline.api.v1.PutStateResponse;
import dev.wayline.api.v1.ReleaseRequest;
import dev.wayline.api.v1.ReleaseResponse;
import dev.wayline.api.v1.RenewRequest;
import dev.wayline.api.v1.Request;
import dev.wayline.api.v1.Response;
import java.io.IOException;

/** An exclusive, self-renewing lease on a key. Closing it releases the key. */
public final class Lease extends Grant {
  private final Checkpoint checkpoint;

  private Lease(WaylineClient client, Renewer renewer, String key, AcquireResponse granted) {
    super(client, renewer);
    checkpoint =
        new Checkpoint(
            client,
            renewer,
            key,
            granted.getToken(),
            granted.hasState() ? granted.getState() : null);
  }

  static Lease fromReply(WaylineClient client, String key, int ttlMillis, Reply reply) {
    AcquireResponse granted = reply.response().getAcquire();
    RenewRequest.Builder renewal =
        RenewRequest.newBuilder().setKey(key).setToken(granted.getToken()).setTtlMs(ttlMillis);
    Renewer renewer =
        Renewer.start(
            client.getExchangeClient(),
            Request.newBuilder().setRenew(renewal).build(),
            ttlMillis,
            reply.getValidUntilBootNanos(granted.getValidForMs()));
    return new Lease(client, renewer, key, granted);
  }

  public String getKey() {
    return checkpoint.key;
  }

  /** Returns the fencing token. It rises with every acquisition of the key. */
  public long getToken() {
    return checkpoint.token;
  }

  /** Returns the key's state, writable under this lease. */
  public Checkpoint getCheckpoint() {
    return checkpoint;
  }

  public Outcome<ReleaseResponse> release() throws InterruptedException {
    return releaseWith(createReleaseRequest()).map(Response::getRelease);
  }

  /** Writes the key's state and releases the key in one commit. */
  public Outcome<PutStateResponse> releaseWithState(StateSource value)
      throws IOException, InterruptedException {
    renewer.awaitResumption();
    renewer.beginEnding();
    try {
      return recordEnd(checkpoint.writeState(PutStateRequest.newBuilder().setRelease(true), value));
    } finally {
      renewer.stop();
    }
  }

  @Override
  Request createReleaseRequest() {
    return Request.newBuilder()
        .setRelease(ReleaseRequest.newBuilder().setKey(getKey()).setToken(getToken()))
        .build();
  }
}
