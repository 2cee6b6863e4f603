package dev.genlock.store.replication;

import dev.genlock.core.image.ClusterImage;
import dev.genlock.core.image.Erasure;
import dev.genlock.core.image.Roster;
import dev.genlock.core.image.SourceGeneration;
import dev.genlock.store.state.ShardState;

/** Finds the changes that a forced recovery has lost, and that must be repeated before any read. */
final class RecoveredState {
  private RecoveredState() {}

  static boolean isOutdated(ClusterImage image, Roster roster, ShardState state) {
    return hasLostErasure(image, roster, state) || hasLostSwitch(image, roster, state);
  }

  /**
   * Returns whether the shard lacks an erasure that may have been acknowledged before a recovery.
   */
  private static boolean hasLostErasure(ClusterImage image, Roster roster, ShardState state) {
    return state.getErasedEpoch() < roster.forcedRecoveryEpoch()
        && image.erasures().descendingMap().values().stream()
            .mapToLong(Erasure::epoch)
            .takeWhile(epoch -> epoch > state.getErasedEpoch())
            .anyMatch(epoch -> epoch < roster.forcedRecoveryEpoch());
  }

  /** Returns whether the shard serves a data version that was replaced before a recovery. */
  private static boolean hasLostSwitch(ClusterImage image, Roster roster, ShardState state) {
    return roster.forcedRecoveryEpoch() > 0
        && state.getSources().stream()
            .anyMatch(
                table -> {
                  SourceGeneration source = image.sources().get(table.getId());
                  return source != null
                      && source.getSealedVersion().mayPrecedeRecovery(roster.forcedRecoveryEpoch())
                      && source.getSealedVersion().tableId() != table.getVersionId();
                });
  }
}
