package dev.genlock.store.serving;

import static dev.genlock.protocol.serving.ReadFrames.REPLY_HEADER_BYTES;

import dev.genlock.aggregate.ViewReader;
import dev.genlock.core.error.ErrorCode;
import dev.genlock.core.row.LittleEndian;
import dev.genlock.protocol.serving.ReadFrames;
import dev.genlock.protocol.transport.EventLoop;
import dev.genlock.protocol.transport.FrameType;
import dev.genlock.store.congestion.ReplyBudget;
import dev.genlock.store.lease.Lease;
import dev.genlock.store.serving.ScanBudget.Verdict;
import dev.genlock.store.table.LookupBatch;
import dev.genlock.store.table.TableFactory;
import dev.genlock.transform.ViewProjector;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Objects;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Answers read requests on one loop, without locks or allocation.
 *
 * <p>The lookups of a {@link ReadPlanner} run in windows: all slots of a window are loaded, then
 * all rows, and only then are the features computed from them, so that the cache misses overlap.
 * The lease is checked last.
 */
final class ReadExecutor {

  private static final int INITIAL_OUTPUT_BYTES = 4 << 10;
  private static final int MAX_RETAINED_OUTPUT_BYTES = 4 << 20;

  /** The limit on the replies of one batch, which is lower on a heap of less than 2 GiB. */
  private static final int MAX_OUTPUT_BYTES =
      Math.clamp(Runtime.getRuntime().maxMemory() / 64, 2 << 20, ReadFrames.MAX_REPLY_BYTES);

  private static final long LAST_READ_RESOLUTION_MICROS = 1_000_000;

  private final EventLoop loop;
  private final TableFactory.Reader memoryReader;
  private final ReplyBudget replyBudget;
  private final ServingMetrics metrics;

  final ReadPlanner planner = new ReadPlanner();
  final ScanBudget scanBudget;

  private final int[] replyEnds = new int[ReadPlanner.MAX_REQUEST_COUNT];
  private final boolean[] hasUnreadableRow = new boolean[ReadPlanner.MAX_REQUEST_COUNT];

  private final Verdict[] verdicts = new Verdict[ReadPlanner.MAX_REQUEST_COUNT];
  private final RowProjection projection = new RowProjection(planner.lookups);
  private final AggregateProjection aggregates;
  private byte[] output = new byte[INITIAL_OUTPUT_BYTES];
  private boolean hasSkippedRow;

  /** Receives reply frames, whose buffer is reused afterwards. */
  interface ReplySink {
    void send(byte[] frame, int offset, int length);
  }

  ReadExecutor(
      EventLoop loop, TableFactory memory, ReplyBudget replyBudget, ServingMetrics metrics) {
    this.loop = loop;
    this.replyBudget = replyBudget;
    this.metrics = metrics;
    scanBudget = new ScanBudget(loop);
    memoryReader = memory.registerReader();
    aggregates = new AggregateProjection(loop, planner);
  }

  /**
   * Answers the planned requests.
   *
   * @param receivedNanos when the first of them was taken from its socket
   * @param pendingCheck runs {@link ReadPlanner#checkRequest} for each. No other code may do that,
   *     because a row that becomes pending is overwritten in place as soon as the reads that had
   *     entered the table memory have left.
   * @param postpone takes over the request with that index, which must wait for {@link
   *     #scanBudget}. If it is null, such a request is refused.
   */
  void execute(
      ServingView view,
      byte[] buffer,
      long receivedNanos,
      Runnable pendingCheck,
      @Nullable IntConsumer postpone) {
    if (planner.requestCount == 0) {
      return;
    }
    memoryReader.enter();
    try {
      pendingCheck.run();
      aggregates.beginBatch(view.getLease());
      if (planner.hasAggregates) {
        scanBudget.endIdleTime();
      }
      copyRows(view, buffer);
    } finally {
      memoryReader.exit();
    }
    int count = planner.requestCount;
    int lookupCount = planner.lookupCount;
    int answeredCount = count;
    boolean hasAggregates = planner.hasAggregates;
    planner.clear();
    // The clock is read after the rows: a pause in between must not produce an answer.
    long nowNanos = loop.getNanoTime();
    if (hasAggregates) {
      scanBudget.beginIdleTime(nowNanos);
    }
    long leaseNowNanos = nowNanos + loop.getSuspendedNanos();
    long clusterTimeMicros = view.getLease().getClusterTimeMicros(nowNanos);
    for (int i = 0; i < count; i++) {
      int start = i == 0 ? 0 : replyEnds[i - 1];
      ServingRoute route = planner.routes[i];
      if (postpone != null && verdicts[i] == Verdict.POSTPONE) {
        postpone.accept(i);
        route = null;
      }
      if (route == null) {
        answeredCount--;
        lookupCount -= planner.lookupEnds[i] - (i == 0 ? 0 : planner.lookupEnds[i - 1]);
        continue;
      }
      ReplySink sink = planner.sinks[i];
      Lease lease = route.lastLease == null ? view.getLease() : route.lastLease;
      if (!view.getLease().mayRead(leaseNowNanos)) {
        sendError(view, planner.requestIds[i], ErrorCode.LEASE_EXPIRED, sink);
      } else if (view.isRevoked()) {
        sendError(view, planner.requestIds[i], ErrorCode.NOT_READER, sink);
      } else if (!lease.isValid(leaseNowNanos)) {
        sendError(view, planner.requestIds[i], ErrorCode.ROUTE_UNKNOWN, sink);
      } else if (verdicts[i] != Verdict.CONTINUE) {
        sendScanRefusal(
            view,
            planner.requestIds[i],
            verdicts[i] == Verdict.TOO_LARGE ? ErrorCode.LIMIT_EXCEEDED : ErrorCode.OVERLOADED,
            sink);
      } else if (hasUnreadableRow[i]) {
        metrics.incompleteReads.increment();
        String cause =
            aggregates.findRefusal(i == 0 ? 0 : planner.lookupEnds[i - 1], planner.lookupEnds[i]);
        sendError(
            view,
            planner.requestIds[i],
            ErrorCode.UNAVAILABLE,
            cause != null ? cause : describeError(ErrorCode.UNAVAILABLE),
            sink);
      } else if (replyEnds[i] > MAX_OUTPUT_BYTES) {
        // A request that shared the limit with others may fit when it is retried.
        sendError(
            view,
            planner.requestIds[i],
            start == 0 ? ErrorCode.LIMIT_EXCEEDED : ErrorCode.OVERLOADED,
            sink);
      } else {
        putHeader(output, start, planner.requestIds[i], ReadFrames.STATUS_OK, lease.epoch());
        LittleEndian.putInt(
            output,
            start + ReadFrames.REPLY_LEASE_OFFSET,
            (int) ((lease.deadlineNanos() - leaseNowNanos) / 1000));
        LittleEndian.putLong(
            output, start + ReadFrames.REPLY_CLUSTER_TIME_OFFSET, clusterTimeMicros);
        putServiceTime(output, start, nowNanos - receivedNanos);
        sink.send(output, start, replyEnds[i] - start);
        if (!planner.isDiagnostic[i]
            && clusterTimeMicros - route.lastReadMicros.getPlain() > LAST_READ_RESOLUTION_MICROS) {
          route.lastReadMicros.setRelease(clusterTimeMicros);
        }
      }
    }
    replyBudget.recordReplies(replyEnds[count - 1], nowNanos);
    metrics.recordReads(answeredCount, lookupCount);
    if (output.length > MAX_RETAINED_OUTPUT_BYTES) {
      output = new byte[INITIAL_OUTPUT_BYTES];
    }
    projection.trimBuffer();
  }

  private void copyRows(ServingView view, byte[] buffer) {
    int position = 0;
    int lookup = 0;
    int touchedEnd = 0;

    for (int i = 0; i < planner.requestCount; i++) {
      hasUnreadableRow[i] = false;
      verdicts[i] = Verdict.CONTINUE;
      if (planner.routes[i] == null) {
        lookup = planner.lookupEnds[i];
        replyEnds[i] = position;
        continue;
      }
      position += REPLY_HEADER_BYTES;
      reserveOutput(position);
      hasSkippedRow = false;
      int firstLookup = lookup;
      scanBudget.beginRequest(aggregates.getUpdateCount());
      for (; lookup < planner.lookupEnds[i] && position <= MAX_OUTPUT_BYTES; lookup++) {
        if (planner.hasAggregates) {
          verdicts[i] = scanBudget.checkRequest(aggregates.getUpdateCount());
          if (verdicts[i] != Verdict.CONTINUE) {
            break;
          }
        }
        if (lookup >= touchedEnd) {
          touchedEnd = Math.min(lookup + LookupBatch.WINDOW_SIZE, planner.lookupCount);
          planner.lookups.findRecords(lookup, touchedEnd);
          if (planner.hasAggregates) {
            aggregates.prefetchLargeKeys(buffer, lookup, touchedEnd);
          }
        }
        reserveOutput(position + Integer.BYTES);
        int length = projectRow(buffer, lookup, position + Integer.BYTES);
        hasUnreadableRow[i] |= length == ViewProjector.UNREADABLE_ROW;
        LittleEndian.putInt(output, position, length);
        position += Integer.BYTES + Math.max(0, length);
      }
      scanBudget.endRequest(aggregates.getUpdateCount());
      if (planner.listsDataVersions[i]) {
        int versionsStart = position;
        position = putDataVersions(firstLookup, lookup, position);
        mergeFamilies(
            view, Objects.requireNonNull(planner.routes[i]), versionsStart, position - Short.BYTES);
      }
      lookup = planner.lookupEnds[i];
      replyEnds[i] = position;
    }
  }

  /** Returns the position after the distinct data versions of the lookups in the range. */
  private int putDataVersions(int firstLookup, int lookupEnd, int start) {
    int end = start;
    for (int lookup = firstLookup; lookup < lookupEnd; lookup++) {
      if (planner.skipped[lookup]) {
        continue;
      }
      // No two sources have a data version with the same id. The ids of an event source's groupings
      // are consecutive, and so are those of each of its versions, so all report the first one's.
      int groupingIndex = planner.getGroupingIndex(lookup);
      int versionId = planner.lookups.getDataVersionId(lookup) - groupingIndex;
      int position = start;
      while (position < end && LittleEndian.getInt(output, position + Integer.BYTES) != versionId) {
        position += ReadFrames.DATA_VERSION_BYTES;
      }
      if (position == end) {
        end += ReadFrames.DATA_VERSION_BYTES;
        reserveOutput(end);
        LittleEndian.putInt(output, position, planner.getSourceId(lookup) - groupingIndex);
        LittleEndian.putInt(output, position + Integer.BYTES, versionId);
      }
    }
    reserveOutput(end + Short.BYTES);
    LittleEndian.putUnsignedShort(output, end, (end - start) / ReadFrames.DATA_VERSION_BYTES);
    return end + Short.BYTES;
  }

  /** Rewrites the data versions in a range of the output that belong to a {@link SourceFamily}. */
  private void mergeFamilies(ServingView view, ServingRoute route, int start, int end) {
    if (route.families.isEmpty()) {
      return;
    }
    for (int offset = start; offset < end; offset += ReadFrames.DATA_VERSION_BYTES) {
      int sourceId = LittleEndian.getInt(output, offset);
      SourceFamily family = route.families.get(sourceId);
      if (family != null) {
        int versionId = LittleEndian.getInt(output, offset + Integer.BYTES);
        LittleEndian.putInt(output, offset, family.getId());
        LittleEndian.putInt(
            output,
            offset + Integer.BYTES,
            family.computeVersionId(view.sources, sourceId, versionId));
      }
    }
  }

  /** Returns the row's length in the reply, or {@link ViewProjector#UNREADABLE_ROW}. */
  private int projectRow(byte[] buffer, int lookup, int outputOffset) {
    if (planner.skipped[lookup]) {
      metrics.skippedRows.increment();
      metrics.pendingReads.increment(hasSkippedRow ? 0 : 1);
      hasSkippedRow = true;
      return ReadFrames.PENDING_ROW_LENGTH;
    }
    int keyOffset = planner.getKeyOffset(lookup);
    int keyLength = LittleEndian.getUnsignedShort(buffer, keyOffset - 2);
    ViewProjector projector = planner.getProjector(lookup);
    if (projector.hasAggregates()) {
      return copyAggregates(aggregates.readRow(buffer, lookup, keyOffset, keyLength), outputOffset);
    }
    int rowLength = projection.loadRow(lookup, buffer, keyOffset, keyLength);
    if (rowLength < 0) {
      return 0;
    }
    while (true) {
      int length = projection.projectRow(lookup, rowLength, projector, output, outputOffset);
      if (length != ViewProjector.OUTPUT_FULL) {
        return length;
      }
      reserveOutput(output.length + 1);
    }
  }

  private int copyAggregates(@Nullable ViewReader reader, int outputOffset) {
    if (reader == null) {
      return ViewProjector.UNREADABLE_ROW;
    }
    reserveOutput(outputOffset + reader.getRowLength());
    System.arraycopy(reader.getRow(), 0, output, outputOffset, reader.getRowLength());
    return reader.getRowLength();
  }

  void sendScanRefusal(ServingView view, int requestId, ErrorCode code, ReplySink sink) {
    String cause =
        code == ErrorCode.OVERLOADED
            ? "the node is busy with reads that scan many events"
            : "the aggregates of a read may scan at most %d events times functions on one node"
                .formatted(ScanBudget.MAX_UPDATE_COUNT);
    sendError(view, requestId, code, cause + "; read fewer keys or features in each call", sink);
  }

  void sendError(ServingView view, int requestId, ErrorCode code, ReplySink sink) {
    sendError(view, requestId, code, describeError(code), sink);
  }

  private void sendError(
      ServingView view, int requestId, ErrorCode code, String message, ReplySink sink) {
    metrics.recordRefusal(code);
    byte[] text = message.getBytes(StandardCharsets.UTF_8);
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
      case NOT_READER -> "the node is not a reader of a requested shard, or lags behind its voters";
      case LEASE_EXPIRED -> "the node has no lease from the registry";
      // Short, because it is sent over a saturated link.
      case OVERLOADED -> "link or read memory full";
      case PERMISSION_DENIED ->
          "a read needs the reader role of its deployment, or outside a manifest's features the admin role";
      case INVALID_ARGUMENT -> "the read request is malformed";
      case LIMIT_EXCEEDED ->
          "a read may return at most %d rows and %d bytes from one node"
              .formatted(ReadFrames.MAX_ROWS_PER_REQUEST, MAX_OUTPUT_BYTES);
      default ->
          "a requested row is being written and its primary does not answer, or the node has not computed a requested feature yet";
    };
  }

  private static void putHeader(byte[] frame, int offset, int requestId, byte status, long epoch) {
    frame[offset] = FrameType.READ_REPLY;
    LittleEndian.putInt(frame, offset + ReadFrames.REQUEST_ID_OFFSET, requestId);
    frame[offset + ReadFrames.REPLY_STATUS_OFFSET] = status;
    LittleEndian.putLong(frame, offset + ReadFrames.REPLY_EPOCH_OFFSET, epoch);
  }

  static void putServiceTime(byte[] reply, int offset, long serviceNanos) {
    LittleEndian.putInt(
        reply, offset + ReadFrames.REPLY_SERVICE_TIME_OFFSET, (int) (serviceNanos / 1000));
  }

  private void reserveOutput(int length) {
    if (length > output.length) {
      output = Arrays.copyOf(output, length + length / 2);
    }
  }
}
