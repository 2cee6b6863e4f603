package dev.genlock.core.image;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.pcollections.PSortedMap;

/** Collects the changes of one registry command. Discarding the editor discards them. */
public final class ImageEditor {
  private final ClusterImage base;
  private long nextEpoch;
  private boolean newEpochRequired;
  private int clusterVersion;
  public final Table<Integer, Keyspace> keyspaces;
  public final Table<Integer, SourceGeneration> sources;
  public final Table<Integer, ViewGeneration> views;
  public final Table<String, Deployment> deployments;
  public final Table<String, NodeInfo> nodes;
  public final Table<Integer, Roster> rosters;
  public final Table<Long, Erasure> erasures;
  public final Table<Long, DelegateTerm> delegateTerms;
  public final Table<Integer, Cell> cells;

  public ImageEditor(ClusterImage image) {
    base = image;
    nextEpoch = image.epoch() + 1;
    clusterVersion = image.clusterVersion();
    keyspaces = new Table<>(image.keyspaces(), Keyspace::id);
    sources = new Table<>(image.sources(), SourceGeneration::id);
    views = new Table<>(image.views(), ViewGeneration::id);
    deployments = new Table<>(image.deployments(), Deployment::name);
    nodes = new Table<>(image.nodes(), NodeInfo::id);
    rosters = new Table<>(image.rosters(), Roster::shardId);
    erasures = new Table<>(image.erasures(), Erasure::id);
    delegateTerms = new Table<>(image.delegateTerms(), DelegateTerm::firstEpoch);
    cells = new Table<>(image.cells(), Cell::id);
  }

  /** Returns the epoch that the changes will have. */
  public long getNextEpoch() {
    return nextEpoch;
  }

  /** Returns the epoch of the image before the changes. */
  public long getFromEpoch() {
    return base.epoch();
  }

  /** Gives the changes an epoch of at least {@code minimumEpoch}. Call it before any change. */
  public void skipToEpoch(long minimumEpoch) {
    nextEpoch = Math.max(nextEpoch, minimumEpoch);
    requireNewEpoch();
  }

  /** Makes the command raise the epoch even if it changes no table. */
  public void requireNewEpoch() {
    newEpochRequired = true;
  }

  public int getClusterVersion() {
    return clusterVersion;
  }

  /** Does nothing if the version is {@code newVersion} or higher already. */
  public void raiseClusterVersion(int newVersion) {
    if (newVersion > clusterVersion) {
      clusterVersion = newVersion;
      requireNewEpoch();
    }
  }

  public boolean hasChanges() {
    return newEpochRequired
        || Stream.<Table<?, ?>>of(
                keyspaces,
                sources,
                views,
                deployments,
                nodes,
                rosters,
                erasures,
                delegateTerms,
                cells)
            .anyMatch(table -> !table.changedKeys.isEmpty());
  }

  public ImageDelta toDelta() {
    markViewsOfRedefinedSources();
    return new ImageDelta(
        base.epoch(),
        getNextEpoch(),
        clusterVersion,
        keyspaces.toDelta(),
        sources.toDelta(),
        views.toDelta().mapValues(ViewEntry::of),
        DeploymentDelta.create(base.deployments(), deployments.toDelta()),
        nodes.toDelta(),
        RosterDelta.create(base.rosters(), rosters.toDelta()),
        erasures.toDelta(),
        delegateTerms.toDelta(),
        cells.toDelta());
  }

  /** Returns the image that the changes so far lead to. */
  public ClusterImage toImage() {
    return hasChanges() ? base.apply(toDelta()) : base;
  }

  /** Makes the delta hold the views that must refer to another instance of their source. */
  private void markViewsOfRedefinedSources() {

    Set<Integer> sourceIds = new HashSet<>();
    for (int sourceId : sources.changedKeys) {
      SourceGeneration before = base.sources().get(sourceId);
      SourceGeneration after = sources.find(sourceId);
      if (before != null && after != null && !before.definition().equals(after.definition())) {
        sourceIds.add(sourceId);
      }
    }

    if (!sourceIds.isEmpty()) {
      views.current.values().stream()
          .filter(view -> sourceIds.contains(view.sourceId()))
          .forEach(view -> views.changedKeys.add(view.id()));
    }
  }

  /** One collection of the image. Reads see earlier changes. */
  public static final class Table<K extends Comparable<? super K>, V> {
    private final Function<V, K> getKey;
    private final Set<K> changedKeys = new TreeSet<>();
    private PSortedMap<K, V> current;

    private Table(PSortedMap<K, V> initial, Function<V, K> getKey) {
      this.current = initial;
      this.getKey = getKey;
    }

    /** Returns an immutable snapshot, which can be iterated during further changes. */
    public SortedMap<K, V> getAll() {
      return current;
    }

    public Set<K> getChangedKeys() {
      return Collections.unmodifiableSet(changedKeys);
    }

    public @Nullable V find(K key) {
      return current.get(key);
    }

    public void put(V value) {
      K key = getKey.apply(value);
      if (!value.equals(current.get(key))) {
        current = current.plus(key, value);
        changedKeys.add(key);
      }
    }

    public void remove(K key) {
      if (current.containsKey(key)) {
        current = current.minus(key);
        changedKeys.add(key);
      }
    }

    private TableDelta<K, V> toDelta() {
      List<V> updated = new ArrayList<>();
      List<K> removed = new ArrayList<>();
      for (K key : changedKeys) {
        V value = current.get(key);
        if (value == null) {
          removed.add(key);
        } else {
          updated.add(value);
        }
      }
      return new TableDelta<>(updated, removed);
    }
  }
}
