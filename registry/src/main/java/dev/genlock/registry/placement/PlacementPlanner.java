package dev.genlock.registry.placement;

import dev.genlock.core.error.ErrorCode;
import dev.genlock.core.error.GenlockException;
import dev.genlock.core.image.Cell;
import dev.genlock.core.image.ClusterImage;
import dev.genlock.core.image.Keyspace;
import dev.genlock.core.image.NodeInfo;
import dev.genlock.core.image.Roster;
import dev.genlock.core.image.Route;
import dev.genlock.core.image.TableDelta;
import dev.genlock.protocol.control.NodeMessage;
import dev.genlock.protocol.control.NodeStatus;
import dev.genlock.protocol.control.RegistryMessage;
import dev.genlock.protocol.transport.EventLoop;
import dev.genlock.registry.roster.MemberHealth;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The leader's planner. It samples the load of the store nodes and derives new targets from the
 * image, so a new leader continues where the previous one stopped.
 */
public final class PlacementPlanner {
  private static final Logger LOG = LoggerFactory.getLogger(PlacementPlanner.class);

  private static final long MIN_PLANNING_INTERVAL_NANOS = 250_000_000L;

  /** A pass takes time linear in the rosters, so this bounds its share of the event loop. */
  private static final long PLANNING_INTERVAL_PER_ROSTER_NANOS = 500_000L;

  private static final long CELL_PLANNING_INTERVAL_NANOS = 1_000_000_000L;
  private static final long SAMPLING_INTERVAL_NANOS = 2_000_000_000L;

  /** Every replica reports its counters, so this bounds the reports to 5,000 a second. */
  private static final long SAMPLING_INTERVAL_PER_REPLICA_NANOS = 200_000L;

  /** Balancing waits this long after a node comes or goes, since others often follow. */
  private static final long SETTLING_NANOS = 5_000_000_000L;

  /** Asks a store node for its status, and passes null on if it does not answer. */
  public interface StatusSource {
    void requestStatus(
        String nodeId,
        RegistryMessage.StatusRequest request,
        Consumer<@Nullable NodeStatus> onReply);
  }

  private final EventLoop loop;
  private final StatusSource statusSource;
  private final Supplier<Map<String, Long>> getCatalogReservedBytes;
  private final LongSupplier getMinHeapBytes;
  private final ClusterLoad load;
  private final CachePlanner cachePlanner = new CachePlanner();
  private final CellPlanner cellPlanner = new CellPlanner();
  private final ReshardPlanner reshardPlanner = new ReshardPlanner();
  private List<String> assignableIds = List.of();
  private long membershipChangedNanos;
  private long plannedNanos;
  private long sampledNanos;
  private long reshardPlannedNanos;
  private long cellsPlannedNanos;

  public PlacementPlanner(
      EventLoop loop,
      StatusSource statusSource,
      ToLongFunction<String> getMemoryUsedBytes,
      LongSupplier getMinHeapBytes,
      Supplier<Map<String, Long>> getCatalogReservedBytes) {
    this.getMinHeapBytes = getMinHeapBytes;
    this.getCatalogReservedBytes = getCatalogReservedBytes;
    this.load = new ClusterLoad(getMemoryUsedBytes);
    this.loop = loop;
    this.statusSource = statusSource;
    this.plannedNanos = loop.getNanoTime();
    this.membershipChangedNanos = plannedNanos;
    this.reshardPlannedNanos = plannedNanos;
    this.cellsPlannedNanos = plannedNanos;
    this.sampledNanos = plannedNanos - SAMPLING_INTERVAL_NANOS;
  }

  /**
   * Returns the next changes, or none if the previous pass is too recent.
   *
   * @param isLost true for a node that has been failed for so long that it must be replaced
   */
  public TargetChanges planChanges(ClusterImage image, Predicate<NodeInfo> isLost) {
    long nowNanos = loop.getNanoTime();
    long intervalNanos =
        Math.max(
            MIN_PLANNING_INTERVAL_NANOS,
            image.rosters().size() * PLANNING_INTERVAL_PER_ROSTER_NANOS);
    if (nowNanos - plannedNanos < intervalNanos || image.rosters().isEmpty()) {
      return TargetChanges.NONE;
    }
    plannedNanos = nowNanos;
    long replicaCount =
        image.rosters().values().stream()
            .mapToLong(roster -> roster.readers().size() + roster.listDelayedReaders().size())
            .sum();
    if (nowNanos - sampledNanos
        >= Math.max(SAMPLING_INTERVAL_NANOS, replicaCount * SAMPLING_INTERVAL_PER_REPLICA_NANOS)) {
      sampledNanos = nowNanos;
      sampleLoad(image);
    }
    Set<String> leavingIds = listLeavingIds(image, isLost);
    List<String> currentIds =
        image.nodes().values().stream()
            .filter(VoterLayout::isAssignable)
            .map(NodeInfo::id)
            .toList();
    if (!currentIds.equals(assignableIds)) {
      assignableIds = currentIds;
      membershipChangedNanos = nowNanos;
    }
    PlacementDraft draft = new PlacementDraft(image, load, getMinHeapBytes.getAsLong());
    VoterPlanner voterPlanner = new VoterPlanner(draft);
    voterPlanner.replaceVoters(leavingIds);
    if (nowNanos - membershipChangedNanos >= SETTLING_NANOS) {
      voterPlanner.balance();
    }
    cachePlanner.planCaches(draft, load, computeLayouts(image), leavingIds, nowNanos);
    TargetChanges planned = draft.getChanges();
    if (!planned.isEmpty()) {
      LOG.info(
          "Changing the voters or primaries of {} shards, and only the caches of {}",
          planned.changes().size(),
          planned.cacheChanges().size());
    }
    return planned;
  }

  /** Returns the next changes of the cells, or null. See {@link CellPlanner#planCells}. */
  public @Nullable TableDelta<Integer, Cell> planCells(
      ClusterImage image,
      Predicate<NodeInfo> isLost,
      Supplier<Map<String, List<Route>>> listPreparedRoutes) {
    long nowNanos = loop.getNanoTime();
    if (nowNanos - cellsPlannedNanos < CELL_PLANNING_INTERVAL_NANOS) {
      return null;
    }
    cellsPlannedNanos = nowNanos;
    TableDelta<Integer, Cell> changes =
        cellPlanner.planCells(
            image, load, listPreparedRoutes, listLeavingIds(image, isLost), nowNanos);
    if (changes.isEmpty()) {
      return null;
    }
    LOG.info(
        "Changing {} cells, and removing {}", changes.updated().size(), changes.removed().size());
    return changes;
  }

  private static Set<String> listLeavingIds(ClusterImage image, Predicate<NodeInfo> isLost) {
    return image.nodes().values().stream()
        .filter(node -> !VoterLayout.isAssignable(node) && (node.draining() || isLost.test(node)))
        .map(NodeInfo::id)
        .collect(Collectors.toSet());
  }

  private Map<Integer, KeyspaceLayout> computeLayouts(ClusterImage image) {
    return new KeyspacePolicy(measureCapacity(image))
        .computeLayouts(
            image.keyspaces().values().stream()
                .map(keyspace -> KeyspaceLoad.measure(image, load, keyspace))
                .toList());
  }

  private ClusterCapacity measureCapacity(ClusterImage image) {
    return new ClusterCapacity(image, load, getMinHeapBytes.getAsLong());
  }

  public void recordSealProgress(NodeMessage.SealProgress message) {
    reshardPlanner.recordProgress(message.phaseEpoch(), loop.getNanoTime());
  }

  public void recordReshardReady(NodeMessage.ReshardReady message) {
    reshardPlanner.recordReady(message, loop.getNanoTime());
  }

  /**
   * Returns the next phase change of a running reshard, if one is due.
   *
   * @param hasAcknowledged true if a process reads only what it may read at that epoch or later
   * @param isProgressRecorded asked once all sealed shards of a keyspace are ready for the switch
   */
  public @Nullable ReshardStep planReshardAdvance(
      ClusterImage image,
      long fencedEpoch,
      BiPredicate<Roster.Reader, Long> hasAcknowledged,
      Predicate<Keyspace> isProgressRecorded) {
    return reshardPlanner.planAdvance(
        image, fencedEpoch, hasAcknowledged, isProgressRecorded, loop.getNanoTime());
  }

  /** Returns the start of a reshard, or null. One starts only while the membership is settled. */
  public @Nullable ReshardStep planReshardStart(ClusterImage image) {
    long nowNanos = loop.getNanoTime();
    if (nowNanos - membershipChangedNanos < SETTLING_NANOS
        || nowNanos - reshardPlannedNanos < SAMPLING_INTERVAL_NANOS) {
      return null;
    }
    reshardPlannedNanos = nowNanos;
    load.setReservedBytes(getCatalogReservedBytes.get());
    return reshardPlanner.planStart(image, computeLayouts(image), nowNanos);
  }

  /**
   * Returns the start of a reshard that an operator requested, or null if none is needed.
   *
   * @throws GenlockException if the reshard is refused
   */
  public @Nullable ReshardStep planRequestedReshard(
      ClusterImage image, int keyspaceId, int shardCount) {
    load.setReservedBytes(getCatalogReservedBytes.get());
    ReshardStep step =
        ReshardPlanner.planRequestedStart(
            image, load, measureCapacity(image), keyspaceId, shardCount);
    // This also gives a new leader time to measure the sizes that the memory check needs.
    if (step != null && loop.getNanoTime() - membershipChangedNanos < SETTLING_NANOS) {
      throw new GenlockException(
          ErrorCode.UNAVAILABLE,
          "the store nodes or the registry leader changed within the last %d s; retry"
              .formatted(SETTLING_NANOS / 1_000_000_000));
    }
    return step;
  }

  /** Returns the memory that each node needs for the rows that a reshard has yet to copy. */
  public Map<String, Long> computeReshardReservedBytes(ClusterImage image) {
    return ReshardPlanner.computeReservedBytes(image, load);
  }

  private void sampleLoad(ClusterImage image) {
    load.setReservedBytes(getCatalogReservedBytes.get());
    load.retainNodes(new MemberHealth(image.nodes())::isLive);
    RegistryMessage.StatusRequest request =
        CellPlanner.mayHaveCells(image)
            ? RegistryMessage.StatusRequest.SHARDS_AND_VECTORS
            : RegistryMessage.StatusRequest.SHARDS_ONLY;
    for (NodeInfo node : image.nodes().values()) {
      if (node.live()) {
        statusSource.requestStatus(
            node.id(),
            request,
            status -> {
              if (status != null) {
                load.recordStatus(node.id(), status, loop.getNanoTime());
              }
            });
      }
    }
  }
}
