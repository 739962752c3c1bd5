package dev.wayline.core.frontend;

import com.google.protobuf.ByteString;
import dev.wayline.api.Failures;
import dev.wayline.api.Limits;
import dev.wayline.api.v1.Failure;
import dev.wayline.api.v1.FailureCode;
import dev.wayline.api.v1.KeyDescription;
import dev.wayline.api.v1.ListKeysRequest;
import dev.wayline.api.v1.ListKeysResponse;
import dev.wayline.api.v1.Response;
import dev.wayline.core.async.Join;
import dev.wayline.core.index.ListingRules;
import dev.wayline.core.proto.Command;
import dev.wayline.core.proto.NamePage;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * The public operation that lists keys. It merges the roots' names, and then describes each key.
 */
final class KeyListing {
  /** Bounds one loop's memory for listings. Each has up to a page of names from every root. */
  private static final int MAX_OPEN_KEY_COUNT = 2 * Limits.MAX_KEY_PAGE_SIZE;

  private int openKeyCount;

  void listKeys(ClientRequest clientRequest, ListKeysRequest request) {
    Validation.checkKeyPrefix("prefix", request.getPrefix());
    Validation.checkKeyPrefix("page_token", request.getPageToken());
    Validation.checkRange("page_size", request.getPageSize(), 0, Limits.MAX_KEY_PAGE_SIZE);
    int pageSize =
        request.getPageSize() == 0 ? Limits.DEFAULT_KEY_PAGE_SIZE : request.getPageSize();
    int reservedCount = Math.max(pageSize, Limits.DEFAULT_KEY_PAGE_SIZE);
    if (openKeyCount + reservedCount > MAX_OPEN_KEY_COUNT) {
      clientRequest.sendFailure(
          Failures.create(FailureCode.OVERLOADED, "Too many key listings are in progress; retry"));
      return;
    }
    openKeyCount += reservedCount;
    Consumer<Response.Builder> respond =
        response -> {
          openKeyCount -= reservedCount;
          clientRequest.sendResponse(response);
        };
    Command.Builder command =
        Command.newBuilder()
            .setListKeys(
                request.toBuilder()
                    .setPageSize(
                        ListingRules.computeRootPageSize(
                            clientRequest.getSender().getShardMap().getCounts().getCount(),
                            pageSize)));
    NamePageCollector.collectPages(
        clientRequest,
        command,
        pages ->
            describeKeys(clientRequest, request, ListingRules.mergePages(pages, pageSize), respond),
        failure -> respond.accept(Response.newBuilder().setFailure(failure)));
  }

  private static void describeKeys(
      ClientRequest clientRequest,
      ListKeysRequest request,
      NamePage page,
      Consumer<Response.Builder> respond) {
    Join.<ByteString, KeyDescription>runAll(
        page.getNamesList(),
        (name, onKey, onFailure) ->
            describeKey(clientRequest, name.toStringUtf8(), onKey, onFailure),
        keys -> {
          Predicate<KeyDescription> isSelected =
              key -> !request.hasHeld() || key.hasError() || key.getHeld() == request.getHeld();
          ListKeysResponse.Builder result =
              ListKeysResponse.newBuilder()
                  .addAllKeys(keys.stream().filter(isSelected).toList())
                  .setNextPageTokenBytes(page.getNextName())
                  .setIncomplete(page.getIncomplete());
          respond.accept(Response.newBuilder().setListKeys(result));
        },
        failure -> respond.accept(Response.newBuilder().setFailure(failure)));
  }

  private static void describeKey(
      ClientRequest clientRequest,
      String key,
      Consumer<KeyDescription> onKey,
      Consumer<Failure> onFailure) {
    clientRequest.sendToKey(
        key,
        Command.newBuilder().setDescribeKey(Command.Empty.getDefaultInstance()),
        reply -> {
          if (!reply.hasFailure()) {
            onKey.accept(reply.getKeyDescription());
          } else if (reply.getFailure().getCode() == FailureCode.DATA_CORRUPTED) {
            // One damaged key must not hide all that follow it.
            onKey.accept(
                KeyDescription.newBuilder().setKey(key).setError(reply.getFailure()).build());
          } else {
            onFailure.accept(reply.getFailure());
          }
        });
  }
}
