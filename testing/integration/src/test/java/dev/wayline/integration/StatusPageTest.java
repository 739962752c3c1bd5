package dev.wayline.integration;

import static org.assertj.core.api.Assertions.assertThat;

import dev.wayline.cluster.LocalCluster;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The status page in Firefox, on a cluster that needs a bearer token. */
class StatusPageTest {
  private static final String TOKEN = "operator-0123456789";
  private static final String MARKUP = "<img src=x onerror=alert(1)>";

  @TempDir private static Path directory;
  @AutoClose private static LocalCluster cluster;
  @AutoClose private static Shell shell;
  private static Browser browser;

  @BeforeAll
  static void startClusterAndBrowser() throws Exception {
    shell = new Shell(directory, Shell.DISTRIBUTION);
    shell.setVariable("WAYLINE_BEARER_TOKEN", TOKEN);
    shell.setVariable("MARKUP", MARKUP);
    shell.runScript(
        """
        jq -n '{tokens: [{name: "operator", token: env.WAYLINE_BEARER_TOKEN, rights: "admin",
                          key_prefixes: [""], queue_prefixes: [""]}]}' >tokens
        echo peer-0123456789abcdef >secret
        """);
    cluster =
        LocalCluster.newBuilder()
            .setServerCount(2)
            .addServerFlags(
                "--token-file=" + directory.resolve("tokens"),
                "--peer-secret-file=" + directory.resolve("secret"))
            .start();
    shell.setEndpoints(cluster.getEndpoints());
    shell.runScript(
        """
        queue='imports/#1?'
        wayline queue configure "$queue" --max-attempts 1
        wayline group create "runs/$MARKUP"
        wayline group create runs/yesterday
        wayline group close runs/yesterday
        wayline group create trial
        wayline queue enqueue trials removed --group trial
        wayline queue purge trials
        wayline queue enqueue "$queue" "done" --group "runs/$MARKUP"
        wayline work "$queue" --max-messages 1 -- true
        wayline queue enqueue "$queue" "body $MARKUP" --key users/failing --attribute trace=7 --group "runs/$MARKUP"
        wayline queue enqueue stopped body --delay 1d
        wayline queue pause stopped --reason "INC-42 $MARKUP"
        wayline queue dequeue "$queue" --owner host-7:42 --wait 1m --json | jq -r '.messages[].receipt' |
          xargs wayline queue nack "$queue" --error "error $MARKUP"
        jq -nc 'range(60) | {body_text: "row \\(.)"}' | wayline queue enqueue-batch $'re\\xe2\\x80\\x8bports a '

        wayline key-policy put users/ --history-count 3
        token=$(wayline lease acquire "users/$MARKUP" --owner worker-1 --ttl 1h --json | jq -r .token)
        wayline state put "users/$MARKUP" first --token "$token"
        wayline state put "users/$MARKUP" second --token "$token"
        """);
    browser = new Browser(shell);
  }

  @BeforeEach
  void logIn() throws Exception {
    submitToken(TOKEN);
    browser.awaitText("dl", "Servers ready 2 of 2");
  }

  @Test
  void wrongTokenShowsNoData() throws Exception {
    submitToken("wrong-0123456789abcdef");
    browser.awaitText("#error", "token");
    assertThat(browser.readText("main")).isEmpty();
  }

  @Test
  void overviewShowsDeadLettersQueuesWithoutAConsumerAndInvisibleCharacters() {
    browser.awaitText("dl", "Dead letters 1 ");
    assertThat(browser.awaitText("#queues", "no consumer"))
        .contains("reU+200Bports aU+0020 no consumer 60", "imports/#1? 0 0 0 0 1");
  }

  @Test
  void plotsShowWhatPrecededThePage() {
    for (String chart : List.of("#call-rate", "#message-rate", "#backlog-age", "#latency")) {
      browser.awaitText(chart + ":has(path[d^='M'])", "peak [0.]*[1-9]");
    }
  }

  @Test
  void deadCountLeadsToTheMessageItsErrorAndItsKey() throws Exception {
    browser.clickElement("#queues a[href$='state=dead']");
    assertThat(browser.awaitText("#messages", "0-[0-9]+"))
        .contains("users/failing", "body " + MARKUP, "trace=7", "error " + MARKUP);

    browser.clickElement("#messages a");
    browser.awaitText(
        "main", "Key users/failing Holder none Token [1-9][0-9]* .* The key has no state");
  }

  @Test
  void stuckRunLeadsToItsDeadLettersErrorInTwoClicks() throws Exception {
    browser.awaitText("#groups", Pattern.quote("runs/" + MARKUP + " open 1 of 2 0 1"));

    browser.clickElement("#groups a");
    assertThat(browser.awaitText("#messages", "dead"))
        .contains("imports/#1?", "users/failing", "1. host-7:42", "error " + MARKUP);

    browser.clickElement("#messages a");
    assertThat(browser.awaitText("main", "Dead in runs/"))
        .contains("body " + MARKUP, "error " + MARKUP);
  }

  @Test
  void groupsAreListedByPrefixAndState() throws Exception {
    browser.typeText("#prefix", "runs/");
    browser.clickElement("#list-groups");
    assertThat(browser.awaitText("#groups", "runs/yesterday finished")).contains(MARKUP);

    browser.clickElement("nav a[href$='state=finished']");
    browser.awaitText("nav b", "Finished");
    assertThat(browser.readText("#groups")).contains("runs/yesterday").doesNotContain(MARKUP);
  }

  @Test
  void removedMessageIsNoProgress() throws Exception {
    browser.typeText("#prefix", "trial");
    browser.clickElement("#list-groups");
    assertThat(browser.awaitText("#groups", "trial open [01] of 1")).contains("trial open 0 of 1");
  }

  @Test
  void pausedQueueShowsItsReason() {
    browser.awaitText("#queues", Pattern.quote("stopped paused: INC-42 " + MARKUP));
  }

  @Test
  void messagesArePaged() throws Exception {
    browser.clickElement("#queues a[href$='state=ready']");
    assertThat(browser.awaitText("#messages", "row 49")).doesNotContain("row 50");
    browser.clickElement("#next-page a");
    assertThat(browser.awaitText("#messages", "row 59"))
        .contains("row 50")
        .doesNotContain("row 49");
    assertThat(browser.readText("#next-page")).isEmpty();
  }

  @Test
  void prefixLeadsToKeysHoldersAndVersions() throws Exception {
    browser.typeText("#prefix", "users/");
    browser.clickElement("#key-search button");
    assertThat(browser.awaitText("#keys", "users/failing"))
        .contains("users/" + MARKUP + " worker-1");

    browser.clickElement("#held");
    browser.clickElement("#key-search button");
    assertThat(browser.awaitText("main", "Held keys")).doesNotContain("users/failing");
    browser.clickElement("#keys a");
    browser.awaitText("#versions", "2 6 \\w{64} 1 5 \\w{64}");
    assertThat(browser.readText("dl")).contains("Holder worker-1");
  }

  private static void submitToken(String token) throws Exception {
    browser.openUrl("about:blank");
    browser.openUrl("http://" + cluster.getEndpoint(0) + "/");
    browser.typeText("#login:not([hidden]) input", token);
    browser.clickElement("#login button");
  }
}
