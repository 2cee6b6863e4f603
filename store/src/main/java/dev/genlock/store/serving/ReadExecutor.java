package dev.genlock.store.serving;

import static dev.genlock.protocol.serving.ReadFrames.REPLY_HEADER_BYTES;

import dev.genlock.core.error.ErrorCode;
import dev.genlock.core.image.Keyspace;
import dev.genlock.core.row.KeyHash;
import dev.genlock.core.row.LittleEndian;
import dev.genlock.protocol.security.Principal;
import dev.genlock.protocol.serving.ReadFrames;
import dev.genlock.protocol.transport.EventLoop;
import dev.genlock.protocol.transport.FrameType;
import dev.genlock.store.lease.Lease;
import dev.genlock.store.state.PendingKeys;
import dev.genlock.store.state.ShardState;
import dev.genlock.store.state.ShardTable;
import dev.genlock.store.table.RowPrefetcher;
import dev.genlock.store.table.RowTable;
import dev.genlock.store.table.TableMemory;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Answers read requests on one loop, without locks or allocation.
 *
 * <p>Requests are first planned into a flat list of lookups, which checks the pending keys. The
 * lookups then run in windows: all slots of a window are loaded, then all rows, and only then are
 * the rows copied, so that the cache misses overlap. The lease is checked last.
 */
final class ReadExecutor {
  private static final int WINDOW_LOOKUPS = 64;
  private static final int MAX_BATCH_REQUESTS = 32;
  private static final int INITIAL_OUTPUT_BYTES = 4 << 10;
  private static final int MAX_RETAINED_OUTPUT_BYTES = 4 << 20;

  /** The limit on the replies of one batch, which is lower on a heap of less than 2 GiB. */
  private static final int MAX_OUTPUT_BYTES =
      Math.clamp(Runtime.getRuntime().maxMemory() / 64, 2 << 20, ReadFrames.MAX_REPLY_BYTES);

  private static final int KEYS_PER_SAMPLE = 61;
  private static final long LAST_READ_RESOLUTION_MICROS = 1_000_000;

  private final EventLoop loop;
  private final TableMemory.Reader memoryReader;
  private final ServingMetrics metrics;

  // The planned requests.
  private final int[] requestIds = new int[MAX_BATCH_REQUESTS];
  private final ServingRoute[] routes = new ServingRoute[MAX_BATCH_REQUESTS];
  private final int[] lookupEnds = new int[MAX_BATCH_REQUESTS];
  private final int[] replyEnds = new int[MAX_BATCH_REQUESTS];
  private int requestCount;

  // Their lookups. A key's length precedes it in the request. A skipped row has no table.
  private @Nullable RowTable[] tables = new RowTable[2 * WINDOW_LOOKUPS];
  private ShardState[] lookupShards = new ShardState[2 * WINDOW_LOOKUPS];
  private @Nullable ShardTable[] shardTables = new ShardTable[2 * WINDOW_LOOKUPS];
  private int[] viewIndexes = new int[2 * WINDOW_LOOKUPS];
  private long[] hashes = new long[2 * WINDOW_LOOKUPS];
  private int[] keyOffsets = new int[2 * WINDOW_LOOKUPS];
  private int lookupCount;

  private final List<ShardState> blockedShards = new ArrayList<>();
  private byte[] output = new byte[INITIAL_OUTPUT_BYTES];
  private int keysUntilSample;

  private final RowPrefetcher prefetcher = new RowPrefetcher();

  /** The result of planning one request. */
  enum Plan {
    PLANNED(ErrorCode.INTERNAL),
    /** A row is pending, or the end of a backfill is not applied, in {@link #getBlockedShards}. */
    BLOCKED(ErrorCode.UNAVAILABLE),
    ROUTE_UNKNOWN(ErrorCode.ROUTE_UNKNOWN),
    NOT_READER(ErrorCode.NOT_READER),
    FORBIDDEN(ErrorCode.PERMISSION_DENIED),
    MALFORMED(ErrorCode.INVALID_ARGUMENT),
    TOO_LARGE(ErrorCode.LIMIT_EXCEEDED);

    final ErrorCode errorCode;

    Plan(ErrorCode errorCode) {
      this.errorCode = errorCode;
    }
  }

  /** Receives reply frames, whose buffer is reused afterwards. */
  interface ReplySink {
    void send(byte[] frame, int offset, int length);
  }

  ReadExecutor(EventLoop loop, TableMemory memory, ServingMetrics metrics) {
    this.loop = loop;
    this.metrics = metrics;
    memoryReader = memory.registerReader();
  }

  boolean isFull() {
    return requestCount == MAX_BATCH_REQUESTS || lookupCount >= 4 * WINDOW_LOOKUPS;
  }

  /** Returns the shards that blocked the last plan, possibly with repetitions. */
  List<ShardState> getBlockedShards() {
    return blockedShards;
  }

  /**
   * Adds a request to the batch if the result is PLANNED. All requests of a batch share {@code
   * view} and {@code buffer}.
   *
   * @param checkPending false if the request's blocked shards have caught up since it arrived
   */
  Plan plan(
      ServingView view,
      Principal principal,
      byte[] buffer,
      int offset,
      int length,
      boolean checkPending) {
    ServingRoute route =
        view.findRoute(LittleEndian.getLong(buffer, offset + ReadFrames.REQUEST_ROUTE_OFFSET));
    if (route == null) {
      return Plan.ROUTE_UNKNOWN;
    }
    if (!route.isReadableBy(principal)) {
      return Plan.FORBIDDEN;
    }
    blockedShards.clear();
    int firstLookup = lookupCount;
    Plan plan =
        planGroups(view, route, buffer, offset + ReadFrames.REQUEST_HEADER_BYTES, offset + length);
    if (plan == Plan.PLANNED) {
      int flags = buffer[offset + ReadFrames.REQUEST_FLAGS_OFFSET];
      boolean skipsPending = (flags & ReadFrames.FLAG_SKIP_PENDING) != 0;
      // A request that skips pending rows has not waited for their shards, so it always checks.
      plan = resolveTables(route, firstLookup, checkPending || skipsPending, skipsPending);
    }
    if (plan != Plan.PLANNED) {
      lookupCount = firstLookup;
      return plan;
    }
    requestIds[requestCount] = getRequestId(buffer, offset);
    routes[requestCount] = route;
    lookupEnds[requestCount++] = lookupCount;
    return plan;
  }

  private Plan planGroups(ServingView view, ServingRoute route, byte[] buffer, int start, int end) {
    int lookupLimit = lookupCount + ReadFrames.MAX_ROWS_PER_REQUEST;
    int position = start;
    while (position < end) {
      if (end - position < 6) {
        return Plan.MALFORMED;
      }
      int viewCount = LittleEndian.getUnsignedShort(buffer, position);
      int keyCount = LittleEndian.getUnsignedShort(buffer, position + 2);
      int viewsStart = position + 4;
      int viewsEnd = viewsStart + 2 * viewCount;
      int keyspaceId = viewsEnd > end ? -1 : findKeyspaceId(route, buffer, viewsStart, viewsEnd);
      if (keyspaceId < 0) {
        return Plan.MALFORMED;
      }
      if (lookupCount + (long) viewCount * keyCount > lookupLimit) {
        return Plan.TOO_LARGE;
      }
      reserveLookups(lookupCount + viewCount * keyCount);
      @Nullable ShardState[] shards = view.getShards(keyspaceId);
      position = viewsEnd;
      for (int keyIndex = 0; keyIndex < keyCount; keyIndex++) {
        int keyOffset = position + 2;
        if (keyOffset > end) {
          return Plan.MALFORMED;
        }
        int keyLength = LittleEndian.getUnsignedShort(buffer, position);
        position = keyOffset + keyLength;
        if (position > end || keyLength > RowTable.MAX_KEY_LENGTH) {
          return Plan.MALFORMED;
        }
        long hash = KeyHash.compute(buffer, keyOffset, keyLength);
        ShardState shard = shards[Keyspace.getSlotIndex(hash, shards.length)];
        if (shard == null) {
          return Plan.NOT_READER;
        }
        if (--keysUntilSample < 0) {
          keysUntilSample = KEYS_PER_SAMPLE - 1;
          shard.addReadKeyCount(KEYS_PER_SAMPLE);
        }
        for (int viewOffset = viewsStart; viewOffset < viewsEnd; viewOffset += 2) {
          viewIndexes[lookupCount] = LittleEndian.getUnsignedShort(buffer, viewOffset);
          lookupShards[lookupCount] = shard;
          hashes[lookupCount] = hash;
          keyOffsets[lookupCount++] = keyOffset;
        }
      }
    }
    return Plan.PLANNED;
  }

  /**
   * Finds the table of each lookup from {@code firstLookup} on, and checks the pending keys. Each
   * loop follows one reference per lookup, so that the cache misses of all lookups overlap.
   */
  private Plan resolveTables(
      ServingRoute route, int firstLookup, boolean checkPending, boolean skipsPending) {
    for (int i = firstLookup; i < lookupCount; i++) {
      shardTables[i] = lookupShards[i].findTable(route.viewIds[viewIndexes[i]]);
    }
    for (int i = firstLookup; i < lookupCount; i++) {
      tables[i] = ShardTable.findCompleteRows(shardTables[i], route.backfillEpochs[viewIndexes[i]]);
    }
    for (int i = firstLookup; i < lookupCount; i++) {
      ShardState shard = lookupShards[i];
      PendingKeys pending = checkPending ? shard.getPendingKeys() : PendingKeys.NONE;
      boolean isPending = pending.contains(route.viewIds[viewIndexes[i]], hashes[i]);
      if (tables[i] == null || (isPending && !skipsPending)) {
        blockedShards.add(shard);
      } else if (isPending) {
        tables[i] = null;
      }
    }
    return blockedShards.isEmpty() ? Plan.PLANNED : Plan.BLOCKED;
  }

  /** Returns the keyspace that a group's views share, or -1 if the view indexes are invalid. */
  private static int findKeyspaceId(ServingRoute route, byte[] buffer, int start, int end) {
    int keyspaceId = -1;
    for (int offset = start; offset < end; offset += 2) {
      int viewIndex = LittleEndian.getUnsignedShort(buffer, offset);
      if (viewIndex >= route.keyspaceIds.length
          || (offset > start && route.keyspaceIds[viewIndex] != keyspaceId)) {
        return -1;
      }
      keyspaceId = route.keyspaceIds[viewIndex];
    }
    return keyspaceId;
  }

  /** Answers the planned requests. */
  void execute(ServingView view, byte[] buffer, ReplySink sink) {
    if (requestCount == 0) {
      return;
    }
    memoryReader.enter();
    try {
      copyRows(buffer);
    } finally {
      memoryReader.exit();
    }
    int count = requestCount;
    metrics.recordReads(count, lookupCount);
    requestCount = 0;
    lookupCount = 0;
    // The clock is read after the rows: a pause in between must not produce an answer.
    long nowNanos = loop.getNanoTime();
    long clusterTimeMicros = view.getLease().getClusterTimeMicros(nowNanos);
    for (int i = 0; i < count; i++) {
      int start = i == 0 ? 0 : replyEnds[i - 1];
      ServingRoute route = routes[i];
      Lease lease = route.lastLease == null ? view.getLease() : route.lastLease;
      if (!view.getLease().mayRead(nowNanos)) {
        sendError(view, requestIds[i], ErrorCode.LEASE_EXPIRED, sink);
      } else if (!lease.isValid(nowNanos)) {
        sendError(view, requestIds[i], ErrorCode.ROUTE_UNKNOWN, sink);
      } else if (replyEnds[i] > MAX_OUTPUT_BYTES) {
        // A request that shared the limit with others may fit when it is retried.
        sendError(
            view, requestIds[i], i == 0 ? ErrorCode.LIMIT_EXCEEDED : ErrorCode.OVERLOADED, sink);
      } else {
        putHeader(output, start, requestIds[i], ReadFrames.STATUS_OK, lease.epoch());
        LittleEndian.putInt(
            output,
            start + ReadFrames.REPLY_LEASE_OFFSET,
            (int) ((lease.deadlineNanos() - nowNanos) / 1000));
        LittleEndian.putLong(
            output, start + ReadFrames.REPLY_CLUSTER_TIME_OFFSET, clusterTimeMicros);
        sink.send(output, start, replyEnds[i] - start);
        if (clusterTimeMicros - route.lastReadMicros.getPlain() > LAST_READ_RESOLUTION_MICROS) {
          route.lastReadMicros.setRelease(clusterTimeMicros);
        }
      }
    }
    if (output.length > MAX_RETAINED_OUTPUT_BYTES) {
      output = new byte[INITIAL_OUTPUT_BYTES];
    }
  }

  private void copyRows(byte[] buffer) {
    int position = 0;
    int lookup = 0;
    int touchedEnd = 0;
    for (int i = 0; i < requestCount; i++) {

      position += REPLY_HEADER_BYTES;
      reserveOutput(position);
      for (; lookup < lookupEnds[i] && position <= MAX_OUTPUT_BYTES; lookup++) {
        if (lookup >= touchedEnd) {
          touchedEnd = Math.min(lookup + WINDOW_LOOKUPS, lookupCount);
          touchWindow(lookup, touchedEnd);
        }
        position = copyRow(buffer, lookup, position);
      }
      lookup = lookupEnds[i];
      replyEnds[i] = position;
    }
  }

  private void touchWindow(int start, int end) {
    for (int i = start; i < end; i++) {
      RowTable table = tables[i];
      if (table != null) {
        prefetcher.addKey(table, hashes[i]);
      }
    }
    prefetcher.flush();
  }

  private int copyRow(byte[] buffer, int lookup, int position) {
    int keyOffset = keyOffsets[lookup];
    int keyLength = LittleEndian.getUnsignedShort(buffer, keyOffset - 2);
    int rowOffset = position + 4;
    reserveOutput(rowOffset);
    RowTable table = tables[lookup];
    if (table == null) {
      metrics.skippedRows.increment();
      LittleEndian.putInt(output, position, ReadFrames.PENDING_ROW_LENGTH);
      return rowOffset;
    }
    while (true) {
      int length =
          Math.max(
              0, table.copyRow(hashes[lookup], buffer, keyOffset, keyLength, output, rowOffset));
      if (length <= output.length - rowOffset) {
        LittleEndian.putInt(output, position, length);
        return rowOffset + length;
      }
      reserveOutput(rowOffset + length);
    }
  }

  void sendError(ServingView view, int requestId, ErrorCode code, ReplySink sink) {
    metrics.recordRefusal(code);
    byte[] text = describeError(code).getBytes(StandardCharsets.UTF_8);
    byte[] frame = new byte[REPLY_HEADER_BYTES + text.length];
    putHeader(frame, 0, requestId, (byte) code.getWireNumber(), view.getLease().epoch());
    System.arraycopy(text, 0, frame, REPLY_HEADER_BYTES, text.length);
    sink.send(frame, 0, frame.length);
  }

  static int getRequestId(byte[] request, int offset) {
    return LittleEndian.getInt(request, offset + ReadFrames.REQUEST_ID_OFFSET);
  }

  private static String describeError(ErrorCode code) {
    return switch (code) {
      case ROUTE_UNKNOWN -> "the route is not admitted, or one of its generations is not READY";
      case NOT_READER -> "the node is not a reader of a requested shard";
      case LEASE_EXPIRED -> "the node has no lease from the registry";
      case OVERLOADED -> "the node's memory for waiting reads or for replies is in use";
      case PERMISSION_DENIED ->
          "a read needs the reader role of its deployment, or without a manifest the admin role";
      case INVALID_ARGUMENT -> "the read request is malformed";
      case LIMIT_EXCEEDED ->
          "a read may return at most %d rows and %d bytes from one node"
              .formatted(ReadFrames.MAX_ROWS_PER_REQUEST, MAX_OUTPUT_BYTES);
      default -> "a requested row is being written, and its primary does not answer";
    };
  }

  private static void putHeader(byte[] frame, int offset, int requestId, byte status, long epoch) {
    frame[offset] = FrameType.READ_REPLY;
    LittleEndian.putInt(frame, offset + ReadFrames.REQUEST_ID_OFFSET, requestId);
    frame[offset + ReadFrames.REPLY_STATUS_OFFSET] = status;
    LittleEndian.putLong(frame, offset + ReadFrames.REPLY_EPOCH_OFFSET, epoch);
  }

  private void reserveOutput(int length) {
    if (length > output.length) {
      output = Arrays.copyOf(output, length + length / 2);
    }
  }

  private void reserveLookups(int count) {
    if (count > tables.length) {
      tables = Arrays.copyOf(tables, 2 * count);
      lookupShards = Arrays.copyOf(lookupShards, 2 * count);
      shardTables = Arrays.copyOf(shardTables, 2 * count);
      viewIndexes = Arrays.copyOf(viewIndexes, 2 * count);
      hashes = Arrays.copyOf(hashes, 2 * count);
      keyOffsets = Arrays.copyOf(keyOffsets, 2 * count);
    }
  }
}
