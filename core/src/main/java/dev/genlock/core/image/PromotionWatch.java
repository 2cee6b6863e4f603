package dev.genlock.core.image;

import dev.genlock.core.record.Copyable;
import dev.genlock.core.row.KeyHash;
import java.util.Collection;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The check of a deployment's last promotion against the values that are read after it.
 *
 * <pre>
 * WATCHING ──► PASSED, UNREAD or INCONCLUSIVE
 *     └──────► ROLLING_BACK ──► ROLLED_BACK or ROLLBACK_REFUSED
 * </pre>
 *
 * @param epoch that of the promotion
 * @param endMicros {@code durationMicros} after the promotion, unless it was extended
 * @param manifestIds the manifests whose reads count
 * @param storeDigest {@link #computeStoreDigest} at the promotion, or {@link #UNKNOWN_STORES}
 * @param finding the counts of the feature with the most missing values; null while WATCHING
 * @param refusal why the gate has refused the rollback, or null
 * @param isExtended whether an outage has moved {@code endMicros} in this state, which it does once
 * @param rollbackEpoch that of the rollback, or 0
 */
@Copyable
public record PromotionWatch(
    long epoch,
    long endMicros,
    long durationMicros,
    double maxMissingFraction,
    List<String> manifestIds,
    long storeDigest,
    State state,
    @Nullable String finding,
    @Nullable String refusal,
    boolean isExtended,
    long rollbackEpoch)
    implements PromotionWatchBuilder.With {

  /** The {@code storeDigest} of a watch whose counts were in the memory of another cluster. */
  public static final long UNKNOWN_STORES = 0;

  /** Stands for the {@code durationMicros} of a watch of release 0.4.0, which stored none. */
  private static final long DEFAULT_DURATION_MICROS = 60_000_000;

  public PromotionWatch {
    durationMicros = durationMicros == 0 ? DEFAULT_DURATION_MICROS : durationMicros;
  }

  /** The names are part of the stored format and of the HTTP API. */
  public enum State {
    /** Clients count the values that they read. */
    WATCHING,
    /** No feature exceeded the limit until the end. */
    PASSED,
    /** No value was reported until the end. The promotion stays. */
    UNREAD,
    /**
     * Outages hid reads or lost counts, and the others are within the limit. The promotion stays.
     */
    INCONCLUSIVE,
    /** A feature has exceeded the limit, and the rollback has not passed the gate yet. */
    ROLLING_BACK,
    /** The registry has undone the promotion. */
    ROLLED_BACK,
    /** The gate refused the rollback until the end. The promotion stays. */
    ROLLBACK_REFUSED;

    /** Returns whether the registry may still roll the promotion back. */
    public boolean isActive() {
      return this == WATCHING || this == ROLLING_BACK;
    }
  }

  /**
   * Identifies the processes of {@code nodes}, and which of them {@code isRunning}. These hold a
   * watch's counts in their memory.
   */
  public static long computeStoreDigest(Collection<NodeInfo> nodes, Predicate<NodeInfo> isRunning) {
    return nodes.stream()
        .mapToLong(
            node ->
                KeyHash.computeInt64(
                    KeyHash.computeInt64(node.incarnation())
                        + 2L * node.id().hashCode()
                        + (isRunning.test(node) ? 1 : 0)))
        .sum();
  }

  /** Returns whether the values that are read under {@code manifestId} are being counted. */
  public boolean countsManifest(String manifestId) {
    return state == State.WATCHING && manifestIds.contains(manifestId);
  }

  /** Returns the start of the last {@code durationMicros} of the watch. */
  public long getStartMicros() {
    return endMicros - durationMicros;
  }

  public PromotionWatch withExtension(long newEndMicros) {
    return with().endMicros(newEndMicros).isExtended(true).build();
  }

  public PromotionWatch withVerdict(State newState, String newFinding) {
    return with().state(newState).finding(newFinding).refusal(null).isExtended(false).build();
  }

  public PromotionWatch withRollbackOutcome(State newState, @Nullable String newRefusal) {
    return with().state(newState).refusal(newRefusal).build();
  }

  /** Returns what callers may see: a rollback has happened only once its epoch is confirmed. */
  public PromotionWatch withConfirmedState(long confirmedEpoch) {
    return rollbackEpoch > confirmedEpoch ? withState(State.ROLLING_BACK) : this;
  }

  public PromotionWatch withoutManifest(String manifestId) {
    return withManifestIds(manifestIds.stream().filter(id -> !id.equals(manifestId)).toList());
  }
}
