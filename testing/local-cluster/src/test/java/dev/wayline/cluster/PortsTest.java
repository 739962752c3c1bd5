package dev.wayline.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.BindException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

class PortsTest {
  @Test
  @EnabledOnOs(OS.LINUX)
  void reservedPortIsAvailableToAServerButNotToAClientSocket() throws IOException {
    int firstPort = Ports.reserveConsecutivePorts(3);

    for (int port = firstPort; port < firstPort + 3; port++) {
      assertThat(Ports.isFree(port)).isTrue();
      assertThat(Ports.isListening(port)).isFalse();
      var address = new InetSocketAddress(InetAddress.ofLiteral(Ports.HOST), port);
      try (Socket client = new Socket()) {
        assertThatThrownBy(() -> client.bind(address)).isInstanceOf(BindException.class);
      }
    }
  }

  /** A starting child process briefly shares every socket of this one. */
  @Test
  @EnabledOnOs(OS.LINUX)
  void checkOfAFreePortLeavesNoListenerInAStartingProcess() {
    int port = Ports.reservePort();
    CompletableFuture<Void> starts = CompletableFuture.runAsync(PortsTest::startProcesses);

    while (!starts.isDone()) {
      assertThat(Ports.isFree(port)).isTrue();
      assertThat(Ports.isListening(port)).isFalse();
    }
    starts.join();
  }

  @Test
  void portOfAListenerIsNotFree() throws IOException {
    int port = Ports.reservePort();
    try (var _ = new ServerSocket(port, 1, InetAddress.ofLiteral(Ports.HOST))) {
      assertThat(Ports.isFree(port)).isFalse();
    }
  }

  private static void startProcesses() {
    try {
      for (int index = 0; index < 200; index++) {
        new ProcessBuilder("true").start().onExit().join();
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
