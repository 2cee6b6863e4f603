package dev.genlock.harness.workload;

import java.util.random.RandomGenerator;
import org.apache.commons.rng.sampling.distribution.DiscreteSampler;
import org.apache.commons.rng.sampling.distribution.RejectionInversionZipfSampler;

/**
 * Draws the keys of reads and writes from one Zipf distribution per entity. The rank of each key
 * drifts with the wall clock, so all processes agree on the hot set. Not thread-safe.
 */
public final class KeySampler {
  /** Returned when a view covers no key. */
  public static final long NO_KEY = -1;

  /** The limit on the draws for one key, as a multiple of their mean number without skew. */
  private static final int MAX_ATTEMPT_FACTOR = 4;

  private final RandomGenerator random;
  private final WorkloadSpec.Reads reads;
  private final DiscreteSampler[] rankSamplers;

  public KeySampler(Workload workload, RandomGenerator random) {
    this.random = random;
    reads = workload.getSpec().reads();
    rankSamplers =
        workload.getEntities().stream()
            .map(WorkloadEntity::spec)
            .map(
                entity ->
                    RejectionInversionZipfSampler.of(
                        random::nextLong, entity.keyCount(), entity.zipfExponent()))
            .toArray(DiscreteSampler[]::new);
  }

  /** Returns a key to read, which may be unknown to every view. */
  public long sampleReadKey(WorkloadEntity entity, long nowMicros) {
    if (random.nextDouble() < reads.unknownKeyFraction()) {
      return entity.spec().keyCount() + random.nextLong(1L << 40);
    }
    return sampleKnownKey(entity, nowMicros);
  }

  /**
   * Returns a key that {@code view} covers, or {@link #NO_KEY}. At a high skew nearly all draws can
   * be the same uncovered key, so after a few the next covered key is taken.
   */
  public long sampleWriteKey(WorkloadView view, long nowMicros) {
    int drawCount = (int) Math.ceil(MAX_ATTEMPT_FACTOR / view.getGroup().coverage());
    long key = 0;
    for (long attempt = 0; attempt < drawCount + view.keyCount; attempt++) {
      key =
          attempt < drawCount
              ? sampleKnownKey(view.getEntity(), nowMicros)
              : (key + 1) % view.keyCount;
      if (Oracle.isCovered(view, key)) {
        return key;
      }
    }
    return NO_KEY;
  }

  public long sampleKnownKey(WorkloadEntity entity, long nowMicros) {
    long drift = (long) (nowMicros * 1e-6 * reads.driftKeysPerSecond());
    return Math.floorMod(
        rankSamplers[entity.index()].sample() - 1 + drift, entity.spec().keyCount());
  }
}
