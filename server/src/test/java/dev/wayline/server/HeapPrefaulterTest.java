package dev.wayline.server;

import static org.assertj.core.api.Assertions.assertThat;

import dev.wayline.server.HeapPrefaulter.Mapping;
import java.util.List;
import org.junit.jupiter.api.Test;

class HeapPrefaulterTest {
  @Test
  void selectsOnlyLargeWritableAnonymousMappings() {
    List<String> mapsLines =
        List.of(
            "6cd000000-800000000 rw-p 00000000 00:00 0 ",
            "800000000-900000000 ---p 00000000 00:00 0 ",
            "7f0000000000-7f0100000000 rw-p 00000000 fd:01 1234    /data/file",
            "7f0200000000-7f0200100000 rw-p 00000000 00:00 0 ",
            "ffffffffff600000-ffffffffff601000 --xp 00000000 00:00 0    [vsyscall]");

    assertThat(HeapPrefaulter.findMappings(mapsLines, 1 << 30))
        .containsExactly(new Mapping(0x6cd000000L, 0x800000000L));
  }
}
