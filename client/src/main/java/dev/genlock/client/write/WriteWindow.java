package dev.genlock.client.write;

import dev.genlock.protocol.serving.ClientRequest;

/**
 * Limits the unacknowledged bytes of one {@link ShardWriteQueue} to what its shard saves in 2 s.
 * The other rows wait in the client, where they neither fill the link nor time out and get sent
 * twice. Loop only.
 */
final class WriteWindow {
  /** A shard commits one batch at a time, so a second full message suffices to keep it busy. */
  private static final int MAX_STREAM_BYTES = ShardWriteQueue.MAX_MESSAGE_BYTES * 5 / 4;

  /** A batch of a replace load is four times as large. */
  private static final int MAX_LOAD_BYTES = 4 * MAX_STREAM_BYTES;

  private static final int MIN_BYTES = 16 << 10;

  /** A few rows: the expressions of {@link #MIN_BYTES} can take longer than a write's timeout. */
  private static final int INITIAL_COSTLY_BYTES = 256;

  static final int MIN_MESSAGE_BYTES = MIN_BYTES / 4;
  private static final long TARGET_LATENCY_NANOS = 2_000_000_000L;

  /** A faster reply never reduces the limit, because the shard may have been idle. */
  private static final long MIN_MEASURED_LATENCY_NANOS = 250_000_000L;

  /** A primary's batches grow by their original size with each such part of its round. */
  private static final long ROUND_NANOS_PER_BATCH = 50_000_000L;

  private final int maxBytes;
  private final boolean isCostlyLoad;

  /** The part of a costly load's latency that a smaller window would not remove. */
  private long baseLatencyNanos = Long.MAX_VALUE;

  private long roundNanos;
  private int limitBytes;
  private int bytesInFlight;
  private long savedBytes;

  /** A message in flight, with the shard queue's saved bytes at the time that it was sent. */
  record InFlightMessage(int byteCount, long sentNanos, long savedBytesBefore) {}

  WriteWindow(WriteMode mode, boolean isCostlyLoad) {
    this.isCostlyLoad = isCostlyLoad;
    maxBytes = mode.kind() == ClientRequest.WriteKind.REPLACE ? MAX_LOAD_BYTES : MAX_STREAM_BYTES;
    // A load fills the windows of all shards before any reply has measured the link.
    int initialBytes = mode.isBulk() ? MIN_BYTES : maxBytes;
    limitBytes = isCostlyLoad ? INITIAL_COSTLY_BYTES : initialBytes;
  }

  int getMaxMessageBytes() {
    return limitBytes >= maxBytes
        ? ShardWriteQueue.MAX_MESSAGE_BYTES
        : Math.min(ShardWriteQueue.MAX_MESSAGE_BYTES, limitBytes / 4);
  }

  void setRoundNanos(long newRoundNanos) {
    roundNanos = newRoundNanos;
  }

  boolean isOpen() {
    return bytesInFlight < limitBytes;
  }

  InFlightMessage recordMessage(int byteCount, long nowNanos) {
    bytesInFlight += byteCount;
    return new InFlightMessage(byteCount, nowNanos, savedBytes);
  }

  void recordReply(InFlightMessage inFlight, boolean saved, long nowNanos) {
    bytesInFlight -= inFlight.byteCount;
    savedBytes += saved ? inFlight.byteCount : 0;
    long latencyNanos = Math.max(1, nowNanos - inFlight.sentNanos);
    long deliveredBytes = savedBytes - inFlight.savedBytesBefore;
    long timelyBytes = deliveredBytes * TARGET_LATENCY_NANOS / latencyNanos;
    long floorBytes = isCostlyLoad ? 1 : MIN_BYTES;
    if (isCostlyLoad && saved) {
      boolean fillsWindow = inFlight.byteCount >= limitBytes;
      baseLatencyNanos = fillsWindow ? latencyNanos : Math.min(baseLatencyNanos, latencyNanos);
      // Stored rows are acknowledged at once, so a round trip at most quadruples the window.
      timelyBytes = Math.min(timelyBytes, limitBytes + 3L * inFlight.byteCount);
      floorBytes =
          Math.min(MIN_BYTES, 1 + timelyBytes + deliveredBytes * baseLatencyNanos / latencyNanos);
    }
    long minBytes =
        latencyNanos < MIN_MEASURED_LATENCY_NANOS + 2 * roundNanos ? limitBytes : floorBytes;
    long roundBytes = MAX_STREAM_BYTES * (1 + roundNanos / ROUND_NANOS_PER_BATCH);
    limitBytes = (int) Math.max(minBytes, Math.min(Math.max(maxBytes, roundBytes), timelyBytes));
  }

  /** Forgets the messages in flight, whose replies must not be recorded. */
  void clear() {
    bytesInFlight = 0;
  }
}
