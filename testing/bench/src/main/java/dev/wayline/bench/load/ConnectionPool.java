package dev.wayline.bench.load;

import dev.wayline.api.v1.GetClusterStatusRequest;
import dev.wayline.api.v1.Request;
import dev.wayline.bench.http.HttpChannel;
import dev.wayline.bench.measure.Measurements;
import dev.wayline.client.ClientOptions;
import dev.wayline.client.ExchangeClient;
import io.netty.handler.ssl.SslContext;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;

/**
 * Open connections, spread evenly over the servers. Where several workers share each, a client has
 * one to every server and calls owners, as a busy client does by default.
 */
public final class ConnectionPool implements AutoCloseable {
  private static final int CONNECT_CONCURRENCY = 64;
  private static final int MIN_WORKERS_PER_ROUTED_CONNECTION = 3;

  /** A client opens a socket for each of its HTTP calls, so more clients only add idle sockets. */
  private static final int HTTP_CLIENTS_PER_SERVER = 8;

  private final Generator generator;
  private final List<ExchangeClient> clients = new ArrayList<>();

  public ConnectionPool(
      Generator generator, List<String> endpoints, Protocol protocol, int connectionCount) {
    this.generator = generator;
    ClientOptions.Builder options =
        generator.credentials.createClientOptions(endpoints).setEventLoops(generator.eventLoops);
    int clientCount = connectionCount;
    int routingClientCount = 0;
    if (protocol == Protocol.HTTP) {
      clientCount = HTTP_CLIENTS_PER_SERVER * endpoints.size();
      SslContext tls = generator.credentials.createTlsContext().orElse(null);
      String token = generator.credentials.readBearerToken().orElse(null);
      options.setChannelFactory((address, loop) -> new HttpChannel(address, loop, tls, token));
    } else if (generator.group.countOwned(generator.workload.workers())
        >= (long) MIN_WORKERS_PER_ROUTED_CONNECTION * connectionCount) {
      routingClientCount = connectionCount / endpoints.size();
      clientCount = routingClientCount + connectionCount % endpoints.size();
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
        clients.stream().map(client -> new Session(generator, measurements, client)).toList();
    return index -> sessions.get(Math.floorMod(index, sessions.size()));
  }

  @Override
  public void close() {
    clients.forEach(ExchangeClient::close);
  }
}
