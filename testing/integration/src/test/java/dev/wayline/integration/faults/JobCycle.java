package dev.wayline.integration.faults;

import static dev.wayline.integration.support.Requests.LONG_TTL_MILLIS;
import static dev.wayline.integration.support.Requests.createAck;
import static dev.wayline.integration.support.Requests.createEnqueue;
import static dev.wayline.integration.support.Requests.createGetState;
import static dev.wayline.integration.support.Requests.createPutState;
import static dev.wayline.integration.support.Requests.createRandomBytes;
import static dev.wayline.integration.support.Requests.createRelease;
import static dev.wayline.integration.support.Requests.createRenew;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import dev.wayline.api.v1.Delivery;
import dev.wayline.api.v1.FailureCode;
import dev.wayline.api.v1.State;

/** One job cycle in separate calls. A {@link TestClient} sends each to a different server. */
final class JobCycle {
  static final String JOBS = "jobs";
  static final String FOLLOW_UPS = "follow-ups";

  private JobCycle() {}

  /** Runs cycle {@code number}, from 1, of {@code key}. Its follow-up is {@code key-number}. */
  static void runCycle(TestClient client, String key, int number, int checkpointBytes) {
    client.runRequest(createEnqueue(JOBS, key));
    Delivery job = client.receiveMessage(JOBS, LONG_TTL_MILLIS);
    assertThat(job.getBody().toStringUtf8()).isEqualTo(key);
    long previousToken = client.readToken(key);
    assertThat(previousToken == 0).as("whether the key is new").isEqualTo(number == 1);
    long token = client.acquireToken(key);
    assertThat(token).isGreaterThan(previousToken);
    if (number == 1) {
      client.assertRefused(createGetState(key), FailureCode.NOT_FOUND);
    } else {
      assertCheckpoint(client, key, number - 1, checkpointBytes);
    }
    client.runRequest(createRenew(key, token));
    client.runRequest(createPutState(key, token, createRandomBytes(checkpointBytes, number)));
    client.runRequest(createEnqueue(FOLLOW_UPS, key + "-" + number));
    client.runRequest(createRelease(key, token));
    client.runRequest(createAck(JOBS, job));
    assertCheckpoint(client, key, number, checkpointBytes);
  }

  /** Asserts that the state of {@code key} is what cycle {@code number} wrote. */
  static void assertCheckpoint(TestClient client, String key, int number, int checkpointBytes) {
    String expectedDigest = computeSha256(createRandomBytes(checkpointBytes, number));
    State state = client.readState(key);
    assertThat(state.getVersion()).isEqualTo(number);
    assertThat(state.getSha256()).isEqualTo(expectedDigest);
    assertThat(computeSha256(state.getData())).isEqualTo(expectedDigest);
  }

  private static String computeSha256(ByteString data) {
    return Hashing.sha256().hashBytes(data.toByteArray()).toString();
  }
}
