package dev.wayline.bench.group;

import static java.util.Objects.requireNonNull;

import com.google.common.net.HostAndPort;
import com.google.common.primitives.Longs;
import com.google.common.util.concurrent.Uninterruptibles;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.stream.IntStream;

/** A TCP mesh between the generators of a run. Generator 0 is the coordinator. */
public final class GeneratorGroup implements AutoCloseable {
  private static final Duration CONNECT_TIMEOUT = Duration.ofMinutes(3);
  private static final int PROTOCOL_MAGIC = 0x57424e31;

  private final int index;
  private final int size;
  private final int localSize;
  private final Map<Integer, DataOutputStream> outputs = new ConcurrentHashMap<>();

  /** An empty element means that the sender's connection has ended. */
  private final Map<Source, BlockingQueue<Optional<byte[]>>> inboxes = new ConcurrentHashMap<>();

  private record Source(int senderIndex, Topic topic) {}

  private GeneratorGroup(int index, int size, int localSize) {
    this.localSize = localSize;
    this.index = index;
    this.size = size;
  }

  /** Listens on {@code addresses[index]} and waits for the others. No address means no others. */
  public static GeneratorGroup joinGroup(List<HostAndPort> addresses, int index)
      throws IOException {
    long localSize =
        addresses.stream()
            .filter(other -> other.getHost().equals(addresses.get(index).getHost()))
            .count();
    GeneratorGroup group =
        new GeneratorGroup(index, Math.max(1, addresses.size()), (int) Math.max(1, localSize));
    if (group.size > 1) {
      try (ServerSocket listener = new ServerSocket()) {
        listener.bind(resolveAddress(addresses.get(index)), group.size);
        listener.setSoTimeout((int) CONNECT_TIMEOUT.toMillis());
        for (int other = 0; other < group.size; other++) {
          if (other != index) {
            group.outputs.put(other, group.openOutput(addresses.get(other)));
          }
        }
        for (int count = 1; count < group.size; count++) {
          group.startReader(listener.accept());
        }
      }
    }
    return group;
  }

  public int getIndex() {
    return index;
  }

  public int getSize() {
    return size;
  }

  /**
   * Returns the size of a thread pool. Generators that each sized theirs for the whole machine
   * would mostly wake threads.
   */
  public int computeThreadCount(int maxCount) {
    return Math.clamp(Runtime.getRuntime().availableProcessors() / (localSize + 1), 2, maxCount);
  }

  public boolean isCoordinator() {
    return index == 0;
  }

  /** Returns whether this generator is responsible for the key, queue or client with this index. */
  public boolean ownsIndex(long itemIndex) {
    return itemIndex % size == index;
  }

  /** Returns how many of the indexes below {@code totalCount} this generator owns. */
  public int countOwned(int totalCount) {
    return Math.ceilDiv(totalCount - index, size);
  }

  public void sendFrame(int receiverIndex, Topic topic, byte[] frame) {
    if (receiverIndex == index) {
      getInbox(index, topic).add(Optional.of(frame));
      return;
    }
    DataOutputStream output = requireNonNull(outputs.get(receiverIndex));
    synchronized (output) {
      try {
        output.writeUTF(topic.name());
        output.writeInt(frame.length);
        output.write(frame);
        output.flush();
      } catch (IOException e) {
        throw new UncheckedIOException("Generator " + receiverIndex + " has disconnected", e);
      }
    }
  }

  @CanIgnoreReturnValue
  public byte[] receiveFrame(int senderIndex, Topic topic) {
    return Uninterruptibles.takeUninterruptibly(getInbox(senderIndex, topic))
        .orElseThrow(
            () -> new IllegalStateException("Generator " + senderIndex + " has disconnected"));
  }

  /** Returns the next frame of every generator, by index. */
  public List<byte[]> receiveFromAll(Topic topic) {
    return IntStream.range(0, size).mapToObj(sender -> receiveFrame(sender, topic)).toList();
  }

  /** Waits until every generator has called this, and returns their frames by index. */
  @CanIgnoreReturnValue
  public List<byte[]> gatherFrames(byte[] frame) {
    for (int receiver = 0; receiver < size; receiver++) {
      sendFrame(receiver, Topic.CONTROL, frame);
    }
    return receiveFromAll(Topic.CONTROL);
  }

  public void awaitBarrier() {
    gatherFrames(new byte[0]);
  }

  /** Waits until every generator has called this, and returns the coordinator's {@code value}. */
  public long broadcastValue(long value) {
    return Longs.fromByteArray(gatherFrames(Longs.toByteArray(value)).getFirst());
  }

  /** Waits until every generator has called this, and returns the sum of their values. */
  public long sumValues(long value) {
    return gatherFrames(Longs.toByteArray(value)).stream().mapToLong(Longs::fromByteArray).sum();
  }

  @Override
  public void close() throws IOException {
    for (DataOutputStream output : outputs.values()) {
      output.close();
    }
  }

  private DataOutputStream openOutput(HostAndPort address) throws IOException {
    long deadlineNanos = System.nanoTime() + CONNECT_TIMEOUT.toNanos();
    while (true) {
      Socket socket = new Socket();
      try {
        socket.connect(resolveAddress(address), (int) CONNECT_TIMEOUT.toMillis());
        socket.setTcpNoDelay(true);
        var output = new DataOutputStream(new BufferedOutputStream(socket.getOutputStream()));
        output.writeInt(PROTOCOL_MAGIC);
        output.writeInt(index);
        output.flush();
        return output;
      } catch (IOException e) {
        socket.close();
        if (System.nanoTime() - deadlineNanos > 0) {
          throw new IOException("Cannot connect to the generator at " + address + ": " + e, e);
        }
        Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(100));
      }
    }
  }

  private void startReader(Socket socket) throws IOException {
    var input = new DataInputStream(new BufferedInputStream(socket.getInputStream()));
    if (input.readInt() != PROTOCOL_MAGIC) {
      throw new IOException(socket.getRemoteSocketAddress() + " connected but is not a generator");
    }
    int senderIndex = input.readInt();
    Thread.ofPlatform().daemon().name("group-reader").start(() -> readFrames(senderIndex, input));
  }

  private void readFrames(int senderIndex, DataInputStream input) {
    try (input) {
      while (true) {
        Topic topic = Topic.valueOf(input.readUTF());
        byte[] frame = new byte[input.readInt()];
        input.readFully(frame);
        getInbox(senderIndex, topic).add(Optional.of(frame));
      }
    } catch (IOException e) {
      for (Topic topic : Topic.values()) {
        getInbox(senderIndex, topic).add(Optional.empty());
      }
    }
  }

  private BlockingQueue<Optional<byte[]>> getInbox(int senderIndex, Topic topic) {
    return inboxes.computeIfAbsent(
        new Source(senderIndex, topic), _ -> new LinkedBlockingQueue<>());
  }

  private static InetSocketAddress resolveAddress(HostAndPort address) {
    return new InetSocketAddress(address.getHost(), address.getPort());
  }
}
