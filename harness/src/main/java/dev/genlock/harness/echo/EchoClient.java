package dev.genlock.harness.echo;

import dev.genlock.client.ReadTiming;
import dev.genlock.core.error.GenlockException;
import dev.genlock.core.image.Address;
import dev.genlock.harness.bench.CheckedRead;
import dev.genlock.harness.bench.Target;
import dev.genlock.harness.workload.WorkloadView;
import dev.genlock.protocol.serving.ReadFrames;
import dev.genlock.protocol.transport.EventLoop;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;

/**
 * One client instance. A read divides its bytes among {@code messagesPerRead} servers on average,
 * and completes with the last reply. Used only on its loop.
 */
final class EchoClient implements Target.ReadClient, Target.WriteClient {
  private final List<EchoConnection> connections;
  private final double messagesPerRead;
  private final EventLoop loop;
  private final MessageSizes sizes;
  private final LongAdder readMessageCount;

  /** An echo has no queue, no second attempt and no work at the server. */
  private record RoundTrip(Address server, long startNanos, long endNanos) implements ReadTiming {
    @Override
    public long getStartNanos() {
      return startNanos;
    }

    @Override
    public long getQueueNanos() {
      return 0;
    }

    @Override
    public long getEarlierAttemptNanos() {
      return 0;
    }

    @Override
    public long getNetworkNanos() {
      return endNanos - startNanos;
    }

    @Override
    public long getStoreNanos() {
      return 0;
    }

    @Override
    public Address findSlowestStore() {
      return server;
    }
  }

  private final class PendingRead {
    private final CheckedRead call;
    private final long startNanos = loop.getNanoTime();
    private int missingReplyCount;
    private @Nullable GenlockException failure;

    PendingRead(CheckedRead call, int messageCount) {
      this.call = call;
      missingReplyCount = messageCount;
    }

    void handleReply(Address server, @Nullable Throwable error) {
      if (error instanceof GenlockException replyFailure) {
        failure = replyFailure;
      }
      if (--missingReplyCount > 0) {
        return;
      }
      if (failure != null) {
        call.onFailure(failure);
      } else {
        call.onTiming(new RoundTrip(server, startNanos, loop.getNanoTime()));
        call.completeWithoutValues();
      }
    }
  }

  EchoClient(
      List<EchoConnection> connections,
      double messagesPerRead,
      EventLoop loop,
      MessageSizes sizes,
      LongAdder readMessageCount) {
    this.connections = connections;
    this.messagesPerRead = messagesPerRead;
    this.loop = loop;
    this.sizes = sizes;
    this.readMessageCount = readMessageCount;
  }

  @Override
  public void read(CheckedRead call) {
    ThreadLocalRandom random = ThreadLocalRandom.current();
    int messageCount = (int) (messagesPerRead + random.nextDouble());
    int requestBytes =
        divideBytes(sizes.getRequestBytes(call), ReadFrames.REQUEST_HEADER_BYTES, messageCount);
    int replyBytes =
        divideBytes(sizes.getReplyBytes(call), ReadFrames.REPLY_HEADER_BYTES, messageCount);
    readMessageCount.add(messageCount);
    PendingRead read = new PendingRead(call, messageCount);
    int firstIndex = random.nextInt(connections.size());
    for (int index = firstIndex; index < firstIndex + messageCount; index++) {
      EchoConnection connection = connections.get(index % connections.size());
      var _ =
          connection
              .exchangeFrames(requestBytes, replyBytes)
              .whenComplete((_, error) -> read.handleReply(connection.getAddress(), error));
    }
  }

  @Override
  public CompletableFuture<Void> write(WorkloadView view, long[] keys, long[] eventTimesMicros) {
    return connections
        .getFirst()
        .exchangeFrames(sizes.getWriteBytes(view, keys.length), ReadFrames.REPLY_HEADER_BYTES);
  }

  /** Returns the length of each of {@code messageCount} frames, which all have the header. */
  private static int divideBytes(int frameBytes, int headerBytes, int messageCount) {
    return headerBytes + (frameBytes - headerBytes) / messageCount;
  }
}
