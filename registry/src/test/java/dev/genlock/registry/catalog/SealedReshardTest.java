package dev.genlock.registry.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import dev.genlock.core.image.GenerationState;
import dev.genlock.core.image.Keyspace;
import dev.genlock.core.image.Reshard;
import dev.genlock.core.image.ViewGeneration;
import java.util.List;
import org.junit.jupiter.api.Test;

class SealedReshardTest extends DataVersionFixture {
  /** The new shards may have reported that they are ready before they knew the view. */
  @Test
  void viewThatIsAppliedAfterTheSealWaitsForTheNewShards() {
    apply(formatSource("initial_load: none, max_lag: never"));
    Keyspace keyspace = host.getImage().keyspaces().get(findSource(1).keyspaceId());
    host.editImage(
        image ->
            image.keyspaces.put(
                keyspace.withShards(
                    keyspace.shardIds(),
                    new Reshard(
                        host.createShards(image, keyspace.id()), Reshard.Phase.SEALED, 1))));

    applyAndBackfill(formatView("prep", 1, "2h"));
    assertThat(listViewStates()).containsExactly(GenerationState.BACKFILLING);

    host.editImage(
        image ->
            image.keyspaces.put(
                keyspace.withShards(
                    image.keyspaces.find(keyspace.id()).reshard().idleShardIds(), null)));
    completeBackfills();
    assertThat(listViewStates()).containsExactly(GenerationState.READY);
  }

  private List<GenerationState> listViewStates() {
    return host.getImage().views().values().stream().map(ViewGeneration::state).toList();
  }
}
