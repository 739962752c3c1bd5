package dev.wayline.core.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import dev.wayline.core.objectstore.Payloads;
import dev.wayline.core.proto.Entry;
import dev.wayline.core.proto.Payload;
import dev.wayline.core.proto.RootVersion;
import dev.wayline.core.runtime.Flush.Evacuation;
import java.util.HashMap;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares a root with a map, while it changes during flushes and is reloaded from its objects. */
class RootContentTest {
  private final Map<Long, ByteString> objects = new HashMap<>();
  private final Map<EntryId, ByteString> expectedPayloads = new HashMap<>();
  private RootContent content = new RootContent(_ -> {});
  private int requestCount;

  @ParameterizedTest
  @ValueSource(ints = {3, 40, 1000})
  void reloadsEveryEntryAndRecord(int idCount) {
    Random random = new Random(idCount);
    for (int round = 0; round < 400; round++) {
      changeEntries(random, idCount);
      Flush flush = new Flush(content, Evacuation.NONE, random.nextLong());
      changeEntries(random, idCount);
      if (random.nextInt(10) > 0) {
        objects.put(flush.getObject().getNonce(), flush.getBody());
        flush.publishObject();
      }
      changeEntries(random, idCount);
      RootVersion version = content.buildNextVersion(random.nextLong(), round);
      content.space.removeUnreferenced().forEach(object -> objects.remove(object.getNonce()));
      assertThat(RootContent.listParts(version)).hasSizeLessThan(50);
      if (random.nextInt(20) == 0) {
        content = new RootContent(_ -> {});
        content.loadVersion(
            version, Lists.transform(RootContent.listParts(version), this::readPayload));
        assertContentIsExpected();
      }
    }
    assertContentIsExpected();
  }

  @Test
  void expiryIsInheritedOnlyForTheSameRevision() {
    Table previous = new Table(new SpaceMap(), _ -> {});
    Entry.Builder lease =
        new EntryId(Entry.RELAY_MARK_FIELD_NUMBER, 0, 1)
            .newEntry()
            .setRelayMark(1)
            .setDeadlineMs(5000);
    previous.putEntry(lease.setRevision(1).build());
    content.table.putEntry(lease.setRevision(1).build());
    content.table.inheritExpiries(previous, -3000);
    assertThat(content.table.getNextExpiryMillis()).isEqualTo(2000);

    content.table.putEntry(lease.setRevision(2).build());
    content.table.inheritExpiries(previous, -3000);
    assertThat(content.table.getNextExpiryMillis()).isEqualTo(5000);
  }

  private void changeEntries(Random random, int idCount) {
    for (int change = random.nextInt(6); change > 0; change--) {
      EntryId id = new EntryId(Entry.RELAY_MARK_FIELD_NUMBER, 0, random.nextInt(idCount));
      Entry existing = content.table.getEntry(id);
      int action = random.nextInt(3);
      if (action == 0) {
        content.table.removeEntry(id);
        expectedPayloads.remove(id);
      } else if (action == 1 && existing != null) {
        content.table.putEntry(existing.toBuilder().setRelayMark(random.nextInt(100)).build());
      } else {
        ByteString data = ByteString.copyFromUtf8("value " + random.nextInt());
        content.table.putEntry(
            id.newEntry().setRelayMark(1).setPayload(Payloads.createInline(data)).build());
        expectedPayloads.put(id, data);
      }
      content.records.addRecord(
          RequestRecordsTest.createRequest(requestCount),
          Outcomes.createAcceptance(requestCount),
          0);
      requestCount++;
    }
  }

  private void assertContentIsExpected() {
    Map<EntryId, ByteString> actualPayloads = new HashMap<>();
    content.table.forEach(
        entry -> actualPayloads.put(EntryId.of(entry), readPayload(entry.getPayload())));
    assertThat(actualPayloads).isEqualTo(expectedPayloads);
    assertThat(objects.keySet()).allMatch(content.space::containsObject);
    for (int number = 0; number < requestCount; number++) {
      assertThat(content.records.findOutcome(RequestRecordsTest.createRequest(number)))
          .isEqualTo(Outcomes.createAcceptance(number));
    }
  }

  private ByteString readPayload(Payload payload) {
    return payload.hasObject()
        ? objects
            .get(payload.getObject().getNonce())
            .substring(payload.getOffset(), payload.getOffset() + payload.getLength())
        : payload.getData();
  }
}
