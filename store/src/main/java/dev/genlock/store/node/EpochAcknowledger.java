package dev.genlock.store.node;

import dev.genlock.core.image.ClusterImage;
import dev.genlock.core.image.Keyspace;
import dev.genlock.core.image.Reshard;
import dev.genlock.core.image.Roster;
import dev.genlock.protocol.control.NodeMessage;
import dev.genlock.store.lease.NodeSession;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Tells the registry that this process has stopped reading the shards that it lost, whenever writes
 * would otherwise wait for its lease: it is a departing reader, or a reshard has switched.
 */
final class EpochAcknowledger {
  private final NodeSession session;

  private @Nullable CompletableFuture<Boolean> departure;

  EpochAcknowledger(NodeSession session) {
    this.session = session;
  }

  /** Follows a new image. The serving view must have followed it, and revoked the older views. */
  void handleImage() {
    ClusterImage image = session.getImage();
    Roster.Reader self = session.getSelf();
    NodeMessage message =
        new NodeMessage.EpochAcknowledgement(self.nodeId(), self.incarnation(), image.epoch());
    boolean isDeparting =
        image.rosters().values().stream()
            .anyMatch(roster -> roster.hasDeparting(self.nodeId(), self.incarnation()));
    if (image.keyspaces().values().stream().anyMatch(this::isMemberOfReplacedShard)) {
      // The old shards are deleted next, so a salvage must find that the new ones replaced them.
      session.getSavedLayout().runWhenSaved(image.epoch(), () -> session.send(message));
    } else if (isDeparting) {
      session.send(message);
    }
    if (departure != null && !isDeparting && !image.isLive(self.nodeId())) {
      departure.complete(true);
    }
  }

  /** Completes when the node is marked failed and no commit waits for it as a departing reader. */
  CompletableFuture<Boolean> awaitDeparture() {
    CompletableFuture<Boolean> result = new CompletableFuture<>();
    departure = result;
    handleImage();
    return result;
  }

  private boolean isMemberOfReplacedShard(Keyspace keyspace) {
    Reshard reshard = keyspace.reshard();
    Roster.Reader self = session.getSelf();
    return reshard != null
        && reshard.phase() == Reshard.Phase.SWITCHED
        && reshard.idleShardIds().stream()
            .map(session.getImage().rosters()::get)
            .filter(Objects::nonNull)
            .anyMatch(
                roster ->
                    roster.hasReader(self.nodeId(), self.incarnation())
                        || roster.hasDeparting(self.nodeId(), self.incarnation()));
  }
}
