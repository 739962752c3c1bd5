package dev.wayline.core.clock;

import static org.assertj.core.api.Assertions.assertThat;

import dev.wayline.core.port.Cancellable;
import dev.wayline.core.port.Loop;
import dev.wayline.core.proto.ClockReadings;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ProcessClocksTest {
  private static final double MAX_RATE = 1.005;

  private final SplittableRandom random = new SplittableRandom(1);
  private double trueMillis;

  @Test
  void boundsHoldUnderDriftDelayAndRelay() {
    for (int round = 0; round < 5000; round++) {
      List<Server> servers = Stream.generate(Server::new).limit(4).toList();
      Server writer = servers.getFirst();
      exchangeReadings(servers);
      long stampMillis = writer.getMonotonicMillis();
      double stampTrueMillis = trueMillis;
      exchangeReadings(servers);

      for (Server reader : servers.subList(1, servers.size())) {
        assertThat((double) reader.clocks.getMinElapsedMillis(reader, writer.id, stampMillis))
            .isLessThanOrEqualTo((trueMillis - stampTrueMillis) * MAX_RATE);
        assertThat(reader.clocks.getMinRemoteMillis(writer.id, reader.getMonotonicMillis()))
            .isLessThanOrEqualTo(writer.getMonotonicMillis());
      }
    }
  }

  @Test
  void relayedReadingLosesOnlyItsDelays() {
    Server writer = new Server();
    Server relay = new Server();
    Server reader = new Server();
    long stampMillis = writer.getMonotonicMillis();
    sendReadings(writer, relay, 1);
    trueMillis += 900_000;
    sendReadings(writer, relay, 1);
    long expectedMillis = writer.getMonotonicMillis() - stampMillis - relay.getMonotonicMillis();
    sendReadings(writer, relay, 30_000);
    sendReadings(relay, reader, 1);
    expectedMillis += relay.getMonotonicMillis();

    assertThat(reader.clocks.getMinElapsedMillis(reader, writer.id, stampMillis))
        .isBetween(expectedMillis - 10, expectedMillis);
  }

  @Test
  void fullTableDropsTheLongestSilentProcess() {
    Server server = new Server();
    for (int processId = 0; processId <= ProcessClocks.MAX_READING_COUNT; processId++) {
      trueMillis += 100;
      server.clocks.recordReading(processId, 0, server.getMonotonicMillis());
    }

    assertThat(server.clocks.getMinElapsedMillis(server, 0, 0)).isZero();
    assertThat(server.clocks.getMinElapsedMillis(server, 1, 0)).isPositive();
  }

  private void exchangeReadings(List<Server> servers) {
    for (int count = random.nextInt(8); count > 0; count--) {
      sendReadings(
          servers.get(random.nextInt(servers.size())),
          servers.get(random.nextInt(servers.size())),
          drawMillis());
      trueMillis += drawMillis();
    }
  }

  private double drawMillis() {
    return Math.pow(10, random.nextDouble(-3, 6));
  }

  private void sendReadings(Server sender, Server receiver, double delayMillis) {
    ClockReadings readings = sender.clocks.exportReadings(sender);
    trueMillis += delayMillis;
    receiver.clocks.importReadings(receiver, readings);
  }

  private final class Server implements Loop {
    final long id = random.nextLong();
    final ProcessClocks clocks = new ProcessClocks(id);
    private final double rate = random.nextBoolean() ? MAX_RATE : 2 - MAX_RATE;
    private final double originMillis = random.nextDouble(1e9);

    @Override
    public long getMonotonicMillis() {
      return (long) (originMillis + trueMillis * rate);
    }

    @Override
    public void execute(Runnable task) {
      throw new UnsupportedOperationException();
    }

    @Override
    public Cancellable schedule(long delayMillis, Runnable task) {
      throw new UnsupportedOperationException();
    }

    @Override
    public long getWallMillis() {
      throw new UnsupportedOperationException();
    }

    @Override
    public RandomGenerator getRandom() {
      return random;
    }
  }
}
