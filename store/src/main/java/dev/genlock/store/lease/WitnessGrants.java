package dev.genlock.store.lease;

import dev.genlock.core.image.Address;
import dev.genlock.protocol.control.RegistryMessage;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The newest request that each registry node has answered as a witness. */
final class WitnessGrants {
  private final Map<Address, Long> sentNanosByWitness = new HashMap<>();

  /** The highest count reported, because a witness may not know that voters were added. */
  private int witnessCount;

  /**
   * Records a grant for a request sent at {@code sentNanos}. Returns the latest time at or after
   * which requests were sent that a majority has granted, or null if there is no majority.
   */
  @Nullable Long record(RegistryMessage.WitnessGrant grant, long sentNanos) {
    witnessCount = Math.max(witnessCount, grant.witnessCount());
    sentNanosByWitness.merge(
        grant.witness(), sentNanos, (old, next) -> next - old > 0 ? next : old);
    return sentNanosByWitness.values().stream()
        .sorted((first, second) -> Long.signum(second - first))
        .skip(witnessCount / 2)
        .findFirst()
        .orElse(null);
  }
}
