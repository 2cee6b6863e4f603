package dev.genlock.registry.consensus;

import dev.genlock.core.image.Address;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The state machine behind a {@link ConsensusLog}. It is called on its event loop, except where
 * noted.
 */
public interface LogListener {
  /** Applies the next committed entry. A new process starts at a snapshot or the first entry. */
  void apply(byte[] entry);

  /** Captures the state after the last applied entry. The result encodes it, on any thread. */
  Supplier<byte[]> captureSnapshot();

  /**
   * Decodes a snapshot from any member, on any thread. The result must be run on the loop, and
   * replaces the state.
   */
  Runnable decodeSnapshot(byte[] snapshot);

  /**
   * Reports the presumed leader. It is a hint: safety does not depend on it, and two members may
   * both be told that they lead.
   *
   * @param leader the leader's service address, or null if it is unknown
   */
  void onLeaderChanged(@Nullable Address leader);
}
