package dev.genlock.store.node;

import dev.genlock.core.image.Keyspace;
import dev.genlock.core.image.SourceGeneration;
import dev.genlock.core.row.RowBlockReader;
import dev.genlock.protocol.control.GenerationComparison;
import dev.genlock.protocol.control.RegistryMessage;
import dev.genlock.protocol.transport.EventLoop;
import dev.genlock.store.lease.NodeSession;
import dev.genlock.store.replication.ReplicaSet;
import dev.genlock.store.replication.ShardReplica;
import dev.genlock.store.state.LogEntry;
import dev.genlock.store.state.ShardState;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.SequencedSet;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;

/**
 * Owns this node's {@link PairComparison}s. Status requests start and read them. Between requests
 * they see every write, and advance in short tasks. They are only a cache: a new primary scans
 * again, and one that is no longer requested is dropped.
 */
final class GenerationComparator {
  private static final long MAX_QUEUED_BYTES = 32 << 20;
  private static final int ROWS_PER_TASK = 2048;
  private static final long TASK_INTERVAL_NANOS = 2_000_000;

  /** Lets a scan outlast a command that timed out, so that its repetition waits for less. */
  private static final long UNUSED_TIMEOUT_MICROS = 60_000_000;

  private final EventLoop loop;
  private final NodeSession session;
  private final ReplicaSet replicas;
  private final PairComparison.Context context = new PairComparison.Context();
  private final Map<GenerationComparison, PairComparison> comparisons = new LinkedHashMap<>();
  private final Map<Integer, Set<PairComparison>> comparisonsBySourceId = new HashMap<>();
  private final Map<Integer, NavigableMap<Long, ShardState>> ledShardsByKeyspaceId =
      new TreeMap<>();
  private final Map<Integer, LedShard> ledShards = new TreeMap<>();
  private final SequencedSet<PairComparison> scanning = new LinkedHashSet<>();
  private final SequencedSet<PairComparison> resolving = new LinkedHashSet<>();
  private long nextShardSequence;
  private boolean isTaskScheduled;

  /** One term of a shard. Between two terms, a snapshot may fill the tables without an entry. */
  private record LedShard(long sequence, int keyspaceId, ShardState state, long term) {}

  GenerationComparator(EventLoop loop, NodeSession session, ReplicaSet replicas) {
    this.loop = loop;
    this.session = session;
    this.replicas = replicas;
  }

  /** Makes the rows that are written from now on count as later than {@code status}. */
  void recordArrival(RegistryMessage.StatusRequest status) {
    if (!status.comparisons().isEmpty()) {
      if (status.sentMicros() < context.requestMicros) {
        // The new leader's clock is behind, so queued rows would count as later than its commands.
        stopComparisons(PairComparison::hasQueuedRows);
      }
      context.requestMicros = status.sentMicros();
    }
  }

  /**
   * Returns the current results by target id, and starts the comparisons that are not running. A
   * command may be waiting for those of a request that names its sources, so they scan first.
   */
  Map<Integer, GenerationComparison.Result> compareGenerations(
      RegistryMessage.StatusRequest status) {
    context.nowMicros = session.getClusterTimeMicros();
    boolean isUrgent = status.sourceIds() != null;
    Set<Integer> updatedKeyspaceIds = new HashSet<>();
    for (LedShard shard : List.copyOf(ledShards.values())) {
      if (!isLed(shard) || !listShardIds(shard.keyspaceId).contains(shard.state.getShardId())) {
        removeShard(shard);
      }
    }
    for (GenerationComparison request : status.comparisons()) {
      if (updatedKeyspaceIds.add(request.keyspaceId())) {
        addLedShards(request.keyspaceId());
      }
      PairComparison comparison = comparisons.computeIfAbsent(request, this::startComparison);
      comparison.lastRequestedMicros = context.nowMicros;
      comparison.updateFloors(getExpiredBeforeMicros(request.other().sourceId()));
      activateComparison(comparison, isUrgent);
    }
    if (!isUrgent) {
      stopComparisons(
          comparison -> context.nowMicros - comparison.lastRequestedMicros > UNUSED_TIMEOUT_MICROS);
    }
    Map<Integer, GenerationComparison.Result> results = new TreeMap<>();
    if (!status.comparisons().isEmpty()) {
      advanceComparisons();
    }
    for (GenerationComparison request : status.comparisons()) {
      results.merge(
          request.target().sourceId(),
          Objects.requireNonNull(comparisons.get(request)).getResult(),
          GenerationComparison.Result::merge);
    }
    return results;
  }

  private long getExpiredBeforeMicros(int sourceId) {
    SourceGeneration source = session.getImage().sources().get(sourceId);
    return source == null ? Long.MIN_VALUE : source.computeExpiredBeforeMicros(context.nowMicros);
  }

  private PairComparison startComparison(GenerationComparison request) {
    PairComparison comparison =
        new PairComparison(request, context, getLedShards(request.keyspaceId()));
    for (int sourceId : listSourceIds(request)) {
      comparisonsBySourceId.computeIfAbsent(sourceId, _ -> new LinkedHashSet<>()).add(comparison);
    }
    return comparison;
  }

  private void stopComparisons(Predicate<PairComparison> isStopped) {
    for (PairComparison comparison : comparisons.values().stream().filter(isStopped).toList()) {
      comparisons.remove(comparison.request);
      comparison.releaseMemory();
      scanning.remove(comparison);
      resolving.remove(comparison);
      for (int sourceId : listSourceIds(comparison.request)) {
        comparisonsBySourceId.computeIfPresent(
            sourceId, (_, all) -> all.remove(comparison) && all.isEmpty() ? null : all);
      }
    }
  }

  private static List<Integer> listSourceIds(GenerationComparison request) {
    return List.of(request.target().sourceId(), request.other().sourceId());
  }

  private NavigableMap<Long, ShardState> getLedShards(int keyspaceId) {
    return ledShardsByKeyspaceId.computeIfAbsent(keyspaceId, _ -> new TreeMap<>());
  }

  /** The idle shards of a reshard are left out, because they repeat the rows of the others. */
  private List<Integer> listShardIds(int keyspaceId) {
    Keyspace keyspace = session.getImage().keyspaces().get(keyspaceId);
    return keyspace == null ? List.of() : keyspace.shardIds();
  }

  private void addLedShards(int keyspaceId) {
    for (int shardId : listShardIds(keyspaceId)) {
      ShardReplica replica = replicas.find(shardId);
      if (replica != null && replica.isLeading() && !ledShards.containsKey(shardId)) {
        LedShard shard =
            new LedShard(nextShardSequence++, keyspaceId, replica.getState(), replica.getTerm());
        ledShards.put(shardId, shard);
        getLedShards(keyspaceId).put(shard.sequence, shard.state);
        shard.state.setEntryListener(entry -> compareWrittenRows(shard, entry));
      }
    }
  }

  @SuppressWarnings("ReferenceEquality") // A new replica has a new state.
  private boolean isLed(LedShard shard) {
    ShardReplica replica = replicas.find(shard.state.getShardId());
    return replica != null
        && replica.isLeading()
        && replica.getTerm() == shard.term
        && replica.getState() == shard.state;
  }

  private void removeShard(LedShard shard) {
    shard.state.setEntryListener(null);
    ledShards.remove(shard.state.getShardId());
    getLedShards(shard.keyspaceId).remove(shard.sequence);
  }

  private void compareWrittenRows(LedShard shard, LogEntry entry) {
    if (comparisons.isEmpty() || !isLed(shard)) {
      removeShard(shard);
      return;
    }
    context.nowMicros = session.getClusterTimeMicros();
    for (RowBlockReader rows = entry.readSourceRows(); rows.next(); ) {
      Set<PairComparison> affected = comparisonsBySourceId.get(rows.getTableId());
      if (affected != null && rows.getRowLength() > 0) {
        for (PairComparison comparison : affected) {
          comparison.compareWrittenRow(shard.sequence, shard.state, rows);
          if (comparison.hasQueuedRows() && resolving.add(comparison)) {
            scheduleTask();
          }
        }
        limitQueuedBytes();
      }
    }
  }

  /** Suspends first the targets that are furthest behind, such as those without a producer. */
  private void limitQueuedBytes() {
    while (context.queuedBytes > MAX_QUEUED_BYTES) {
      PairComparison comparison =
          Collections.min(
              comparisons.values(), Comparator.comparingLong(PairComparison::getSuspensionRank));
      if (comparison.getSuspensionRank() == Long.MAX_VALUE) {
        return;
      }
      comparison.suspend();
    }
  }

  private void activateComparison(PairComparison comparison, boolean isUrgent) {
    if (comparison.hasQueuedRows()) {
      resolving.add(comparison);
    }
    if (comparison.isScanning()) {
      if (isUrgent) {
        scanning.addFirst(comparison);
      } else {
        scanning.add(comparison);
      }
    }
  }

  private void scheduleTask() {
    if (!isTaskScheduled) {
      isTaskScheduled = true;
      loop.schedule(
          TASK_INTERVAL_NANOS,
          () -> {
            isTaskScheduled = false;
            context.nowMicros = session.getClusterTimeMicros();
            advanceComparisons();
          });
    }
  }

  /** Does one task's work on the queues, and one on the scans. An empty step counts as a row. */
  private void advanceComparisons() {
    for (int budget = ROWS_PER_TASK; budget > 0 && !resolving.isEmpty(); budget--) {
      PairComparison comparison = resolving.removeFirst();
      budget -= comparison.removeReceivedRows(budget);
      if (budget == 0) {
        resolving.add(comparison);
      }
      if (comparison.isScanning()) {
        scanning.add(comparison);
      }
    }
    for (int budget = ROWS_PER_TASK; budget > 0 && !scanning.isEmpty(); budget--) {
      PairComparison comparison = scanning.getFirst();
      if (comparison.isScanning()) {
        budget -= comparison.scanPage();
        limitQueuedBytes();
      } else {
        scanning.removeFirst();
      }
    }
    if (!resolving.isEmpty() || !scanning.isEmpty()) {
      scheduleTask();
    }
  }
}
