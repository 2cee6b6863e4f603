package dev.genlock.simulator;

import dev.genlock.core.image.CacheMode;
import dev.genlock.core.image.Cell;
import dev.genlock.core.image.ClusterImage;
import dev.genlock.core.image.Keyspace;
import dev.genlock.core.image.Roster;
import dev.genlock.core.image.RosterDelta;
import dev.genlock.core.image.SourceSet;
import dev.genlock.core.image.TableDelta;
import dev.genlock.harness.scenario.Caller;
import dev.genlock.protocol.admin.AdminRequest;
import dev.genlock.registry.placement.CacheChange;
import dev.genlock.registry.placement.ReshardStep;
import dev.genlock.registry.placement.TargetChange;
import dev.genlock.registry.state.Command;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;

/**
 * Commits the commands of a placement planner with arbitrary goals. Every one must be safe, and the
 * real planner would rarely issue them under a load this small.
 */
final class RandomPlacement {
  private static final int MAX_SHARD_COUNT = 8;
  private static final long MAX_CELL_CHANGE_INTERVAL_NANOS = 1_500_000_000;

  private final SimulatedCluster cluster;
  private final RandomGenerator random;

  RandomPlacement(SimulatedCluster cluster) {
    this.cluster = cluster;
    random = cluster.scheduler.splitRandom();
  }

  /** Gives about half of the shards a random primary and caches, and some of them other voters. */
  void moveShards() {
    replaceTargets(_ -> random.nextBoolean(), List.of());
    if (random.nextBoolean()) {
      moveCaches();
    }
  }

  /** Makes one node a cache of every shard, and another of none. */
  private void moveCaches() {
    ClusterImage image = cluster.getImage();
    List<String> nodeIds = new ArrayList<>(image.nodes().keySet());
    if (nodeIds.size() >= 2) {
      Collections.shuffle(nodeIds, random);
      var edit = new RosterDelta.Edit<>(List.of(nodeIds.get(0)), List.of(nodeIds.get(1)));
      submitCommand(
          new Command.SetTargets(
              List.of(),
              image.rosters().keySet().stream().map(id -> new CacheChange(id, edit)).toList()));
    }
  }

  /** Gives every shard a cache on each node that is not its voter. */
  void addCachesOnAllNodes() {
    addCachesOnAllNodes(_ -> true);
  }

  void addCachesOnAllNodes(Predicate<Roster> isSelected) {
    ClusterImage image = cluster.getImage();
    List<TargetChange> changes = new ArrayList<>();
    for (Roster roster : image.rosters().values().stream().filter(isSelected).toList()) {
      Roster.Target target = roster.target();
      List<String> caches =
          image.nodes().keySet().stream().filter(id -> !target.voters().contains(id)).toList();
      changes.add(
          new TargetChange(
              roster.shardId(),
              target,
              new Roster.Target(target.primary(), target.voters(), caches)));
    }
    submitCommand(new Command.SetTargets(changes, List.of()));
  }

  /** Pins every keyspace to delayed replicas, and starts the reshards that the planner would. */
  void delayKeyspaces(Caller operator, CacheMode mode) {
    for (Keyspace keyspace : cluster.getImage().keyspaces().values()) {
      operator
          .client()
          .callAdminAsync(new AdminRequest.PinKeyspace(keyspace.id(), new Keyspace.Pin(null, mode)))
          .thenRun(
              () ->
                  submitCommand(
                      new Command.ChangeShards(
                          new ReshardStep.Start(
                              keyspace.id(),
                              keyspace.shardIds().getFirst(),
                              keyspace.shardIds().size(),
                              true))));
    }
  }

  /** Keeps giving single nodes random sources, which may differ from those that clients expect. */
  void changeCellsUntil(long endNanos) {
    ClusterImage image = cluster.getImage();
    List<Cell> cells = new ArrayList<>();
    for (SimulatedStoreServer server : cluster.storeServers) {
      if (random.nextInt(3) == 0) {
        Map<Integer, SourceSet> target = drawSources(image);
        cells.add(
            new Cell(
                cluster.storeServers.indexOf(server) + 1,
                0,
                List.of(server.getHost().getName()),
                List.of(),
                target,
                random.nextBoolean() ? target : drawSources(image)));
      }
    }
    submitCommand(new Command.SetCells(new TableDelta<Integer, Cell>(cells, List.of())));
    long delayNanos = random.nextLong(MAX_CELL_CHANGE_INTERVAL_NANOS);
    if (cluster.scheduler.getNowNanos() + delayNanos < endNanos) {
      cluster.scheduler.schedule(delayNanos, () -> changeCellsUntil(endNanos));
    }
  }

  private Map<Integer, SourceSet> drawSources(ClusterImage image) {
    Map<Integer, SourceSet> sources = new TreeMap<>();
    for (int keyspaceId : image.keyspaces().keySet()) {
      if (random.nextInt(4) > 0) {
        sources.put(
            keyspaceId,
            SourceSet.of(
                image.sources().keySet().stream()
                    .filter(_ -> random.nextBoolean())
                    .mapToInt(Integer::intValue)));
      }
    }
    return sources;
  }

  /** Moves every replica off a node, if enough other nodes exist. */
  void evictNode(String nodeId) {
    replaceTargets(target -> target.contains(nodeId), List.of(nodeId));
  }

  /** Starts to reshard a random keyspace, and returns its id, or 0 if there is none. */
  int startReshard() {
    List<Integer> ids = List.copyOf(cluster.getImage().keyspaces().keySet());
    int keyspaceId = ids.isEmpty() ? 0 : ids.get(random.nextInt(ids.size()));
    startReshard(keyspaceId);
    return keyspaceId;
  }

  void startReshard(int keyspaceId) {
    startReshard(keyspaceId, 1 + random.nextInt(MAX_SHARD_COUNT));
  }

  void startReshard(int keyspaceId, int shardCount) {
    Keyspace keyspace = cluster.getImage().keyspaces().get(keyspaceId);
    if (keyspace != null) {
      submitCommand(
          new Command.ChangeShards(
              new ReshardStep.Start(
                  keyspace.id(),
                  keyspace.shardIds().getFirst(),
                  shardCount,
                  keyspace.getPinOrNone().cacheMode() != null
                      && keyspace.getPinOrNone().cacheMode().isDelayed()
                      && random.nextInt(4) > 0)));
    }
  }

  private void replaceTargets(Predicate<Roster.Target> isSelected, List<String> excludedIds) {
    ClusterImage image = cluster.getImage();
    List<String> nodeIds = new ArrayList<>(image.nodes().keySet());
    nodeIds.removeAll(excludedIds);
    int voterCount = cluster.shape.replicationFactor();
    List<TargetChange> changes = new ArrayList<>();
    for (Roster roster : image.rosters().values()) {
      if (nodeIds.size() < voterCount || !isSelected.test(roster.target())) {
        continue;
      }
      Collections.shuffle(nodeIds, random);
      List<String> voters =
          random.nextBoolean() && nodeIds.containsAll(roster.target().voters())
              ? roster.target().voters()
              : nodeIds.stream().limit(voterCount).sorted().toList();
      List<String> caches =
          nodeIds.stream()
              .filter(id -> !voters.contains(id) && random.nextInt(3) > 0)
              .sorted()
              .toList();
      Roster.Target target =
          new Roster.Target(voters.get(random.nextInt(voters.size())), voters, caches);
      changes.add(new TargetChange(roster.shardId(), roster.target(), target));
    }
    submitCommand(new Command.SetTargets(changes, List.of()));
  }

  private void submitCommand(Command command) {
    cluster.submitCommand(command);
  }
}
