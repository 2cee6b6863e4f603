package dev.genlock.client.read;

import dev.genlock.client.connection.ClientContext;
import dev.genlock.client.connection.NodeLink;
import dev.genlock.core.error.GenlockException;
import dev.genlock.core.row.KeyHash;
import dev.genlock.protocol.codec.MessageCodec;
import dev.genlock.protocol.serving.ClientRequest;
import dev.genlock.protocol.serving.LoggedRead;
import dev.genlock.protocol.serving.RouteKey;
import dev.genlock.protocol.serving.RouteState;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Samples the reads of logged deployments, and sends them to the metadata node, from which the
 * history node collects them. The loop only keeps a reference to the call; another thread encodes
 * it. Reads beyond a memory limit are dropped and counted. Loop only.
 */
final class ReadLogger {
  private static final long MAX_PENDING_BYTES = Math.min(32 << 20, ReadCall.MAX_REPLY_BYTES / 4);

  /** Larger messages would delay the reads that share their connection. */
  private static final long BATCH_BYTES = 128 << 10;

  private static final long BATCH_DELAY_NANOS = 100_000_000;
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
  private final Supplier<@Nullable NodeLink> linkFinder;
  private final Map<RouteKey, Batch> batches = new HashMap<>();
  private long pendingBytes;
  private long droppedVectorCount;

  private static final class Batch {
    final List<FinishedRead> reads = new ArrayList<>();
    long byteCount;
    int vectorCount;
  }

  ReadLogger(ClientContext context, Supplier<@Nullable NodeLink> linkFinder) {
    this.context = context;
    this.linkFinder = linkFinder;
  }

  void recordSuccess(ReadCall call, RoutePlan plan, byte[] rowStatuses, long nowNanos) {
    RouteState route = call.binding.route.state;
    if (route.logFraction() > 0
        && !call.isDiagnostic
        && isSampled(call.requestId, route.logFraction())) {
      addRead(route.key(), new FinishedRead(call, plan, rowStatuses, nowNanos));
    }
  }

  private boolean isSampled(@Nullable String requestId, double fraction) {
    long hash =
        requestId == null
            ? context.loop.getRandom().nextLong()
            : KeyHash.computeInt64(requestId.hashCode());
    return (hash >>> 11) * 0x1p-53 < fraction;
  }

  private void addRead(RouteKey key, FinishedRead read) {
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
    Batch batch = batches.computeIfAbsent(key, unused -> new Batch());
    if (batch.reads.isEmpty()) {
      context.loop.schedule(BATCH_DELAY_NANOS, () -> encodeBatch(key, batch));
    }
    batch.reads.add(read);
    batch.byteCount += byteCount;
    batch.vectorCount += call.vectorCount;
    pendingBytes += byteCount;
    if (batch.byteCount >= BATCH_BYTES) {
      encodeBatch(key, batch);
    }
  }

  private void encodeBatch(RouteKey key, Batch batch) {
    if (batches.remove(key, batch)) {
      ENCODER.execute(
          () -> {
            byte[] reads = encodeReads(batch);
            context.loop.execute(() -> sendReads(key, batch, reads));
          });
    }
  }

  /** Sends what is left, before the client closes. */
  void flushReads() {
    batches.forEach((key, batch) -> sendReads(key, batch, encodeReads(batch)));
    batches.clear();
  }

  /** Returns null if the reads exceed the limit of a message or of their request features. */
  private static byte @Nullable [] encodeReads(Batch batch) {
    try {
      List<LoggedRead> reads = batch.reads.stream().map(FinishedRead::toLoggedRead).toList();
      return MessageCodec.tryEncodeVersioned(
          LoggedRead.Batch.FORMAT_VERSION,
          new LoggedRead.Batch(reads),
          ClientRequest.LogReads.MAX_BYTES);
    } catch (GenlockException e) {
      return null;
    } finally {
      batch.reads.clear();
    }
  }

  private void sendReads(RouteKey key, Batch batch, byte @Nullable [] reads) {
    NodeLink link = linkFinder.get();
    if (link == null || reads == null) {
      finishBatch(batch, batch.vectorCount);
      return;
    }
    long reportedCount = droppedVectorCount;
    droppedVectorCount = 0;
    link.sendNotification(
        new ClientRequest.LogReads(key, reads, batch.vectorCount, reportedCount),
        SEND_TIMEOUT_NANOS,
        isDone -> finishBatch(batch, isDone ? 0 : batch.vectorCount + reportedCount));
  }

  private void finishBatch(Batch batch, long droppedCount) {
    pendingBytes -= batch.byteCount;
    droppedVectorCount += droppedCount;
  }
}
