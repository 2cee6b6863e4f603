package dev.genlock.registry.node;

import static org.assertj.core.api.Assertions.assertThat;

import dev.genlock.protocol.control.RegistryMessage;
import dev.genlock.registry.testing.FakeStoreNode;
import dev.genlock.registry.testing.TestRegistry;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LeaseMetadataTest {
  /** A store node of release 0.2.0 can decode neither. */
  @ParameterizedTest
  @ValueSource(ints = {2, 3})
  void storeNodeGetsTheVotersAndTheTimelineOnlyAtVersion3(int version) {
    FakeStoreNode store = new TestRegistry(1, version).stores.get("n0");

    assertThat(store.getReceived(RegistryMessage.Voters.class)).hasSize(version == 3 ? 1 : 0);
    assertThat(store.getReceived(RegistryMessage.LeaseGrant.class).getLast().timelineId() != null)
        .isEqualTo(version == 3);
  }
}
