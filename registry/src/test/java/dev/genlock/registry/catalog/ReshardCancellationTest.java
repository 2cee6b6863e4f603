package dev.genlock.registry.catalog;

import static dev.genlock.core.error.ErrorCode.CONFLICT;
import static dev.genlock.core.error.ErrorCode.NOT_FOUND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.genlock.core.error.ErrorCode;
import dev.genlock.core.image.Keyspace;
import dev.genlock.core.image.Reshard;
import dev.genlock.core.image.Roster;
import dev.genlock.protocol.admin.AdminRequest;
import dev.genlock.protocol.control.NodeMessage;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Keyspace 1 is changing from shards 1 to 3 to shards 4 to 6. Shard 5 has no live replica. */
class ReshardCancellationTest extends CatalogFixture {
  private static final List<Integer> OLD_SHARD_IDS = List.of(1, 2, 3);
  private static final List<Integer> NEW_SHARD_IDS = List.of(4, 5, 6);

  private void startReshard(Reshard.Phase phase) {
    applyAndBackfill(
        formatSource("initial_load: none, max_lag: never") + formatView("prep", 1, "never"));
    push(1);
    host.editImage(
        editor -> {
          assertThat(host.createShards(editor, 1)).isEqualTo(NEW_SHARD_IDS);
          for (int shardId : List.of(1, 2, 3, 4, 6)) {
            Roster roster = editor.rosters.find(shardId);
            editor.rosters.put(
                new Roster(
                    shardId,
                    1,
                    1,
                    1,
                    roster.primary(),
                    false,
                    List.of(new Roster.Voter(roster.primary(), "disk")),
                    List.of(roster.primary()),
                    List.of(new Roster.Reader(roster.primary(), 1)),
                    List.of(),
                    roster.target()));
          }
          boolean switched = phase == Reshard.Phase.SWITCHED;
          Reshard reshard =
              new Reshard(switched ? OLD_SHARD_IDS : NEW_SHARD_IDS, phase, editor.getNextEpoch());
          editor.keyspaces.put(
              getKeyspace().withShards(switched ? NEW_SHARD_IDS : OLD_SHARD_IDS, reshard));
        });
  }

  private Keyspace getKeyspace() {
    return host.getImage().keyspaces().get(1);
  }

  private void assertCancelled() {
    assertThat(getKeyspace().reshard()).isNull();
    assertThat(getKeyspace().shardIds()).isEqualTo(OLD_SHARD_IDS);
    assertThat(host.getImage().rosters().keySet()).containsExactlyElementsOf(OLD_SHARD_IDS);
    assertThat(getStatus().sources().getFirst().gaps()).isEmpty();
  }

  @ParameterizedTest
  @EnumSource(names = {"COPYING", "SEALED"})
  void operatorCancelsAReshardThatHasNotSwitched(Reshard.Phase phase) {
    startReshard(phase);

    call(new AdminRequest.CancelReshard(1));

    assertCancelled();
    assertThat(getStatus().warnings()).isEmpty();
    assertThat(call(new AdminRequest.GetKeyspaces()).keyspaces().getFirst().reshardFailure())
        .contains("operator");
  }

  @Test
  void nodeThatRunsOutOfMemoryCancelsOnlyThePhaseThatItNames() {
    startReshard(Reshard.Phase.COPYING);
    long phaseEpoch = getKeyspace().reshard().phaseEpoch();

    for (long epoch : List.of(phaseEpoch - 1, phaseEpoch)) {
      assertThat(getKeyspace().reshard()).isNotNull();
      host.catalog.onWorkFailed(
          new NodeMessage.WorkFailed(
              NodeMessage.WorkKind.RESHARD,
              1,
              epoch,
              ErrorCode.INSUFFICIENT_MEMORY,
              "store-1 is full"));
      host.loop.runForMillis(0);
    }

    assertCancelled();
    assertThat(getStatus().warnings()).singleElement().asString().contains("store-1 is full");
  }

  @Test
  void switchedOrUnknownReshardCannotBeCancelled() {
    startReshard(Reshard.Phase.SWITCHED);

    assertRefused(CONFLICT, new AdminRequest.CancelReshard(1)).contains("has switched");
    assertRefused(NOT_FOUND, new AdminRequest.CancelReshard(2));
  }

  @ParameterizedTest
  @EnumSource(names = {"COPYING", "SEALED"})
  void recoveryOfANewShardCancelsTheReshard(Reshard.Phase phase) {
    startReshard(phase);

    call(new AdminRequest.RecoverShard(5));

    assertCancelled();
    assertThat(getStatus().warnings()).singleElement().asString().contains("shard 5 was lost");
    call(new AdminRequest.CancelReshard(1));
    assertThat(getStatus().warnings()).isEmpty();
  }

  @Test
  void recoveryOfANewShardAfterTheSwitchReturnsToTheOldShards() {
    startReshard(Reshard.Phase.SWITCHED);

    long epoch = call(new AdminRequest.RecoverShard(5)).epoch();

    assertThat(getKeyspace().shardIds()).isEqualTo(OLD_SHARD_IDS);
    assertThat(getKeyspace().reshard())
        .isEqualTo(new Reshard(NEW_SHARD_IDS, Reshard.Phase.SWITCHED, epoch));
    assertThat(getStatus().sources().getFirst().gaps()).isEmpty();
  }
}
