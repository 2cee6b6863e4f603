package dev.genlock.harness.verify;

import dev.genlock.client.GenlockClient;
import dev.genlock.core.error.ErrorCode;
import dev.genlock.core.error.GenlockException;
import dev.genlock.core.image.CacheMode;
import dev.genlock.core.image.Keyspace;
import dev.genlock.core.image.Reshard;
import dev.genlock.launcher.cluster.Directories;
import dev.genlock.launcher.cluster.LocalCluster;
import dev.genlock.launcher.cluster.NodeRole;
import dev.genlock.launcher.cluster.Polling;
import dev.genlock.protocol.admin.AdminRequest;
import dev.genlock.protocol.admin.KeyspacesReply;
import dev.genlock.protocol.admin.NodesReply;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Changes the nodes and shards of a {@link TestBed}, by the steps in docs/operations.md. */
final class ClusterChanger implements AutoCloseable {
  /** The planner reshards a keyspace that has fewer. */
  private static final int MIN_SHARD_COUNT = 3;

  private static final int MAX_SHARD_COUNT = 16;
  private static final long MAX_DRAIN_DELAY_MILLIS = 600;

  private final TestBed testBed;
  private final LocalCluster cluster;
  private final RandomGenerator random;
  private final GenlockClient client;
  private boolean hasDelayedReplicas;

  /**
   * A change in progress.
   *
   * @param nodeIds the store nodes that it fills or empties
   * @param finish waits for its end, and throws if that does not come
   */
  record Progress(String description, List<String> nodeIds, Runnable finish) {}

  ClusterChanger(TestBed testBed, RandomGenerator random) {
    this.testBed = testBed;
    this.random = random;
    cluster = testBed.getCluster();
    client = GenlockClient.connect(cluster.getStoreAddresses(), cluster.getClientOptions());
  }

  /** Returns while replicas or rows are being moved. */
  Progress startChange(ClusterChange change) {
    return switch (change) {
      case ADD_STORES -> addStores();
      case REMOVE_STORES -> removeStores();
      case DRAIN_STORE -> drainStore();
      case RESHARD -> reshardOnRequest();
      case AUTOMATIC_RESHARD -> reshardAutomatically();
    };
  }

  @Override
  public void close() {
    client.close();
  }

  /** Returns once every keyspace has been resharded to delayed shards. */
  void delayKeyspaces() {
    hasDelayedReplicas = true;
    for (KeyspacesReply.Entry keyspace : waitUntilResharded()) {
      callUntilAccepted(
          new AdminRequest.PinKeyspace(keyspace.id(), new Keyspace.Pin(null, CacheMode.CELLS)));
      waitForKeyspace(
          "delayed shards",
          keyspace.id(),
          entry -> entry.delayed() && entry.reshardPhase() == null);
    }
  }

  /** Nodes outside the voter tier hold only delayed replicas. */
  private boolean isFilled(NodesReply.StoreNode node) {
    return node.voterCount() > 0 || (hasDelayedReplicas && node.cacheCount() > 0);
  }

  private Progress addStores() {
    if (testBed.listSpareIds().isEmpty()) {
      removeStores().finish().run();
    }
    List<String> nodeIds = testBed.listSpareIds();
    nodeIds.forEach(testBed::startSpare);
    waitForNodes("a voter on one of " + nodeIds, nodeIds, nodes -> nodes.anyMatch(this::isFilled));
    return new Progress(nodeIds.toString(), nodeIds, () -> waitUntilFilled(nodeIds));
  }

  private Progress removeStores() {
    if (!testBed.listSpareIds().isEmpty()) {
      addStores().finish().run();
    }
    List<String> nodeIds =
        testBed.listNodeIds(NodeRole.STORE).stream()
            .collect(
                Collectors.groupingBy(
                    id -> cluster.getNode(id).getZone(), TreeMap::new, Collectors.toList()))
            .values()
            .stream()
            .map(this::pickElement)
            .toList();
    return new Progress(
        startDrain(nodeIds),
        nodeIds,
        () -> {
          waitUntilEmpty(nodeIds);
          for (String nodeId : nodeIds) {
            callUntilAccepted(new AdminRequest.RemoveNode(nodeId));
            testBed.stopAsSpare(nodeId);
            // Otherwise the node is later added again with the disk that it had.
            if (random.nextBoolean()) {
              Directories.deleteContents(cluster.getNode(nodeId).getDataDirectory());
            }
          }
        });
  }

  private Progress drainStore() {
    List<String> nodeIds = List.of(pickElement(testBed.listNodeIds(NodeRole.STORE)));
    return new Progress(
        startDrain(nodeIds),
        nodeIds,
        () -> {
          waitUntilEmpty(nodeIds);
          client.callAdmin(new AdminRequest.DrainNode(nodeIds.getFirst(), true));
          waitUntilFilled(nodeIds);
        });
  }

  /** Returns the description of the drain. */
  private String startDrain(List<String> nodeIds) {
    NodesReply reply = client.callAdmin(new AdminRequest.GetNodes());
    nodeIds.forEach(nodeId -> callUntilAccepted(new AdminRequest.DrainNode(nodeId, false)));
    Polling.waitFor(Duration.ofMillis(random.nextLong(MAX_DRAIN_DELAY_MILLIS)));
    return "%s with %d voters and %d caches"
        .formatted(
            nodeIds,
            selectNodes(reply, nodeIds).mapToInt(NodesReply.StoreNode::voterCount).sum(),
            selectNodes(reply, nodeIds).mapToInt(NodesReply.StoreNode::cacheCount).sum());
  }

  private Progress reshardOnRequest() {
    KeyspacesReply.Entry keyspace = pickElement(waitUntilResharded());
    int shardCount;
    do {
      shardCount = random.nextInt(MIN_SHARD_COUNT, MAX_SHARD_COUNT + 1);
    } while (shardCount == keyspace.shardCount());
    callUntilAccepted(new AdminRequest.ReshardKeyspace(keyspace.id(), shardCount));
    return waitForRandomPhase(keyspace.id(), keyspace.shardCount());
  }

  private Progress reshardAutomatically() {
    int keyspaceId = waitUntilResharded().getFirst().id();
    callUntilAccepted(new AdminRequest.ReshardKeyspace(keyspaceId, MIN_SHARD_COUNT - 1));
    waitForKeyspace(
        "an automatic reshard",
        keyspaceId,
        keyspace -> keyspace.targetShardCount() >= MIN_SHARD_COUNT);
    return waitForRandomPhase(keyspaceId, MIN_SHARD_COUNT - 1);
  }

  /** A short phase can pass between two polls, so the description names the one that was seen. */
  private Progress waitForRandomPhase(int keyspaceId, int oldShardCount) {
    Reshard.Phase phase = pickElement(List.of(Reshard.Phase.values()));
    KeyspacesReply.Entry seen =
        waitForKeyspace(
            "phase " + phase,
            keyspaceId,
            keyspace ->
                keyspace.reshardPhase() == null || keyspace.reshardPhase().compareTo(phase) >= 0);
    return new Progress(
        "keyspace %d from %d to %d shards, %s"
            .formatted(
                keyspaceId,
                oldShardCount,
                seen.targetShardCount(),
                Objects.toString(seen.reshardPhase(), "ended")),
        List.of(),
        this::waitUntilResharded);
  }

  private List<KeyspacesReply.Entry> waitUntilResharded() {
    return waitForReply(
            "the end of the reshard",
            new AdminRequest.GetKeyspaces(),
            reply ->
                reply.keyspaces().stream().allMatch(keyspace -> keyspace.reshardPhase() == null))
        .keyspaces();
  }

  private KeyspacesReply.Entry waitForKeyspace(
      String expected, int keyspaceId, Predicate<KeyspacesReply.Entry> condition) {
    return getKeyspace(
        waitForReply(
            expected,
            new AdminRequest.GetKeyspaces(),
            reply -> condition.test(getKeyspace(reply, keyspaceId))),
        keyspaceId);
  }

  private void waitUntilEmpty(List<String> nodeIds) {
    waitForNodes(
        "no replica on " + nodeIds,
        nodeIds,
        nodes -> nodes.allMatch(node -> node.voterCount() + node.cacheCount() == 0));
  }

  private void waitUntilFilled(List<String> nodeIds) {
    waitForReply(
        "settled voters on each of " + nodeIds,
        new AdminRequest.GetNodes(),
        reply ->
            reply.shards().movingCount() == 0
                && selectNodes(reply, nodeIds).filter(this::isFilled).count() == nodeIds.size());
  }

  void waitForMoves() {
    waitForReply(
        "no moving shard", new AdminRequest.GetNodes(), reply -> reply.shards().movingCount() == 0);
  }

  private void waitForNodes(
      String expected, List<String> nodeIds, Predicate<Stream<NodesReply.StoreNode>> condition) {
    waitForReply(
        expected,
        new AdminRequest.GetNodes(),
        reply -> condition.test(selectNodes(reply, nodeIds)));
  }

  private <R> R waitForReply(String expected, AdminRequest.Query<R> query, Predicate<R> condition) {
    long deadlineNanos = System.nanoTime() + TestBed.RECOVERY_TIMEOUT.toNanos();
    // Each query waits for a barrier of the registry, which paces this loop.
    while (true) {
      R reply = client.callAdmin(query);
      if (condition.test(reply)) {
        return reply;
      }
      if (System.nanoTime() - deadlineNanos > 0) {
        throw new GenlockException(
            ErrorCode.UNAVAILABLE,
            "expected %s within %d s, but the registry reports %s"
                .formatted(expected, TestBed.RECOVERY_TIMEOUT.toSeconds(), reply));
      }
    }
  }

  /** Repeats a request that conflicts with a fence or a reshard that is about to end. */
  private void callUntilAccepted(AdminRequest.Change request) {
    if (!Polling.waitUntil(TestBed.RECOVERY_TIMEOUT, () -> tryCall(request))) {
      client.callAdmin(request);
    }
  }

  private boolean tryCall(AdminRequest.Change request) {
    try {
      client.callAdmin(request);
      return true;
    } catch (GenlockException error) {
      if (error.getCode() != ErrorCode.CONFLICT) {
        throw error;
      }
      return false;
    }
  }

  private static KeyspacesReply.Entry getKeyspace(KeyspacesReply reply, int keyspaceId) {
    return reply.keyspaces().stream()
        .filter(keyspace -> keyspace.id() == keyspaceId)
        .findFirst()
        .orElseThrow();
  }

  private static Stream<NodesReply.StoreNode> selectNodes(NodesReply reply, List<String> nodeIds) {
    return reply.storeNodes().stream().filter(node -> nodeIds.contains(node.id()));
  }

  private <T> T pickElement(List<T> elements) {
    return elements.get(random.nextInt(elements.size()));
  }
}
