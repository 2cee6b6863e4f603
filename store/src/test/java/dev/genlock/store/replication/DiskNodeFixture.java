package dev.genlock.store.replication;

import static dev.genlock.store.replication.ReplicaFixture.createProxy;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.fail;

import dev.genlock.core.image.ClusterImage;
import dev.genlock.core.image.ClusterVersion;
import dev.genlock.core.image.Erasure;
import dev.genlock.core.image.Roster;
import dev.genlock.core.row.RowBlockWriter;
import dev.genlock.protocol.transport.Network;
import dev.genlock.store.archive.ArchiveStore;
import dev.genlock.store.disk.DiskBudget;
import dev.genlock.store.disk.DiskStorage;
import dev.genlock.store.disk.RowFileDirectory;
import dev.genlock.store.lease.RegistrySession;
import dev.genlock.store.round.FrameBudget;
import dev.genlock.store.scheduling.Handoff;
import dev.genlock.store.state.BatchLimits;
import dev.genlock.store.state.LogEntry;
import dev.genlock.store.state.ShardState;
import dev.genlock.store.state.TableCommand;
import dev.genlock.store.table.TableMemory;
import dev.genlock.store.testing.TestLoop;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.nio.file.Path;
import java.util.List;
import org.pcollections.PSortedMap;
import org.pcollections.TreePMap;

/** The replicas of a follower on real files. The test acts as their primary. */
final class DiskNodeFixture extends TestLoop implements AutoCloseable {
  private static final String NODE_ID = "follower";
  private static final Roster.Reader PRIMARY = new Roster.Reader("primary", 1);
  private static final long TERM = 1;
  private static final BatchLimits LIMITS = new BatchLimits(1, 1, 16 << 10, 1);

  final ReplicaSet replicas;
  final DiskStorage disk;
  final RowFileDirectory archiveFiles;
  final ReplicationMetrics metrics = new ReplicationMetrics(new SimpleMeterRegistry());

  private final TableMemory memory = new TableMemory();

  DiskNodeFixture(Path directory) {
    disk = DiskStorage.open(directory, this, error -> fail(error));
    archiveFiles =
        new RowFileDirectory(
            directory,
            RowFileDirectory.createTemporaryDirectory(directory),
            this,
            error -> fail(error));
    ArchiveStore archives = new ArchiveStore(this, memory, archiveFiles, LIMITS.chunkBytes());
    Network network = createProxy(Network.class, (_, _) -> null);
    RegistrySession session = ReplicaFixture.createUnstartedSession(this, NODE_ID);
    PeerLinks links =
        new PeerLinks(
            this, network, session, FrameBudget.LARGEST, new SimpleMeterRegistry(), (_, _) -> {});
    DiskBudget diskBudget = new DiskBudget(NODE_ID, disk);
    replicas =
        new ReplicaSet(
            new ReplicaContext(
                this,
                disk,
                diskBudget,
                memory,
                archives,
                new ShardLinks(links, new Handoff(this, this), session),
                session,
                LIMITS,
                VisibilitySettings.DEFAULT,
                metrics),
            diskBudget,
            _ -> true);
    replicas.recover();
    archiveFiles.deleteOtherBlocks(archives.getFiles().listLastBlocks());
    archives.endRecovery();
    tick();
  }

  /** Applies an image with these shards and, unless its epoch is 0, an erasure. */
  void applyImage(long erasureEpoch, int... shardIds) {
    List<String> nodeIds = List.of(PRIMARY.nodeId(), NODE_ID);
    PSortedMap<Integer, Roster> rosters = TreePMap.empty();
    for (int shardId : shardIds) {
      Roster.Target target = new Roster.Target(PRIMARY.nodeId(), nodeIds, List.of());
      List<Roster.Voter> voters = List.of(new Roster.Voter(PRIMARY.nodeId(), "disk"));
      rosters =
          rosters.plus(
              shardId,
              new Roster(
                  shardId,
                  1,
                  1,
                  TERM,
                  PRIMARY.nodeId(),
                  false,
                  voters,
                  List.of(PRIMARY.nodeId()),
                  List.of(PRIMARY),
                  List.of(),
                  target));
    }
    Erasure erasure = new Erasure(1, erasureEpoch, 0, "user", new byte[0], new byte[0]);
    ClusterImage empty = ClusterImage.EMPTY;
    ClusterImage image =
        new ClusterImage(
            1,
            ClusterVersion.RELEASE_0_4_1,
            empty.keyspaces(),
            empty.sources(),
            empty.views(),
            empty.deployments(),
            empty.nodes(),
            rosters,
            erasureEpoch == 0 ? empty.erasures() : TreePMap.singleton(erasure.id(), erasure),
            ClusterImage.EMPTY.delegateTerms(),
            ClusterImage.EMPTY.cells());
    replicas.updateImage(image, List.of(image.computeDeltaFrom(empty)));
  }

  ShardState getState(int shardId) {
    return replicas.find(shardId).getState();
  }

  /** Commits one entry, and waits until it is durable. */
  void commitEntry(int shardId, RowBlockWriter sourceRows, TableCommand... commands) {
    ShardLog log = replicas.find(shardId).getLog();
    long index = log.getLastIndex() + 1;
    long previousTerm = log.getLastTerm();
    RowBlockWriter noRows = new RowBlockWriter();
    LogEntry entry =
        LogEntry.create(
            TERM,
            index,
            previousTerm,
            index - 1,
            new LogEntry.Content(0, List.of(commands), noRows, sourceRows));
    receive(
        new PeerMessage.Append(
            shardId, TERM, index - 1, previousTerm, index, false, List.of(entry)));
    runUntil(() -> log.getStoredIndex() == index);
  }

  void receive(PeerMessage message) {
    replicas.receive(PRIMARY, message);
  }

  static void addRow(RowBlockWriter rows, int tableId, String key, String row) {
    rows.append(
        tableId, key.getBytes(UTF_8), 0, key.length(), row.getBytes(UTF_8), 0, row.length());
  }

  void runTicks(int count) {
    long endNanos = getNanoTime() + count * ReplicaContext.TICK_NANOS;
    runUntil(() -> getNanoTime() >= endNanos);
  }

  private void tick() {
    schedule(ReplicaContext.TICK_NANOS, this::tick);
    replicas.tick();
    memory.reclaim();
  }

  @Override
  public void close() {
    archiveFiles.close();
    disk.close();
    memory.close();
  }
}
