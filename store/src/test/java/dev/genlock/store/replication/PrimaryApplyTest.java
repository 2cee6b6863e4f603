package dev.genlock.store.replication;

import static org.assertj.core.api.Assertions.assertThat;

import dev.genlock.core.image.Roster;
import dev.genlock.core.row.KeyHash;
import dev.genlock.core.row.RowBlockWriter;
import dev.genlock.protocol.transport.EventLoop;
import dev.genlock.store.disk.TestDiskBudgets;
import dev.genlock.store.lease.RegistrySession;
import dev.genlock.store.state.BatchLimits;
import dev.genlock.store.state.LogEntry;
import dev.genlock.store.state.TableCommand;
import dev.genlock.store.table.TableMemory;
import dev.genlock.store.testing.TestArchives;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;

class PrimaryApplyTest {
  private static final int SHARD_ID = 1;
  private static final int SOURCE_ID = 2;
  private static final String NODE_ID = "node";

  private Runnable onTableCreation = () -> {};

  /**
   * Otherwise a read could see a write in one generation, and a later read not yet in another. The
   * entry creates a table, whose hash seed lets the test observe the state in the middle of it.
   */
  @Test
  void rowsArePendingWhileThePrimaryAppliesThem() {
    try (TableMemory memory = new TableMemory()) {
      ShardReplica replica = startOnlyReplica(memory);
      replica.getPrimary().append(createContent(SOURCE_ID, new RowBlockWriter()));
      replica.getPrimary().handleStored();
      byte[] key = {1, 2, 3};
      long keyHash = KeyHash.compute(key, 0, key.length);
      RowBlockWriter rows = new RowBlockWriter();
      rows.append(SOURCE_ID, key, 0, key.length, new byte[32], 0, 32);
      List<Boolean> pendingDuringApply = new ArrayList<>();
      onTableCreation =
          () ->
              pendingDuringApply.add(
                  replica.getState().getPendingKeys().contains(SOURCE_ID, keyHash));

      replica.getPrimary().append(createContent(SOURCE_ID + 1, rows));
      replica.getPrimary().handleStored();

      assertThat(pendingDuringApply).containsExactly(true);
      assertThat(replica.getState().getPendingKeys().contains(SOURCE_ID, keyHash)).isFalse();
    }
  }

  private static LogEntry.Content createContent(int newSourceId, RowBlockWriter sourceRows) {
    TableCommand start =
        new TableCommand(TableCommand.Kind.START_VIEW, 10 + newSourceId, newSourceId, 1);
    return new LogEntry.Content(0, List.of(start), new RowBlockWriter(), sourceRows);
  }

  /** Returns a leading replica that has neither peers nor a disk. */
  private ShardReplica startOnlyReplica(TableMemory memory) {
    RandomGenerator random =
        () -> {
          onTableCreation.run();
          return 42;
        };
    EventLoop loop =
        (EventLoop)
            Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {EventLoop.class},
                (_, method, _) -> method.getName().equals("getRandom") ? random : 0L);
    RegistrySession session = ReplicaFixture.createUnstartedSession(loop, NODE_ID);
    ReplicaContext context =
        new ReplicaContext(
            loop,
            null,
            TestDiskBudgets.createUnlimited(),
            memory,
            TestArchives.createStore(memory),
            null,
            session,
            BatchLimits.DEFAULT,
            VisibilitySettings.DEFAULT,
            new ReplicationMetrics(new SimpleMeterRegistry()));
    ShardReplica replica = new ShardReplica(SHARD_ID, context, ReplicaKind.CACHE);
    List<String> nodeIds = List.of(NODE_ID);
    replica.updateRoster(
        new Roster(
            SHARD_ID,
            1,
            1,
            1,
            NODE_ID,
            false,
            List.of(new Roster.Voter(NODE_ID, "disk")),
            nodeIds,
            List.of(session.getSelf()),
            List.of(),
            new Roster.Target(NODE_ID, nodeIds, List.of())));
    assertThat(replica.isLeading()).isTrue();
    return replica;
  }
}
