package dev.genlock.registry.placement;

import static org.assertj.core.api.Assertions.assertThat;

import dev.genlock.core.image.CacheMode;
import dev.genlock.core.image.ClusterImage;
import dev.genlock.core.image.Keyspace;
import dev.genlock.core.image.Roster;
import dev.genlock.protocol.codec.MessageCodec;
import dev.genlock.registry.testing.TestRegistry;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Ninety nodes cache the 20 shards of two keyspaces. Node n9 is no voter. */
class CacheMembershipTest {
  private static final int STORE_COUNT = 90;
  private static final String CACHE_ID = "n9";

  private final TestRegistry registry = new TestRegistry(STORE_COUNT);

  @BeforeEach
  void cacheKeyspaces() {
    registry.stores.values().forEach(store -> store.followsTargets = true);
    for (int keyspaceId = 1; keyspaceId <= 2; keyspaceId++) {
      registry.createCompactKeyspace(keyspaceId);
      registry.pinLayout(keyspaceId, new Keyspace.Pin(null, CacheMode.ALL_NODES));
    }
    registry.loop.runUntil(10_000, () -> hasReaderCount(STORE_COUNT));
    registry.stores.values().forEach(store -> store.followsTargets = false);
    assertThat(registry.getRosters()).hasSize(20).allMatch(r -> r.findVoter(CACHE_ID) == null);
  }

  @Test
  void nodeLeavesAndJoinsAllShardsInOneSmallChangeEach() {
    ClusterImage complete = registry.getImage();
    registry.stores.get(CACHE_ID).silent = true;
    registry.loop.runUntil(2000, () -> hasReaderCount(STORE_COUNT - 1));
    assertOneSmallChangeSince(complete);

    registry.loop.runForMillis(4000);
    registry.stores.get(CACHE_ID).silent = false;
    registry.loop.runUntil(2000, () -> registry.isLive(CACHE_ID));
    ClusterImage returned = registry.getImage();
    for (Roster roster : returned.rosters().values()) {
      List<String> readerIds = new ArrayList<>(registry.stores.keySet());
      registry
          .stores
          .get(roster.primary())
          .propose(roster, roster.primary(), roster.durable(), roster.durable(), readerIds);
      registry.loop.runForMillis(20);
    }

    assertThat(hasReaderCount(STORE_COUNT)).isTrue();
    assertOneSmallChangeSince(returned);
  }

  private void assertOneSmallChangeSince(ClusterImage older) {
    assertThat(registry.getImage().epoch()).isEqualTo(older.epoch() + 1);
    assertThat(MessageCodec.encode(registry.getImage().computeDeltaFrom(older)))
        .hasSizeLessThan(1000);
  }

  private boolean hasReaderCount(int readerCount) {
    return registry.getRosters().stream().allMatch(r -> r.readers().size() == readerCount);
  }
}
