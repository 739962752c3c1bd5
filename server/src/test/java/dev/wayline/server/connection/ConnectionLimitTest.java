package dev.wayline.server.connection;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ConnectionLimitTest {
  @ParameterizedTest
  @CsvSource({"1024,4900,256", "4096,4900,2560", "20000,4900,17500", "1048576,1024,32768"})
  void limitFollowsDescriptorsAndHeap(long descriptorCount, long heapMebibytes, int expected) {
    assertThat(ConnectionLimit.computeLimit(descriptorCount, heapMebibytes << 20))
        .isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource({"512,64", "2048,256", "20000,512"})
  void excessCountFollowsDescriptors(long descriptorCount, int expected) {
    assertThat(ConnectionLimit.computeExcessCount(descriptorCount)).isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource({"1024,256,128", "4096,2560,512", "20000,17500,1476", "20000,100,18876"})
  void storeGetsTheDescriptorsThatClientsLeave(
      long descriptorCount, int clientCount, int expected) {
    assertThat(ConnectionLimit.createBudget(descriptorCount, clientCount).reservedCount())
        .isEqualTo(expected);
  }
}
