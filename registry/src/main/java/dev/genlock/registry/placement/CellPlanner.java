package dev.genlock.registry.placement;

import dev.genlock.core.image.CacheMode;
import dev.genlock.core.image.Cell;
import dev.genlock.core.image.ClusterImage;
import dev.genlock.core.image.Keyspace;
import dev.genlock.core.image.NodeInfo;
import dev.genlock.core.image.Roster;
import dev.genlock.core.image.Route;
import dev.genlock.core.image.SourceSet;
import dev.genlock.core.image.TableDelta;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Forms the {@link Cell}s, and changes their sources so that no read is refused: clients learn of a
 * source after the members hold it, and the members drop one some time after clients have left it.
 * See journal/cells.md.
 */
final class CellPlanner {
  /** With fewer delayed replicas, each cell would hold most sources. */
  private static final int MIN_AUTOMATIC_REPLICA_COUNT = 48;

  /** The time in which every client reports its reads, and learns of a change. */
  private static final long CLIENT_DELAY_NANOS = 15_000_000_000L;

  private final CellAssigner assigner = new CellAssigner();

  /** By cell id, when clients were last told to stop reading a source there. */
  private final Map<Integer, Long> narrowedNanosById = new HashMap<>();

  private @Nullable Long firstReadNanos;
  private boolean isSettled;

  /** Returns whether a keyspace has delayed shards that cells would partition. */
  static boolean mayHaveCells(ClusterImage image) {
    return !listPartitionedKeyspaces(image).isEmpty();
  }

  /** {@code listPreparedRoutes} returns, by deployment, those that it may soon be switched to. */
  TableDelta<Integer, Cell> planCells(
      ClusterImage image,
      ClusterLoad load,
      Supplier<Map<String, List<Route>>> listPreparedRoutes,
      Set<String> leavingIds,
      long nowNanos) {
    List<Keyspace> keyspaces = listPartitionedKeyspaces(image);
    Map<String, Long> vectorCounts = load.sumVectorCounts();
    firstReadNanos =
        vectorCounts.isEmpty() ? null : Objects.requireNonNullElse(firstReadNanos, nowNanos);
    if (image.cells().isEmpty() && !mayFormCells(image, load, keyspaces, nowNanos)) {
      return new TableDelta<Integer, Cell>(List.of(), List.of());
    }
    List<Roster> rosters = image.rosters().values().stream().filter(Roster::isDelayed).toList();
    List<CellDraft> drafts = draftCells(image, rosters, keyspaces, leavingIds);
    Map<String, BitSet> viewIds = collectViewIds(image, listPreparedRoutes.get());
    assigner.assignDeployments(drafts, viewIds.keySet(), vectorCounts, isSettled, nowNanos);

    Set<Integer> holdingIds =
        image.cells().values().stream()
            .filter(cell -> load.holdsTarget(cell, rosters))
            .map(Cell::id)
            .collect(Collectors.toSet());
    // Clients use full replicas last, so the cells that became full first would get no reads.
    boolean mayWiden = holdingIds.size() == image.cells().size();
    Map<Integer, Cell> planned = new TreeMap<>();
    isSettled = true;
    for (CellDraft draft : drafts) {
      Map<Integer, SourceSet> needed = collectSources(image, keyspaces, draft, viewIds);
      Cell before = image.cells().get(draft.id);
      boolean isHeld =
          before == null
              || (holdingIds.contains(draft.id)
                  && covers(before.targetSources(), needed)
                  && (mayWiden || needed.keySet().containsAll(before.servedSources().keySet())));
      Cell cell = planSources(before, draft, needed, isHeld, nowNanos);
      isSettled &= isHeld;
      if (!cell.servedSources().isEmpty() || !keyspaces.isEmpty()) {
        planned.put(cell.id(), cell);
      }
    }
    narrowedNanosById.keySet().retainAll(planned.keySet());
    return new TableDelta<>(
        planned.values().stream()
            .filter(cell -> !cell.equals(image.cells().get(cell.id())))
            .toList(),
        image.cells().keySet().stream().filter(id -> !planned.containsKey(id)).toList());
  }

  /** Beside a keyspace that is not delayed, cells would cost each vector a second message. */
  private boolean mayFormCells(
      ClusterImage image, ClusterLoad load, List<Keyspace> keyspaces, long nowNanos) {
    return !keyspaces.isEmpty()
        && firstReadNanos != null
        && nowNanos - firstReadNanos >= CLIENT_DELAY_NANOS
        && (keyspaces.stream().anyMatch(keyspace -> keyspace.getPinOrNone().cacheMode() != null)
            || image.keyspaces().values().stream()
                .map(keyspace -> KeyspaceLoad.measure(image, load, keyspace))
                .allMatch(measured -> measured.isDelayed() || !KeyspacePolicy.isRead(measured)));
  }

  /** Automatic cells last until half of their minimum of replicas is left. */
  private static List<Keyspace> listPartitionedKeyspaces(ClusterImage image) {
    int minReplicaCount = MIN_AUTOMATIC_REPLICA_COUNT / (image.cells().isEmpty() ? 1 : 2);
    List<Keyspace> keyspaces = new ArrayList<>();
    for (Keyspace keyspace : image.keyspaces().values()) {
      Roster roster = Objects.requireNonNull(image.rosters().get(keyspace.shardIds().getFirst()));
      CacheMode mode = keyspace.getPinOrNone().cacheMode();
      if (roster.isDelayed()
          && (mode == CacheMode.CELLS
              || (mode == null && roster.target().caches().size() >= minReplicaCount))) {
        keyspaces.add(keyspace);
      }
    }
    return keyspaces;
  }

  private static List<CellDraft> draftCells(
      ClusterImage image, List<Roster> rosters, List<Keyspace> keyspaces, Set<String> leavingIds) {
    Set<String> replicaIds = new TreeSet<>();
    rosters.forEach(roster -> replicaIds.addAll(roster.target().caches()));
    replicaIds.removeAll(leavingIds);
    List<NodeInfo> nodes =
        replicaIds.stream().map(image.nodes()::get).filter(Objects::nonNull).toList();
    List<Roster> partitioned =
        keyspaces.stream()
            .flatMap(keyspace -> keyspace.shardIds().stream())
            .map(image.rosters()::get)
            .toList();
    return CellMembership.draftCells(image, nodes, partitioned);
  }

  /** {@code isHeld} says that the members hold the {@code needed} sources. */
  private Cell planSources(
      @Nullable Cell before,
      CellDraft draft,
      Map<Integer, SourceSet> needed,
      boolean isHeld,
      long nowNanos) {
    Map<Integer, SourceSet> servedBefore = before == null ? Map.of() : before.servedSources();
    Map<Integer, SourceSet> served = isHeld ? needed : servedBefore;
    if (!covers(served, servedBefore) || !narrowedNanosById.containsKey(draft.id)) {
      narrowedNanosById.put(draft.id, nowNanos);
    }
    Map<Integer, SourceSet> target = new TreeMap<>(needed);
    if (!isHeld || nowNanos - narrowedNanosById.getOrDefault(draft.id, 0L) < CLIENT_DELAY_NANOS) {
      target.replaceAll(
          (id, sources) ->
              before == null ? SourceSet.ALL : sources.unite(before.getTargetSources(id)));
      target.values().removeIf(SourceSet::isAll);
    }
    return new Cell(
        draft.id,
        before == null ? 0 : before.epoch(),
        List.copyOf(draft.nodeIds),
        List.copyOf(draft.deployments),
        target,
        served);
  }

  /** An absent keyspace stands for all of its sources. */
  private static boolean covers(Map<Integer, SourceSet> larger, Map<Integer, SourceSet> smaller) {
    return larger.entrySet().stream()
        .allMatch(
            entry ->
                entry.getValue().containsAll(smaller.getOrDefault(entry.getKey(), SourceSet.ALL)));
  }

  /** Returns the view generations that each deployment reads or may soon read. */
  private static Map<String, BitSet> collectViewIds(
      ClusterImage image, Map<String, List<Route>> preparedRoutes) {
    Map<String, BitSet> viewIdsByName = new TreeMap<>();
    image
        .deployments()
        .forEach((name, deployment) -> addViewIds(viewIdsByName, name, deployment.routes()));
    preparedRoutes.forEach((name, routes) -> addViewIds(viewIdsByName, name, routes));
    return viewIdsByName;
  }

  private static void addViewIds(
      Map<String, BitSet> viewIdsByName, String name, List<Route> routes) {
    BitSet viewIds = viewIdsByName.computeIfAbsent(name, _ -> new BitSet());
    routes.forEach(route -> route.viewIds().forEach(viewIds::set));
  }

  private static Map<Integer, SourceSet> collectSources(
      ClusterImage image,
      List<Keyspace> keyspaces,
      CellDraft cell,
      Map<String, BitSet> viewIdsByName) {
    BitSet viewIds = new BitSet();
    cell.deployments.stream().map(viewIdsByName::get).forEach(viewIds::or);
    var views = viewIds.stream().mapToObj(image.views()::get).filter(Objects::nonNull).toList();
    Map<Integer, SourceSet> sources = new TreeMap<>();
    for (Keyspace keyspace : keyspaces) {
      sources.put(
          keyspace.id(),
          SourceSet.of(
              views.stream()
                  .filter(view -> view.keyspaceId() == keyspace.id())
                  .mapToInt(view -> view.sourceId())));
    }
    return sources;
  }
}
