package dev.wayline.integration;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A state write that reaches a server after its caller has given up and written again. */
@Timeout(300)
class LateWriteTest extends CliFixture {
  @ParameterizedTest
  @CsvSource({
    "new, false, put $KEY offset=2",
    "written, true, put $KEY offset=2",
    "deleted, false, delete $KEY"
  })
  void lateCliWriteIsRefused(String key, boolean hasState, String laterWrite) throws Exception {
    acquireKey(key);
    if (hasState) {
      shell.runScript("wayline state put $KEY offset=0 --token $TOKEN");
    }
    try (UploadDelayingProxy proxy = new UploadDelayingProxy(cluster.getEndpoint(0))) {
      Shell.Script writer =
          shell.startScript(
              "exec wayline state put $KEY offset=1 --token $TOKEN --endpoints "
                  + proxy.getEndpoint());
      proxy.forwardUntilUploadEnds();
      writer.process().destroyForcibly();
      shell.runScript("wayline state " + laterWrite + " --token $TOKEN");
      Shell.Result expected = shell.startScript("wayline state get $KEY").awaitResult();

      proxy.finishUpload();

      assertThat(shell.startScript("wayline state get $KEY").awaitResult()).isEqualTo(expected);
    }
  }

  @Test
  void lateHttpWriteIsRefused() throws Exception {
    acquireKey("http");
    assertThat(
            shell.runScript(
                """
                url="http://${WAYLINE_ENDPOINTS%%,*}/v1/state?key=$KEY&token=$TOKEN"
                { printf offset=1; curl -fsS -X PUT --data-binary offset=2 "$url" >later; } |
                  curl -sS --upload-file - "$url" >late
                wayline state get $KEY
                """))
        .isEqualTo("offset=2");
    assertThat(directory.resolve("late")).content().contains("INVALID_ARGUMENT", "sequence=2");
  }

  private void acquireKey(String key) throws Exception {
    shell.setVariable("KEY", key);
    shell.setVariable(
        "TOKEN", shell.runScript("wayline lease acquire $KEY --ttl 10m --json | jq -r .token"));
  }
}
