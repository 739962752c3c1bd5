package dev.wayline.integration;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.wayline.cluster.Ports;
import dev.wayline.integration.support.Waits;
import java.net.InetAddress;
import java.net.NetworkInterface;
import java.nio.file.Files;
import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Runs a server on the addresses of deploy/kubernetes.yaml, with a loopback address as the pod's.
 */
class KubernetesAddressesTest extends CliFixture {
  @ParameterizedTest
  @ValueSource(strings = {"127.0.0.1", "::1"})
  void peersReachThePodAddressAndPortForwardingReachesLoopback(String podAddress) throws Exception {
    assumeTrue(
        NetworkInterface.getByInetAddress(InetAddress.ofLiteral(podAddress)) != null,
        "this host has no IPv6");
    String manifest = Files.readString(Shell.REPOSITORY.resolve("deploy/kubernetes.yaml"));
    String port = Integer.toString(Ports.reservePort());
    List<MatchResult> variables =
        Pattern.compile("(WAYLINE_LISTEN|WAYLINE_ADVERTISE), value: \"(.*):7400\"")
            .matcher(manifest)
            .results()
            .toList();
    assertThat(variables).hasSize(2);
    variables.forEach(
        match ->
            shell.setVariable(
                match.group(1), match.group(2).replace("$(POD_IP)", podAddress) + ":" + port));
    shell.setStore(cluster);
    shell.startScript("exec wayline server --allow-unauthenticated");

    Waits.pollUntil(
        () -> shell.runScript("wayline cluster status"),
        Pattern.compile(podAddress + "]?:" + port + " +owning").asPredicate());
    assertThat(shell.runScript("curl -sS 127.0.0.1:" + port + "/healthz")).isEqualTo("ok");
  }
}
