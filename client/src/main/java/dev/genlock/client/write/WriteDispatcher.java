package dev.genlock.client.write;

import dev.genlock.client.WriteResult;
import dev.genlock.client.connection.ClientContext;
import dev.genlock.client.topology.MetadataSubscription;
import dev.genlock.client.topology.Topology;
import dev.genlock.client.write.ContestedEventCheck.RowObserver;
import dev.genlock.core.definition.Durations;
import dev.genlock.core.error.ErrorCode;
import dev.genlock.core.error.GenlockException;
import dev.genlock.core.image.TimeLimits;
import dev.genlock.core.row.ContestedRows;
import dev.genlock.core.row.KeyHash;
import dev.genlock.core.row.LittleEndian;
import dev.genlock.core.row.RowBlockReader;
import dev.genlock.core.row.RowBlockWriter;
import dev.genlock.core.row.RowHeader;
import dev.genlock.core.row.SourceRowEncoder;
import dev.genlock.core.row.Timestamps;
import dev.genlock.protocol.serving.ClientRequest;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Owns the write calls in flight: it splits their rows by shard, queues them in {@link
 * ShardWriteQueue}s, bounds their memory and enforces their deadline. Loop only, except where
 * noted.
 */
public final class WriteDispatcher {
  /** Marks the rows whose created time is not yet known. No timestamp has this value. */
  public static final long PENDING_CREATED_MICROS = Long.MIN_VALUE;

  /** Stands for the microsecond before {@link #PENDING_CREATED_MICROS}. */
  public static final long BEFORE_PENDING_CREATED_MICROS = Long.MIN_VALUE + 1;

  private static final long SWEEP_INTERVAL_NANOS = 100_000_000L;
  private static final long STALL_NANOS = 500_000_000L;

  /**
   * Asynchronous pushes are refused while a shard's backlog exceeds the write timeout over this.
   */
  private static final int BACKLOG_TIMEOUT_DIVISOR = 8;

  /**
   * The properties that all rows of one message share.
   *
   * @param costlySourceId the shard queue's only source, or 0 if it serves all that are not costly
   */
  record QueueKey(int shardId, WriteMode mode, int costlySourceId) {
    /** The shard may need far longer than a timeout for a full message of such rows. */
    boolean isCostlyLoad() {
      return costlySourceId != 0 && mode.isBulk();
    }

    int getMaxFragmentBytes() {
      return isCostlyLoad() ? WriteWindow.MIN_MESSAGE_BYTES : ShardWriteQueue.MAX_MESSAGE_BYTES;
    }
  }

  /** One write call. It succeeds when every fragment of it has been saved. */
  static final class Call {
    final CompletableFuture<WriteResult> future;
    final Topology.ShardMap shardMap;
    final WriteMode mode;
    final long deadlineNanos;
    int rowCount;
    int unsavedFragmentCount;
    int supersededRowCount;
    int tiedRowCount;
    Set<ByteBuffer> contestedRowIds = Set.of();

    /** Null unless the call belongs to a {@link ContestedEventCheck}. */
    @Nullable RowObserver rowObserver;

    boolean sent;
    String lastFailure = "the shard's primary is unknown or has not replied";

    private Call(
        CompletableFuture<WriteResult> future,
        Topology.ShardMap shardMap,
        WriteMode mode,
        long deadlineNanos) {
      this.future = future;
      this.shardMap = shardMap;
      this.mode = mode;
      this.deadlineNanos = deadlineNanos;
    }
  }

  /** Rows of one call for one shard, which fit in a message. */
  static final class Fragment {
    final Call call;
    final Topology.Shard shard;
    final RowBlockWriter rows;

    private final QueueKey queueKey;

    /** The version of the shard map that assigned the rows to {@code shard}. */
    final int mapVersion;

    /** True once the fragment must travel alone, so that a refusal can be attributed. */
    boolean isolated;

    /** Grows with each fragment that its shard queue is given. */
    long sequence;

    private Fragment(
        Call call, Topology.Shard shard, QueueKey queueKey, int mapVersion, int initialCapacity) {
      this.queueKey = queueKey;
      rows = new RowBlockWriter(initialCapacity);
      this.call = call;
      this.shard = shard;
      this.mapVersion = mapVersion;
    }

    /** Returns fragments of one row each, which replace this one in its call. */
    List<Fragment> splitRows() {
      List<Fragment> parts = new ArrayList<>();
      for (RowBlockReader row = rows.createReader(); row.next(); ) {
        Fragment part = new Fragment(call, shard, queueKey, mapVersion, 0);
        part.rows.append(row.getTableId(), row);
        part.sequence = sequence;
        parts.add(part);
      }
      call.unsavedFragmentCount += parts.size() - 1;
      return parts;
    }
  }

  private final ClientContext context;
  private final Topology topology;
  private final MetadataSubscription subscription;
  private final Map<QueueKey, ShardWriteQueue> shardQueues = new LinkedHashMap<>();

  /** In order of deadline. */
  private final Set<Call> calls = new LinkedHashSet<>();

  private final Set<QueueKey> overloadedShardQueues = new HashSet<>();
  private final BitSet costlySourceIds = new BitSet();
  private final WriteBuffer buffer = new WriteBuffer();
  private boolean sweepScheduled;

  final FlushScheduler flushes;

  public long writtenRowCount;
  public long messageCount;
  public long retryCount;

  public WriteDispatcher(
      ClientContext context, Topology topology, MetadataSubscription subscription) {
    this.subscription = subscription;
    this.context = context;
    this.topology = topology;
    flushes = new FlushScheduler(context.loop);
  }

  /**
   * Starts a write. Thread-safe.
   *
   * @param waitForSpace true to block while the buffer is full, instead of failing with OVERLOADED
   */
  public CompletableFuture<WriteResult> submit(
      int keyspaceId, byte[] block, WriteMode mode, boolean waitForSpace) {
    return submit(List.of(new WritePart(keyspaceId, block, mode)), waitForSpace, null);
  }

  /**
   * Starts all {@code parts} or none, and gives the result of the first. They are sent once {@code
   * createdTime}, unless null, has replaced each {@link #PENDING_CREATED_MICROS}. Thread-safe.
   */
  public CompletableFuture<WriteResult> submit(
      List<WritePart> parts, boolean waitForSpace, @Nullable CompletableFuture<Long> createdTime) {
    int[] rowCounts =
        parts.stream().mapToInt(part -> validateBlock(part.block(), "event time")).toArray();
    if (rowCounts[0] == 0) {
      return CompletableFuture.completedFuture(new WriteResult(0, 0));
    }
    // A call with rows of several sources counts for that of its first row.
    RowBlockReader firstRow = new RowBlockReader(parts.get(0).block());
    firstRow.next();
    int sourceId = firstRow.getTableId();
    int byteCount = parts.stream().mapToInt(part -> part.block().length).sum();
    buffer.reserveSpace(sourceId, byteCount, waitForSpace);
    CompletableFuture<WriteResult> saved =
        context.submit(
            ErrorCode.OUTCOME_UNKNOWN,
            future -> {
              parts.forEach(part -> checkPart(part, waitForSpace));
              if (parts.size() == 1) {
                startCall(parts.get(0), rowCounts[0], createdTime, future, null);
                return;
              }
              List<CompletableFuture<WriteResult>> results = new ArrayList<>();
              ContestedEventCheck check =
                  new ContestedEventCheck(
                      parts,
                      results,
                      (part, rowCount, observer) -> startPart(part, rowCount, null, observer));
              MovedEventWriter writer =
                  new MovedEventWriter(
                      (part, rowCount) ->
                          startPart(part, rowCount, createdTime, check::observePartRow));
              for (int index = 0; index < parts.size(); index++) {
                results.add(writer.writePart(parts.get(index), rowCounts[index]));
              }
              check.completeAfterCheck(future);
            });
    // The space is free before the caller learns the result, so that its next write finds it.
    return ClientContext.runFirst(saved, error -> buffer.releaseSpace(sourceId, byteCount));
  }

  private CompletableFuture<WriteResult> startPart(
      WritePart part,
      int rowCount,
      @Nullable CompletableFuture<Long> createdTime,
      RowObserver rowObserver) {
    CompletableFuture<WriteResult> result = new CompletableFuture<>();
    startCall(part, rowCount, createdTime, result, rowObserver);
    return result;
  }

  private void checkPart(WritePart part, boolean waitForSpace) {
    if (topology.getShardMap(part.keyspaceId()).isRemoved()) {
      throw new GenlockException(
          ErrorCode.NOT_FOUND,
          "the source generation is retired, and its keyspace "
              + part.keyspaceId()
              + " was removed");
    }
    if (part.mode().kind() == ClientRequest.WriteKind.PUSH && !waitForSpace) {
      checkBacklogs(part.keyspaceId(), part.block(), part.mode());
    }
  }

  private void startCall(
      WritePart part,
      int rowCount,
      @Nullable CompletableFuture<Long> createdTime,
      CompletableFuture<WriteResult> future,
      @Nullable RowObserver rowObserver) {
    long deadlineNanos = context.loop.getNanoTime() + context.options.writeTimeout().toNanos();
    Call call =
        new Call(future, topology.getShardMap(part.keyspaceId()), part.mode(), deadlineNanos);
    call.rowCount = rowCount;
    call.rowObserver = rowObserver;
    calls.add(call);
    if (createdTime == null) {
      enqueueRows(call, new RowBlockReader(part.block()));
    } else {
      enqueueWhenDated(call, part.block(), createdTime);
    }
    scheduleSweep();
  }

  /**
   * Checks the framing and the times, and returns the number of rows.
   *
   * @param eventTimeName what an error calls the event time
   */
  public int validateBlock(byte[] block, String eventTimeName) {
    long clusterMicros = context.clock.getClusterTimeMicros();
    int rowCount = 0;
    for (RowBlockReader reader = new RowBlockReader(block); reader.next(); rowCount++) {
      if (reader.getRowLength() < RowHeader.SOURCE_HEADER_SIZE) {
        throw GenlockException.invalidArgument(
            "rows[%d]: %d bytes are not a source row".formatted(rowCount, reader.getRowLength()));
      }
      int rowOffset = reader.getRowOffset();
      checkTime(
          rowCount, eventTimeName, RowHeader.getEventTimeMicros(block, rowOffset), clusterMicros);
      checkTime(
          rowCount,
          "field " + SourceRowEncoder.CREATED_TIME_FIELD,
          RowHeader.getCreatedTimeMicros(block, rowOffset),
          clusterMicros);
    }
    return rowCount;
  }

  private static void checkTime(int rowIndex, String name, long timeMicros, long clusterMicros) {
    if (timeMicros > clusterMicros + TimeLimits.MAX_FUTURE_MICROS) {
      throw GenlockException.invalidArgument(
          "rows[%d]: %s: %s is more than %s in the future; cluster time is %s"
              .formatted(
                  rowIndex,
                  name,
                  Timestamps.format(timeMicros),
                  Durations.format(Duration.ofMillis(TimeLimits.MAX_FUTURE_MICROS / 1000)),
                  Timestamps.format(clusterMicros)));
    }
  }

  /** Refuses rows that would only wait until their deadline and delay all later ones. */
  private void checkBacklogs(int keyspaceId, byte[] block, WriteMode mode) {
    if (overloadedShardQueues.isEmpty()) {
      return;
    }
    Topology.ShardMap shardMap = topology.getShardMap(keyspaceId);
    for (RowBlockReader reader = new RowBlockReader(block); reader.next(); ) {
      int shardId =
          shardMap.getShard(KeyHash.compute(block, reader.getKeyOffset(), reader.getKeyLength()))
              .id;
      if (overloadedShardQueues.contains(getQueueKey(shardId, mode, reader.getTableId()))) {
        throw new GenlockException(
            ErrorCode.OVERLOADED,
            "the write was not sent, because shard "
                + shardId
                + " saves fewer rows than are written to it");
      }
    }
  }

  private void enqueueWhenDated(Call call, byte[] block, CompletableFuture<Long> createdTime) {
    CompletableFuture<Long> unused =
        createdTime.whenCompleteAsync(
            (createdMicros, error) -> {
              if (error instanceof GenlockException failure) {
                failCall(call, failure);
              } else if (!call.future.isDone()) {
                setPendingCreatedTimes(block, createdMicros);
                enqueueRows(call, new RowBlockReader(block));
                scheduleSweep();
              }
            },
            context.loop::execute);
  }

  private static void setPendingCreatedTimes(byte[] block, long createdMicros) {
    for (RowBlockReader row = new RowBlockReader(block); row.next(); ) {
      long pendingMicros = RowHeader.getCreatedTimeMicros(block, row.getRowOffset());
      if (pendingMicros <= BEFORE_PENDING_CREATED_MICROS) {
        LittleEndian.putLong(
            block,
            row.getRowOffset() + RowHeader.CREATED_TIME_OFFSET,
            pendingMicros == PENDING_CREATED_MICROS ? createdMicros : createdMicros - 1);
      }
    }
  }

  private void enqueueRows(Call call, RowBlockReader reader) {
    Map<QueueKey, Fragment> openFragments = new LinkedHashMap<>();
    // Spares most rows the hash of a queue key.
    IdentityHashMap<Topology.Shard, @Nullable Fragment> lastFragments = new IdentityHashMap<>(4);
    byte[] block = reader.getBuffer();
    // A shard's share of a bulk write is predictable, so its buffer rarely has to grow.
    int expectedBytes =
        call.mode.isBulk() ? block.length / call.shardMap.listShards().size() * 9 / 8 : 0;
    while (reader.next()) {
      int keyOffset = reader.getKeyOffset();
      int keyLength = reader.getKeyLength();
      Topology.Shard shard = call.shardMap.getShard(KeyHash.compute(block, keyOffset, keyLength));
      Fragment fragment = lastFragments.get(shard);
      if (fragment == null
          || fragment.queueKey.costlySourceId() != getCostlySourceId(reader.getTableId())) {
        fragment = openFragments.get(getQueueKey(shard.id, call.mode, reader.getTableId()));
        lastFragments.put(shard, fragment);
      }
      if (fragment == null
          || fragment.rows.size() + keyLength + reader.getRowLength()
              > fragment.queueKey.getMaxFragmentBytes()) {
        QueueKey queueKey = getQueueKey(shard.id, call.mode, reader.getTableId());
        fragment =
            new Fragment(
                call,
                shard,
                queueKey,
                call.shardMap.getVersion(),
                Math.min(expectedBytes, queueKey.getMaxFragmentBytes()));
        lastFragments.put(shard, fragment);
        openFragments.put(queueKey, fragment);
        call.unsavedFragmentCount++;
        shardQueues
            .computeIfAbsent(
                queueKey, key -> new ShardWriteQueue(key, shard, context, topology, this))
            .add(fragment);
      }
      fragment.rows.append(
          reader.getTableId(),
          block,
          keyOffset,
          keyLength,
          block,
          reader.getRowOffset(),
          reader.getRowLength());
    }
  }

  private QueueKey getQueueKey(int shardId, WriteMode mode, int sourceId) {
    return new QueueKey(shardId, mode, getCostlySourceId(sourceId));
  }

  private int getCostlySourceId(int sourceId) {
    return sourceId > 0 && costlySourceIds.get(sourceId) ? sourceId : 0;
  }

  /** Gives each of these sources shard queues of its own from now on. */
  void addCostlySources(List<Integer> sourceIds) {
    sourceIds.forEach(costlySourceIds::set);
  }

  /**
   * Assigns the rows of a fragment again, after its keyspace or its sources' shard queues have
   * changed.
   */
  void reassignFragment(Fragment fragment) {
    fragment.call.unsavedFragmentCount--;
    enqueueRows(
        fragment.call, new RowBlockReader(fragment.rows.getBuffer(), 0, fragment.rows.size()));
  }

  /**
   * @param bitmap see {@link dev.genlock.protocol.serving.ClientReply.Written}
   * @param firstRow the index of the fragment's first row among the {@code rowCount} of its message
   */
  void markSaved(Fragment fragment, BitSet bitmap, int firstRow, int rowCount) {
    Call call = fragment.call;
    if (!bitmap.isEmpty()) {
      countLosingRows(fragment, bitmap, firstRow, rowCount);
    }
    if (--call.unsavedFragmentCount == 0 && calls.remove(call)) {
      writtenRowCount += call.rowCount;
      call.future.complete(
          new WriteResult(
              call.rowCount, call.supersededRowCount, call.tiedRowCount, call.contestedRowIds));
    }
  }

  private static void countLosingRows(
      Fragment fragment, BitSet bitmap, int firstRow, int rowCount) {
    Call call = fragment.call;
    RowBlockReader row = fragment.rows.createReader();
    for (int index = firstRow; row.next(); index++) {
      boolean isSuperseded = bitmap.get(index);
      boolean isContested = bitmap.get(2 * rowCount + index);
      if (call.rowObserver != null && (isSuperseded || isContested)) {
        call.rowObserver.observeRow(row, isSuperseded);
      }
      call.supersededRowCount += isSuperseded ? 1 : 0;
      call.tiedRowCount += bitmap.get(rowCount + index) ? 1 : 0;
      if (isContested) {
        if (call.contestedRowIds.isEmpty()) {
          call.contestedRowIds = new HashSet<>();
        }
        call.contestedRowIds.add(ContestedRows.encodeId(row));
      }
    }
  }

  void failCall(Call call, GenlockException error) {
    calls.remove(call);
    call.future.completeExceptionally(error);
  }

  void handleOutdatedPrimary() {
    subscription.requestUpdate();
  }

  /** A primary that stops on purpose has a successor before its writes fail. */
  void handleLostPrimary() {
    subscription.requestRenewedUpdate();
  }

  public void handleTopologyChange() {
    new ArrayList<>(shardQueues.values()).forEach(ShardWriteQueue::handleTopologyChange);
  }

  /**
   * Returns true if the queue of a bulk write has made no progress since {@code timeNanos}. The
   * shards of a costly source share one worker, so progress on any of them counts for all.
   */
  private boolean hasLoadStalledSince(long timeNanos) {
    Set<Integer> advancingSourceIds = new HashSet<>();
    shardQueues.forEach(
        (key, shardQueue) -> {
          if (key.isCostlyLoad() && shardQueue.getProgressNanos() - timeNanos > 0) {
            advancingSourceIds.add(key.costlySourceId());
          }
        });
    return shardQueues.entrySet().stream()
        .anyMatch(
            entry ->
                entry.getKey().mode().isBulk()
                    && !advancingSourceIds.contains(entry.getKey().costlySourceId())
                    && entry.getValue().getProgressNanos() - timeNanos <= 0);
  }

  private void scheduleSweep() {
    if (!sweepScheduled && !context.isClosed()) {
      sweepScheduled = true;
      context.loop.schedule(SWEEP_INTERVAL_NANOS, this::checkQueues);
    }
  }

  /**
   * Fails the calls that are past their deadline, drops unused shard queues and finds overloaded
   * shards.
   */
  private void checkQueues() {
    sweepScheduled = false;
    flushes.removeOutdatedRounds();
    long nowNanos = context.loop.getNanoTime();
    GenlockException refusal = context.getClusterRefusal();
    long timeoutNanos = context.options.writeTimeout().toNanos();
    // On a slow link, the blocks of a load wait behind each other for longer than the timeout.
    boolean loadsMayWait = refusal == null && !hasLoadStalledSince(nowNanos - timeoutNanos);
    for (Call call :
        calls.stream()
            .takeWhile(c -> refusal != null || nowNanos - c.deadlineNanos >= 0)
            .filter(c -> !(loadsMayWait && c.mode.isBulk()))
            .toList()) {
      String timeout = Durations.format(context.options.writeTimeout());
      String cause =
          refusal != null
              ? refusal.getMessage()
              : "the write was not acknowledged within " + timeout + "; " + call.lastFailure;
      failCall(
          call,
          call.sent
              ? new GenlockException(
                  ErrorCode.OUTCOME_UNKNOWN, cause + "; repeating the write is safe")
              : new GenlockException(ErrorCode.UNAVAILABLE, cause));
    }
    if (!calls.isEmpty()
        && calls.iterator().next().deadlineNanos - nowNanos < timeoutNanos - STALL_NANOS) {
      subscription.replaceIfOutdated();
    }
    shardQueues.values().removeIf(ShardWriteQueue::discardFinishedFragments);
    overloadedShardQueues.clear();
    shardQueues.forEach(
        (key, shardQueue) -> {
          if (key.mode().kind() == ClientRequest.WriteKind.PUSH
              && shardQueue.estimateDrainNanos() > timeoutNanos / BACKLOG_TIMEOUT_DIVISOR) {
            overloadedShardQueues.add(key);
          }
        });
    if (!shardQueues.isEmpty()) {
      scheduleSweep();
    }
  }
}
