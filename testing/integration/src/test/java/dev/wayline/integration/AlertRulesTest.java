package dev.wayline.integration;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.util.List;
import java.util.regex.Pattern;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** promtool tests the rules on made-up series, so it would miss a renamed metric. */
class AlertRulesTest extends CliFixture {
  @ParameterizedTest
  @ValueSource(strings = {"deploy/prometheus-alerts.yaml", "deploy/grafana-dashboard.json"})
  void serversExportEveryMetricThatAQueryUses(String file) throws Exception {
    shell.runScript("wayline group create night; wayline queue enqueue queue body");
    String urls = String.join(",", cluster.getEndpoints());
    String metrics = shell.runScript("curl --silent --fail 'http://{" + urls + "}/metrics'");

    assertThat(findMetricNames(Files.readString(Shell.REPOSITORY.resolve(file))))
        .isNotEmpty()
        .isSubsetOf(findMetricNames(metrics));
  }

  private static List<String> findMetricNames(String text) {
    return Pattern.compile("wayline_\\w+")
        .matcher(text)
        .results()
        .map(match -> match.group())
        .toList();
  }
}
