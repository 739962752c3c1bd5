package dev.wayline.integration;

import static dev.wayline.integration.support.Waits.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import dev.wayline.cluster.Ports;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** An nginx process with {@code deploy/nginx.conf}. {@code .ci/test} installs nginx. */
record LoadBalancer(Process process, String endpoint) implements AutoCloseable {
  private static final Path INSTALLATION = Shell.REPOSITORY.resolve(".tools/nginx");

  /**
   * Starts nginx on a loopback port in front of three servers. Its files go to {@code directory}.
   */
  static LoadBalancer start(List<String> serverEndpoints, Path directory) throws IOException {
    String endpoint = "127.0.0.1:" + Ports.reserveConsecutivePorts(1);
    String configuration =
        Files.readString(Shell.REPOSITORY.resolve("deploy/nginx.conf"))
            .replace("load_module ", "load_module " + INSTALLATION + "/lib/nginx/")
            .replace("listen 7400", "listen " + endpoint);
    for (int index = 0; index < serverEndpoints.size(); index++) {
      configuration =
          configuration.replace("wayline-" + index + ":7400", serverEndpoints.get(index));
    }
    assertThat(configuration).contains(endpoint).doesNotContainPattern("server wayline-");
    return startNginx(configuration, endpoint, directory);
  }

  /** Starts nginx as a gRPC proxy of one server. */
  static LoadBalancer startGrpcProxy(String serverEndpoint, Path directory) throws IOException {
    String endpoint = "127.0.0.1:" + Ports.reserveConsecutivePorts(1);
    String configuration =
        """
        events {}
        http {
          access_log off;
          client_body_temp_path tmp;
          proxy_temp_path tmp;
          fastcgi_temp_path tmp;
          scgi_temp_path tmp;
          uwsgi_temp_path tmp;
          server { listen %s; http2 on; location / { grpc_pass %s; } }
        }
        """
            .formatted(endpoint, serverEndpoint);
    return startNginx(configuration, endpoint, directory);
  }

  private static LoadBalancer startNginx(String configuration, String endpoint, Path directory)
      throws IOException {
    // One process has no workers that could outlive it. Without `user`, nginx under root looks up a
    // group that Debian lacks.
    String directives = "daemon off; master_process off; pid nginx.pid; user root;";
    Path logFile = directory.resolve("nginx.log");
    Path configurationFile = Files.writeString(directory.resolve("nginx.conf"), configuration);
    Process process =
        new ProcessBuilder(
                INSTALLATION + "/sbin/nginx",
                "-p",
                directory.toString(),
                "-e",
                logFile.toString(),
                "-c",
                configurationFile.toString(),
                "-g",
                directives)
            .redirectError(ProcessBuilder.Redirect.DISCARD)
            .start();
    waitUntil("nginx", () -> !process.isAlive() || Files.exists(directory.resolve("nginx.pid")));
    assertThat(process.isAlive()).as("nginx is running; %s", Files.readString(logFile)).isTrue();
    return new LoadBalancer(process, endpoint);
  }

  @Override
  public void close() {
    process.destroyForcibly().onExit().join();
  }
}
