package dev.genlock.registry.testing;

import dev.genlock.core.error.GenlockException;
import dev.genlock.core.image.Address;
import dev.genlock.core.image.ClusterImage;
import dev.genlock.core.image.ImageDelta;
import dev.genlock.core.image.ImageEditor;
import dev.genlock.core.image.Keyspace;
import dev.genlock.core.image.Roster;
import dev.genlock.core.image.Watermark;
import dev.genlock.protocol.admin.AdminRequest;
import dev.genlock.protocol.control.NodeCapabilities;
import dev.genlock.protocol.control.NodeMessage;
import dev.genlock.registry.catalog.generation.LayoutPins;
import dev.genlock.registry.catalog.state.CatalogEditor;
import dev.genlock.registry.catalog.state.CatalogState;
import dev.genlock.registry.consensus.ConsensusLog;
import dev.genlock.registry.host.Catalog;
import dev.genlock.registry.host.CatalogHost;
import dev.genlock.registry.host.CommandHost;
import dev.genlock.registry.node.RegistryNode;
import dev.genlock.registry.node.RegistryNodeSettings;
import dev.genlock.registry.placement.SpreadShards;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/** One {@link RegistryNode} on virtual time and an in-memory log, with scripted store nodes. */
public final class TestRegistry {
  public static final Address ADDRESS = new Address("registry", 1);
  private static final long COMMIT_NANOS = 3_000_000;

  public final ManualLoop loop = new ManualLoop();
  public final Map<String, FakeStoreNode> stores = new TreeMap<>();
  public final List<byte[]> committedEntries = new ArrayList<>();
  public final Map<String, Long> catalogReservedBytes = new TreeMap<>();
  public final RegistryNode node;
  public List<Address> voterAddresses = List.of(ADDRESS);
  private final ArrayDeque<byte[]> heldEntries = new ArrayDeque<>();

  private boolean holdingCommits;
  private boolean inBackgroundTask;
  private CatalogHost host;

  /** Starts the store nodes n0, n1, ... in rotation over three zones. */
  public TestRegistry(int storeCount) {
    this(storeCount, 0);
  }

  /** The registry's wall clock is ahead by {@code wallErrorMicros} from its start. */
  public TestRegistry(int storeCount, long wallErrorMicros) {
    loop.setWallErrorMicros(wallErrorMicros);
    node = createNode(entry -> loop.schedule(COMMIT_NANOS, () -> commit(entry)));
    node.start();
    node.onLeaderChanged(ADDRESS);
    for (int index = 0; index < storeCount; index++) {
      startStore("n" + index, "zone" + index % 3);
    }
    loop.runForMillis(600);
  }

  /** Creates a node with the same catalog, which passes its entries to {@code append}. */
  public RegistryNode createNode(Consumer<byte[]> append) {
    return new RegistryNode(
        new RegistryNodeSettings(
            ADDRESS,
            List.of(ADDRESS),
            RegistryNodeSettings.DEFAULT_REPLICATION_FACTOR,
            RegistryNodeSettings.DEFAULT_REPLACEMENT_DELAY,
            NodeCapabilities.OF_THIS_PROCESS),
        loop,
        _ -> this::executeInBackground,
        loop::execute,
        null, // A single registry node opens no connections.
        new ConsensusLog() {
          @Override
          public void append(byte[] entry, Runnable onFailure) {
            append.accept(entry);
          }

          @Override
          public List<Address> getVoterAddresses() {
            return voterAddresses;
          }
        },
        this::createCatalog);
  }

  public ClusterImage getImage() {
    return node.getImage();
  }

  public CatalogHost getHost() {
    return host;
  }

  public Collection<Roster> getRosters() {
    return getImage().rosters().values();
  }

  public Roster getRoster(int shardId) {
    return getImage().rosters().get(shardId);
  }

  public boolean isLive(String nodeId) {
    return getImage().nodes().get(nodeId).live();
  }

  public FakeStoreNode startStore(String nodeId, String zone) {
    return startStore(nodeId, zone, "disk-" + nodeId);
  }

  public FakeStoreNode startStore(String nodeId, String zone, String diskId) {
    FakeStoreNode store = new FakeStoreNode(this, nodeId, zone, diskId);
    store.monotonicOffsetNanos = (stores.size() + 1) * 60_000_000_000L;
    stores.put(nodeId, store);
    return store;
  }

  public FakeStoreNode restartStore(String nodeId, String diskId) {
    stores.get(nodeId).kill();
    return startStore(nodeId, getImage().nodes().get(nodeId).zone(), diskId);
  }

  /** Creates a keyspace with shards on every node, as a large one has. */
  public void createKeyspace(int keyspaceId) {
    runCommand(
        editor ->
            editor.keyspaces.put(
                new Keyspace(
                    keyspaceId,
                    List.of(),
                    SpreadShards.createShards(
                        editor, keyspaceId, node.getState().getLastShardId()))));
  }

  /** Creates a keyspace as the catalog does. */
  public void createCompactKeyspace(int keyspaceId) {
    runCommand(
        (commandHost, editor) ->
            editor.keyspaces.put(
                new Keyspace(keyspaceId, List.of(), commandHost.createShards(editor, keyspaceId))));
  }

  public void pinLayout(int keyspaceId, Keyspace.Pin pin) {
    runCommand(
        image ->
            LayoutPins.pinLayout(
                new CatalogEditor(CatalogState.EMPTY, image, 0, 0, false),
                new AdminRequest.PinKeyspace(keyspaceId, pin)));
  }

  public void runCommand(Consumer<ImageEditor> command) {
    runCommand((_, editor) -> command.accept(editor));
  }

  /** Commits a catalog command, and throws its refusal. */
  public void runCommand(BiConsumer<CommandHost, ImageEditor> command) {
    CompletableFuture<GenlockException> outcome = new CompletableFuture<>();
    host.submit(
        (commandHost, editor, _) -> {
          command.accept(commandHost, editor);
          return new byte[0];
        },
        _ -> outcome.complete(null),
        outcome::complete);
    loop.runUntil(10_000, outcome::isDone);
    if (outcome.join() != null) {
      throw outcome.join();
    }
  }

  /** Lets the running task take {@code millis}. The loop continues if it is a background task. */
  public void simulateWork(long millis) {
    if (inBackgroundTask) {
      inBackgroundTask = false;
      loop.runForMillis(millis);
      inBackgroundTask = true;
    } else {
      loop.pauseForMillis(millis);
    }
  }

  private void executeInBackground(Runnable task) {
    loop.execute(
        () -> {
          inBackgroundTask = true;
          task.run();
          inBackgroundTask = false;
        });
  }

  /** Stops committing, as if the other voters were unreachable. */
  public void holdCommits() {
    holdingCommits = true;
  }

  public void commitOldestHeldEntry() {
    apply(heldEntries.removeFirst());
  }

  public void releaseCommits() {
    holdingCommits = false;
    while (!heldEntries.isEmpty()) {
      commitOldestHeldEntry();
    }
  }

  private void commit(byte[] entry) {
    if (holdingCommits) {
      heldEntries.addLast(entry);
    } else {
      apply(entry);
    }
  }

  private void apply(byte[] entry) {
    committedEntries.add(entry);
    node.apply(entry);
  }

  private Catalog createCatalog(CatalogHost newHost) {
    if (host == null) {
      host = newHost;
    }
    return new Catalog() {
      @Override
      public void onImageChanged(ClusterImage previous, ImageDelta delta) {}

      @Override
      public void onDataVersionReady(NodeMessage.DataVersionReady report) {}

      @Override
      public void onWorkFailed(NodeMessage.WorkFailed failure) {}

      @Override
      public void onSnapshotInstalled() {}

      @Override
      public List<Watermark> listWatermarks() {
        return List.of();
      }

      @Override
      public boolean tryRecordSealedShards(Keyspace keyspace, Runnable onRecorded) {
        return true;
      }

      @Override
      public Map<String, Long> getReservedBytes() {
        return catalogReservedBytes;
      }

      @Override
      public void onLeadershipChanged(boolean leading) {}

      @Override
      public void handleAdminRequest(byte[] request, Consumer<byte[]> sendReply) {
        sendReply.accept(request);
      }

      @Override
      public void onBackfillsCompleted(
          String nodeId, List<NodeMessage.CompletedBackfill> reports) {}
    };
  }
}
