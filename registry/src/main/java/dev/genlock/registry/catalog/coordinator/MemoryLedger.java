package dev.genlock.registry.catalog.coordinator;

import dev.genlock.core.image.ClusterImage;
import dev.genlock.core.image.GenerationState;
import dev.genlock.core.image.SourceGeneration;
import dev.genlock.core.image.ViewGeneration;
import dev.genlock.protocol.admin.NodesReply;
import dev.genlock.protocol.control.NodeStatus;
import dev.genlock.registry.catalog.generation.MemoryEstimator;
import dev.genlock.registry.catalog.generation.MemoryReport;
import dev.genlock.registry.catalog.machine.CommandContext;
import dev.genlock.registry.catalog.machine.Operation;
import dev.genlock.registry.catalog.state.CatalogEditor;
import dev.genlock.registry.catalog.state.Evidence;
import dev.genlock.registry.catalog.state.LoadReservation;
import dev.genlock.registry.catalog.state.LoadReservation.LoadId;
import dev.genlock.registry.placement.CapacityModel;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The leader's account of table memory: the measured sizes of rows, and what running work has
 * reserved. A new leader measures running backfills again, and finds the reservations of loads in
 * the log.
 */
final class MemoryLedger {
  /** A load that adds nothing for this long has lost its loader, or only rewrites stored keys. */
  private static final long IDLE_LOAD_TIMEOUT_NANOS = 30_000_000_000L;

  /** Outlasts the commit of the command that a measurement was made for. */
  private static final long MEASUREMENT_LIFETIME_NANOS = 10_000_000_000L;

  private record Measurement(double rowBytes, long timeNanos) {}

  /** The memory that a load has yet to fill, and each node's use when it was last credited. */
  private static final class Reservation {
    final Map<String, Long> remainingBytes = new TreeMap<>();
    final Map<String, Long> usedBytes = new TreeMap<>();
    long activeNanos;
  }

  private final LeaderContext leader;
  private final SortedMap<Integer, Long> rowCounts = new TreeMap<>();
  private final Map<Integer, Double> sourceRowBytes = new HashMap<>();
  private final SortedMap<Integer, Long> backfilledRowCounts = new TreeMap<>();
  private final Map<String, Measurement> viewMeasurements = new HashMap<>();
  private final Map<LoadId, Reservation> reservationsByLoad = new LinkedHashMap<>();

  MemoryLedger(LeaderContext leader) {
    this.leader = leader;
    leader.stateMachine.listReservations().forEach(this::addReservation);
  }

  /** Records the sizes of the tables in a survey. */
  void recordSizes(Evidence evidence) {
    for (NodeStatus.Source source : evidence.sources()) {
      rowCounts.put(source.sourceId(), source.rowCount());
      sourceRowBytes.put(
          source.sourceId(), (double) source.byteCount() / Math.max(1, source.rowCount()));
    }
    for (NodeStatus.View report : evidence.views()) {
      ViewGeneration view = leader.host.getImage().views().get(report.viewId());
      if (view != null && view.state() == GenerationState.BACKFILLING) {
        backfilledRowCounts.put(view.id(), report.rowCount());
        if (report.byteCount() > 0) {
          recordViewRowBytes(
              Map.of(view.fingerprint(), (double) report.byteCount() / report.rowCount()));
        }
      }
    }
  }

  void recordViewRowBytes(Map<String, Double> rowBytes) {
    long nowNanos = leader.host.getLoop().getNanoTime();
    rowBytes.forEach(
        (fingerprint, bytes) ->
            viewMeasurements.put(fingerprint, new Measurement(bytes, nowNanos)));
  }

  long getRowCount(int sourceId) {
    return rowCounts.getOrDefault(sourceId, 0L);
  }

  /** Reserves memory for a load at once, in place of its earlier reservation, and logs that. */
  CompletableFuture<?> reserveForLoad(LoadId load, Map<String, Long> bytesByNode) {
    LoadReservation reservation =
        new LoadReservation(
            load,
            new TreeMap<>(bytesByNode),
            new TreeMap<>(getUsedBytes(leader.host.describeNodes())));
    addReservation(reservation);
    return commitEdit(command -> command.reserveMemory(reservation));
  }

  private void addReservation(LoadReservation admitted) {
    Reservation reservation = new Reservation();
    reservation.remainingBytes.putAll(admitted.requiredBytes());
    reservation.usedBytes.putAll(admitted.usedBytes());
    reservation.activeNanos = leader.host.getLoop().getNanoTime();
    reservationsByLoad.put(admitted.load(), reservation);
  }

  void releaseLoad(String source, int generation) {
    // A refused seal may have any name and number.
    releaseLoads(
        (load, _) ->
            !load.staged()
                && load.source().name().equals(source)
                && load.source().number() == generation);
  }

  /** If a release is not committed, the next leader ends that reservation as an idle one. */
  private void releaseLoads(BiPredicate<LoadId, Reservation> hasEnded) {
    for (LoadId load : List.copyOf(reservationsByLoad.keySet())) {
      if (hasEnded.test(load, Objects.requireNonNull(reservationsByLoad.get(load)))) {
        reservationsByLoad.remove(load);
        var _ = commitEdit(command -> command.releaseMemory(load));
      }
    }
  }

  private CompletableFuture<?> commitEdit(Consumer<CommandContext> edit) {
    return leader.execute(
        Operation.fromEdit(edit).allowDuringRestore(),
        leader.createEmptyEvidence(),
        LeaderContext.INTERNAL,
        "");
  }

  /** Returns what backfills and loads have reserved on each node and not filled yet. */
  Map<String, Long> getReservedBytes() {
    NodesReply nodes = leader.host.describeNodes();
    MemoryEstimator memory =
        new MemoryEstimator(leader.createEditor(), createReport(nodes, Map.of(), null, Map.of()));
    Map<String, Long> reservedBytes = new TreeMap<>();
    for (NodesReply.StoreNode node : nodes.storeNodes()) {
      if (node.live()) {
        reservedBytes.put(
            node.id(), Math.max(0, getFreeBytes(node) - memory.getAvailableBytes(node.id())));
      }
    }
    return reservedBytes;
  }

  /**
   * Returns the report for one command.
   *
   * @param rowBytes the sizes that were measured for it
   * @param replacedLoad the load whose reservation the command replaces, or null
   */
  MemoryReport createReport(Map<String, Double> rowBytes, @Nullable LoadId replacedLoad) {
    return createReport(
        leader.host.describeNodes(), rowBytes, replacedLoad, leader.host.getReshardReservedBytes());
  }

  private MemoryReport createReport(
      NodesReply nodes,
      Map<String, Double> measuredRowBytes,
      @Nullable LoadId replacedLoad,
      Map<String, Long> reshardBytes) {
    removeEndedWork();
    updateReservations(getUsedBytes(nodes));
    SortedMap<String, Long> freeBytes = new TreeMap<>();
    for (NodesReply.StoreNode node : nodes.storeNodes()) {
      if (node.live()) {
        freeBytes.put(node.id(), getFreeBytes(node) - reshardBytes.getOrDefault(node.id(), 0L));
      }
    }
    reservationsByLoad.forEach(
        (load, reservation) -> {
          if (!load.equals(replacedLoad)) {
            freeBytes.replaceAll(
                (id, bytes) -> bytes - reservation.remainingBytes.getOrDefault(id, 0L));
          }
        });
    SortedMap<Integer, Long> nonZeroCounts = new TreeMap<>(rowCounts);
    nonZeroCounts.values().removeIf(rowCount -> rowCount == 0);
    SortedMap<String, Double> rowBytes = new TreeMap<>();
    viewMeasurements.forEach(
        (fingerprint, measured) -> rowBytes.put(fingerprint, measured.rowBytes));
    for (SourceGeneration source : leader.host.getImage().sources().values()) {
      if (nonZeroCounts.containsKey(source.id())) {
        rowBytes.put(source.fingerprint(), sourceRowBytes.getOrDefault(source.id(), 0.0));
      }
    }
    rowBytes.putAll(measuredRowBytes);
    return new MemoryReport(freeBytes, nonZeroCounts, rowBytes)
        .withBackfilledRows(leader.createEditor(), backfilledRowCounts);
  }

  private void removeEndedWork() {
    ClusterImage image = leader.host.getImage();
    rowCounts.keySet().retainAll(image.sources().keySet());
    sourceRowBytes.keySet().retainAll(image.sources().keySet());
    Predicate<@Nullable Integer> isBackfilling =
        id -> {
          ViewGeneration view = id == null ? null : image.views().get(id);
          return view != null && view.state() == GenerationState.BACKFILLING;
        };
    backfilledRowCounts.keySet().removeIf(isBackfilling.negate());
    Map<String, Integer> viewIds =
        leader.stateMachine.getState().views().unretiredIdsByFingerprint();
    long nowNanos = leader.host.getLoop().getNanoTime();
    viewMeasurements
        .entrySet()
        .removeIf(
            entry ->
                !isBackfilling.test(viewIds.get(entry.getKey()))
                    && nowNanos - entry.getValue().timeNanos > MEASUREMENT_LIFETIME_NANOS);
  }

  /**
   * Nodes do not say whose rows they hold, so each load is credited with an equal share of their
   * growth.
   */
  private void updateReservations(Map<String, Long> usedBytes) {
    long nowNanos = leader.host.getLoop().getNanoTime();
    for (Reservation reservation : reservationsByLoad.values()) {
      for (Map.Entry<String, Long> remaining : reservation.remainingBytes.entrySet()) {
        long growth =
            usedBytes.getOrDefault(remaining.getKey(), 0L)
                - reservation.usedBytes.getOrDefault(remaining.getKey(), Long.MAX_VALUE);
        if (growth > 0 && remaining.getValue() > 0) {
          remaining.setValue(
              Math.max(0, remaining.getValue() - growth / reservationsByLoad.size()));
          reservation.activeNanos = nowNanos;
        }
      }
      usedBytes.forEach(
          (nodeId, bytes) -> {
            // A node has 0 until its first heartbeat to this leader.
            if (bytes > 0) {
              reservation.usedBytes.put(nodeId, bytes);
            }
          });
    }
    CatalogEditor editor = leader.createEditor();
    releaseLoads(
        (load, reservation) ->
            load.staged()
                ? editor.getDataHistory(load.source().name()).pending() == null
                : nowNanos - reservation.activeNanos > IDLE_LOAD_TIMEOUT_NANOS);
  }

  private static long getFreeBytes(NodesReply.StoreNode node) {
    return CapacityModel.Limit.BACKGROUND.getBytes(node.memoryLimitBytes())
        - node.memoryUsedBytes();
  }

  private static Map<String, Long> getUsedBytes(NodesReply nodes) {
    return nodes.storeNodes().stream()
        .collect(Collectors.toMap(NodesReply.StoreNode::id, NodesReply.StoreNode::memoryUsedBytes));
  }
}
