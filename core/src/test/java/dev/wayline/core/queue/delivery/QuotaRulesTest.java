package dev.wayline.core.queue.delivery;

import static org.assertj.core.api.Assertions.assertThat;

import dev.wayline.core.queue.delivery.QuotaRules.Usage;
import java.util.List;
import org.junit.jupiter.api.Test;

final class QuotaRulesTest {
  private static final Usage WAITING = new Usage(0, true);

  @Test
  void nothingIsGrantedWhileOnePartitionHasNotAnswered() {
    assertThat(QuotaRules.computeQuotas(10, List.of(WAITING, WAITING, Usage.UNKNOWN), 0))
        .containsOnly(0);
  }

  @Test
  void shareIsGrantedOnlyAsItsHolderConfirmsFewerDeliveries() {
    Usage holder = new Usage(10, true);
    assertThat(QuotaRules.computeQuotas(10, List.of(WAITING, holder), 0)).containsExactly(0, 5);
    // The reply to the lower quota is lost.
    assertThat(QuotaRules.computeQuotas(10, List.of(WAITING, holder.recordSentQuota(5)), 0))
        .containsExactly(0, 5);
    assertThat(QuotaRules.computeQuotas(10, List.of(WAITING, new Usage(7, true)), 0))
        .containsExactly(3, 5);
  }

  @Test
  void grantWithoutAReplyIsNotGrantedAgain() {
    Usage silent = new Usage(0, false).recordSentQuota(1);
    assertThat(QuotaRules.computeQuotas(1, List.of(WAITING, silent), 0)).containsOnly(0);
  }

  @Test
  void partitionsTakeTurnsAtALimitBelowTheirNumber() {
    List<Usage> usages = List.of(WAITING, new Usage(0, false), WAITING);
    assertThat(QuotaRules.computeQuotas(1, usages, 0)).containsExactly(1, 0, 0);
    assertThat(QuotaRules.computeQuotas(1, usages, 1)).containsExactly(0, 0, 1);
  }
}
