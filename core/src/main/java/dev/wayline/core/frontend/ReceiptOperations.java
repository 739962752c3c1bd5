package dev.wayline.core.frontend;

import com.google.common.base.Ascii;
import com.google.common.collect.Lists;
import dev.wayline.api.Failures;
import dev.wayline.api.Limits;
import dev.wayline.api.v1.AckRequest;
import dev.wayline.api.v1.ExtendRequest;
import dev.wayline.api.v1.FailureCode;
import dev.wayline.api.v1.NackRequest;
import dev.wayline.api.v1.ReceiptResult;
import dev.wayline.api.v1.ReceiptsResponse;
import dev.wayline.api.v1.Response;
import dev.wayline.core.async.Join;
import dev.wayline.core.catalog.QueueDirectory;
import dev.wayline.core.catalog.QueueRoutes;
import dev.wayline.core.memory.StateMemory;
import dev.wayline.core.objectstore.Digests;
import dev.wayline.core.objectstore.RootId;
import dev.wayline.core.proto.Command;
import dev.wayline.core.proto.Command.Holder;
import dev.wayline.core.proto.NackReason;
import dev.wayline.core.proto.PartitionRef;
import dev.wayline.core.proto.Receipt;
import dev.wayline.core.proto.Reply;
import dev.wayline.core.proto.TaskId;
import dev.wayline.core.queue.partition.Receipts;
import dev.wayline.core.runtime.NumberFloors;
import dev.wayline.core.runtime.Outcomes;
import dev.wayline.core.task.TaskRules;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Ack, nack and extend. Plain messages are settled on their partitions. A task's delivery lease is
 * its key's lease, so for a task they become complete, release and renew on the key.
 */
final class ReceiptOperations {
  /** A packed queue can have a partition in each shard, after those that are roots. */
  private static final int MAX_PARTITION_INDEX = 1 << 16;

  private static final ReceiptResult FENCED_BY_RECOVERY =
      ReceiptResult.newBuilder()
          .setError(
              Failures.create(
                  FailureCode.FENCED,
                  "The receipt was issued before the bucket was recovered; dequeue again"))
          .build();

  private final QueueDirectory directory;

  ReceiptOperations(QueueDirectory directory) {

    this.directory = directory;
  }

  /** The receipts that one command covers: a task's, or a partition's plain ones. */
  private record Target(int partition, boolean isInShard, @Nullable Receipt task) {}

  private record Operation(
      Function<Command.Settle.Builder, Command.Builder> forPartition,
      Function<Holder, Command.Builder> forTask) {}

  void ackMessages(ClientRequest clientRequest, AckRequest request) {
    clientRequest.identifyQueueRequest(
        request.getQueue(), request.getRequestId(), request.getFirstAttempt());
    Validation.checkRange("wait_ms", request.getWaitMs(), 0, Limits.MAX_ACK_WAIT_MILLIS);
    if (request.getWaitMs() > 0 && !request.hasNext()) {
      throw Validation.createInvalid("wait_ms needs next");
    }
    Operation operation =
        new Operation(
            settle -> Command.newBuilder().setAck(settle),
            holder ->
                Command.newBuilder().setComplete(Command.Complete.newBuilder().setHolder(holder)));
    runOperation(
        clientRequest,
        request.getQueue(),
        request.getReceiptsList(),
        operation,
        request.hasNext() ? request : null,
        Response.Builder::setAck);
  }

  void nackMessages(ClientRequest clientRequest, NackRequest request) {
    clientRequest.identifyQueueRequest(
        request.getQueue(), request.getRequestId(), request.getFirstAttempt());
    int delayMillis = Validation.checkDelay(request.getDelayMs());
    Validation.checkError(request.getError(), request.getReceiptsCount());
    Command.Settle.Builder nack = Command.Settle.newBuilder().setDurationMs(delayMillis);
    Command.Release.Builder release = Command.Release.newBuilder().setDelayMs(delayMillis);
    if (request.getDeadLetter()) {
      if (request.getRefundAttempt()) {
        throw Validation.createInvalid("dead_letter and refund_attempt are both set; set one");
      }
      clientRequest.requireLevel4("dead_letter");
    }
    NackReason reason =
        NackReason.newBuilder()
            .setError(request.getError())
            .setRefundAttempt(request.getRefundAttempt())
            .setDeadLetter(request.getDeadLetter())
            .build();
    if (!reason.equals(NackReason.getDefaultInstance())) {
      nack.setReason(reason);
      release.setReason(reason);
    }
    long errorBytes = countTaskErrorBytes(request, reason);
    if (errorBytes > 0 && !clientRequest.tryReserveTaskErrors(errorBytes)) {
      return;
    }
    Operation operation =
        new Operation(
            settle -> Command.newBuilder().setNack(settle.mergeFrom(nack.build())),
            holder -> Command.newBuilder().setRelease(release.setHolder(holder)));
    runOperation(
        clientRequest,
        request.getQueue(),
        request.getReceiptsList(),
        operation,
        null,
        Response.Builder::setNack);
  }

  /** Each task's command has a copy of the error. A partition admits that of plain messages. */
  private static long countTaskErrorBytes(NackRequest request, NackReason reason) {
    if (reason.getSerializedSize() <= StateMemory.MAX_UNRESERVED_ERROR_BYTES) {
      return 0;
    }
    return reason.getSerializedSize()
        * request.getReceiptsList().stream()
            .map(text -> Receipts.decodeReceipt(request.getQueue(), text))
            .filter(receipt -> receipt != null && !receipt.getKey().isEmpty())
            .count();
  }

  void extendVisibility(ClientRequest clientRequest, ExtendRequest request) {
    clientRequest.identifyQueueRequest(
        request.getQueue(), request.getRequestId(), request.getFirstAttempt());
    int visibilityMillis = Validation.checkTtl("visibility_ms", request.getVisibilityMs());
    Operation operation =
        new Operation(
            settle -> Command.newBuilder().setExtend(settle.setDurationMs(visibilityMillis)),
            holder ->
                Command.newBuilder()
                    .setRenew(
                        Command.Renew.newBuilder().setHolder(holder).setTtlMs(visibilityMillis)));
    runOperation(
        clientRequest,
        request.getQueue(),
        request.getReceiptsList(),
        operation,
        null,
        Response.Builder::setExtend);
  }

  /**
   * Reports routes that locate the partitions of the receipts in {@code texts}. In {@code packed},
   * only the catalog knows whether a partition is a root of its own, and its tier. {@code next} may
   * throw an {@link InvalidRequestException}.
   */
  static void loadRoutes(
      ClientRequest clientRequest,
      QueueDirectory directory,
      String queue,
      List<String> texts,
      Consumer<QueueRoutes> next) {
    QueueRoutes cached = directory.getRoutes(queue);
    if (!cached.isPacked()
        || cached.entry().getVersion() > 0
        || texts.stream()
            .map(text -> Receipts.decodeReceipt(queue, text))
            .allMatch(
                receipt ->
                    receipt == null
                        || (receipt.getInShard()
                            && receipt.getPartition() < cached.getBaseCount()))) {
      next.accept(cached);
      return;
    }
    PartitionCaller.findQueue(
        clientRequest,
        directory,
        queue,
        routes -> {
          try {
            next.accept(routes);
          } catch (InvalidRequestException e) {
            clientRequest.sendFailure(e.toFailure());
          }
        });
  }

  /** {@code routes} must come from {@link #loadRoutes}. */
  static Receipt parseReceipt(QueueRoutes routes, String text) {
    String queue = routes.entry().getName();
    Receipt.Builder receipt = Receipts.decodeReceipt(queue, routes.digest(), text);
    if (receipt == null
        || Integer.compareUnsigned(receipt.getPartition(), MAX_PARTITION_INDEX) >= 0
        || receipt.getKey().length() > Limits.MAX_KEY_BYTES) {
      throw Validation.createInvalid(
          "The receipt \""
              + Ascii.truncate(text, 64, "...")
              + "\" was not issued by queue \""
              + queue
              + '"');
    }
    // A receipt from before a change of the layout names a root that must not be created.
    return receipt.setInShard(routes.isInShard(receipt.getPartition())).build();
  }

  static Holder getHolder(QueueRoutes queue, Receipt receipt) {
    PartitionRef partition = queue.getPartition(receipt.getPartition(), receipt.getInShard());
    return Holder.newBuilder()
        .setToken(receipt.getToken())
        .setDeliveryNonce(receipt.getDeliveryNonce())
        .setTask(TaskId.newBuilder().setPartition(partition).setSequence(receipt.getSequence()))
        .build();
  }

  private void runOperation(
      ClientRequest clientRequest,
      String queue,
      List<String> texts,
      Operation operation,
      @Nullable AckRequest ackWithNext,
      BiFunction<Response.Builder, ReceiptsResponse, Response.Builder> setter) {
    Validation.checkBatchCount("receipts", texts.size());
    loadRoutes(
        clientRequest,
        directory,
        queue,
        texts,
        routes -> settleReceipts(clientRequest, routes, texts, operation, ackWithNext, setter));
  }

  private static void settleReceipts(
      ClientRequest clientRequest,
      QueueRoutes routes,
      List<String> texts,
      Operation operation,
      @Nullable AckRequest ackWithNext,
      BiFunction<Response.Builder, ReceiptsResponse, Response.Builder> setter) {
    ReceiptResult[] results = new ReceiptResult[texts.size()];
    Receipt[] receipts = new Receipt[texts.size()];
    Map<Target, List<Integer>> indexesByTarget = new LinkedHashMap<>();
    for (int index = 0; index < texts.size(); index++) {
      try {
        Receipt receipt = parseReceipt(routes, texts.get(index));
        receipts[index] = receipt;
        Target target =
            new Target(
                receipt.getPartition(),
                receipt.getInShard(),
                receipt.getKey().isEmpty() ? null : receipt);
        indexesByTarget.computeIfAbsent(target, _ -> new ArrayList<>()).add(index);
      } catch (InvalidRequestException e) {
        results[index] = ReceiptResult.newBuilder().setError(e.toFailure()).build();
      }
    }
    List<List<Integer>> groups = List.copyOf(indexesByTarget.values());
    NextDequeue next =
        ackWithNext == null || groups.isEmpty()
            ? null
            : new NextDequeue(
                clientRequest,
                routes,
                receipts[groups.getFirst().getFirst()],
                ackWithNext.getNext(),
                ackWithNext.getWaitMs());
    Join.<List<Integer>, Reply>runAll(
        groups,
        (indexes, onReply, onFailure) ->
            sendReceipts(
                clientRequest,
                routes,
                groups.size() == 1 ? next : null,
                Lists.transform(indexes, index -> receipts[index]),
                operation,
                reply -> {
                  if (Failures.isRetryable(reply.getFailure().getCode())) {
                    onFailure.accept(reply.getFailure());
                    return;
                  }
                  for (int position = 0; position < indexes.size(); position++) {
                    int index = indexes.get(position);
                    results[index] =
                        explainFencing(routes, receipts[index], getResult(reply, position));
                  }
                  onReply.accept(reply);
                }),
        _ -> {
          ReceiptsResponse.Builder result =
              ReceiptsResponse.newBuilder().addAllResults(Arrays.asList(results));
          if (next == null) {
            clientRequest.sendResponse(setter.apply(Response.newBuilder(), result.build()));
          } else {
            next.awaitMessages(
                messages ->
                    clientRequest.sendResponse(
                        setter.apply(Response.newBuilder(), result.setNext(messages).build())));
          }
        },
        failure ->
            clientRequest.sendFailure(groups.size() == 1 ? failure : Outcomes.toUnknown(failure)));
  }

  private static void sendReceipts(
      ClientRequest clientRequest,
      QueueRoutes queue,
      @Nullable NextDequeue next,
      List<Receipt> receipts,
      Operation operation,
      Consumer<Reply> onReply) {
    Receipt first = receipts.getFirst();
    List<Receipt> sent =
        Lists.transform(receipts, receipt -> invalidateIfBeforeRecovery(queue, receipt));
    Command.Builder command;
    if (first.getKey().isEmpty()) {
      PartitionRef partition = queue.getPartition(first.getPartition(), first.getInShard());
      command =
          PartitionCaller.prepareStep(
              clientRequest,
              queue,
              partition,
              operation.forPartition.apply(Command.Settle.newBuilder().addAllReceipts(sent)),
              0);
    } else {
      RootId root = clientRequest.getSender().getKeyRoot(first.getKey());
      // Each of a request's tasks needs its own record, even in a shared root.
      long salt = Digests.hashText(first.getToken() + "/" + first.getKey()).high();
      command =
          clientRequest.prepareCommand(
              root,
              operation.forTask.apply(getHolder(queue, sent.getFirst())).setKey(first.getKey()),
              salt);
    }
    if (next != null) {
      next.sendCall(command, onReply);
    } else if (command.hasRelease()) {
      Command release = command.build();
      clientRequest.sendPrepared(
          release, addResultTransfer(clientRequest, queue, release, onReply));
    } else {
      clientRequest.sendPrepared(command.build(), onReply);
    }
  }

  /**
   * A receipt without a generation is current only if its token or its sequence number proves it.
   */
  private static boolean isBeforeRecovery(QueueRoutes queue, Receipt receipt) {
    return receipt.hasGeneration()
        ? receipt.getGeneration() != queue.format().getGeneration()
            || receipt.getNumberOffset() != queue.format().getNumberOffset()
        : Math.max(receipt.getToken(), receipt.getSequence())
            <= NumberFloors.getRecoveryFloor(queue.format());
  }

  /**
   * Gives a receipt from before a recovery attempt 0 and token 0, which no delivery has. The root
   * then replays the request's record if it has one, and otherwise answers {@code FENCED}.
   */
  private static Receipt invalidateIfBeforeRecovery(QueueRoutes queue, Receipt receipt) {
    return isBeforeRecovery(queue, receipt)
        ? receipt.toBuilder().clearAttempt().clearToken().build()
        : receipt;
  }

  /** Returns a callback that has the task's partition commit a nack before {@code onReply} runs. */
  private static Consumer<Reply> addResultTransfer(
      ClientRequest clientRequest, QueueRoutes queue, Command release, Consumer<Reply> onReply) {
    Holder holder = release.getRelease().getHolder();
    RootId partitionRoot = RootId.forPartition(queue.format(), holder.getTask().getPartition());
    boolean isSameRoot = partitionRoot.equals(RootId.fromRef(release.getRoot()));
    return reply -> {
      if (reply.hasFailure() || (isSameRoot && !reply.hasKeyRange())) {
        onReply.accept(reply);
        return;
      }
      clientRequest.sendTaskResult(
          TaskRules.createResult(release.getKey(), holder, release), reply, onReply);
    };
  }

  private static ReceiptResult explainFencing(
      QueueRoutes queue, Receipt receipt, ReceiptResult result) {
    return isBeforeRecovery(queue, receipt) && result.getError().getCode() == FailureCode.FENCED
        ? FENCED_BY_RECOVERY
        : result;
  }

  private static ReceiptResult getResult(Reply reply, int position) {
    if (reply.hasFailure()) {
      return ReceiptResult.newBuilder().setError(reply.getFailure()).build();
    }
    if (reply.hasReceipts()) {
      return reply.getReceipts().getResults(position);
    }
    ReceiptResult.Builder result =
        ReceiptResult.newBuilder().setOk(true).setValidForMs(reply.getValidForMs());
    return (reply.getIsCancelled() ? result.setIsCancelled(true) : result).build();
  }
}
