package dev.wayline.integration;

import static org.assertj.core.api.Assertions.assertThat;

import dev.wayline.simulator.model.WriteRule;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The client commands, run through the launcher. */
class CliCommandsTest extends CliFixture {
  @Test
  void reportsEachLeaseOutcomeByItsExitStatus() throws Exception {
    shell.setVariable(
        "TOKEN",
        shell.runScript("wayline lease acquire a --ttl 10m --owner first --json | jq -r .token"));
    shell.assertFailure("wayline lease acquire a", 80, "first");
    shell.assertFailure("wayline state get a", 83, "NOT_FOUND");
    shell.assertFailure(
        "wayline state put a x --token $TOKEN --expected-version 9", 82, "VERSION_MISMATCH");
    assertThat(shell.runScript("wayline lease renew a --token $TOKEN"))
        .startsWith("valid_for_ms: ");
    shell.runScript("wayline lease release a --token $TOKEN");
    shell.assertFailure("wayline state put a x --token $TOKEN", 81, "FENCED");
    assertThat(shell.runScript("wayline lease get a")).contains("held: false");
  }

  @Test
  void printsTheNextTimeOfAScheduleInItsTimeZone() throws Exception {
    assertThat(
            shell.runScript(
                """
                wayline schedule put yearly --cron '0 2 1 7 *' --time-zone Asia/Tokyo --queue plans
                wayline schedule list
                """))
        .startsWith("next_time: ")
        .containsPattern("(?s)07-01T02:00:00\\+09:00.*07-01T02:00:00\\+09:00");
  }

  @Test
  void transfersLargeStateThroughPipesWithProgress() throws Exception {
    shell.setVariable("WAYLINE_JAVA_OPTS", "-Dwayline.progress=true");
    shell.runScript(
        """
        head -c 50000000 /dev/urandom >value
        token=$(wayline lease acquire large --ttl 10m --json | jq -r .token)
        cat value | wayline state put large --token $token 2>upload
        wayline state get large 2>download | cmp - value
        wayline state get large --output copy --json | jq -e '.size == "50000000"'
        wayline state delete large --token $token
        """);
    assertThat(directory.resolve("upload")).content().contains("50.0 MB of 50.0 MB uploaded");
    assertThat(directory.resolve("download")).content().contains("50.0 MB downloaded");
    shell.assertFailure("wayline state get large --output copy", 83, "NOT_FOUND");
    shell.runScript("cmp copy value");
  }

  @Test
  void keepsArgumentsIntactInTheCLocale() throws Exception {
    assertThat(
            shell.runScript(
                """
                export LC_ALL=C
                echo expanded >file
                wayline queue enqueue 'größe/ 1' @file --key '日本 ${sys:user.name}' >/dev/null
                wayline work 'größe/ 1' --max-messages 1 -- \\
                  sh -c 'echo "$WAYLINE_QUEUE,$WAYLINE_KEY,$(cat),$LC_ALL,$1"' sh 'é --json'
                """))
        .isEqualTo("größe/ 1,日本 ${sys:user.name},@file,C,é --json");
  }

  @Test
  void settlesAnUnknownOutcomeWithThePrintedRequestId() throws Exception {
    shell.runScript("wayline queue enqueue unknown first");
    WriteRule rule = WriteRule.of(WriteRule.Action.DROP_REPLY, "/queue/");
    cluster.getStore().addWriteRule(rule);
    Shell.Result result;
    try {
      result =
          shell.startScript("wayline queue enqueue unknown second --timeout 15s").awaitResult();
    } finally {
      cluster.getStore().removeWriteRule(rule);
    }
    assertThat(result.status()).as(result.errors()).isEqualTo(86);

    String option = result.errors().substring(result.errors().lastIndexOf("--request-id="));
    shell.runScript("wayline queue enqueue unknown second " + option);
    assertThat(shell.runScript("wayline queue get unknown --json | jq -r .ready_count"))
        .isEqualTo("2");
  }

  @Test
  void runsEveryMessageOperation() throws Exception {
    shell.runScript(
        """
        jq -nc '{body_text: ("a", "b")}' >batch
        wayline queue enqueue-batch messages --file batch --request-id once >ids
        wayline queue enqueue-batch messages --request-id once <batch | cmp - ids
        wayline queue dequeue messages --max-messages 9 --visibility 10m --json >deliveries
        jq -e '[.messages[].body | @base64d] | sort == ["a", "b"]' deliveries
        jq -r '.messages[0].receipt' deliveries >first
        jq -r '.messages[1].receipt' deliveries >second
        wayline queue extend messages $(<first) $(<second) --visibility 20m
        wayline queue ack messages $(<first)
        wayline queue nack messages $(<second)
        """);
    assertThat(shell.runScript("wayline queue dequeue messages --wait 1m")).contains("attempt: 2");
    shell.assertFailure("wayline queue ack messages $(<second)", 81, "FENCED");
  }

  @Test
  void splitsALargeInputAndResumesIt() throws Exception {
    shell.runScript(
        """
        jq -nc 'range(50001) | {body_text: tostring}' >batch
        wayline queue enqueue-batch split --file batch --request-id once >ids
        test "$(sort -u ids | wc -l)" = 50001
        wayline queue enqueue-batch split --file batch --request-id once --resume-after 40000 >rest
        tail -n 10001 ids | cmp - rest
        """);
    shell.assertFailure(
        "(cat batch; echo '{}') | wayline queue enqueue-batch split", 2, "line 50002");
    shell.assertFailure(
        "wayline queue enqueue-batch split --file batch --resume-after 7",
        2,
        "--resume-after is 7");

    assertThat(shell.runScript("wayline queue get split --json | jq -r .ready_count"))
        .isEqualTo("50001");
  }

  @Test
  void splitsABatchWithManyAttributes() throws Exception {
    shell.runScript(
        """
        jq -nc 'range(10000) | {body_text: "", attributes: ([range(7) | {(tostring): "x"}] | add)}' |
          wayline queue enqueue-batch attributed >ids
        test "$(sort -u ids | wc -l)" = 10000
        """);
  }

  @Test
  void completesATaskWithStagedStateAndFollowUps() throws Exception {
    shell.runScript(
        """
        head -c 9000000 /dev/urandom >value
        wayline queue enqueue staged body --key staged
        wayline queue dequeue staged --visibility 10m --wait 1m --json | jq .messages[0] >task
        reference=$(wayline state stage staged --token $(jq -r .token task) <value)
        echo '{"queue": "after-staged", "body_text": "next"}' |
          wayline queue complete staged $(jq -r .receipt task) --staged-state "$reference" --follow-ups -
        wayline state get staged | cmp - value
        """);
    assertThat(shell.runScript("wayline queue dequeue after-staged --wait 1m"))
        .contains("body: next");
  }

  @Test
  void administersAQueue() throws Exception {
    shell.runScript(
        """
        wayline queue configure admin --max-attempts 5 --request-id once
        wayline queue configure admin --partitions 4 --max-attempts 1
        wayline queue configure admin --max-messages-per-item 1 --json |
          jq -e '.settings == {partitions: 4, max_attempts: 1, max_messages_per_item: 1}'
        wayline queue configure admin --max-attempts 5 --request-id once --json |
          jq -e '.settings == {partitions: 1, max_attempts: 5, max_messages_per_item: 0}'
        wayline queue list adm --json | jq -e '[.queues[].queue] == ["admin"]'
        wayline queue enqueue admin body
        wayline queue nack admin $(wayline queue dequeue admin --wait 1m --json | jq -r .messages[0].receipt)
        wayline queue get admin --json | jq -e '.dead_count == "1"'
        """);
    assertThat(shell.runScript("wayline queue redrive admin")).isEqualTo("message_count: 1");
    assertThat(shell.runScript("wayline cluster status"))
        .contains(cluster.getEndpoints())
        .contains(System.getProperty("wayline.version"))
        .containsPattern("admin +1 ");
    assertThat(shell.runScript("wayline queue purge admin")).isEqualTo("message_count: 1");
    assertThat(shell.runScript("wayline queue delete admin; wayline queue list"))
        .doesNotContain("admin");
  }

  @Test
  void listsRedrivesAndDeletesSingleMessages() throws Exception {
    shell.runScript(
        """
        wayline queue configure single --max-attempts 1
        jq -nc '{body_text: ("a", "b", "c")}' | wayline queue enqueue-batch single
        """);
    List<String> ids =
        shell
            .runScript("wayline queue messages single --json | jq -r '.messages[].message_id'")
            .lines()
            .toList();
    shell.setVariable("FIRST_ID", ids.get(0));
    shell.setVariable("SECOND_ID", ids.get(1));
    shell.runScript(
        """
        wayline queue dequeue single --max-messages 3 --wait 1m --json | jq -r '.messages[].receipt' |
          xargs wayline queue nack single --error $'bad \\e[2J input\\nat line 7'
        wayline queue redrive single $FIRST_ID --json | jq -e '.message_ids == [env.FIRST_ID]'
        wayline queue delete-messages single $SECOND_ID
        wayline queue messages single --json | jq -e '[.messages[].body | @base64d] == ["a"]'
        curl -sS "${WAYLINE_ENDPOINTS%%,*}/v1/queues/single/messages?page_token=AAAA" | grep 'not a next_page_token'
        """);
    assertThat(shell.runScript("wayline queue messages single --state dead").lines().skip(1))
        .singleElement()
        .asString()
        .startsWith(ids.get(2) + " ")
        .endsWith("bad \\x1b[2J input");
    shell.assertFailure(
        "wayline queue redrive single $FIRST_ID " + ids.get(2),
        83,
        "not dead letters: " + ids.get(0));
  }

  @Test
  void deliversByPriorityWithAttributes() throws Exception {
    assertThat(
            shell.runScript(
                """
                echo '{"body_text": "", "priority": "low", "attributes": {"name": "second"}}' |
                  wayline queue enqueue-batch ranked >/dev/null
                wayline queue enqueue ranked '' --priority high --attribute 'name=a="1"' >/dev/null
                wayline work ranked --max-messages 2 -- jq -nr 'env.WAYLINE_ATTRIBUTES | fromjson.name'
                """))
        .isEqualTo("a=\"1\"\nsecond");
  }

  @Test
  void runsAGroupWithUniqueTasksOnAnOrderedQueue() throws Exception {
    shell.runScript(
        """
        wayline queue configure nightly --ordered-by-key --max-in-flight 2 --json |
          jq -e '.settings | .ordered_by_key and .max_in_flight == 2'
        echo '{"queue": "nightly-reports", "body_text": "report"}' |
          wayline group create runs/1 --follow-ups -
        wayline queue enqueue nightly first --key n --group runs/1 --unique-id 1 --unique-for 2d >id
        wayline queue enqueue nightly again --key n --group runs/1 --unique-id 1 | cmp - id
        wayline group close runs/1 --json | jq -e '.pending_count == "1"'
        wayline work nightly --max-messages 1 -- sh -c 'test "$WAYLINE_GROUP" = runs/1'
        wayline queue dequeue nightly-reports --wait 1m | grep 'body: report'
        wayline queue configure nightly --no-ordered-by-key --json |
          jq -e '.settings.ordered_by_key | not'
        """);
    assertThat(shell.runScript("wayline group get runs/1")).contains("finished", "done_count: 1");
    shell.assertFailure("wayline group cancel runs/1", 82, "has finished");
    shell.assertFailure("wayline group get runs/2", 83, "does not exist");
  }

  @Test
  void twoQueuesShareALimit() throws Exception {
    shell.runScript(
        """
        wayline limit put database --max-concurrent 1
        wayline limit put quota --rate-per-second 2.5 --json | jq -e '.burst == 3'
        for queue in reads writes; do
          wayline queue configure $queue --limits database,quota
          wayline queue enqueue $queue body
        done
        curl --fail-with-body -X POST "http://${WAYLINE_ENDPOINTS%%,*}/v1/queues/reads/dequeue" \\
          -d '{"wait_ms": 20000, "visibility_ms": 600000}' | jq -e '.messages | length == 1'
        curl --fail-with-body -X POST "http://${WAYLINE_ENDPOINTS%%,*}/v1/queues/writes/dequeue" \\
          -d '{"wait_ms": 1000}' | jq -e '.has_withheld_messages'
        wayline queue configure writes --limits ''
        wayline queue dequeue writes --wait 1m | grep 'body: body'
        """);
    assertThat(shell.runScript("wayline limit list")).containsPattern("quota +- +- +2.5 +3 +reads");
    shell.assertFailure("wayline queue configure reads --limits missing", 83, "does not exist");
  }

  @Test
  void endsAGroupByWhatHappenedToItsMessages() throws Exception {
    shell.runScript(
        """
        for state in finished failed cancelled; do
          echo '{"queue": "ends", "body_text": "'$state'"}' >$state
        done
        create_group() {
          wayline group create $1 --follow-ups finished --failure-follow-ups failed \\
            --cancel-follow-ups cancelled
        }
        create_group skipped
        id=$(wayline queue enqueue parts body --group skipped --unique-id part)
        wayline queue enqueue parts body --group skipped --unique-id part 2>&1 | grep duplicate
        wayline group close skipped
        wayline queue delete-messages parts $id --skip
        wayline queue dequeue ends --wait 1m | grep 'body: finished'
        create_group purged
        wayline queue enqueue parts body --group purged
        wayline group close purged
        wayline queue purge parts
        wayline queue dequeue ends --wait 1m | grep 'wayline.state=failed'
        create_group purged 2>&1 | grep 'a rerun needs a new name'
        """);
    shell.assertFailure(
        "wayline group create twice --follow-ups - --failure-follow-ups - <finished",
        2,
        "only one of");
    shell.assertFailure(
        "wayline queue enqueue parts body --group purged --unique-id part", 2, "\"skipped\"");
  }

  @Test
  void prefersAnOptionInAnyPositionToItsVariable() throws Exception {
    assertThat(
            shell.runScript(
                """
                endpoints=$WAYLINE_ENDPOINTS
                export WAYLINE_ENDPOINTS=invalid
                wayline lease --endpoints $endpoints --json get free | jq .held
                wayline lease get free --endpoints $endpoints --json | jq .held
                """))
        .isEqualTo("false\nfalse");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          lease aquire a                            | 2 | lease acquire
          lease acquire a --ttl 30                  | 2 | with a unit
          lease acquire a --ttl 1ms                 | 2 | between 100 and
          lease get ""                              | 2 | INVALID_ARGUMENT
          lease get a --endpoints localhost         | 2 | host:port
          lease get a --tls-cert client.pem         | 2 | --tls-key
          state put a --token 1 --file missing      | 1 | No such file
          state put a --token 1                     | 2 | --allow-empty
          queue enqueue q $'caf\\xe9'                | 2 | argument 4 is not UTF-8
          state put a --token 1 <&-                 | 1 | Bad file descriptor
          queue enqueue q body --key ""             | 2 | --key is empty
          queue enqueue q --file /dev/zero          | 2 | limit of 1048576 bytes
          queue enqueue q body --priority urgent    | 2 | low, normal, high
          queue enqueue q body --attribute =a       | 2 | name is empty
          queue messages q --state failed           | 2 | in_flight or dead
          queue messages missing                    | 83 | does not exist
          queue delete-messages q 17                | 2 | not a message ID
          work q --concurrency 0 -- true            | 2 | --concurrency
          """)
  void explainsBadInput(String arguments, int expectedStatus, String expectedError)
      throws Exception {
    shell.assertFailure("wayline " + arguments, expectedStatus, expectedError);
  }

  @Test
  void storesAReplacementCharacterThatTheCallerPassed() throws Exception {
    shell.runScript(
        """
        wayline queue enqueue replacement $'\\xef\\xbf\\xbd' --priority ''
        wayline queue dequeue replacement --wait 1m --json | jq -e '.messages[0].body == "77+9"'
        """);
  }

  @Test
  void inspectsStoredObjects() throws Exception {
    var store = cluster.getStoreAccess();
    shell.setVariable("WAYLINE_STORE", store.url());
    shell.setVariable("WAYLINE_STORE_ENDPOINT", store.endpoints().getFirst());
    shell.runScript(
        """
        wayline inspect list >before
        wayline lease acquire inspected --owner inspector --ttl 10m
        name=$(wayline inspect list | awk '/\\/key\\// {print $2}' | grep -vxFf <(awk '{print $2}' before))
        wayline inspect object "$name" >description
        curl --fail --silent "$WAYLINE_STORE_ENDPOINT/${WAYLINE_STORE#s3://}/$name" |
          wayline inspect file - | cmp - description
        """);
    assertThat(directory.resolve("description")).content().contains("inspected", "inspector");
    shell.assertFailure("wayline inspect object missing", 83, "missing");
    shell.assertFailure("wayline inspect file description", 2, "wayline: ");
  }

  @Test
  void completesSubcommandsInBash() throws Exception {
    assertThat(
            shell.runScript(
                """
                set +eu
                source <(wayline completion)
                COMP_LINE='wayline queue red' COMP_WORDS=(wayline queue red) COMP_CWORD=2
                _complete_wayline
                echo "${COMPREPLY[@]}"
                """))
        .isEqualTo("redrive");
  }

  @Test
  void repeatsAStateWriteWithItsRequestId() throws Exception {
    shell.runScript(
        """
        token=$(wayline lease acquire repeated --ttl 10m --json | jq -r .token)
        wayline state put repeated --token $token --allow-empty
        wayline state put repeated value --token $token --request-id once >result
        wayline state delete repeated --token $token
        wayline state put repeated value --token $token --request-id once | cmp - result
        wayline lease get repeated --json | jq -e '.state_version == "3"'
        """);
  }

  @Test
  void recordsTheClassCacheWithoutTheConnectionSettings() throws Exception {
    shell.runScript(
        """
        WAYLINE_CACHE_DIR=cache WAYLINE_TLS_CA=missing.pem wayline lease --help
        test -f cache/*.aot
        """);
  }
}
