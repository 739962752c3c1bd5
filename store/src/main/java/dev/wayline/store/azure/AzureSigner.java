package dev.wayline.store.azure;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.Objects.requireNonNull;

import dev.wayline.store.http.Endpoint;
import dev.wayline.store.http.HttpRequest;
import dev.wayline.store.http.RequestSigner;
import io.netty.handler.codec.DateFormatter;
import java.time.Instant;
import java.util.Date;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Writes and authorizes requests to one endpoint. */
public final class AzureSigner implements RequestSigner {
  /** The service keeps old versions, and every cloud and emulator has this one. */
  private static final String API_VERSION = "2021-12-02";

  private final Endpoint endpoint;
  private final Supplier<@Nullable AzureCredentials> credentialsSource;

  public AzureSigner(Endpoint endpoint, Supplier<@Nullable AzureCredentials> credentialsSource) {
    this.endpoint = endpoint;
    this.credentialsSource = credentialsSource;
  }

  @Override
  public @Nullable String findCredentialsError() {
    return switch (credentialsSource.get()) {
      case null -> "no Azure credentials (" + AzureCredentialsProvider.HINT + ")";
      case AzureCredentials.BearerToken _ when !endpoint.usesTls() ->
          "an access token needs a --store-endpoint with https";
      default -> null;
    };
  }

  @Override
  public byte[] buildSignedHead(HttpRequest request) {
    Map<String, String> headers = new LinkedHashMap<>();
    headers.put("host", endpoint.hostHeader());
    headers.put("x-ms-version", API_VERSION);
    request.headers().forEach(header -> headers.put(header.name(), header.value()));
    headers.put("content-length", Integer.toString(request.body().size()));
    String query = request.query().isEmpty() ? "" : "?" + request.query();
    return formatHead(request.method(), endpoint.getPath(request.encodedKey()) + query, headers)
        .getBytes(US_ASCII);
  }

  /** Returns a deletion within a batch, which has its own authorization but no host or version. */
  String formatDeleteSubrequest(String encodedKey) {
    return formatHead(
        "DELETE", endpoint.getPath(encodedKey), new LinkedHashMap<>(Map.of("Content-Length", "0")));
  }

  private String formatHead(String method, String target, Map<String, String> headers) {
    headers.put("x-ms-date", DateFormatter.format(Date.from(Instant.now())));
    headers.put(
        "Authorization",
        requireNonNull(credentialsSource.get()).createAuthorization(method, target, headers));
    StringBuilder head =
        new StringBuilder(512).append(method).append(' ').append(target).append(" HTTP/1.1\r\n");
    headers.forEach((name, value) -> head.append(name).append(": ").append(value).append("\r\n"));
    return head.append("\r\n").toString();
  }
}
