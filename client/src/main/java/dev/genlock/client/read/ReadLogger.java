package dev.genlock.client.read;

import dev.genlock.client.connection.ClientContext;
import dev.genlock.client.connection.LinkHealth;
import dev.genlock.client.connection.NodeLink;
import dev.genlock.client.topology.MetadataSubscription;
import dev.genlock.core.error.ErrorCode;
import dev.genlock.core.error.GenlockException;
import dev.genlock.core.row.KeyHash;
import dev.genlock.protocol.serving.ClientReply;
import dev.genlock.protocol.serving.ClientRequest;
import dev.genlock.protocol.serving.LoggedReadCodec;
import dev.genlock.protocol.serving.RouteState;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Samples the reads of logged deployments, and sends them to the metadata node, from which the
 * history node collects them. The loop only keeps a reference to the call; another thread encodes
 * it. Reads beyond a memory limit are dropped and counted. Loop only.
 */
final class ReadLogger {
  private static final Logger LOG = LoggerFactory.getLogger(ReadLogger.class);
  private static final long MAX_PENDING_BYTES = Math.min(32 << 20, ReadCall.MAX_REPLY_BYTES / 4);

  /** Larger messages would delay the reads that share their connection. */
  private static final long BATCH_BYTES = 128 << 10;

  private static final long BATCH_DELAY_NANOS = 100_000_000;
  private static final long RETRY_DELAY_NANOS = 20_000_000;
  private static final long SEND_TIMEOUT_NANOS = 5_000_000_000L;
  private static final int ROW_OVERHEAD_BYTES = 32;

  /** Its one thread starts with the first logged read, and ends when idle. */
  private static final Executor ENCODER =
      new ThreadPoolExecutor(
          0,
          1,
          1,
          TimeUnit.MINUTES,
          new LinkedBlockingQueue<>(),
          new DefaultThreadFactory("genlock-log", true));

  private final ClientContext context;
  private final MetadataSubscription subscription;
  private final List<Batch> unansweredBatches = new ArrayList<>();

  /** The node that refuses logged reads because it stops. It may still be the metadata node. */
  private @Nullable NodeLink stoppingLink;

  private Batch batch = new Batch();
  private long pendingBytes;
  private long droppedVectorCount;

  /** The reads of one message. */
  private static final class Batch {
    final List<FinishedRead> reads = new ArrayList<>();
    final CompletableFuture<Void> answered = new CompletableFuture<>();
    long byteCount;
    int vectorCount;
  }

  ReadLogger(ClientContext context, MetadataSubscription subscription) {
    this.context = context;
    this.subscription = subscription;
  }

  void recordSuccess(ReadCall call, RoutePlan plan, byte[] rowStatuses, long nowNanos) {
    RouteState route = call.binding.route.state;
    if (route.logFraction() > 0
        && !call.isDiagnostic
        && isSampled(call.requestId, route.logFraction())) {
      addRead(new FinishedRead(call, plan, rowStatuses, nowNanos));
    }
  }

  private boolean isSampled(@Nullable String requestId, double fraction) {
    long hash =
        requestId == null
            ? context.loop.getRandom().nextLong()
            : KeyHash.computeInt64(requestId.hashCode());
    return (hash >>> 11) * 0x1p-53 < fraction;
  }

  private void addRead(FinishedRead read) {
    ReadCall call = read.call();
    long byteCount =
        call.getReplyBytes()
            + (long) ROW_OVERHEAD_BYTES * (call.lookupsByVector.length + call.rowOffsets.length);
    for (byte[] value : call.requestValues) {
      byteCount += value.length;
    }
    if (pendingBytes + byteCount > MAX_PENDING_BYTES) {
      droppedVectorCount += call.vectorCount;
      return;
    }
    Batch current = batch;
    if (current.reads.isEmpty()) {
      unansweredBatches.add(current);
      context.loop.schedule(BATCH_DELAY_NANOS, () -> encodeBatch(current));
    }
    current.reads.add(read);
    current.byteCount += byteCount;
    current.vectorCount += call.vectorCount;
    pendingBytes += byteCount;
    if (current.byteCount >= BATCH_BYTES) {
      encodeBatch(current);
    }
  }

  private void encodeBatch(Batch finished) {
    if (finished.equals(batch)) {
      batch = new Batch();
      ENCODER.execute(
          () -> {
            List<ClientRequest.RouteLog> routes = encodeReads(finished.reads);
            context.loop.execute(() -> sendReads(finished, routes));
          });
    }
  }

  /** Sends what is left. Completes when every read so far is queued at a node, or dropped. */
  CompletableFuture<Void> flushReads() {
    Batch finished = batch;
    batch = new Batch();
    if (finished.reads.isEmpty() && droppedVectorCount > 0) {
      unansweredBatches.add(finished);
    }
    if (!finished.reads.isEmpty() || droppedVectorCount > 0) {
      sendReads(finished, encodeReads(finished.reads));
    }
    return CompletableFuture.allOf(
        unansweredBatches.stream().map(sent -> sent.answered).toArray(CompletableFuture[]::new));
  }

  /**
   * Empties {@code reads}. It omits a route that exceeds the limit of its size or of request
   * features.
   */
  private static List<ClientRequest.RouteLog> encodeReads(List<FinishedRead> reads) {
    List<ClientRequest.RouteLog> routes = new ArrayList<>();
    reads.stream()
        .collect(Collectors.groupingBy(read -> read.call().binding.route.state.key()))
        .forEach(
            (key, routeReads) -> {
              try {
                byte[] bytes =
                    LoggedReadCodec.encodeReads(
                        routeReads.stream().map(FinishedRead::toLoggedRead).toList());
                if (bytes.length <= ClientRequest.RouteLog.MAX_BYTES) {
                  routes.add(
                      new ClientRequest.RouteLog(
                          key,
                          bytes,
                          routeReads.stream().mapToInt(read -> read.call().vectorCount).sum()));
                }
              } catch (GenlockException e) {
                LOG.debug("Reads of deployment {} are not logged", key.deployment(), e);
              }
            });
    reads.clear();
    return routes;
  }

  private void sendReads(Batch finished, List<ClientRequest.RouteLog> routes) {
    long encodedCount = routes.stream().mapToLong(ClientRequest.RouteLog::vectorCount).sum();
    long reportedCount = droppedVectorCount + finished.vectorCount - encodedCount;
    droppedVectorCount = 0;
    sendMessage(
        new ClientRequest.LogReads(routes, reportedCount),
        context.loop.getNanoTime() + SEND_TIMEOUT_NANOS,
        isDone -> {
          pendingBytes -= finished.byteCount;
          droppedVectorCount += isDone ? 0 : encodedCount + reportedCount;
          unansweredBatches.remove(finished);
          finished.answered.complete(null);
        });
  }

  /** Repeats {@code message} only if no node can have queued it, so no read is logged twice. */
  private void sendMessage(
      ClientRequest.LogReads message, long deadlineNanos, Consumer<Boolean> finish) {
    Runnable retry =
        () -> {
          if (context.isClosed() || context.loop.getNanoTime() - deadlineNanos >= 0) {
            finish.accept(false);
          } else {
            context.loop.schedule(
                RETRY_DELAY_NANOS, () -> sendMessage(message, deadlineNanos, finish));
          }
        };
    NodeLink link = selectLink();
    if (link == null || link.getHealth(context.loop.getNanoTime()) == LinkHealth.UNUSABLE) {
      retry.run();
      return;
    }
    link.sendNotification(
        message,
        SEND_TIMEOUT_NANOS,
        reply -> {
          // A timeout or a closed connection has no epoch, and its outcome is unknown.
          if (reply instanceof ClientReply.Failure failure
              && failure.epoch() > 0
              && failure.code().isRetryable()) {
            if (failure.code() == ErrorCode.UNAVAILABLE) {
              stoppingLink = link;
            }
            retry.run();
          } else {
            finish.accept(reply instanceof ClientReply.Done);
          }
        });
  }

  private @Nullable NodeLink selectLink() {
    NodeLink link = subscription.findLink();
    if (link == null || link == stoppingLink) {
      return subscription.findOtherLink(stoppingLink);
    }
    stoppingLink = null;
    return link;
  }
}
