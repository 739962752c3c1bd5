package dev.wayline.core.table;

import static org.assertj.core.api.Assertions.assertThat;

import dev.wayline.api.v1.FailureCode;
import dev.wayline.core.memory.StateMemory;
import dev.wayline.core.objectstore.Digests;
import dev.wayline.core.proto.Outcome;
import dev.wayline.core.proto.RequestKey;
import dev.wayline.core.runtime.Outcomes;
import org.junit.jupiter.api.Test;

class RequestRecordsTest {
  private final MemoryAccount memory = new MemoryAccount(new StateMemory(0));
  private final RequestRecords records = new RequestRecords(new SpaceMap(memory), memory, 0);

  static RequestKey createRequest(long number) {
    return RequestKey.newBuilder()
        .setHigh(Digests.mixBits(number))
        .setLow((int) number)
        .setFingerprint(1)
        .build();
  }

  @Test
  void findsEachRecordAndNoOther() {
    for (int number = 0; number < 300_000; number++) {
      records.addRecord(
          createRequest(number), Outcome.newBuilder().setToken(number).build(), number);
    }
    for (int number = 0; number < 300_000; number += 7) {
      assertThat(records.findOutcome(createRequest(number)))
          .isEqualTo(Outcome.newBuilder().setToken(number).build());
      assertThat(records.findOutcome(createRequest(-1 - number))).isNull();
    }
  }

  @Test
  void reportsAnotherFingerprintAsConflict() {
    records.addRecord(createRequest(1), Outcomes.ACCEPTED, 0);
    assertThat(records.findOutcome(createRequest(1).toBuilder().setFingerprint(2).build()))
        .isEqualTo(Outcomes.createRefusal(FailureCode.REQUEST_ID_CONFLICT));
  }

  @Test
  void keepsPeriodUntilItsNewestRecordExpires() {
    records.addRecord(createRequest(1), Outcomes.ACCEPTED, 0);
    records.addRecord(createRequest(2), Outcomes.ACCEPTED, 1000);
    records.removeExpired(1000 + RequestRecords.RETENTION_MILLIS);
    assertThat(records.findOutcome(createRequest(2))).isNotNull();
    records.removeExpired(1001 + RequestRecords.RETENTION_MILLIS);
    assertThat(records.findOutcome(createRequest(2))).isNull();
  }

  @Test
  void raisesHorizonOnlyWhenARecordIsDropped() {
    RequestKey request = createRequest(1).toBuilder().setTimeMs(500).build();
    records.addRecord(request, Outcomes.ACCEPTED, 0);
    assertThat(records.isBelowHorizon(request)).isFalse();

    records.removeExpired(RequestRecords.RETENTION_MILLIS + 1);

    assertThat(records.isBelowHorizon(request)).isTrue();
    assertThat(records.isBelowHorizon(request.toBuilder().setTimeMs(501).build())).isFalse();
    assertThat(records.isBelowHorizon(createRequest(1))).isFalse();
  }
}
