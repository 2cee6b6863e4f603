package dev.genlock.store.node;

import dev.genlock.core.image.ClusterImage;
import dev.genlock.core.image.Keyspace;
import dev.genlock.core.image.SourceGeneration;
import dev.genlock.core.row.RowBlockReader;
import dev.genlock.protocol.control.GenerationComparison;
import dev.genlock.protocol.control.RegistryMessage;
import dev.genlock.protocol.transport.EventLoop;
import dev.genlock.store.lease.RegistrySession;
import dev.genlock.store.replication.ReplicaSet;
import dev.genlock.store.replication.ShardReplica;
import dev.genlock.store.state.LogEntry;
import dev.genlock.store.state.ShardState;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedSet;
import java.util.TreeMap;
import java.util.function.Predicate;

/**
 * Owns the {@link TableComparison}s of the shards that this node leads. Status requests start and
 * read them. Between requests they see every write, and advance in short tasks.
 */
final class GenerationComparator {
  private static final long MAX_QUEUED_BYTES = 32 << 20;
  private static final int ROWS_PER_TASK = 2048;
  private static final long BUSY_TASK_INTERVAL_NANOS = 2_000_000;
  private static final long IDLE_TASK_INTERVAL_NANOS = 50_000_000;

  private record Pair(int targetId, int otherId) {}

  private final EventLoop loop;
  private final RegistrySession session;
  private final ReplicaSet replicas;
  private final TableComparison.Resources resources =
      new TableComparison.Resources(MAX_QUEUED_BYTES);
  private final Map<Integer, ComparedShard> shards = new TreeMap<>();

  /** The comparisons that have rows to scan or resolve, the most urgent first. */
  private final SequencedSet<TableComparison> active = new LinkedHashSet<>();

  private boolean isTaskScheduled;

  private final class ComparedShard {
    final ShardState state;
    final long term;
    final Map<Pair, TableComparison> comparisons = new LinkedHashMap<>();
    final Map<Integer, List<TableComparison>> comparisonsByTableId = new HashMap<>();

    ComparedShard(ShardReplica replica) {
      state = replica.getState();
      term = replica.getTerm();
      state.setEntryListener(this::compareWrittenKeys);
    }

    /** Between two terms, a snapshot may fill the tables without an entry. */
    @SuppressWarnings("ReferenceEquality") // A new replica has a new state.
    boolean isStillLed() {
      ShardReplica replica = replicas.find(state.getShardId());
      return replica != null
          && replica.isLeading()
          && replica.getTerm() == term
          && replica.getState() == state;
    }

    void stopComparisons(Predicate<Pair> isObsolete) {
      List.copyOf(comparisons.keySet()).stream().filter(isObsolete).forEach(this::stopComparison);
      if (comparisons.isEmpty()) {
        state.setEntryListener(null);
        shards.remove(state.getShardId());
      }
    }

    TableComparison startComparison(GenerationComparison target, GenerationComparison other) {
      Pair pair = new Pair(target.sourceId(), other.sourceId());
      TableComparison comparison = comparisons.get(pair);
      if (comparison == null) {
        comparison = new TableComparison(state, resources, target, other);
        comparisons.put(pair, comparison);
        getComparisons(pair.targetId).add(comparison);
        getComparisons(pair.otherId).add(comparison);
      }
      comparison.updateRequest(target, other);
      return comparison;
    }

    private void stopComparison(Pair pair) {
      TableComparison comparison = Objects.requireNonNull(comparisons.remove(pair));
      comparison.releaseMemory();
      active.remove(comparison);
      getComparisons(pair.targetId).remove(comparison);
      getComparisons(pair.otherId).remove(comparison);
    }

    private List<TableComparison> getComparisons(int tableId) {
      return comparisonsByTableId.computeIfAbsent(tableId, _ -> new ArrayList<>());
    }

    private void compareWrittenKeys(LogEntry entry) {
      if (!isStillLed()) {
        stopComparisons(_ -> true);
        return;
      }
      long nowMicros = session.getClusterTimeMicros();
      for (RowBlockReader rows = entry.readSourceRows(); rows.next(); ) {
        List<TableComparison> affected = comparisonsByTableId.get(rows.getTableId());
        if (affected != null && rows.getRowLength() > 0) {
          byte[] key = TableComparison.copyKey(rows);
          for (TableComparison comparison : affected) {
            comparison.compareWrittenKey(key, nowMicros);
            activate(comparison, false);
          }
        }
      }
    }
  }

  GenerationComparator(EventLoop loop, RegistrySession session, ReplicaSet replicas) {
    this.loop = loop;
    this.session = session;
    this.replicas = replicas;
  }

  /**
   * Returns the current results by target id, and starts the comparisons that are not running. A
   * command may be waiting for those of a request that names its sources, so they advance first.
   */
  Map<Integer, GenerationComparison.Result> compareGenerations(
      RegistryMessage.StatusRequest status) {
    List<GenerationComparison> requests = status.generations();
    if (requests == null) {
      return Map.of();
    }
    boolean urgent = status.sourceIds() != null;
    Map<Integer, GenerationComparison> requestsById = new HashMap<>();
    requests.forEach(request -> requestsById.put(request.sourceId(), request));
    stopObsoleteComparisons(requestsById);
    long nowMicros = session.getClusterTimeMicros();
    Map<Integer, List<TableComparison>> comparisonsByTargetId = new TreeMap<>();
    for (GenerationComparison target : requests) {
      for (ShardReplica replica : listLedShards(target.sourceId())) {
        for (int otherId : target.otherIds()) {
          TableComparison comparison =
              shards
                  .computeIfAbsent(replica.getState().getShardId(), _ -> new ComparedShard(replica))
                  .startComparison(target, Objects.requireNonNull(requestsById.get(otherId)));
          comparison.resolveQueuedRows(0, nowMicros);
          activate(comparison, urgent);
          comparisonsByTargetId
              .computeIfAbsent(target.sourceId(), _ -> new ArrayList<>())
              .add(comparison);
        }
      }
    }
    advanceComparisons();
    Map<Integer, GenerationComparison.Result> results = new TreeMap<>();
    comparisonsByTargetId.forEach((id, comparisons) -> results.put(id, getResult(comparisons)));
    return results;
  }

  private static GenerationComparison.Result getResult(List<TableComparison> comparisons) {
    return GenerationComparison.Result.of(
        comparisons.stream().map(TableComparison::getDifference),
        comparisons.stream()
            .mapToLong(TableComparison::getInFlightSinceMicros)
            .reduce(Long.MAX_VALUE, Math::min));
  }

  /** The idle shards of a reshard repeat the rows of the others. */
  private List<ShardReplica> listLedShards(int sourceId) {
    ClusterImage image = session.getImage();
    SourceGeneration source = image.sources().get(sourceId);
    Keyspace keyspace = source == null ? null : image.keyspaces().get(source.keyspaceId());
    return keyspace == null
        ? List.of()
        : keyspace.shardIds().stream()
            .map(replicas::find)
            .filter(replica -> replica != null && replica.isLeading())
            .toList();
  }

  private void stopObsoleteComparisons(Map<Integer, GenerationComparison> requestsById) {
    Map<Integer, SourceGeneration> sources = session.getImage().sources();
    for (ComparedShard shard : List.copyOf(shards.values())) {
      boolean isLed = shard.isStillLed();
      shard.stopComparisons(
          pair -> {
            GenerationComparison request = requestsById.get(pair.targetId);
            return !isLed
                || !sources.containsKey(pair.targetId)
                || (request == null
                    ? !sources.containsKey(pair.otherId)
                    : !request.otherIds().contains(pair.otherId));
          });
    }
  }

  private void activate(TableComparison comparison, boolean urgent) {
    if (comparison.hasWork()) {
      if (urgent) {
        active.addFirst(comparison);
      } else {
        active.add(comparison);
      }
      scheduleTask(BUSY_TASK_INTERVAL_NANOS);
    }
  }

  private void scheduleTask(long delayNanos) {
    if (!isTaskScheduled) {
      isTaskScheduled = true;
      loop.schedule(
          delayNanos,
          () -> {
            isTaskScheduled = false;
            boolean isBusy = advanceComparisons();
            if (!active.isEmpty()) {
              scheduleTask(isBusy ? BUSY_TASK_INTERVAL_NANOS : IDLE_TASK_INTERVAL_NANOS);
            }
          });
    }
  }

  /** Does one task's work on the queues, and one on the scans. Returns whether either is left. */
  private boolean advanceComparisons() {
    long nowMicros = session.getClusterTimeMicros();
    int resolvedCount = 0;
    int scannedCount = 0;
    for (TableComparison comparison : active) {
      if (resolvedCount < ROWS_PER_TASK) {
        resolvedCount += comparison.resolveQueuedRows(ROWS_PER_TASK - resolvedCount, nowMicros);
      }
      for (int rowCount = 1; rowCount > 0 && scannedCount < ROWS_PER_TASK; ) {
        rowCount = comparison.scanPage(nowMicros);
        scannedCount += rowCount;
      }
      if (Math.min(resolvedCount, scannedCount) >= ROWS_PER_TASK) {
        break;
      }
    }
    active.removeIf(comparison -> !comparison.hasWork());
    return Math.max(resolvedCount, scannedCount) >= ROWS_PER_TASK;
  }
}
