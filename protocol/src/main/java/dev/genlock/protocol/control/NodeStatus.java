package dev.genlock.protocol.control;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.genlock.core.record.Copyable;
import dev.genlock.protocol.transport.Batches;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The state of one store node. {@code sources} and {@code views} are summed over the shards that it
 * leads, and omit tables that none of them holds.
 *
 * @param shards every replica on the node
 * @param purgedErasureEpoch the newest erasure of which no file of the node holds a row, or 0
 */
@Copyable
public record NodeStatus(
    long epoch,
    List<Shard> shards,
    List<Source> sources,
    List<View> views,
    List<RouteUse> routes,
    long purgedErasureEpoch,
    @Nullable RowSample sample)
    implements NodeStatusBuilder.With {
  public NodeStatus(
      long epoch,
      List<Shard> shards,
      List<Source> sources,
      List<View> views,
      List<RouteUse> routes,
      long purgedErasureEpoch) {
    this(epoch, shards, sources, views, routes, purgedErasureEpoch, null);
  }

  /** The entries of each list in one part; an interval of activity counts as one too. */
  private static final int MAX_PART_WEIGHT = 1024;

  /** Divides the lists among statuses that each fit in a small message. */
  public List<NodeStatus> split() {
    Queue<Shard> shardQueue = new ArrayDeque<>(shards);
    Queue<Source> sourceQueue = new ArrayDeque<>(sources);
    Queue<View> viewQueue = new ArrayDeque<>(views);
    Queue<RouteUse> routeQueue = new ArrayDeque<>(routes);
    List<NodeStatus> parts = new ArrayList<>();
    do {
      parts.add(
          withLists(
                  Batches.takeBatch(shardQueue, shard -> 1, MAX_PART_WEIGHT),
                  Batches.takeBatch(
                      sourceQueue, source -> 2 + source.activity.size(), MAX_PART_WEIGHT),
                  Batches.takeBatch(viewQueue, view -> 1, MAX_PART_WEIGHT),
                  Batches.takeBatch(routeQueue, RouteUse::computeWeight, MAX_PART_WEIGHT))
              .withSample(parts.isEmpty() ? sample : null));
    } while (shardQueue.size() + sourceQueue.size() + viewQueue.size() + routeQueue.size() > 0);
    return parts;
  }

  /** Undoes {@link #split}. */
  public static NodeStatus join(List<NodeStatus> parts) {
    return parts
        .get(0)
        .withLists(
            parts.stream().flatMap(part -> part.shards.stream()).toList(),
            parts.stream().flatMap(part -> part.sources.stream()).toList(),
            parts.stream().flatMap(part -> part.views.stream()).toList(),
            parts.stream().flatMap(part -> part.routes.stream()).toList());
  }

  public NodeStatus withLists(
      List<Shard> newShards,
      List<Source> newSources,
      List<View> newViews,
      List<RouteUse> newRoutes) {
    return new NodeStatus(
        epoch, newShards, newSources, newViews, newRoutes, purgedErasureEpoch, sample);
  }

  /**
   * One replica. The counters run from the replica's creation.
   *
   * @param leading true if the node is the primary and has committed an entry of {@code term}
   * @param rowCount the rows of all its tables
   * @param byteCount the length of their keys and values
   * @param erasedEpoch the newest erasure that the replica has applied and that is visible, or 0
   * @param servingDelayed true for a delayed replica that has finished its snapshot
   * @param lacksSources true for one that does not hold all sources of its cell yet
   * @param lagging true for one that has refused reads for seconds, because its voters are late
   * @param latestRowMicros no stored row is dated after this time
   * @param report null unless the request names the shard as {@code recoveredShardId}
   */
  public record Shard(
      int shardId,
      long term,
      boolean leading,
      long rowCount,
      long byteCount,
      long readKeyCount,
      long writtenRowCount,
      long erasedEpoch,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable ReplicaReport report,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Long latestRowMicros,
      @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean servingDelayed,
      @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean lacksSources,
      @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean lagging) {
    public Shard(
        int shardId,
        long term,
        boolean leading,
        long rowCount,
        long byteCount,
        long readKeyCount,
        long writtenRowCount,
        long erasedEpoch) {
      this(
          shardId,
          term,
          leading,
          rowCount,
          byteCount,
          readKeyCount,
          writtenRowCount,
          erasedEpoch,
          null,
          null,
          false,
          false,
          false);
    }
  }

  /**
   * The progress of a source generation.
   *
   * @param newestEventTimeMicros of the rows that are not deletes, or {@code Long.MIN_VALUE}
   * @param activity the most recent periods of cluster time in which pushes advanced a key with no
   *     silence longer than {@code max_lag} or {@code max_idle}, in ascending order. Each shard
   *     keeps them until the registry has recorded them.
   * @param comparison the result of the requested comparisons whose target it is
   * @param directWriteMicros the last write of any kind that named this generation; null if there
   *     was none since the upgrade to release 0.3.0
   */
  @Copyable
  public record Source(
      int sourceId,
      long rowCount,
      long byteCount,
      long newestEventTimeMicros,
      List<Interval> activity,
      GenerationComparison.Result comparison,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Long directWriteMicros)
      implements NodeStatusSourceBuilder.With {
    public static Source createEmpty(int sourceId) {
      return createEmpty(sourceId, GenerationComparison.Result.MATCHED);
    }

    public static Source createEmpty(int sourceId, GenerationComparison.Result comparison) {
      return new Source(sourceId, 0, 0, Long.MIN_VALUE, List.of(), comparison, null);
    }

    /** Adds the report of other shards. */
    public Source merge(Source other, long maxLagMicros) {
      List<Interval> intervals = new ArrayList<>(activity);
      intervals.addAll(other.activity);
      return new Source(
          sourceId,
          rowCount + other.rowCount,
          byteCount + other.byteCount,
          Math.max(newestEventTimeMicros, other.newestEventTimeMicros),
          Interval.merge(intervals, maxLagMicros),
          comparison.merge(other.comparison),
          Stream.of(directWriteMicros, other.directWriteMicros)
              .filter(Objects::nonNull)
              .max(Long::compare)
              .orElse(null));
    }
  }

  /** A closed interval of cluster time. */
  public record Interval(long startMicros, long endMicros) {
    /** Returns the union, joining intervals that are at most {@code maxSilenceMicros} apart. */
    public static List<Interval> merge(Collection<Interval> intervals, long maxSilenceMicros) {
      List<Interval> sorted = new ArrayList<>(intervals);
      sorted.sort(Comparator.comparingLong(Interval::startMicros));
      List<Interval> merged = new ArrayList<>();
      for (Interval next : sorted) {
        Interval last = merged.isEmpty() ? null : merged.get(merged.size() - 1);
        if (last != null
            && (next.startMicros <= last.endMicros
                || next.startMicros - last.endMicros <= maxSilenceMicros)) {
          merged.set(
              merged.size() - 1,
              new Interval(last.startMicros, Math.max(last.endMicros, next.endMicros)));
        } else {
          merged.add(next);
        }
      }
      return merged;
    }
  }

  /**
   * The rows of a view generation. A backfill is done when {@code rowCount} reaches the source's.
   *
   * @param byteCount the estimated size of its derived columns, which other generations may share
   * @param freshRowCount the estimated rows that are not deleted, stale or failed; -1 if unsampled
   * @param failedRowCount the estimated further rows that are fresh, but have a failed feature
   * @param truncationVariance the variance of the sum of both estimates that is due to samples with
   *     too few fresh rows
   */
  @Copyable
  public record View(
      int viewId,
      long rowCount,
      long byteCount,
      long freshRowCount,
      @JsonInclude(JsonInclude.Include.NON_DEFAULT) long failedRowCount,
      @JsonInclude(JsonInclude.Include.NON_DEFAULT) double truncationVariance)
      implements NodeStatusViewBuilder.With {
    public View(int viewId, long rowCount, long byteCount, long freshRowCount) {
      this(viewId, rowCount, byteCount, freshRowCount, 0, 0);
    }

    /** Adds the report of other shards. */
    public View merge(View other) {
      return new View(
          viewId,
          rowCount + other.rowCount,
          byteCount + other.byteCount,
          Math.min(freshRowCount, other.freshRowCount) < 0
              ? -1
              : freshRowCount + other.freshRowCount,
          failedRowCount + other.failedRowCount,
          truncationVariance + other.truncationVariance);
    }
  }

  /**
   * The use of one manifest through this node.
   *
   * @param manifestId empty for the failed reads of manifests that the deployment does not admit
   * @param processCount the subscribed clients that have it open
   * @param lastReadMicros the cluster time of a recent read, or 0
   * @param reads what clients have reported in about the last minute
   * @param missingValues what they have reported since a watched promotion
   */
  public record RouteUse(
      String deployment,
      String manifestId,
      int processCount,
      long lastReadMicros,
      @Nullable ReadStatistics reads,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable MissingValueCounts missingValues) {
    public RouteUse(String deployment, String manifestId, int processCount, long lastReadMicros) {
      this(deployment, manifestId, processCount, lastReadMicros, null, null);
    }

    private int computeWeight() {
      return (reads == null ? 1 : 8 + reads.statusCounts().size())
          + (missingValues == null ? 0 : missingValues.valueCounts().length / 8);
    }
  }
}
