package dev.genlock.harness.echo;

import dev.genlock.client.ReadTiming;
import dev.genlock.core.error.ErrorCode;
import dev.genlock.core.error.GenlockException;
import dev.genlock.core.image.Address;
import dev.genlock.core.row.LittleEndian;
import dev.genlock.harness.bench.CheckedRead;
import dev.genlock.harness.bench.Target;
import dev.genlock.harness.workload.WorkloadView;
import dev.genlock.protocol.serving.ReadFrames;
import dev.genlock.protocol.transport.Connection;
import dev.genlock.protocol.transport.EventLoop;
import dev.genlock.protocol.transport.FrameHandler;
import dev.genlock.protocol.transport.Network;
import java.util.ArrayDeque;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;

/** One client instance: one connection, and one message for each call. Used only on its loop. */
final class EchoClient implements Target.ReadClient, Target.WriteClient, FrameHandler {
  private final Network network;
  private final Address address;
  private final EventLoop loop;
  private final MessageSizes sizes;
  private final LongAdder readMessageCount;
  private final ArrayDeque<CompletableFuture<Void>> pendingCalls = new ArrayDeque<>();
  private @Nullable Connection connection;
  private byte[] request = new byte[0];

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

  EchoClient(
      Network network,
      Address address,
      EventLoop loop,
      MessageSizes sizes,
      LongAdder readMessageCount) {
    this.network = network;
    this.address = address;
    this.loop = loop;
    this.sizes = sizes;
    this.readMessageCount = readMessageCount;
  }

  @Override
  public void read(CheckedRead call) {
    readMessageCount.increment();
    long startNanos = loop.getNanoTime();
    var _ =
        exchangeFrames(sizes.getRequestBytes(call), sizes.getReplyBytes(call))
            .whenComplete(
                (result, error) -> {
                  if (error instanceof GenlockException failure) {
                    call.onFailure(failure);
                  } else {
                    call.onTiming(new RoundTrip(address, startNanos, loop.getNanoTime()));
                    call.completeWithoutValues();
                  }
                });
  }

  @Override
  public CompletableFuture<Void> write(WorkloadView view, long[] keys, long[] eventTimesMicros) {
    return exchangeFrames(sizes.getWriteBytes(view, keys.length), ReadFrames.REPLY_HEADER_BYTES);
  }

  @Override
  public void onFrame(byte[] buffer, int offset, int length) {
    pendingCalls.remove().complete(null);
  }

  @Override
  public void onClosed() {
    connection = null;
    for (CompletableFuture<Void> call; (call = pendingCalls.poll()) != null; ) {
      call.completeExceptionally(
          new GenlockException(
              ErrorCode.UNAVAILABLE, "no connection to the echo server " + address));
    }
  }

  private CompletableFuture<Void> exchangeFrames(int requestBytes, int replyBytes) {
    if (connection == null) {
      connection = network.connect(address, loop, this);
    }
    if (request.length < requestBytes) {
      request = new byte[requestBytes];
    }
    LittleEndian.putInt(request, EchoServer.REPLY_LENGTH_OFFSET, replyBytes);
    connection.send(request, 0, requestBytes);
    CompletableFuture<Void> call = new CompletableFuture<>();
    pendingCalls.add(call);
    return call;
  }
}
