package competitors;

import com.google.protobuf.ByteString;
import io.etcd.jetcd.api.KVGrpc;
import io.etcd.jetcd.api.LeaseGrantRequest;
import io.etcd.jetcd.api.LeaseGrpc;
import io.etcd.jetcd.api.MaintenanceGrpc;
import io.etcd.jetcd.api.RangeRequest;
import io.etcd.jetcd.api.RangeResponse;
import io.etcd.jetcd.api.StatusRequest;
import io.grpc.ManagedChannel;
import io.grpc.netty.NettyChannelBuilder;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.stream.Stream;

/** A few multiplexed gRPC connections to the leader, which saves the forwarding hop. */
final class EtcdClient {
  private static final int CONNECTIONS = 4;
  private static final int SESSION_TTL_SECONDS = 900; // Outlasts a run, so no keep-alives.

  private final List<ManagedChannel> channels;

  EtcdClient(List<Integer> ports) throws Exception {
    int leader =
        Support.retryUntilSuccess(
            () -> ports.stream().filter(EtcdClient::isLeader).findAny().get());
    channels = Stream.generate(() -> open(leader)).limit(CONNECTIONS).toList();
  }

  ManagedChannel getChannel(int index) {
    return channels.get(index % CONNECTIONS);
  }

  KVGrpc.KVBlockingStub getKvStub(int index) {
    return KVGrpc.newBlockingStub(getChannel(index));
  }

  /** Grants the etcd lease that a worker attaches its locks to. */
  long newSession(int index) {
    var request = LeaseGrantRequest.newBuilder().setTTL(SESSION_TTL_SECONDS).build();
    return LeaseGrpc.newBlockingStub(getChannel(index)).leaseGrant(request).getID();
  }

  long readRevision() {
    return countKeysUnder("none").getHeader().getRevision();
  }

  /** Counts the keys that start with {@code directory + "/"}. */
  RangeResponse countKeysUnder(String directory) {
    return getKvStub(0)
        .range(
            RangeRequest.newBuilder()
                .setKey(ByteString.copyFromUtf8(directory + '/'))
                .setRangeEnd(ByteString.copyFromUtf8(directory + (char) ('/' + 1)))
                .setCountOnly(true)
                .build());
  }

  private static ManagedChannel open(int port) {
    return NettyChannelBuilder.forAddress(new InetSocketAddress(Workload.HOST, port))
        .usePlaintext()
        .directExecutor()
        .disableRetry()
        .build();
  }

  private static boolean isLeader(int port) {
    ManagedChannel channel = open(port);
    try {
      var status =
          MaintenanceGrpc.newBlockingStub(channel).status(StatusRequest.getDefaultInstance());
      return status.getLeader() == status.getHeader().getMemberId();
    } finally {
      channel.shutdownNow();
    }
  }
}
