package dev.wayline.integration;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** The commands that list keys, restore earlier states and set key policies. */
class CliKeysTest extends CliFixture {
  @Test
  void findsAHolderAndUndoesItsCheckpoint() throws Exception {
    String token =
        shell.runScript(
            "wayline lease acquire jobs/1 --ttl 10m --owner worker --json | jq -j .token");
    shell.setVariable("TOKEN", token);
    shell.runScript(
        """
        wayline key-policy put jobs/ --history-count 2 --retention 30d
        wayline key-policy list --json | jq -e '.policies[0].retention_ms == "2592000000"'
        wayline state put jobs/1 good --token $TOKEN
        wayline state put jobs/1 bad --token $TOKEN
        wayline state versions jobs/1 --json | jq -e '[.versions[].version] == ["2", "1"]'
        """);
    assertThat(shell.runScript("wayline key list jobs/ --held"))
        .containsPattern("jobs/1 +true +worker +" + token + " +2 +3");
    shell.assertFailure("wayline state restore jobs/1 --version 1", 80, "worker");
    shell.assertFailure("wayline state restore jobs/1 --version 9", 83, "no stored version 9");
    shell.assertFailure(
        "wayline state get jobs/1 --after-version 2 --wait 100ms", 88, "NOT_MODIFIED");

    assertThat(
            shell.runScript(
                """
                wayline state get jobs/1 --after-version 2 --wait 2m &
                wayline lease release jobs/1 --token $TOKEN
                wayline state restore jobs/1 --version 1 >/dev/null
                wait $!
                wayline state get jobs/1 --version 2
                wayline key-policy delete jobs/
                """))
        .isEqualTo("goodbad");
  }

  @Test
  void refusesAnEmptyPrefixFromAnUnsetVariable() throws Exception {
    shell.assertFailure("wayline key-policy put '' --retention 1s", 2, "--all-keys");
  }
}
