package dev.wayline.bench.capacity;

import static com.google.common.base.Preconditions.checkState;

import com.google.protobuf.ByteString;
import dev.wayline.api.Limits;
import dev.wayline.api.v1.GetStateRequest;
import dev.wayline.api.v1.ListKeysRequest;
import dev.wayline.api.v1.PutStateRequest;
import dev.wayline.api.v1.Request;
import dev.wayline.api.v1.State;
import dev.wayline.core.port.Layout;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/** Keys that were acquired once, and whose state is their name. */
record IdleKeys(BlockingClient client, int count, Layout layout) implements StoredData {
  private static final int FIRST_READ_COUNT = 16;
  private static final int MAX_READ_COUNT = 20_000;
  private static final int LISTED_PAGE_COUNT = 20;

  @Override
  public void writeRange(int start, int end) {
    BlockingClient.runConcurrently(
        start,
        end,
        layout == Layout.PACKED ? 12_000 : 1500,
        index -> {
          String key = getKey(index);
          long token = client.acquireWhenAdmitted(key, Limits.MAX_TTL_MILLIS);
          var put = PutStateRequest.newBuilder().setKey(key).setToken(token).setRelease(true);
          client.runRequest(
              Request.newBuilder().setPutState(put.setData(ByteString.copyFromUtf8(key))));
        });
  }

  @Override
  public void runFirstCall() {
    visitSample(FIRST_READ_COUNT, this::verifyState);
  }

  @Override
  public void consumeItems(BiConsumer<String, Runnable> stepRunner) {
    int sampleSize = Math.min(count, MAX_READ_COUNT);
    stepRunner.accept("list_" + LISTED_PAGE_COUNT + "_pages", this::listPages);
    stepRunner.accept("read", () -> visitSample(sampleSize, this::verifyState));
  }

  private void listPages() {
    for (int page = 0; page < LISTED_PAGE_COUNT; page++) {
      String start = getKey(page * (count / LISTED_PAGE_COUNT));
      var listing =
          Request.newBuilder().setListKeys(ListKeysRequest.newBuilder().setPageToken(start));
      String first = client.runRequest(listing).getListKeys().getKeys(0).getKey();
      checkState(first.equals(start), "the page of key %s starts with %s", start, first);
    }
  }

  private void visitSample(int sampleSize, Consumer<String> visitKey) {
    BlockingClient.runConcurrently(
        0, sampleSize, 200, index -> visitKey.accept(getKey(index * (count / sampleSize))));
  }

  private void verifyState(String key) {
    State state =
        client
            .runRequest(Request.newBuilder().setGetState(GetStateRequest.newBuilder().setKey(key)))
            .getGetState();
    checkState(
        state.getVersion() == 1 && state.getData().toStringUtf8().equals(key),
        "key %s has the state %s",
        key,
        state);
  }

  private static String getKey(int index) {
    return "job/" + index;
  }
}
