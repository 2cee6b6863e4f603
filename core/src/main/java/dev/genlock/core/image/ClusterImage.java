package dev.genlock.core.image;

import dev.genlock.core.record.Copyable;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.pcollections.PSortedMap;
import org.pcollections.TreePMap;

/**
 * An immutable view of the cluster at one epoch. The maps are persistent and sorted, so a change
 * costs time logarithmic in the image size and iteration order is deterministic.
 *
 * @param clusterVersion see {@link ClusterVersion}
 * @param delegateTerms by first epoch: the current term, and earlier ones whose leases may last
 */
@Copyable
public record ClusterImage(
    long epoch,
    int clusterVersion,
    PSortedMap<Integer, Keyspace> keyspaces,
    PSortedMap<Integer, SourceGeneration> sources,
    PSortedMap<Integer, ViewGeneration> views,
    PSortedMap<String, Deployment> deployments,
    PSortedMap<String, NodeInfo> nodes,
    PSortedMap<Integer, Roster> rosters,
    PSortedMap<Long, Erasure> erasures,
    PSortedMap<Long, DelegateTerm> delegateTerms,
    PSortedMap<Integer, Cell> cells)
    implements ClusterImageBuilder.With {
  public static final ClusterImage EMPTY = createEmpty(ClusterVersion.INITIAL);

  public static ClusterImage createEmpty(int clusterVersion) {
    return new ClusterImage(
        0,
        clusterVersion,
        TreePMap.empty(),
        TreePMap.empty(),
        TreePMap.empty(),
        TreePMap.empty(),
        TreePMap.empty(),
        TreePMap.empty(),
        TreePMap.empty(),
        TreePMap.empty(),
        TreePMap.empty());
  }

  /** Returns whether the node exists and is not marked failed. */
  public boolean isLive(String nodeId) {
    NodeInfo node = nodes.get(nodeId);
    return node != null && node.live();
  }

  /** Returns whether {@code process} is the current one of a node that is not marked failed. */
  public boolean isLive(Roster.Reader process) {
    NodeInfo node = nodes.get(process.nodeId());
    return node != null && node.live() && node.incarnation() == process.incarnation();
  }

  /** Returns the sources that the node's delayed replicas of a keyspace must hold. */
  public SourceSet getTargetSources(String nodeId, int keyspaceId) {
    return cells.values().stream()
        .filter(cell -> cell.nodeIds().contains(nodeId))
        .map(cell -> cell.getTargetSources(keyspaceId))
        .findFirst()
        .orElse(SourceSet.ALL);
  }

  /** Returns the term whose members extend leases on this epoch. */
  public DelegateTerm getDelegateTerm() {
    return delegateTerms.isEmpty()
        ? new DelegateTerm(0, List.of())
        : delegateTerms.lastEntry().getValue();
  }

  /** Returns the terms that have an epoch of at least {@code fencedEpoch}, by first epoch. */
  public PSortedMap<Long, DelegateTerm> listUnfencedTerms(long fencedEpoch) {
    Long firstEpoch = delegateTerms.floorKey(fencedEpoch);
    return firstEpoch == null ? delegateTerms : delegateTerms.tailMap(firstEpoch, true);
  }

  /** Returns the next image. {@code delta} must start at this epoch or hold a whole image. */
  public ClusterImage apply(ImageDelta delta) {
    ClusterImage base = delta.fromEpoch() == 0 ? EMPTY : this;
    if (delta.fromEpoch() != base.epoch) {
      throw new IllegalArgumentException(
          "delta starts at epoch " + delta.fromEpoch() + ", but the image is at " + epoch);
    }
    PSortedMap<Integer, SourceGeneration> newSources =
        delta
            .sources()
            .mapValues(this::shareDefinition)
            .applyTo(base.sources, SourceGeneration::id);
    return new ClusterImage(
        delta.epoch(),
        delta.clusterVersion(),
        delta.keyspaces().applyTo(base.keyspaces, Keyspace::id),
        newSources,
        delta
            .views()
            .mapValues(
                view ->
                    view.toGeneration(
                        Objects.requireNonNull(newSources.get(view.sourceId())).definition()))
            .applyTo(base.views, ViewGeneration::id),
        delta.deployments().applyTo(base.deployments),
        delta.nodes().applyTo(base.nodes, NodeInfo::id),
        delta.rosters().applyTo(base.rosters),
        delta.erasures().applyTo(base.erasures, Erasure::id),
        delta.delegateTerms().applyTo(base.delegateTerms, DelegateTerm::firstEpoch),
        delta.cells().applyTo(base.cells, Cell::id));
  }

  /** Keeps the instance of an unchanged definition, which the source's views share. */
  private SourceGeneration shareDefinition(SourceGeneration source) {
    SourceGeneration known = sources.get(source.id());
    return known != null && known.definition().equals(source.definition())
        ? source.withDefinition(known.definition())
        : source;
  }

  /** Returns the delta from {@code older} to this image, in time linear in both. */
  public ImageDelta computeDeltaFrom(ClusterImage older) {
    return new ImageDelta(
        older.epoch,
        epoch,
        clusterVersion,
        computeDelta(older.keyspaces, keyspaces),
        computeDelta(older.sources, sources),
        computeDelta(older.views, views).mapValues(ViewEntry::of),
        DeploymentDelta.create(older.deployments, computeDelta(older.deployments, deployments)),
        computeDelta(older.nodes, nodes),
        RosterDelta.create(older.rosters, computeDelta(older.rosters, rosters)),
        computeDelta(older.erasures, erasures),
        computeDelta(older.delegateTerms, delegateTerms),
        computeDelta(older.cells, cells));
  }

  private static <K extends Comparable<? super K>, V> TableDelta<K, V> computeDelta(
      Map<K, V> older, Map<K, V> newer) {
    List<V> updated = new ArrayList<>();
    newer.forEach(
        (key, value) -> {
          if (!value.equals(older.get(key))) {
            updated.add(value);
          }
        });
    return new TableDelta<>(
        updated, older.keySet().stream().filter(key -> !newer.containsKey(key)).toList());
  }
}
