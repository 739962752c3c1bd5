package dev.wayline.simulator.http;

import static org.assertj.core.api.Assertions.assertThat;

import dev.wayline.simulator.control.StoreControl;
import dev.wayline.simulator.model.Faults;
import dev.wayline.simulator.model.TagKind;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.pkitesting.CertificateBuilder;
import io.netty.pkitesting.X509Bundle;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.List;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManager;
import org.junit.jupiter.api.Test;

class S3ConnectionsTest {
  @Test
  void tlsConnectionClosesAfter100RequestsAndAfter503() throws Exception {
    X509Bundle identity =
        new CertificateBuilder()
            .subject("CN=store")
            .addSanIpAddress("127.0.0.1")
            .setIsCertificateAuthority(true)
            .buildSelfSigned();
    SSLContext clientTls = SSLContext.getInstance("TLS");
    clientTls.init(null, new TrustManager[] {identity.toTrustManager()}, null);
    SimulatorOptions options =
        SimulatorOptions.createEphemeral(TagKind.MD5)
            .withS3Connections(SslContextBuilder.forServer(identity.toKeyManagerFactory()).build());
    try (var server = new SimulatorServer(options);
        var control = new StoreControl(List.of(server.getEndpoint()), "bucket/");
        HttpClient http = HttpClient.newBuilder().sslContext(clientTls).build()) {
      URI object = server.getEndpoint().resolve("/bucket/a");
      for (int i = 0; i < 99; i++) {
        assertThat(describeResponse(http, object)).isEqualTo("404 open");
      }
      assertThat(describeResponse(http, object)).isEqualTo("404 close");

      control.setFaults(Faults.NONE.withThrottle(1));
      assertThat(describeResponse(http, object)).isEqualTo("503 close");
      URI plaintext = URI.create(object.toString().replace("https", "http"));
      assertThat(describeResponse(http, plaintext)).isEqualTo("403 open");
    }
  }

  private static String describeResponse(HttpClient http, URI uri) throws Exception {
    var response =
        http.send(HttpRequest.newBuilder(uri).build(), HttpResponse.BodyHandlers.discarding());
    return response.statusCode() + " " + response.headers().firstValue("connection").orElse("open");
  }
}
