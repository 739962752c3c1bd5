package dev.wayline.core.frontend;

import com.google.protobuf.ByteString;
import dev.wayline.api.v1.ClusterTime;
import dev.wayline.api.v1.GetStateRequest;
import dev.wayline.api.v1.PutStateRequest;
import dev.wayline.api.v1.Request;
import dev.wayline.api.v1.Response;
import dev.wayline.core.catalog.QueueDirectory;
import dev.wayline.core.objectstore.Storage;
import dev.wayline.core.port.CallerScope;
import dev.wayline.core.port.Cancellable;
import dev.wayline.core.port.Service;
import dev.wayline.core.port.Service.DownloadSink;
import dev.wayline.core.port.TransferMemory;
import dev.wayline.core.proto.Format;
import dev.wayline.core.runtime.CommandSender;
import java.util.OptionalInt;
import java.util.function.Consumer;

/** The entry point of public requests on one loop. Its methods are those of {@link Service}. */
public final class Frontend {
  /** The handle of an upload that has already failed. */
  public static final Service.Upload FAILED_UPLOAD =
      new Service.Upload() {
        @Override
        public void write(ByteString data, Runnable onReady) {
          onReady.run();
        }

        @Override
        public void finish(long arrivalMillis) {}

        @Override
        public void abort() {}
      };

  private final Storage storage;
  private final CommandSender sender;
  private final RequestFingerprints fingerprints = new RequestFingerprints();
  private final StateOperations state;
  private final KeyListing keyListing;
  private final EnqueueOperation enqueue;
  private final DequeueOperation dequeue;
  private final CompleteOperation complete;
  private final ReceiptOperations receipts;
  private final QueueAdministration queues;
  private final GroupOperations groups;
  private final GroupQueries groupQueries;

  public Frontend(
      Storage storage,
      Format format,
      CommandSender sender,
      QueueDirectory directory,
      TransferMemory memory,
      ChunkCache chunks) {
    this.storage = storage;
    this.sender = sender;
    this.state = new StateOperations(storage, sender, memory, chunks);
    this.keyListing = new KeyListing();
    PartitionWindows windows = new PartitionWindows(storage, sender);
    this.enqueue = new EnqueueOperation(directory, windows);
    this.dequeue = new DequeueOperation(directory, windows, new RedirectRecorder(storage, sender));
    this.groups = new GroupOperations(directory, fingerprints);
    this.groupQueries = new GroupQueries(directory);
    this.complete = new CompleteOperation(directory, state);
    this.receipts = new ReceiptOperations(directory);
    this.queues = new QueueAdministration(directory);
  }

  public Cancellable handleRequest(
      Request request,
      OptionalInt fingerprint,
      CallerScope scope,
      long arrivalMillis,
      Consumer<Response> callback) {
    ClientRequest clientRequest = createClientRequest(request, callback);
    clientRequest.setFingerprint(fingerprint);
    clientRequest.setScope(scope);
    clientRequest.setArrivalMillis(arrivalMillis);
    try {
      switch (request.getOperationCase()) {
        case ACQUIRE -> LeaseOperations.acquireLease(clientRequest, request.getAcquire());
        case RENEW -> LeaseOperations.renewLease(clientRequest, request.getRenew());
        case RELEASE -> LeaseOperations.releaseLease(clientRequest, request.getRelease());
        case REVOKE -> LeaseOperations.revokeLease(clientRequest, request.getRevoke());
        case GET_LEASE -> LeaseOperations.getLease(clientRequest, request.getGetLease());
        case PUT_STATE -> state.putState(clientRequest, request.getPutState());
        case GET_STATE -> state.getState(clientRequest, request.getGetState());
        case DELETE_STATE -> state.deleteState(clientRequest, request.getDeleteState());
        case LIST_STATE_VERSIONS ->
            StateOperations.listVersions(clientRequest, request.getListStateVersions());
        case LIST_KEYS -> keyListing.listKeys(clientRequest, request.getListKeys());
        case PUT_KEY_POLICY -> PolicyOperations.putPolicy(clientRequest, request.getPutKeyPolicy());
        case LIST_KEY_POLICIES -> PolicyOperations.listPolicies(clientRequest);
        case DELETE_KEY_POLICY ->
            PolicyOperations.deletePolicy(clientRequest, request.getDeleteKeyPolicy());
        case PUT_LIMIT -> LimitOperations.putLimit(clientRequest, request.getPutLimit());
        case LIST_LIMITS -> LimitOperations.listLimits(clientRequest);
        case DELETE_LIMIT -> LimitOperations.deleteLimit(clientRequest, request.getDeleteLimit());
        case PUT_SCHEDULE ->
            ScheduleOperations.putSchedule(clientRequest, request.getPutSchedule());
        case LIST_SCHEDULES -> ScheduleOperations.listSchedules(clientRequest);
        case BACKFILL_SCHEDULE ->
            ScheduleOperations.backfillSchedule(clientRequest, request.getBackfillSchedule());
        case DELETE_SCHEDULE ->
            ScheduleOperations.deleteSchedule(clientRequest, request.getDeleteSchedule());
        case ENQUEUE -> enqueue.enqueueMessages(clientRequest, request.getEnqueue());
        case DEQUEUE -> dequeue.dequeueMessages(clientRequest, request.getDequeue());
        case COMPLETE -> complete.completeTask(clientRequest, request.getComplete());
        case ACK -> receipts.ackMessages(clientRequest, request.getAck());
        case NACK -> receipts.nackMessages(clientRequest, request.getNack());
        case EXTEND -> receipts.extendVisibility(clientRequest, request.getExtend());
        case CONFIGURE_QUEUE -> queues.configureQueue(clientRequest, request.getConfigureQueue());
        case UPDATE_QUEUE_SETTINGS ->
            queues.updateQueueSettings(clientRequest, request.getUpdateQueueSettings());
        case PAUSE_QUEUE -> queues.pauseQueue(clientRequest, request.getPauseQueue());
        case RESUME_QUEUE -> queues.resumeQueue(clientRequest, request.getResumeQueue());
        case GET_QUEUE -> queues.getQueue(clientRequest, request.getGetQueue());
        case LIST_QUEUES -> queues.listQueues(clientRequest, request.getListQueues());
        case LIST_MESSAGES -> queues.listMessages(clientRequest, request.getListMessages());
        case DELETE_MESSAGES -> queues.deleteMessages(clientRequest, request.getDeleteMessages());
        case PURGE_QUEUE -> queues.purgeQueue(clientRequest, request.getPurgeQueue());
        case REDRIVE_QUEUE -> queues.redriveQueue(clientRequest, request.getRedriveQueue());
        case DELETE_QUEUE -> queues.deleteQueue(clientRequest, request.getDeleteQueue());
        case CREATE_GROUP -> groups.createGroup(clientRequest, request.getCreateGroup());
        case GET_GROUP -> groups.getGroup(clientRequest, request.getGetGroup());
        case DESCRIBE_GROUP ->
            groupQueries.describeGroup(clientRequest, request.getDescribeGroup());
        case LIST_GROUPS -> groupQueries.listGroups(clientRequest, request.getListGroups());
        case REDRIVE_GROUP -> groups.redriveGroup(clientRequest, request.getRedriveGroup());
        case CLOSE_GROUP -> groups.closeGroup(clientRequest, request.getCloseGroup());
        case CANCEL_GROUP -> groups.cancelGroup(clientRequest, request.getCancelGroup());
        case GET_CLUSTER_TIME ->
            clientRequest.sendResponse(
                Response.newBuilder()
                    .setGetClusterTime(
                        ClusterTime.newBuilder()
                            .setTimeMs(storage.clusterClock().getTimeMillis(storage.loop()))));
        default ->
            throw Validation.createInvalid("The request has no operation that this server knows");
      }
    } catch (InvalidRequestException e) {
      clientRequest.sendFailure(e.toFailure());
    }
    return clientRequest;
  }

  public Service.Upload openUpload(PutStateRequest header, Consumer<Response> callback) {
    ClientRequest clientRequest =
        createClientRequest(Request.newBuilder().setPutState(header).build(), callback);
    try {
      return state.openUpload(clientRequest, header);
    } catch (InvalidRequestException e) {
      clientRequest.sendFailure(e.toFailure());
      return FAILED_UPLOAD;
    }
  }

  public Cancellable openDownload(GetStateRequest request, DownloadSink sink) {
    try {
      return state.openDownload(
          createClientRequest(Request.newBuilder().setGetState(request).build(), _ -> {}),
          request,
          sink);
    } catch (InvalidRequestException e) {
      sink.onFailure(e.toFailure());
      return Cancellable.NONE;
    }
  }

  private ClientRequest createClientRequest(Request request, Consumer<Response> callback) {
    return new ClientRequest(storage, sender, fingerprints, request, callback);
  }
}
