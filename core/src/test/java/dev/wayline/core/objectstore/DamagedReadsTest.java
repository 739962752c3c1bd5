package dev.wayline.core.objectstore;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.wayline.api.v1.FailureCode;
import dev.wayline.core.async.Priority;
import dev.wayline.core.metrics.Counters;
import dev.wayline.core.metrics.Counters.Counter;
import dev.wayline.core.objectstore.PayloadReader.Extent;
import dev.wayline.core.port.ObjectStore.Found;
import dev.wayline.core.proto.DataObject;
import dev.wayline.core.proto.RootRef;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

final class DamagedReadsTest {
  private static final RootId ROOT = new RootId(RootRef.Kind.SHARD, 0, 0, 0);
  private static final List<ByteString> PAYLOADS =
      List.of(ByteString.copyFromUtf8("0123456789"), ByteString.copyFromUtf8("abcdefghij"));
  private static final ByteString BODY = Envelope.encodeObject(Envelope.Kind.ITEM, PAYLOADS);
  private static final DataObject OBJECT =
      DataObject.newBuilder().setNonce(1).setSize(BODY.size()).build();

  private final ScriptedStore store = new ScriptedStore();
  private final Counters counters = new Counters();
  private final StoreClient client = store.createClient(counters);
  private final PayloadReader reader = new PayloadReader(client, 1 << 20);
  private final List<Object> results = new ArrayList<>();

  @ParameterizedTest
  @EnumSource
  void payloadThatWasDamagedInTransitIsReadAgain(Extent extent) {
    damageNextReadsAt(0, 0, 1, 2, 3);

    readPayload(0, extent);

    assertThat(results).containsExactly(PAYLOADS.get(0));
    assertThat(counters.getTotal(Counter.CORRUPTED_OBJECTS)).isZero();
  }

  @Test
  void damageOutsideTheRequestedPayloadIsNotCached() {
    damageNextReadsAt(15);
    readPayload(0, Extent.OBJECT);
    store.requests.clear();

    readPayload(1, Extent.OBJECT);

    assertThat(results).isEqualTo(PAYLOADS);
    assertThat(store.requests).isEmpty();
  }

  @ParameterizedTest
  @EnumSource
  void damageInTheStoreFailsOnlyThePayloadThatHasIt(Extent extent) {
    store.onGet = request -> createResult(request, 3);

    readPayload(0, extent);
    readPayload(1, extent);

    assertThat(results).containsExactly(FailureCode.DATA_CORRUPTED, PAYLOADS.get(1));
  }

  @Test
  void handlerOfAMutableObjectSeesOnlyDamageThatPersists() {
    damageNextReadsAt(1, 2, 2, 3);
    readMutableObject();
    damageNextReadsAt(1, 1, 1);
    readMutableObject();

    assertThat(results).hasSize(2).startsWith(BODY).doesNotHaveDuplicates();
  }

  private void readMutableObject() {
    client.getObject("root", Priority.URGENT, (result, _) -> results.add(((Found) result).body()));
    store.runForMillis(10_000);
  }

  private void readPayload(int index, Extent extent) {
    reader.readPayload(
        ROOT,
        Payloads.createReference(OBJECT, Envelope.HEADER_BYTES + 10 * index, PAYLOADS.get(index)),
        extent,
        results::add,
        failure -> results.add(failure.getCode()));
    store.runForMillis(10_000);
  }

  private void damageNextReadsAt(Integer... payloadOffsets) {
    Iterator<Integer> offsets = List.of(payloadOffsets).iterator();
    store.onGet = request -> createResult(request, offsets.hasNext() ? offsets.next() : -1);
  }

  private static Found createResult(ScriptedStore.Request request, int damagedOffset) {
    byte[] bytes = BODY.toByteArray();
    if (damagedOffset >= 0) {
      bytes[Envelope.HEADER_BYTES + damagedOffset] ^= 1;
    }
    return new Found(
        request.range() == null
            ? ByteString.copyFrom(bytes)
            : ByteString.copyFrom(bytes, (int) request.range().offset(), request.range().length()),
        "tag");
  }
}
