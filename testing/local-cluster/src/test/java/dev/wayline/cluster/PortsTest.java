package dev.wayline.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.BindException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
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
}
