package dev.genlock.store.serving;

import dev.genlock.core.error.ErrorCode;
import dev.genlock.core.image.Address;
import dev.genlock.protocol.netty.NettyNetwork;
import dev.genlock.protocol.security.NodeCredentials;
import dev.genlock.protocol.serving.ClientFrames;
import dev.genlock.protocol.serving.ClientRequest;
import dev.genlock.protocol.serving.ReadFrames;
import dev.genlock.protocol.serving.RouteKey;
import dev.genlock.protocol.transport.Connection;
import dev.genlock.protocol.transport.EventLoop;
import dev.genlock.protocol.transport.FrameHandler;
import dev.genlock.protocol.transport.FrameType;
import dev.genlock.protocol.transport.Network;
import dev.genlock.store.table.TableMemory;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs the read path and the application of log entries on {@link WarmupData}, so that their
 * classes are loaded and their methods compiled before the node takes traffic.
 *
 * <p>The requests pass through a loopback connection, with the node's TLS if it has any, to a
 * {@link ClientService} of their own. Nothing is shared with the real node but the compiled code.
 */
public final class JitWarmup implements FrameHandler {
  private static final Logger LOG = LoggerFactory.getLogger(JitWarmup.class);

  /** Above the 15,000 calls after which HotSpot optimizes a method that runs once per batch. */
  private static final int BATCH_COUNT = 20_000;

  private static final int DISTINCT_REQUEST_COUNT = 1024;
  private static final int LONG_BATCH_REQUEST_COUNT = 200;
  private static final int BATCHES_PER_ENTRY = 4;
  private static final int BATCHES_PER_MESSAGE = 16;

  private static final List<ClientRequest.Body> MESSAGES =
      List.of(
          new ClientRequest.Ping(),
          new ClientRequest.Subscribe(true),
          new ClientRequest.ReleaseRoutes(List.of(new RouteKey("warmup", "warmup"))),
          new ClientRequest.Write(
              0, 0, 0, ClientRequest.WriteKind.PUSH, null, true, new byte[1024]));

  private final EventLoop loop;
  private final TableMemory memory;
  private final WarmupData data;
  private final long deadlineNanos;
  private final CompletableFuture<Integer> result;
  private final RandomGenerator random = new SplittableRandom(1);
  private final List<byte[]> requests;
  private @Nullable Connection connection;
  private int batchCount;
  private int unansweredCount;
  private int answeredCount;

  /** Creates the client service of a node that is never started. */
  public interface ServiceFactory {
    ClientService createService(EventLoop loop, Network network, TableMemory memory);
  }

  private JitWarmup(
      EventLoop loop, TableMemory memory, Duration timeLimit, CompletableFuture<Integer> result) {
    this.loop = loop;
    this.memory = memory;
    this.result = result;
    data = new WarmupData(memory);
    requests = Stream.generate(data::createRequest).limit(DISTINCT_REQUEST_COUNT).toList();
    // The data has loaded the expression compiler, which a node needs in any case.
    deadlineNanos = loop.getNanoTime() + timeLimit.toNanos();
  }

  /**
   * Blocks until the warm-up has ended, and returns the number of answered reads. It sends no batch
   * but the first after {@code timeLimit}, and throws if a read is refused.
   */
  public static int run(
      Duration timeLimit, @Nullable NodeCredentials credentials, ServiceFactory factory) {
    long startNanos = System.nanoTime();
    CompletableFuture<Integer> result = new CompletableFuture<>();
    try (TableMemory memory = new TableMemory();
        NettyNetwork network = new NettyNetwork(credentials)) {
      network.setUncaughtExceptionHandler((_, error) -> result.completeExceptionally(error));
      EventLoop loop = network.createLoop("genlock-warmup");
      JitWarmup warmup = new JitWarmup(loop, memory, timeLimit, result);
      ClientService service =
          CompletableFuture.supplyAsync(
                  () -> factory.createService(loop, network, memory), loop::execute)
              .join();
      service.setView(warmup.data.createView(loop.getLeaseNanoTime()));
      Address address = network.listenOnLoopback(loop, service::accept);
      loop.execute(
          () -> {
            warmup.connection = network.connect(address, loop, warmup);
            warmup.sendBatch();
          });
      int readCount = result.join();
      LOG.info(
          "warmed up with {} reads in {} ms",
          readCount,
          (System.nanoTime() - startNanos) / 1_000_000);
      return readCount;
    }
  }

  @Override
  public void onFrame(byte[] buffer, int offset, int length) {
    if (buffer[offset] == FrameType.READ_REPLY) {
      byte status = buffer[offset + ReadFrames.REPLY_STATUS_OFFSET];
      if (status != ReadFrames.STATUS_OK) {
        throw new IllegalStateException("a read was refused: " + ErrorCode.fromWireNumber(status));
      }
      answeredCount++;
    }
    if (--unansweredCount > 0) {
      return;
    }
    if (batchCount == BATCH_COUNT || loop.getNanoTime() - deadlineNanos >= 0) {
      result.complete(answeredCount);
    } else {
      loop.execute(this::sendBatch);
    }
  }

  @Override
  public void onClosed() {
    result.completeExceptionally(
        new IllegalStateException(
            "the connection closed: " + Objects.requireNonNull(connection).getCloseReason()));
  }

  private void sendBatch() {
    Connection sender = Objects.requireNonNull(connection);
    if (batchCount % BATCHES_PER_ENTRY == 0) {
      data.advanceLog(loop);
      memory.reclaim();
    }
    unansweredCount = random.nextInt(256) == 0 ? LONG_BATCH_REQUEST_COUNT : 1 + random.nextInt(3);
    for (int i = 0; i < unansweredCount; i++) {
      sender.send(requests.get(random.nextInt(requests.size())));
    }
    // A read loop also decodes these. The service has no lease, and refuses them.
    if (batchCount++ % BATCHES_PER_MESSAGE == 0) {
      unansweredCount++;
      ClientRequest.Body body = MESSAGES.get(random.nextInt(MESSAGES.size()));
      sender.send(ClientFrames.encodeRequest(new ClientRequest(batchCount, body)));
    }
  }
}
