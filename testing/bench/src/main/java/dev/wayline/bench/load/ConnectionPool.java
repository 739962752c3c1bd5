package dev.wayline.bench.load;

import dev.wayline.api.v1.GetClusterStatusRequest;
import dev.wayline.api.v1.Request;
import dev.wayline.bench.http.HttpChannel;
import dev.wayline.bench.http.SocketSettings;
import dev.wayline.bench.measure.Measurements;
import dev.wayline.client.ClientOptions;
import dev.wayline.client.ExchangeClient;
import io.netty.handler.ssl.SslContext;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.function.IntFunction;

/**
 * The library clients of a {@link ConnectionPlan}, connected and spread evenly over the servers.
 */
public final class ConnectionPool implements AutoCloseable {
  private static final int CONNECT_CONCURRENCY = 64;

  private final Generator generator;
  private final Protocol protocol;
  private final List<ExchangeClient> clients = new ArrayList<>();

  public ConnectionPool(Generator generator, List<String> endpoints, ConnectionPlan plan) {
    this.generator = generator;
    this.protocol = plan.protocol();
    ClientOptions.Builder options =
        generator.credentials.createClientOptions(endpoints).setEventLoops(generator.eventLoops);
    int clientCount = plan.countClients(endpoints.size());
    int routingClientCount = plan.countRoutingClients(endpoints.size());
    if (plan.protocol() == Protocol.HTTP) {
      var settings =
          new SocketSettings(
              generator
                  .credentials
                  .createTlsContext(SslContext.defaultClientProvider())
                  .orElse(null),
              generator.credentials.readBearerToken().orElse(null),
              new Semaphore(ConnectionPlan.getSocketLimit()));
      options.setChannelFactory((address, loop) -> new HttpChannel(address, loop, settings));
    }
    for (int index = 0; index < clientCount; index++) {
      if (index == clientCount - routingClientCount) {
        options.connectToAllEndpoints();
      }
      String endpoint =
          endpoints.get((generator.group.getIndex() * clientCount + index) % endpoints.size());
      clients.add(new ExchangeClient(options.setPreferredEndpoint(endpoint).build()));
    }
    // A client connects on its first call. This one needs no store request and warms no cache.
    Request status =
        Request.newBuilder()
            .setGetClusterStatus(GetClusterStatusRequest.newBuilder().setLocalOnly(true))
            .build();
    generator.supervisor.runInParallel(
        clientCount,
        CONNECT_CONCURRENCY,
        index -> clients.get(index).send(status).join().toOutcome().getOrThrow());
  }

  /** Returns a function from any client index to the session of that client's connection. */
  IntFunction<Session> createSessions(Measurements measurements) {
    List<Session> sessions =
        clients.stream()
            .map(client -> new Session(generator, measurements, client, protocol))
            .toList();
    return index -> sessions.get(Math.floorMod(index, sessions.size()));
  }

  @Override
  public void close() {
    clients.forEach(ExchangeClient::close);
  }
}
