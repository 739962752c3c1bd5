package dev.wayline.core.table;

import static org.assertj.core.api.Assertions.assertThat;

import dev.wayline.api.v1.FailureCode;
import dev.wayline.core.memory.StateMemory;
import dev.wayline.core.objectstore.Digests;
import dev.wayline.core.proto.KeyPage;
import dev.wayline.core.proto.Outcome;
import dev.wayline.core.proto.RecordPosition;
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
  void importedRecordsKeepTheirAgeAndAnswerOnlyCommandsOnKeys() {
    RequestRecords destination = new RequestRecords(new SpaceMap(memory), memory, 0);
    for (int number = 0; number < 1000; number++) {
      RequestKey request = createRequest(number).toBuilder().setTimeMs(number + 1).build();
      records.addRecord(request, Outcome.newBuilder().setToken(number).build(), 100L * number);
    }

    copyRecords(records, 100_000, destination, 0);

    for (int number = 0; number < 1000; number++) {
      assertThat(destination.findOutcome(createRequest(number), /* includesImported= */ true))
          .isEqualTo(Outcome.newBuilder().setToken(number).build());
      assertThat(destination.findOutcome(createRequest(number))).isNull();
    }
    destination.removeExpired(RequestRecords.RETENTION_MILLIS - 100);
    assertThat(destination.findOutcome(createRequest(999), true)).isNotNull();
    destination.removeExpired(RequestRecords.RETENTION_MILLIS - 99);
    assertThat(destination.isBelowHorizon(RequestKey.newBuilder().setTimeMs(1000).build()))
        .isTrue();
  }

  @Test
  void recordsThatComeBackAreNotAddedAgain() {
    RequestRecords other = new RequestRecords(new SpaceMap(memory), memory, 0);
    records.addRecord(createRequest(1), Outcomes.ACCEPTED, 0);
    long byteCount = records.getMemoryBytes();

    copyRecords(records, 0, other, 0);
    copyRecords(other, 0, records, 0);

    assertThat(records.getMemoryBytes()).isEqualTo(byteCount);
  }

  private static void copyRecords(
      RequestRecords source,
      long sourceMillis,
      RequestRecords destination,
      long destinationMillis) {
    RecordPosition.Builder position = RecordPosition.newBuilder();
    for (boolean isLast = false; !isLast; ) {
      KeyPage.Builder page = KeyPage.newBuilder();
      isLast = source.exportRecords(position, 1000, sourceMillis, page);
      destination.importRecords(page.build(), destinationMillis);
    }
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
