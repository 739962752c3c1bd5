package dev.wayline.cli;

import static com.google.common.base.Preconditions.checkArgument;

import dev.wayline.api.Failures;
import dev.wayline.api.Limits;
import dev.wayline.api.RequestIds;
import dev.wayline.api.v1.EnqueueRequest;
import dev.wayline.api.v1.EnqueueResponse;
import dev.wayline.api.v1.Failure;
import dev.wayline.api.v1.FailureCode;
import dev.wayline.api.v1.GetClusterTimeRequest;
import dev.wayline.api.v1.Request;
import dev.wayline.api.v1.Response;
import dev.wayline.client.WaylineException;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Enqueues a message file, after checking all of it. An input that exceeds one request is sent in
 * <em>rounds</em> of requests, whose IDs derive from the round's, so that a failed round can be
 * repeated.
 */
final class BatchEnqueuer {
  private static final int REQUESTS_PER_ROUND = 4;

  /** A server parses 200,000 values of a request: 3 for an attribute, and up to 8 for a message. */
  private static final int MAX_ATTRIBUTES_PER_REQUEST = 32_000;

  private final ClientCommand command;
  private final String queue;
  private final String requestId;
  private final @Nullable Long resumeCount;
  private EnqueueRequest.Builder openRequest = EnqueueRequest.newBuilder();
  private final Set<String> openGroups = new HashSet<>();
  private long openBytes;
  private int openAttributeCount;
  private long messageCount;
  private long requestCount;
  private long enqueuedCount;
  private @Nullable IOException outputFailure;

  /** {@code resumeCount} is the number of messages that an earlier, failed run has enqueued. */
  BatchEnqueuer(ClientCommand command, String queue, String requestId, @Nullable Long resumeCount) {
    this.command = command;
    this.queue = queue;
    this.requestId = requestId;
    this.resumeCount = resumeCount;
  }

  void enqueueFile(Path file) throws IOException, InterruptedException {
    Path spool = Input.createTemporaryFile();
    spoolRequests(file, spool);
    checkArgument(messageCount > 0, "%s has no message", Input.describeFile(file));
    try (InputStream requests = new BufferedInputStream(Files.newInputStream(spool))) {
      if (requestCount == 1 && resumeCount == null) {
        sendRequest(EnqueueRequest.parseDelimitedFrom(requests));
      } else {
        sendRounds(requests);
      }
    }
    if (outputFailure != null) {
      throw outputFailure;
    }
  }

  void sendRequest(EnqueueRequest messages) throws IOException, InterruptedException {
    printIds(command.sendRequest(createRequest(messages, requestId)));
  }

  private void spoolRequests(Path file, Path spool) throws IOException {
    try (OutputStream output = new BufferedOutputStream(Files.newOutputStream(spool));
        Progress progress = new Progress(command.getErrors())) {
      MessageFile.readMessages(
          file,
          message -> {
            int byteCount =
                message.getBody().size()
                    + message.getKeyBytes().size()
                    + MessageFile.countAttributeBytes(message.getAttributesMap());
            if (openRequest.getMessagesCount() == Limits.MAX_BATCH_COUNT
                || openBytes + byteCount > Limits.MAX_BATCH_BYTES
                || openAttributeCount + message.getAttributesCount() > MAX_ATTRIBUTES_PER_REQUEST
                || (openGroups.size() == Limits.MAX_GROUPS_PER_REQUEST
                    && !message.getGroup().isEmpty()
                    && !openGroups.contains(message.getGroup()))) {
              closeRequest(output);
              progress.showText(messageCount + " messages read");
            }
            openRequest.addMessages(message);
            openBytes += byteCount;
            openAttributeCount += message.getAttributesCount();
            if (!message.getGroup().isEmpty()) {
              openGroups.add(message.getGroup());
            }
            messageCount++;
          });
      closeRequest(output);
      if (requestCount > 1) {
        progress.showText(messageCount + " messages read");
      }
    }
  }

  private void closeRequest(OutputStream output) throws IOException {
    openRequest.build().writeDelimitedTo(output);
    openRequest = EnqueueRequest.newBuilder();
    openBytes = 0;
    openAttributeCount = 0;
    openGroups.clear();
    requestCount++;
  }

  private void sendRounds(InputStream requests) throws IOException, InterruptedException {
    while (resumeCount != null && enqueuedCount != resumeCount) {
      checkArgument(
          enqueuedCount < Math.min(resumeCount, messageCount),
          "--resume-after is %s, but no request of this input starts there",
          resumeCount);
      enqueuedCount += EnqueueRequest.parseDelimitedFrom(requests).getMessagesCount();
    }

    String roundId = requestId;
    try (Progress progress = new Progress(command.getErrors())) {
      while (enqueuedCount < messageCount) {
        // A given ID can be that of an earlier release's round, whose requests were concurrent.
        int maxRequestCount = roundId.isEmpty() ? 1 : REQUESTS_PER_ROUND;
        roundId = roundId.isEmpty() ? generateRoundId() : roundId;
        sendRound(requests, roundId, maxRequestCount);
        progress.showText(enqueuedCount + " of " + messageCount + " messages enqueued");
        // A generated ID serves one round only, because servers refuse it after some minutes.
        roundId = resumeCount == null ? requestId : "";
      }
    } catch (WaylineException e) {
      Failure failure = e.getFailure();
      // The status of a refusal would say that a plain repeat is safe.
      FailureCode code =
          Failures.isRetryable(failure.getCode()) || e.isOutcomeUnknown()
              ? FailureCode.OUTCOME_UNKNOWN
              : failure.getCode();
      throw new WaylineException(
          Failures.create(code, failure.getMessage() + describeRemedy(failure.getCode(), roundId)));
    }
  }

  private String generateRoundId() throws IOException, InterruptedException {
    Response time =
        command.sendRequest(
            Request.newBuilder().setGetClusterTime(GetClusterTimeRequest.getDefaultInstance()));
    return RequestIds.generateId(time.getGetClusterTime().getTimeMs(), new SecureRandom());
  }

  private void sendRound(InputStream requests, String roundId, int maxRequestCount)
      throws IOException, InterruptedException {
    List<Response> responses = new ArrayList<>();
    try {
      // One at a time: the order of enqueues decides that of a key's tasks, and which of two
      // messages with one unique ID stays.
      while (responses.size() < maxRequestCount && enqueuedCount < messageCount) {
        EnqueueRequest messages = EnqueueRequest.parseDelimitedFrom(requests);
        Request request = createRequest(messages, roundId + "." + enqueuedCount).build();
        responses.add(command.getClient().call(request).getOrThrow());
        enqueuedCount += messages.getMessagesCount();
      }
    } finally {
      // Not earlier, because a slow reader can block the output until `roundId` is too old.
      responses.forEach(this::printIdsOrRecordFailure);
    }
  }

  private void printIdsOrRecordFailure(Response response) {
    try {
      printIds(response);
    } catch (IOException e) {
      // Its message says that the operation succeeded, so it waits for the last round.
      outputFailure = e;
    }
  }

  private String describeRemedy(FailureCode code, String roundId) {
    // A server records these refusals, and would repeat them after their cause is gone.
    boolean isRecorded = code == FailureCode.GROUP_CLOSED || code == FailureCode.NOT_FOUND;
    return "; at least %d messages are enqueued. To continue, repeat the command now with --resume-after=%d %s"
        .formatted(
            enqueuedCount,
            enqueuedCount,
            isRecorded || roundId.isEmpty() ? "and no request ID" : "--request-id=" + roundId);
  }

  private Request.Builder createRequest(EnqueueRequest messages, String id) {
    return Request.newBuilder().setEnqueue(messages.toBuilder().setQueue(queue).setRequestId(id));
  }

  private void printIds(Response response) throws IOException {
    EnqueueResponse result = response.getEnqueue();
    for (int index : result.getDuplicateIndexesList()) {
      command
          .getErrors()
          .println(
              "wayline: a duplicate of message %s was not added, because of its unique_id"
                  .formatted(result.getMessageIds(index)));
    }
    command.printResult(result, () -> String.join("\n", result.getMessageIdsList()) + "\n");
  }
}
