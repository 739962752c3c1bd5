package dev.wayline.cli;

import static dev.wayline.cli.DurationConverter.toMillis;

import dev.wayline.api.v1.AcquireResponse;
import dev.wayline.api.v1.ReleaseRequest;
import dev.wayline.api.v1.RenewRequest;
import dev.wayline.api.v1.Request;
import dev.wayline.api.v1.RevokeRequest;
import dev.wayline.client.Lease;
import java.io.IOException;
import java.time.Duration;
import java.util.Optional;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The {@code wayline lease} commands. */
@Command(
    name = "lease",
    addMethodSubcommands = false,
    description = "Acquires, renews, releases and inspects leases.",
    subcommands = LeaseRunCommand.class)
final class LeaseCommand extends ClientCommand {
  /** Names a lease: its key and its fencing token. */
  static final class HeldKey {
    @Parameters(index = "0", paramLabel = "KEY")
    String key = "";

    @Option(
        names = "--token",
        required = true,
        paramLabel = "N",
        description = "The fencing token of the lease.")
    long token;
  }

  @Command(
      name = "acquire",
      description = "Acquires a key, and prints its fencing token and state.")
  void acquireLease(
      @Parameters(paramLabel = "KEY") String key,
      @Option(
              names = "--ttl",
              paramLabel = "DURATION",
              defaultValue = "30s",
              description = "How long the lease lasts. Default: 30s.")
          Duration ttl,
      @Option(
              names = "--wait",
              paramLabel = "DURATION",
              defaultValue = "0",
              description = "How long to wait for the key. Default: 0.")
          Duration wait)
      throws Exception {
    // Not closed: the lease outlives this process.
    Lease lease = runInterruptibly(() -> getClient().acquireLease(key, ttl, wait)).getOrThrow();
    AcquireResponse.Builder result =
        AcquireResponse.newBuilder()
            .setToken(lease.getToken())
            .setValidForMs(toMillis(lease.getRemainingTime()));
    lease.getCheckpoint().getGrantedState().ifPresent(result::setState);
    printResult(result.build());
  }

  @Command(name = "renew", description = "Extends a lease.")
  void renewLease(
      @Mixin HeldKey lease,
      @Option(
              names = "--ttl",
              paramLabel = "DURATION",
              converter = DurationConverter.PositiveConverter.class,
              description = "How long the lease lasts from now. Default: as acquired.")
          Optional<Duration> ttl,
      @Mixin RequestId requestId)
      throws IOException, InterruptedException {
    RenewRequest.Builder request =
        RenewRequest.newBuilder()
            .setKey(lease.key)
            .setToken(lease.token)
            .setRequestId(requestId.value);
    ttl.map(DurationConverter::toMillis).ifPresent(request::setTtlMs);
    printResult(sendRequest(Request.newBuilder().setRenew(request)).getRenew());
  }

  @Command(name = "release", description = "Releases a lease.")
  void releaseLease(@Mixin HeldKey lease, @Mixin RequestId requestId)
      throws IOException, InterruptedException {
    ReleaseRequest.Builder request =
        ReleaseRequest.newBuilder()
            .setKey(lease.key)
            .setToken(lease.token)
            .setRequestId(requestId.value);
    printResult(sendRequest(Request.newBuilder().setRelease(request)).getRelease());
  }

  @Command(
      name = "revoke",
      description = "Fences the holder. The key is free when its lease would have ended.")
  void revokeLease(@Mixin HeldKey lease, @Mixin RequestId requestId)
      throws IOException, InterruptedException {
    RevokeRequest.Builder request =
        RevokeRequest.newBuilder()
            .setKey(lease.key)
            .setToken(lease.token)
            .setRequestId(requestId.value);
    printResult(sendRequest(Request.newBuilder().setRevoke(request)).getRevoke());
  }

  @Command(name = "get", description = "Prints a key's holder, token and waiter count.")
  void getLease(@Parameters(paramLabel = "KEY") String key)
      throws IOException, InterruptedException {
    printResult(getClient().getLease(key).getOrThrow());
  }
}
