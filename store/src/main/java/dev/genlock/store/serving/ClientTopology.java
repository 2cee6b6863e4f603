package dev.genlock.store.serving;

import dev.genlock.core.image.Cell;
import dev.genlock.core.image.ClusterImage;
import dev.genlock.core.image.Keyspace;
import dev.genlock.core.image.Roster;
import dev.genlock.core.image.RosterDelta;
import dev.genlock.core.image.SourceSet;
import dev.genlock.protocol.serving.CacheLocation;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;

/** An image, with its caches indexed by node as clients receive them. */
record ClientTopology(ClusterImage image, Map<String, CacheLocation> caches) {
  static final ClientTopology EMPTY = new ClientTopology(ClusterImage.EMPTY, Map.of());

  /** Returns the topology of {@code newImage}, which shares the index if no shard has changed. */
  @SuppressWarnings("ReferenceEquality") // Images share what has not changed.
  ClientTopology withImage(ClusterImage newImage) {
    if (newImage.rosters() == image.rosters()
        && newImage.keyspaces() == image.keyspaces()
        && newImage.cells() == image.cells()) {
      return new ClientTopology(newImage, caches);
    }
    Map<String, CacheLocation> newCaches = new HashMap<>();
    for (Keyspace keyspace : newImage.keyspaces().values()) {
      addCaches(
          keyspace.id(),
          keyspace.shardIds().stream()
              .map(newImage.rosters()::get)
              .filter(Objects::nonNull)
              .toList(),
          newCaches);
    }
    newImage.cells().values().forEach(cell -> addServedSources(cell, newImage, newCaches));
    return new ClientTopology(newImage, newCaches);
  }

  private static void addServedSources(
      Cell cell, ClusterImage image, Map<String, CacheLocation> caches) {
    for (Keyspace keyspace : image.keyspaces().values()) {
      Roster roster = image.rosters().get(keyspace.shardIds().getFirst());
      SourceSet sources = cell.getServedSources(keyspace.id());
      if (roster != null && roster.isDelayed() && !sources.isAll()) {
        cell.nodeIds().stream()
            .map(caches::get)
            .filter(Objects::nonNull)
            .forEach(cache -> cache.servedSources().put(keyspace.id(), sources));
      }
    }
  }

  private static void addCaches(
      int keyspaceId, List<Roster> rosters, Map<String, CacheLocation> caches) {
    List<Roster.Reader> common =
        rosters.isEmpty() ? List.of() : rosters.get(0).listServingReaders();
    for (Roster roster : rosters) {
      List<Roster.Reader> missing = compareReaders(common, roster).removed();
      common = new RosterDelta.Edit<>(List.of(), missing).applyTo(common);
    }
    common.forEach(reader -> getOrCreate(caches, reader).keyspaceIds().add(keyspaceId));
    for (Roster roster : rosters) {
      for (Roster.Reader reader : compareReaders(common, roster).added()) {
        if (roster.findVoter(reader.nodeId()) == null) {
          getOrCreate(caches, reader).shardIds().add(roster.shardId());
        }
      }
    }
  }

  private static RosterDelta.Edit<Roster.Reader> compareReaders(
      List<Roster.Reader> readers, Roster roster) {
    return RosterDelta.Edit.between(readers, roster.listServingReaders(), Roster.READER_ORDER);
  }

  private static CacheLocation getOrCreate(
      Map<String, CacheLocation> caches, Roster.Reader reader) {
    return caches.computeIfAbsent(
        reader.nodeId(),
        id -> new CacheLocation(id, new ArrayList<>(), new ArrayList<>(), new TreeMap<>()));
  }
}
