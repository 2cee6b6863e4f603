package dev.genlock.core.image;

import java.util.Arrays;
import java.util.Objects;

/**
 * Erased keys of one entity, as keyed hashes. Shards remove the rows that were written under these
 * keys before {@code epoch}, and ignore later writes that are dated up to {@code timeMicros}.
 *
 * @param id unique, because one command may add several records
 * @param hashKey the key of the {@link ErasureHasher}. Each distinct one costs a hash per row.
 * @param digests at most {@link #MAX_KEY_COUNT} digests in sequence
 */
public record Erasure(
    long id, long epoch, long timeMicros, String entityName, byte[] hashKey, byte[] digests) {
  public static final int MAX_KEY_COUNT = 4096;

  public int getKeyCount() {
    return digests.length / ErasureHasher.DIGEST_LENGTH;
  }

  public Erasure withIdAndEpoch(long newId, long newEpoch) {
    return new Erasure(newId, newEpoch, timeMicros, entityName, hashKey, digests);
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof Erasure erasure
        && id == erasure.id
        && epoch == erasure.epoch
        && timeMicros == erasure.timeMicros
        && entityName.equals(erasure.entityName)
        && Arrays.equals(hashKey, erasure.hashKey)
        && Arrays.equals(digests, erasure.digests);
  }

  @Override
  public int hashCode() {
    return Objects.hash(id, epoch);
  }
}
