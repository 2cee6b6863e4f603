package dev.genlock.client.topology;

import dev.genlock.client.connection.NodeLink;
import dev.genlock.client.connection.ProxyFallback;
import dev.genlock.core.image.Address;
import dev.genlock.core.image.Keyspace;
import dev.genlock.core.image.NodeInfo;
import dev.genlock.core.image.SourceSet;
import dev.genlock.protocol.serving.CacheLocation;
import dev.genlock.protocol.serving.ClientReply;
import dev.genlock.protocol.serving.ShardLocation;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Owns the client's copy of the nodes, keyspaces and shard locations, and its links to the nodes. A
 * node has at most two: one for reads and control, and one for writes and scans, whose large
 * messages would delay reads. Loop only.
 */
public final class Topology {
  private static final NodeLink[] NO_LINKS = new NodeLink[0];

  /** Bounds the cost of an outage of a large cluster. */
  private static final int MAX_PROBES_PER_PASS = 2;

  /** The current location of a shard. It has no readers and no primary while it is unknown. */
  public static final class Shard {
    public final int id;
    public NodeLink[] readers = NO_LINKS;
    public @Nullable NodeInfo primary;

    /** The voters of a delayed shard, or null. */
    public @Nullable ReaderSet voters;

    private NodeLink[] sortedReaders = NO_LINKS;
    private ReaderSet readerSet = ReaderSet.EMPTY;

    private Shard(int id) {
      this.id = id;
    }

    @SuppressWarnings("ReferenceEquality") // Each change replaces the array.
    public ReaderSet getReaderSet() {
      if (sortedReaders != readers) {
        sortedReaders = readers;
        readerSet = new ReaderSet(readers, null);
      }
      return readerSet;
    }

    /** Returns whether {@code link} is a voter, and this shard is delayed. */
    public boolean isFallbackReader(NodeLink link) {
      return voters != null && voters.contains(link);
    }

    /** Returns the read link to the primary, or null if the primary is not among the readers. */
    public @Nullable NodeLink findPrimaryReader() {
      for (NodeLink link : readers) {
        if (primary != null && link.address.equals(primary.clientAddress())) {
          return link;
        }
      }
      return null;
    }
  }

  /** The current shards of a keyspace. */
  public static final class ShardMap {
    final int keyspaceId;
    boolean hasCells;
    private Shard[] slots;

    private int version;
    private boolean removed;

    private ShardMap(int keyspaceId) {
      this.keyspaceId = keyspaceId;
      // Until the keyspace is known, its keys map to a placeholder with an id that no shard has.
      slots = new Shard[] {new Shard(-1 - keyspaceId)};
    }

    public boolean isKnown() {
      return version > 0;
    }

    /** Returns whether the keyspace was removed, which happens after its last source is retired. */
    public boolean isRemoved() {
      return removed;
    }

    /** Returns a number that grows whenever keys move between shards. */
    public int getVersion() {
      return version;
    }

    private void replaceSlots(Shard[] newSlots) {
      removed = false;
      if (!Arrays.equals(slots, newSlots)) {
        slots = newSlots;
        version++;
      }
    }

    public Shard getShard(long keyHash) {
      return slots[Keyspace.getSlotIndex(keyHash, slots.length)];
    }

    public List<Shard> listShards() {
      return Arrays.stream(slots).distinct().toList();
    }
  }

  private final Function<Address, NodeLink> createLink;
  private final Set<Address> seeds;
  private final Map<String, NodeInfo> nodes = new LinkedHashMap<>();
  private final Map<Integer, ShardLocation> locations = new LinkedHashMap<>();
  private final Map<String, CacheLocation> caches = new LinkedHashMap<>();
  private final CacheIndex cacheIndex = new CacheIndex();
  private final Map<Integer, Shard> shards = new LinkedHashMap<>();
  private final Map<Integer, ShardMap> shardMaps = new LinkedHashMap<>();
  private final Map<Address, NodeLink> readLinks = new LinkedHashMap<>();
  private final Map<Address, NodeLink> bulkLinks = new LinkedHashMap<>();
  private final Map<String, NodeLink> liveLinksByNodeId = new HashMap<>();
  private final Map<NodeLink, Map<Integer, SourceSet>> servedSourcesByLink = new HashMap<>();
  private long version;
  private int probeCursor;
  private int proxyCursor;

  public Topology(List<Address> seeds, Function<Address, NodeLink> createLink) {
    this.seeds = new LinkedHashSet<>(seeds);
    this.createLink = createLink;
  }

  public ShardMap getShardMap(int keyspaceId) {
    return shardMaps.computeIfAbsent(keyspaceId, ShardMap::new);
  }

  /** Returns a number that grows with each change of a shard's readers or of their sources. */
  long getVersion() {
    return version;
  }

  /** See {@link CacheLocation#servedSources}. */
  Map<Integer, SourceSet> getServedSources(NodeLink link) {
    return servedSourcesByLink.getOrDefault(link, Map.of());
  }

  /** Returns the link to the primary of the key with {@code keyHash}, or null if it is unknown. */
  public @Nullable NodeLink findPrimaryLink(int keyspaceId, long keyHash) {
    ShardMap shards = getShardMap(keyspaceId);
    return shards.isKnown() ? findPrimaryLink(shards.getShard(keyHash)) : null;
  }

  /** Returns the link for writes and scans to the shard's primary, or null if it has none. */
  public @Nullable NodeLink findPrimaryLink(Shard shard) {
    NodeInfo primary = shard.primary;
    return primary == null ? null : getBulkLink(primary);
  }

  public @Nullable NodeLink findBulkLink(String nodeId) {
    NodeInfo node = nodes.get(nodeId);
    return node == null ? null : getBulkLink(node);
  }

  private NodeLink getBulkLink(NodeInfo node) {
    NodeLink link = bulkLinks.computeIfAbsent(node.clientAddress(), this::createBulkLink);
    link.applyNodeInfo(node);
    return link;
  }

  private NodeLink createBulkLink(Address address) {
    NodeLink link = createLink.apply(address);
    link.enableProxyFallback(
        () -> findProxyRoute(address),
        () ->
            bulkLinks.values().stream()
                .filter(proxy -> !proxy.equals(link))
                .forEach(NodeLink::probeIfIdle));
    return link;
  }

  /** The nodes that answer take turns, because one of them may not reach {@code address} either. */
  private ProxyFallback.@Nullable Route findProxyRoute(Address address) {
    String destinationId = null;
    List<NodeInfo> proxies = new ArrayList<>();
    for (NodeInfo node : nodes.values()) {
      if (node.live() && node.clientAddress().equals(address)) {
        destinationId = node.id();
      } else if (node.live() && isReachable(node.clientAddress())) {
        proxies.add(node);
      }
    }
    if (destinationId == null || proxies.isEmpty()) {
      return null;
    }
    proxyCursor = (proxyCursor + 1) % proxies.size();
    return new ProxyFallback.Route(getBulkLink(proxies.get(proxyCursor)), destinationId);
  }

  private boolean isReachable(Address address) {
    NodeLink bulkLink = bulkLinks.get(address);
    return !getReadLink(address).health.isDown() && (bulkLink == null || !bulkLink.isUnreachable());
  }

  boolean isSeed(NodeInfo node) {
    return seeds.contains(node.clientAddress());
  }

  /** Returns the links to the live nodes and to the addresses that the client was given. */
  List<NodeLink> listMetadataNodeCandidates() {
    seeds.forEach(this::getReadLink);
    return readLinks.values().stream()
        .filter(link -> link.isLive() || seeds.contains(link.address))
        .toList();
  }

  void applyUpdate(ClientReply.Update update) {
    boolean whole = update.fromEpoch() == 0;
    if (whole) {
      List.copyOf(nodes.keySet()).forEach(this::removeNode);
      locations.clear();
      caches.clear();
    }
    update.nodes().removed().forEach(this::removeNode);
    update.nodes().updated().forEach(node -> removeNode(node.id()));
    for (NodeInfo node : update.nodes().updated()) {
      nodes.put(node.id(), node);
    }
    update.shards().removed().forEach(locations::remove);
    update.shards().updated().forEach(location -> locations.put(location.shardId(), location));
    update.caches().removed().forEach(caches::remove);
    update.caches().updated().forEach(cache -> caches.put(cache.nodeId(), cache));
    if (whole) {
      shardMaps.values().forEach(shardMap -> shardMap.removed = shardMap.isKnown());
    }
    update.keyspaces().removed().forEach(keyspaceId -> getShardMap(keyspaceId).removed = true);
    for (Keyspace keyspace : update.keyspaces().updated()) {
      getShardMap(keyspace.id())
          .replaceSlots(keyspace.shardIds().stream().map(this::getShard).toArray(Shard[]::new));
    }
    if (whole || !update.nodes().isEmpty()) {
      liveLinksByNodeId.clear();
      // A failed node and its replacement can share an address, and the live one describes it.
      nodes.values().stream().filter(node -> !node.live()).forEach(this::applyNodeInfo);
      nodes.values().stream().filter(NodeInfo::live).forEach(this::applyNodeInfo);
    }
    if (whole
        || !update.nodes().isEmpty()
        || !update.caches().isEmpty()
        || !update.keyspaces().isEmpty()) {
      cacheIndex.rebuild(caches.values(), liveLinksByNodeId, id -> getShardMap(id).listShards());
      indexServedSources();
      locations.keySet().forEach(this::getShard);
      shards.values().forEach(this::resolveShard);
    } else {
      update.shards().removed().forEach(shardId -> resolveShard(getShard(shardId)));
      update.shards().updated().forEach(location -> resolveShard(getShard(location.shardId())));
    }
  }

  private void indexServedSources() {
    servedSourcesByLink.clear();
    shardMaps.values().forEach(shardMap -> shardMap.hasCells = false);
    for (CacheLocation cache : caches.values()) {
      NodeLink link = liveLinksByNodeId.get(cache.nodeId());
      if (link != null && !cache.servedSources().isEmpty()) {
        servedSourcesByLink.put(link, cache.servedSources());
        cache.servedSources().keySet().forEach(id -> getShardMap(id).hasCells = true);
      }
    }
  }

  private void applyNodeInfo(NodeInfo node) {
    NodeLink link = getReadLink(node.clientAddress());
    link.applyNodeInfo(node);
    if (node.live()) {
      liveLinksByNodeId.put(node.id(), link);
    }
  }

  private void removeNode(String nodeId) {
    NodeInfo node = nodes.remove(nodeId);
    if (node != null) {
      getReadLink(node.clientAddress()).markRemoved();
      NodeLink bulkLink = bulkLinks.get(node.clientAddress());
      if (bulkLink != null) {
        bulkLink.markRemoved();
      }
    }
  }

  private Shard getShard(int shardId) {
    return shards.computeIfAbsent(shardId, Shard::new);
  }

  private NodeLink getReadLink(Address address) {
    return readLinks.computeIfAbsent(address, createLink);
  }

  private void resolveShard(Shard shard) {
    version++;
    ShardLocation location = locations.get(shard.id);
    List<NodeLink> voters =
        listLiveLinks(location == null ? List.of() : location.fallbackReaders());
    NodeLink[] readers =
        cacheIndex.listReaders(
            shard.id, listLiveLinks(location == null ? List.of() : location.readers()));
    // Without delayed replicas, the voters are also listed as readers, for earlier clients.
    shard.readers =
        voters.isEmpty() || location == null || location.readers().isEmpty() ? readers : NO_LINKS;
    shard.voters = voters.isEmpty() ? null : new ReaderSet(voters.toArray(NO_LINKS), null);
    shard.primary = location == null ? null : nodes.get(location.primary());
  }

  private List<NodeLink> listLiveLinks(List<String> nodeIds) {
    return nodeIds.stream().map(liveLinksByNodeId::get).filter(Objects::nonNull).toList();
  }

  /**
   * Probes suspect nodes, closes idle connections, and forgets the links of removed nodes.
   *
   * @param mayConnect whether a probe may open a connection
   */
  public void maintainLinks(long nowNanos, boolean mayConnect) {
    Set<Address> knownAddresses = new HashSet<>(seeds);
    nodes.values().forEach(node -> knownAddresses.add(node.clientAddress()));
    List<NodeLink> suspectLinks = new ArrayList<>();
    for (Map<Address, NodeLink> links : List.of(readLinks, bulkLinks)) {
      for (NodeLink link : new ArrayList<>(links.values())) {
        link.expireIdleState(nowNanos);
        if (!link.isOpen() && !knownAddresses.contains(link.address)) {
          links.remove(link.address);
        } else if (link.isLive() && link.health.isSuspect() && (mayConnect || link.isOpen())) {
          suspectLinks.add(link);
        }
      }
    }
    for (int i = 0, probeCount = 0;
        i < suspectLinks.size() && probeCount < MAX_PROBES_PER_PASS;
        i++) {
      probeCursor = (probeCursor + 1) % suspectLinks.size();
      probeCount += suspectLinks.get(probeCursor).tryProbe(nowNanos) ? 1 : 0;
    }
  }

  public void closeLinks(String reason) {
    List<NodeLink> links = new ArrayList<>(readLinks.values());
    links.addAll(bulkLinks.values());
    links.forEach(link -> link.close(reason));
  }
}
