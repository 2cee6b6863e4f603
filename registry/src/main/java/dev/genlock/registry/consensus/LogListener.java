package dev.genlock.registry.consensus;

import dev.genlock.core.image.Address;
import org.jspecify.annotations.Nullable;

/** The state machine behind a {@link ConsensusLog}. Every method is called on its event loop. */
public interface LogListener {
  /** Applies the next committed entry. A new process starts at a snapshot or the first entry. */
  void apply(byte[] entry);

  /** Encodes the state after the last applied entry. */
  byte[] takeSnapshot();

  /** Replaces the state with a snapshot from any member. */
  void restoreSnapshot(byte[] snapshot);

  /**
   * Reports the presumed leader. It is a hint: safety does not depend on it, and two members may
   * both be told that they lead.
   *
   * @param leader the leader's service address, or null if it is unknown
   */
  void onLeaderChanged(@Nullable Address leader);
}
