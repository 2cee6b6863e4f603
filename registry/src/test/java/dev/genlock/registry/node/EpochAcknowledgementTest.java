package dev.genlock.registry.node;

import static org.assertj.core.api.Assertions.assertThat;

import dev.genlock.core.image.Keyspace;
import dev.genlock.core.image.Reshard;
import dev.genlock.core.image.Roster;
import dev.genlock.protocol.control.NodeMessage;
import dev.genlock.registry.testing.FakeStoreNode;
import dev.genlock.registry.testing.TestRegistry;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Nodes n0 to n2 are the voters of every shard, and n3 is a cache of shard 1. */
class EpochAcknowledgementTest {
  private static final List<String> VOTER_IDS = List.of("n0", "n1", "n2");

  private final TestRegistry registry = new TestRegistry(3);

  @BeforeEach
  void createCache() {
    registry.createKeyspace(1);
    registry.startStore("n3", "zone0");
    registry.loop.runForMillis(600);
    registry.runCommand((host, editor) -> host.setDraining(editor, "n3", true));
    registry.loop.runForMillis(6_000);
    setReaders(List.of("n0", "n1", "n2", "n3"));
  }

  @Test
  void departingReaderIsClearedByItsOwnAcknowledgementOfItsRemoval() {
    long epoch = setReaders(VOTER_IDS);

    acknowledge("n3", epoch - 1);
    acknowledge("n2", epoch);
    registry.stores.get("n3").sendMessage(new NodeMessage.EpochAcknowledgement("n3", 0, epoch));
    registry.loop.runForMillis(200);
    assertThat(registry.getRoster(1).departing()).hasSize(1);

    acknowledge("n3", epoch);
    assertThat(registry.getRoster(1).departing()).isEmpty();
  }

  @Test
  void reshardEndsWhenEveryOldReaderHasAcknowledgedTheSwitch() {
    long epoch = switchShards();

    VOTER_IDS.forEach(id -> acknowledge(id, epoch));
    acknowledge("n3", epoch - 1);
    assertThat(getKeyspace().reshard()).isNotNull();

    acknowledge("n3", epoch);
    assertThat(getKeyspace().reshard()).isNull();
  }

  @Test
  void reshardWaitsOneFenceTimeForASilentDepartingReader() {
    long epoch = switchShards();
    setReaders(VOTER_IDS);

    VOTER_IDS.forEach(id -> acknowledge(id, epoch));
    registry.loop.runForMillis(2_800);
    assertThat(getKeyspace().reshard()).isNotNull();

    registry.loop.runUntil(500, () -> getKeyspace().reshard() == null);
  }

  /** Returns the epoch of the change. */
  private long setReaders(List<String> readerIds) {
    Roster roster = registry.getRoster(1);
    registry
        .stores
        .get(roster.primary())
        .propose(roster, roster.primary(), VOTER_IDS, VOTER_IDS, readerIds);
    registry.loop.runUntil(100, () -> registry.getRoster(1).readers().size() == readerIds.size());
    return registry.getImage().epoch();
  }

  /** Returns the epoch of the switch. */
  private long switchShards() {
    var _ = registry.getHost().startReshard(1, 4, false);
    registry.loop.runUntil(100, () -> getKeyspace().reshard() != null);
    while (getKeyspace().reshard().phase() != Reshard.Phase.SWITCHED) {
      long phaseEpoch = getKeyspace().reshard().phaseEpoch();
      for (Roster roster : registry.getRosters()) {
        registry
            .stores
            .get(roster.primary())
            .sendMessage(new NodeMessage.ReshardReady(roster.shardId(), phaseEpoch, false));
      }
      registry.loop.runUntil(20, () -> getKeyspace().reshard().phaseEpoch() > phaseEpoch);
    }
    return getKeyspace().reshard().phaseEpoch();
  }

  private void acknowledge(String nodeId, long epoch) {
    FakeStoreNode store = registry.stores.get(nodeId);
    store.sendMessage(new NodeMessage.EpochAcknowledgement(nodeId, store.getIncarnation(), epoch));
    registry.loop.runForMillis(20);
  }

  private Keyspace getKeyspace() {
    return registry.getImage().keyspaces().get(1);
  }
}
