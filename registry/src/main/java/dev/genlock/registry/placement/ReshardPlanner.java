package dev.genlock.registry.placement;

import dev.genlock.core.error.ErrorCode;
import dev.genlock.core.error.GenlockException;
import dev.genlock.core.image.ClusterImage;
import dev.genlock.core.image.Keyspace;
import dev.genlock.core.image.Reshard;
import dev.genlock.core.image.Roster;
import dev.genlock.protocol.control.NodeMessage;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Starts the reshards that {@link KeyspacePolicy} calls for, and leads one at a time through its
 * phases.
 */
final class ReshardPlanner {
  private static final long REPORT_LIFETIME_NANOS = 1_000_000_000L;
  private static final long SEAL_TIMEOUT_NANOS = 2_000_000_000L;

  /** Each old primary must still reach every new shard, within its budget of frames. */
  private static final long SEAL_TIMEOUT_PER_NEW_SHARD_NANOS = 5_000_000L;

  /**
   * The timeout doubles after each seal that has timed out, so that a slow cluster switches too.
   */
  private static final int MAX_SEAL_TIMEOUT_DOUBLING_COUNT = 2;

  /** Erasures are admitted again once some shard has not been ready for this long. */
  private static final long ERASURE_BLOCK_TIMEOUT_NANOS = 10_000_000_000L;

  private record Report(long phaseEpoch, boolean isErasing, long receivedNanos) {}

  /**
   * A copy that has waited only for erasures.
   *
   * @param erasureId that of the newest erasure record when it began to wait
   * @param lastNanos when it last did
   */
  private record ErasureWait(long erasureId, long lastNanos) {}

  /**
   * Since when a keyspace's shard count has been far from the ideal, and how long that may last.
   */
  private record Mismatch(long delayNanos, long sinceNanos) {}

  private final Map<Integer, Report> reports = new HashMap<>();
  private final Map<Integer, Mismatch> mismatches = new HashMap<>();
  private final Map<Long, Long> progressNanosByPhaseEpoch = new HashMap<>();
  private final Map<Long, ErasureWait> erasureWaitsByPhaseEpoch = new HashMap<>();
  private final Set<Long> timedOutSealEpochs = new HashSet<>();

  void recordReady(NodeMessage.ReshardReady message, long nowNanos) {
    Report previous = reports.get(message.shardId());
    // The erasures of other entities end at once, and must not withdraw a report.
    if (!message.isErasing()
        || previous == null
        || previous.isErasing
        || nowNanos - previous.receivedNanos > REPORT_LIFETIME_NANOS) {
      reports.put(
          message.shardId(), new Report(message.phaseEpoch(), message.isErasing(), nowNanos));
    }
  }

  /** A seal times out only after a time without progress, because slow links drain it slowly. */
  void recordProgress(long phaseEpoch, long nowNanos) {
    progressNanosByPhaseEpoch.replace(phaseEpoch, nowNanos);
  }

  /** Returns the next phase change of a running reshard, if one is due. */
  @Nullable ReshardStep planAdvance(
      ClusterImage image,
      long fencedEpoch,
      BiPredicate<Roster.Reader, Long> hasAcknowledged,
      Predicate<Keyspace> isProgressRecorded,
      long nowNanos) {
    for (Keyspace keyspace : image.keyspaces().values()) {
      Reshard reshard = keyspace.reshard();
      if (reshard == null) {
        continue;
      }

      long elapsedNanos =
          nowNanos - progressNanosByPhaseEpoch.computeIfAbsent(reshard.phaseEpoch(), _ -> nowNanos);
      boolean ready = areReady(keyspace, reshard, /* mayBeErasing= */ false, nowNanos);
      Reshard.Phase next =
          switch (reshard.phase()) {
            case COPYING ->
                ready && haveDelayedReaders(image, reshard.idleShardIds())
                    ? Reshard.Phase.SEALED
                    : Reshard.Phase.COPYING;
            case SEALED ->
                ready && isProgressRecorded.test(keyspace)
                    ? Reshard.Phase.SWITCHED
                    : elapsedNanos > computeSealTimeoutNanos(reshard)
                        ? Reshard.Phase.COPYING
                        : Reshard.Phase.SEALED;
            case SWITCHED ->
                fencedEpoch >= reshard.phaseEpoch()
                        || haveOldReadersStopped(image, reshard, hasAcknowledged)
                    ? null
                    : Reshard.Phase.SWITCHED;
          };
      if (next != reshard.phase()) {
        if (next == Reshard.Phase.COPYING) {
          timedOutSealEpochs.add(reshard.phaseEpoch());
        }
        return new ReshardStep.Advance(keyspace.id(), reshard.phaseEpoch(), next);
      }
      if (next == Reshard.Phase.COPYING
          && mustBlockErasures(image, keyspace, reshard, nowNanos) != reshard.blocksErasures()) {
        return new ReshardStep.BlockErasures(
            keyspace.id(), reshard.phaseEpoch(), !reshard.blocksErasures());
      }
    }
    return null;
  }

  /**
   * The seal needs every shard to have finished the newest erasure, which a steady stream of them
   * prevents. They are blocked once another arrives while the copy waits for nothing else.
   */
  private boolean mustBlockErasures(
      ClusterImage image, Keyspace keyspace, Reshard reshard, long nowNanos) {
    long erasureId = image.erasures().isEmpty() ? 0 : image.erasures().lastKey();
    ErasureWait wait =
        erasureWaitsByPhaseEpoch.getOrDefault(
            reshard.phaseEpoch(), new ErasureWait(erasureId, nowNanos));
    boolean isWaiting =
        areReady(keyspace, reshard, /* mayBeErasing= */ true, nowNanos)
            && haveDelayedReaders(image, reshard.idleShardIds());
    if (isWaiting || reshard.blocksErasures()) {
      erasureWaitsByPhaseEpoch.put(
          reshard.phaseEpoch(), isWaiting ? new ErasureWait(wait.erasureId, nowNanos) : wait);
    }
    return reshard.blocksErasures()
        ? isWaiting || nowNanos - wait.lastNanos < ERASURE_BLOCK_TIMEOUT_NANOS
        : isWaiting && erasureId > wait.erasureId;
  }

  /**
   * Returns the start of a reshard, if none is running and a layout has needed one for its delay.
   */
  @Nullable ReshardStep planStart(
      ClusterImage image, Map<Integer, KeyspaceLayout> layouts, long nowNanos) {
    boolean isRunning =
        image.keyspaces().values().stream().anyMatch(keyspace -> keyspace.reshard() != null);
    if (!isRunning) {
      reports.clear();
      progressNanosByPhaseEpoch.clear();
      erasureWaitsByPhaseEpoch.clear();
      timedOutSealEpochs.clear();
    }
    mismatches.keySet().retainAll(layouts.keySet());
    ReshardStep start = null;
    for (Keyspace keyspace : image.keyspaces().values()) {
      KeyspaceLayout layout = Objects.requireNonNull(layouts.get(keyspace.id()));
      if (layout.shardCount() == keyspace.countTargetShards()
          && layout.isDelayed() == KeyspaceLoad.isDelayed(image, keyspace.shardIds())) {
        mismatches.remove(keyspace.id());
        continue;
      }
      Mismatch mismatch =
          mismatches.merge(
              keyspace.id(),
              new Mismatch(layout.reshardDelayNanos(), nowNanos),
              (earlier, current) -> earlier.delayNanos == current.delayNanos ? earlier : current);
      if (start == null && !isRunning && nowNanos - mismatch.sinceNanos >= mismatch.delayNanos) {
        start =
            new ReshardStep.Start(
                keyspace.id(),
                keyspace.shardIds().getFirst(),
                layout.shardCount(),
                layout.isDelayed());
      }
    }
    return start;
  }

  /** Returns the memory that each node needs for the rows that a reshard has yet to copy. */
  static Map<String, Long> computeReservedBytes(ClusterImage image, ClusterLoad load) {
    Map<String, Long> bytesByNode = new TreeMap<>();
    for (Keyspace keyspace : image.keyspaces().values()) {
      Reshard reshard = keyspace.reshard();
      if (reshard == null || reshard.phase() == Reshard.Phase.SWITCHED) {
        continue;
      }
      long shardBytes =
          KeyspaceLoad.measure(image, load, keyspace).memoryBytes() / reshard.idleShardIds().size();
      for (int shardId : reshard.idleShardIds()) {
        long missingBytes = Math.max(0, shardBytes - load.getShard(shardId).memoryBytes());
        Roster roster = Objects.requireNonNull(image.rosters().get(shardId));
        Stream.concat(
                roster.target().voters().stream(),
                roster.isDelayed() ? roster.target().caches().stream() : Stream.empty())
            .forEach(nodeId -> bytesByNode.merge(nodeId, missingBytes, Long::sum));
      }
    }
    return bytesByNode;
  }

  /** See {@link PlacementPlanner#planRequestedReshard}. */
  static @Nullable ReshardStep planRequestedStart(
      ClusterImage image,
      ClusterLoad load,
      ClusterCapacity capacity,
      int keyspaceId,
      int shardCount) {
    ShardAllocator.checkShardCount(shardCount);
    Keyspace keyspace = image.keyspaces().get(keyspaceId);
    if (keyspace == null) {
      throw new GenlockException(ErrorCode.NOT_FOUND, "keyspace " + keyspaceId + " does not exist");
    }
    if (keyspace.countTargetShards() == shardCount) {
      return null;
    }
    Integer pinnedCount = keyspace.getPinOrNone().shardCount();
    if (pinnedCount != null && pinnedCount != shardCount) {
      throw new GenlockException(
          ErrorCode.CONFLICT,
          "keyspace %d is pinned to %d shards; change that with 'genlock keyspace pin'"
              .formatted(keyspaceId, pinnedCount));
    }
    for (Keyspace other : image.keyspaces().values()) {
      if (other.reshard() != null) {
        throw new GenlockException(
            ErrorCode.CONFLICT,
            "keyspace %d is changing to %d shards, and only one reshard runs at a time"
                .formatted(other.id(), other.countTargetShards()));
      }
    }
    KeyspaceLoad measured = KeyspaceLoad.measure(image, load, keyspace);
    String shortage =
        capacity.findShortage(
            measured, shardCount, measured.isDelayed(), CapacityModel.Limit.BACKGROUND);
    if (shortage != null) {
      throw GenlockException.limitExceeded(shortage);
    }
    return new ReshardStep.Start(
        keyspaceId, keyspace.shardIds().getFirst(), shardCount, measured.isDelayed());
  }

  private long computeSealTimeoutNanos(Reshard reshard) {
    long earlierCount =
        timedOutSealEpochs.stream().filter(epoch -> epoch < reshard.phaseEpoch()).count();
    return (SEAL_TIMEOUT_NANOS + SEAL_TIMEOUT_PER_NEW_SHARD_NANOS * reshard.idleShardIds().size())
        << Math.min(earlierCount, MAX_SEAL_TIMEOUT_DOUBLING_COUNT);
  }

  /** Returns whether half of each shard's live delayed replicas answer reads. */
  private static boolean haveDelayedReaders(ClusterImage image, List<Integer> shardIds) {
    return shardIds.stream()
        .map(id -> Objects.requireNonNull(image.rosters().get(id)))
        .filter(Roster::isDelayed)
        .allMatch(
            roster ->
                2L * roster.listDelayedReaders().size()
                    >= roster.target().caches().stream().filter(image::isLive).count());
  }

  /** Returns whether every process that may have read an old shard has acknowledged the switch. */
  private static boolean haveOldReadersStopped(
      ClusterImage image, Reshard reshard, BiPredicate<Roster.Reader, Long> hasAcknowledged) {
    for (int shardId : reshard.idleShardIds()) {
      Roster roster = Objects.requireNonNull(image.rosters().get(shardId));
      Stream<Roster.Reader> departing =
          roster.departing().stream()
              .map(member -> new Roster.Reader(member.nodeId(), member.incarnation()));
      // Delayed replicas acknowledge nothing, so their leases must end.
      if (roster.isDelayed()
          || !Stream.concat(roster.readers().stream(), departing)
              .allMatch(process -> hasAcknowledged.test(process, reshard.phaseEpoch()))) {
        return false;
      }
    }
    return true;
  }

  private boolean areReady(
      Keyspace keyspace, Reshard reshard, boolean mayBeErasing, long nowNanos) {
    return Stream.concat(keyspace.shardIds().stream(), reshard.idleShardIds().stream())
        .map(reports::get)
        .allMatch(
            report ->
                report != null
                    && report.phaseEpoch == reshard.phaseEpoch()
                    && (mayBeErasing || !report.isErasing)
                    && nowNanos - report.receivedNanos <= REPORT_LIFETIME_NANOS);
  }
}
