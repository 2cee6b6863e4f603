package dev.genlock.store.replication;

import dev.genlock.core.image.Roster;
import java.util.Set;

/**
 * What a replica does in one term.
 *
 * <p>Every term starts with a new {@link Follower}. If the term's roster appoints this process, a
 * {@link Primary} or a {@link ColdRecovery} replaces it. Only a higher term ends those two. A
 * delayed replica is a {@link DelayedFollower} in all terms.
 */
sealed interface ReplicaRole permits Follower, DelayedFollower, Primary, ColdRecovery {
  /** Takes the roster of a new image, in which the roster or a node may have changed. */
  void updateRoster(Roster roster);

  /** Handles a message of the role's term, and ignores those that are meant for other roles. */
  void receive(Roster.Reader sender, PeerMessage message);

  /** Adds the nodes that stall this role to {@code suspects}. */
  void tick(Set<String> suspects);

  /** The log's stored index has grown. */
  default void handleStored() {}

  default void close() {}
}
