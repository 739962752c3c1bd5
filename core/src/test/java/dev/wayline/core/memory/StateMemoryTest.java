package dev.wayline.core.memory;

import static org.assertj.core.api.Assertions.assertThat;

import dev.wayline.core.async.Priority;
import org.junit.jupiter.api.Test;

class StateMemoryTest {
  private static final long BUDGET_BYTES = 64 << 20;

  private final StateMemory memory = new StateMemory(BUDGET_BYTES);

  @Test
  void workBeyondRecordsIsBounded() {
    memory.addBytes(BUDGET_BYTES * 5 / 4);
    memory.addRecordBytes(BUDGET_BYTES * 5 / 4);
    for (long nowMillis = 0; memory.tryAdmitWork(1, nowMillis); nowMillis += 1000) {
      memory.addBytes(1000);
      memory.getTenants().addBytes(1, 1000);
    }

    assertThat(memory.getTenants().getTotalBytes()).isBetween(BUDGET_BYTES / 16, BUDGET_BYTES / 8);
  }

  @Test
  void floodOfUrgentCallsIsBoundedAndLeavesMemoryForRenewals() {
    long recordBytes = 0;
    while (memory.tryAdmitRecord(Priority.URGENT, 0) && recordBytes < 4 * BUDGET_BYTES) {
      memory.addBytes(40);
      memory.addRecordBytes(40);
      recordBytes += 40;
    }

    assertThat(recordBytes).isBetween(2 * BUDGET_BYTES, BUDGET_BYTES * 9 / 4);
    assertThat(memory.tryAdmitRecord(Priority.RENEWAL, 0)).isTrue();
    assertThat(memory.tryAdmitRecord(Priority.URGENT, 10)).isTrue();
  }

  @Test
  void leasesOfDistinctOwnersNeverExceedTheBudget() {
    for (int second = 0; second < 200_000; second++) {
      if (memory.tryAdmitWork(second, 1000L * second)) {
        memory.addBytes(1000);
        memory.getTenants().addBytes(second, 1000);
      }
    }

    assertThat(memory.getTenants().getTotalBytes()).isBetween(BUDGET_BYTES, BUDGET_BYTES + 1000);
  }
}
