package dev.genlock.client;

import dev.genlock.core.definition.Fingerprints;
import dev.genlock.core.definition.GenerationName;
import dev.genlock.core.definition.SourceDefinition;
import dev.genlock.core.definition.ViewDefinition;
import dev.genlock.core.error.ErrorCode;
import dev.genlock.core.image.Address;
import dev.genlock.core.image.GenerationState;
import dev.genlock.core.image.Keyspace;
import dev.genlock.core.image.Route;
import dev.genlock.core.image.SourceGeneration;
import dev.genlock.core.image.TableDelta;
import dev.genlock.core.image.ViewGeneration;
import dev.genlock.core.manifest.Manifest;
import dev.genlock.core.manifest.ManifestBuilder;
import dev.genlock.core.row.KeyCodec;
import dev.genlock.core.row.LittleEndian;
import dev.genlock.core.row.RowHeader;
import dev.genlock.core.row.RowLayout;
import dev.genlock.core.row.RowWriter;
import dev.genlock.protocol.serving.CacheLocation;
import dev.genlock.protocol.serving.ClientReply;
import dev.genlock.protocol.serving.ClientRequest;
import dev.genlock.protocol.serving.RouteKey;
import dev.genlock.protocol.serving.RouteState;
import dev.genlock.protocol.serving.ShardLocation;
import dev.genlock.protocol.transport.Connection;
import dev.genlock.protocol.transport.EventLoop;
import dev.genlock.protocol.transport.FrameHandler;
import dev.genlock.protocol.transport.Network;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * A scripted cluster behind the {@link Network} interface. Nodes a, b and c read the two shards of
 * the int64 keyspace, and c and d the one shard of the string keyspace. Node a leads every shard.
 */
final class FakeCluster implements Network {
  static final int INT64_KEYSPACE = 1;
  static final int STRING_KEYSPACE = 2;

  final VirtualLoop loop = new VirtualLoop();
  final Map<String, FakeNode> nodes = new TreeMap<>();
  final Map<Integer, Keyspace> keyspaces = new TreeMap<>();
  final Map<Integer, ShardLocation> shards = new TreeMap<>();
  final Map<String, CacheLocation> caches = new LinkedHashMap<>();
  final Map<GenerationName, ViewGeneration> views = new TreeMap<>();
  final Map<String, SourceGeneration> sources = new TreeMap<>();
  final Map<RouteKey, Route> admittedRoutes = new HashMap<>();

  /** The routes that nodes answer, which a test may leave behind {@link #admittedRoutes}. */
  final Map<Long, List<Integer>> servedRoutes = new HashMap<>();

  final Map<List<?>, byte[]> rows = new HashMap<>();
  final List<ClientRequest.Body> requests = new ArrayList<>();

  String clusterId = "first";

  long epoch = 10;
  long clockErrorMicros;
  String activeManifestId;

  /** Overrides the reply to a request, unless it returns null. */
  Function<ClientRequest.Body, ClientReply.Body> script = body -> null;

  FakeCluster() {
    List.of("a", "b", "c", "d").forEach(id -> nodes.put(id, new FakeNode(id, this)));
    keyspaces.put(INT64_KEYSPACE, new Keyspace(INT64_KEYSPACE, List.of(), List.of(1, 2)));
    keyspaces.put(STRING_KEYSPACE, new Keyspace(STRING_KEYSPACE, List.of(), List.of(3)));
    setReaders(1, "a", "b", "c");
    setReaders(2, "a", "b", "c");
    shards.put(3, new ShardLocation(3, "a", List.of("c", "d")));
  }

  /** Sets the readers of a shard. The first is its primary. */
  void setReaders(int shardId, String... nodeIds) {
    shards.put(shardId, new ShardLocation(shardId, nodeIds[0], List.of(nodeIds)));
  }

  static int getKeyspaceId(SourceDefinition source) {
    return KeyCodec.of(source.entities()).isSingleInt64() ? INT64_KEYSPACE : STRING_KEYSPACE;
  }

  void addView(int number, ViewDefinition view) {
    views.put(
        new GenerationName(view.name(), number),
        new ViewGeneration(
            100 + views.size(),
            number,
            Fingerprints.compute(view),
            view,
            0,
            getKeyspaceId(view.source()),
            GenerationState.READY,
            1));
  }

  void addSource(SourceDefinition source) {
    sources.put(
        source.name(),
        new SourceGeneration(
            200 + sources.size(),
            1,
            Fingerprints.compute(source),
            source,
            getKeyspaceId(source),
            List.of(),
            Map.of()));
  }

  ViewGeneration getView(String generation) {
    return views.get(GenerationName.parse(generation));
  }

  Manifest createManifest(String... references) {
    return ManifestBuilder.build(List.of(references), name -> views.get(name).definition(), true);
  }

  /** Admits a manifest in a new epoch, without telling the subscribers. */
  void admit(String deployment, Manifest manifest, String... generations) {
    List<Integer> viewIds = Arrays.stream(generations).map(name -> getView(name).id()).toList();
    Route route = Route.create(deployment, manifest.id(), viewIds);
    admittedRoutes.put(new RouteKey(deployment, manifest.id()), route);
    servedRoutes.put(route.id(), viewIds);
    epoch++;
  }

  void putRow(String generation, Object key, long ageMillis, Consumer<RowWriter> setColumns) {
    ViewGeneration view = getView(generation);
    RowWriter writer = new RowWriter(RowLayout.of(view.definition()));
    writer.begin(loop.getTrueTimeMicros() - ageMillis * 1000, 0);
    setColumns.accept(writer);
    putEncodedRow(generation, key, writer.toByteArray());
  }

  void putEncodedRow(String generation, Object key, byte[] row) {
    ViewGeneration view = getView(generation);
    byte[] keyBytes = KeyCodec.of(view.definition().source().entities()).encodeParts(key);
    rows.put(List.of(view.id(), ByteBuffer.wrap(keyBytes)), row);
  }

  /** Returns the row as a reply holds it. An empty {@code mask} selects all features. */
  byte[] readRow(int viewId, byte[] key, BitSet mask) {
    byte[] row = rows.getOrDefault(List.of(viewId, ByteBuffer.wrap(key)), new byte[0]);
    if (mask.isEmpty() || row.length == 0 || RowHeader.isTombstone(row, 0)) {
      return row;
    }
    RowLayout whole =
        RowLayout.of(
            views.values().stream()
                .filter(v -> v.id() == viewId)
                .findFirst()
                .orElseThrow()
                .definition());
    RowWriter writer = new RowWriter(whole.selectColumns(mask));
    writer.begin(RowHeader.getEventTimeMicros(row, 0), 0);
    int column = 0;
    for (int feature : mask.stream().toArray()) {
      writer.copyColumn(column, whole, row, 0, feature);
      if (whole.isNull(row, 0, feature)) {
        writer.setMissing(column, whole.getStatus(row, 0, feature));
      }
      column++;
    }
    byte[] selected = writer.toByteArray();
    LittleEndian.putInt(selected, RowHeader.TAG_OFFSET, RowHeader.getTag(row, 0));
    return selected;
  }

  /** Sends the current state to every subscriber, in a new epoch. */
  void publish() {
    epoch++;
    nodes.values().forEach(FakeNode::publish);
  }

  ClientReply.Update createUpdate(long fromEpoch, Collection<RouteKey> routeKeys) {
    return new ClientReply.Update(
        clusterId,
        fromEpoch,
        epoch,
        new TableDelta<>(
            nodes.values().stream().map(FakeNode::describe).toList(), List.<String>of()),
        new TableDelta<>(List.copyOf(keyspaces.values()), List.<Integer>of()),
        new TableDelta<>(List.copyOf(shards.values()), List.<Integer>of()),
        new TableDelta<>(List.copyOf(caches.values()), List.<String>of()),
        routeKeys.stream().map(this::describeRoute).toList(),
        false);
  }

  RouteState describeRoute(RouteKey key) {
    Route route = admittedRoutes.get(key);
    if (route == null) {
      RouteState.Refusal refusal =
          new RouteState.Refusal(ErrorCode.MANIFEST_NOT_ADMITTED, "not admitted");
      RouteKey activeKey = new RouteKey(key.deployment(), String.valueOf(activeManifestId));
      RouteState replacement =
          admittedRoutes.containsKey(activeKey) ? describeRoute(activeKey) : null;
      return new RouteState(
          key,
          epoch,
          activeManifestId,
          0,
          List.of(),
          List.of(),
          refusal,
          replacement,
          null,
          null,
          0);
    }
    List<RouteState.View> served = new ArrayList<>();
    for (int viewId : route.viewIds()) {
      ViewGeneration view =
          views.values().stream().filter(v -> v.id() == viewId).findFirst().orElseThrow();
      served.add(new RouteState.View(view.number(), view.fingerprint(), view.keyspaceId()));
    }
    return new RouteState(
        key,
        epoch,
        activeManifestId,
        route.id(),
        served,
        route.requestViewNumbers(),
        null,
        null,
        null,
        null,
        0);
  }

  <T> List<T> listRequests(Class<T> type) {
    return requests.stream().filter(type::isInstance).map(type::cast).toList();
  }

  /** Returns the ids of the nodes that have received a read since the last call. */
  List<String> drainReadNodeIds() {
    List<String> ids = nodes.values().stream().filter(n -> n.readCount > 0).map(n -> n.id).toList();
    nodes.values().forEach(node -> node.readCount = 0);
    return ids;
  }

  @Override
  public Connection connect(Address address, EventLoop clientLoop, FrameHandler handler) {
    return nodes.get(address.host()).accept(handler);
  }

  @Override
  public Listener listen(
      Address address, List<EventLoop> loops, Function<Connection, FrameHandler> createHandler) {
    throw new UnsupportedOperationException("a client never listens");
  }
}
