package dev.wayline.integration;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.gson.Gson;
import com.google.gson.JsonElement;
import com.google.gson.JsonParser;
import dev.wayline.cluster.Ports;
import dev.wayline.integration.support.Waits;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;

/** A headless Firefox, driven by the W3C WebDriver protocol. It ends with its {@link Shell}. */
final class Browser {
  private static final Gson GSON = new Gson();
  private static final HttpClient HTTP =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
  private static final Path INSTALLATION = Shell.REPOSITORY.resolve(".tools/firefox");
  private static final String ELEMENT_FIELD = "element-6066-11e4-a52e-4f735466cecf";
  private static final int ELEMENT_TIMEOUT_MILLIS = 120_000;

  private final String sessionUrl;

  Browser(Shell shell) throws IOException, InterruptedException {
    int port = Ports.reservePort();
    shell.setVariable("FIREFOX", INSTALLATION);
    shell
        .startScript(
            """
            export HOME=$PWD TMPDIR=$PWD LD_LIBRARY_PATH=$FIREFOX/lib
            exec "$FIREFOX/bin/geckodriver" --port %d --websocket-port 0
            """
                .formatted(port))
        .awaitOutput("Listening");
    // Every address but the loopback one goes to a closed port, so Firefox reaches no other host.
    String proxy = "127.0.0.1:" + Ports.reservePort();
    Map<String, Object> options =
        Map.of(
            "binary", INSTALLATION.resolve("bin/FirefoxApp/firefox").toString(),
            "args", List.of("-headless"),
            "prefs",
                Map.of(
                    "network.dns.disabled",
                    true,
                    "network.proxy.allow_bypass",
                    false,
                    "network.proxy.failover_direct",
                    false));
    Map<String, Object> capabilities =
        Map.of(
            "moz:firefoxOptions", options,
            "proxy", Map.of("proxyType", "manual", "httpProxy", proxy, "sslProxy", proxy),
            "timeouts", Map.of("implicit", ELEMENT_TIMEOUT_MILLIS));
    String url = "http://127.0.0.1:" + port + "/session";
    JsonElement session =
        sendCommand(url, Map.of("capabilities", Map.of("alwaysMatch", capabilities)));
    sessionUrl = url + "/" + session.getAsJsonObject().get("sessionId").getAsString();
  }

  void openUrl(String url) throws IOException, InterruptedException {
    sendCommand(sessionUrl + "/url", Map.of("url", url));
  }

  void clickElement(String selector) throws IOException, InterruptedException {
    sendCommand(findElementUrl(selector) + "/click", Map.of());
  }

  void typeText(String selector, String text) throws IOException, InterruptedException {
    String url = findElementUrl(selector);
    sendCommand(url + "/clear", Map.of());
    sendCommand(url + "/value", Map.of("text", text));
  }

  /** Returns the rendered text of the elements, with one space for each run of white space. */
  String readText(String selector) throws IOException, InterruptedException {
    String script =
        "return Array.from(document.querySelectorAll(arguments[0]), (each) => each.innerText).join(' ')";
    return sendCommand(
            sessionUrl + "/execute/sync", Map.of("script", script, "args", List.of(selector)))
        .getAsString()
        .replaceAll("\\s+", " ");
  }

  /** Returns the text of the elements, once it has a match of {@code regex}. */
  String awaitText(String selector, String regex) {
    return Waits.pollUntil(() -> readText(selector), Pattern.compile(regex).asPredicate());
  }

  private String findElementUrl(String selector) throws IOException, InterruptedException {
    JsonElement element =
        sendCommand(sessionUrl + "/element", Map.of("using", "css selector", "value", selector));
    return sessionUrl + "/element/" + element.getAsJsonObject().get(ELEMENT_FIELD).getAsString();
  }

  private static JsonElement sendCommand(String url, Map<String, ?> parameters)
      throws IOException, InterruptedException {
    HttpRequest request =
        HttpRequest.newBuilder(URI.create(url))
            .timeout(Duration.ofMinutes(5))
            .header("Content-Type", "application/json")
            .POST(HttpRequest.BodyPublishers.ofString(GSON.toJson(parameters)))
            .build();
    HttpResponse<String> response = HTTP.send(request, HttpResponse.BodyHandlers.ofString());
    assertThat(response.statusCode()).as("%s: %s", parameters, response.body()).isEqualTo(200);
    return JsonParser.parseString(response.body()).getAsJsonObject().get("value");
  }
}
