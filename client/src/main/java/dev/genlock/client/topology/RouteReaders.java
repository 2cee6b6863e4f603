package dev.genlock.client.topology;

import dev.genlock.client.connection.NodeLink;
import dev.genlock.core.image.SourceSet;
import dev.genlock.protocol.serving.RouteState;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;

/**
 * Selects, among a shard's readers, the cells that hold all sources of one route. The replicas that
 * hold every source are few, so they are only the fallback. Loop only.
 */
public final class RouteReaders {
  private final Topology topology;
  private final List<RouteState.View> views;

  /** The shards of a keyspace usually share one array of readers. */
  private final IdentityHashMap<NodeLink[], ReaderSet> setsByReaders = new IdentityHashMap<>(4);

  private long topologyVersion;

  public RouteReaders(Topology topology, List<RouteState.View> views) {
    this.topology = topology;
    this.views = views;
  }

  public ReaderSet getReaderSet(Topology.ShardMap shardMap, long keyHash) {
    Topology.Shard shard = shardMap.getShard(keyHash);
    if (!shardMap.hasCells) {
      return shard.getReaderSet();
    }
    if (topologyVersion != topology.getVersion()) {
      topologyVersion = topology.getVersion();
      setsByReaders.clear();
    }
    ReaderSet readers = setsByReaders.get(shard.readers);
    if (readers == null) {
      readers = selectReaders(shard.readers, shardMap.keyspaceId);
      setsByReaders.put(shard.readers, readers);
    }
    return readers;
  }

  private ReaderSet selectReaders(NodeLink[] links, int keyspaceId) {
    List<NodeLink> cellLinks = new ArrayList<>();
    List<NodeLink> fullLinks = new ArrayList<>();
    for (NodeLink link : links) {
      Map<Integer, SourceSet> sources = topology.getServedSources(link);
      if (!sources.containsKey(keyspaceId)) {
        fullLinks.add(link);
      } else if (coversViews(sources)) {
        cellLinks.add(link);
      }
    }
    ReaderSet full = new ReaderSet(fullLinks.toArray(new NodeLink[0]), null);
    return cellLinks.isEmpty() ? full : new ReaderSet(cellLinks.toArray(new NodeLink[0]), full);
  }

  private boolean coversViews(Map<Integer, SourceSet> sourcesByKeyspaceId) {
    for (RouteState.View view : views) {
      SourceSet sources = sourcesByKeyspaceId.get(view.keyspaceId());
      if (sources != null && !sources.contains(view.sourceId())) {
        return false;
      }
    }
    return true;
  }
}
