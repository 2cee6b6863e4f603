package dev.genlock.registry.node;

import static org.assertj.core.api.Assertions.assertThat;

import dev.genlock.protocol.control.RegistryMessage;
import dev.genlock.registry.testing.FakeStoreNode;
import dev.genlock.registry.testing.TestRegistry;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class StatusWindowTest {
  private static final int STORE_COUNT = 500;

  private final TestRegistry registry = new TestRegistry(STORE_COUNT);
  private final List<String> answeredIds = new ArrayList<>();

  @Test
  void surveyAsksOneWindowOfNodesAtATime() {
    registry.stores.values().forEach(store -> store.silent = true);
    requestAllStatuses();
    registry.loop.runForMillis(50);

    assertThat(registry.stores.values())
        .filteredOn(store -> !store.getReceived(RegistryMessage.StatusRequest.class).isEmpty())
        .hasSize(ConnectedNodes.STATUS_WINDOW_SIZE);
  }

  @Test
  void silentNodesDelayTheOthersOnlyBriefly() {
    List<FakeStoreNode> silentStores = registry.stores.values().stream().limit(100).toList();
    silentStores.forEach(store -> store.silent = true);
    requestAllStatuses();
    registry.loop.runForMillis(250);

    assertThat(answeredIds).hasSize(STORE_COUNT - silentStores.size()).doesNotHaveDuplicates();
  }

  private void requestAllStatuses() {
    RegistryMessage.StatusRequest request = RegistryMessage.StatusRequest.SHARDS_ONLY;
    for (String nodeId : registry.stores.keySet()) {
      registry
          .getHost()
          .requestStatus(
              nodeId,
              request,
              status -> {
                if (status != null) {
                  answeredIds.add(nodeId);
                }
              });
    }
  }
}
