package dev.genlock.core.image;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The check of a deployment's last promotion against the values that are read after it.
 *
 * <pre>
 * WATCHING ──► PASSED or UNREAD
 *     └──────► ROLLING_BACK ──► ROLLED_BACK or ROLLBACK_REFUSED
 * </pre>
 *
 * @param epoch that of the promotion
 * @param manifestIds the manifests whose reads count
 * @param finding the counts of the feature with the most missing values; null while WATCHING
 * @param refusal why the gate has refused the rollback, or null
 */
public record PromotionWatch(
    long epoch,
    long endMicros,
    double maxMissingFraction,
    List<String> manifestIds,
    State state,
    @Nullable String finding,
    @Nullable String refusal) {

  /** The names are part of the stored format and of the HTTP API. */
  public enum State {
    /** Clients count the values that they read. */
    WATCHING,
    /** No feature exceeded the limit until the end. */
    PASSED,
    /** No value was reported until the end. The promotion stays. */
    UNREAD,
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

  /** Returns whether the values that are read under {@code manifestId} are being counted. */
  public boolean countsManifest(String manifestId) {
    return state == State.WATCHING && manifestIds.contains(manifestId);
  }

  public PromotionWatch withVerdict(State newState, String newFinding) {
    return new PromotionWatch(
        epoch, endMicros, maxMissingFraction, manifestIds, newState, newFinding, null);
  }

  public PromotionWatch withRollbackOutcome(State newState, @Nullable String newRefusal) {
    return new PromotionWatch(
        epoch, endMicros, maxMissingFraction, manifestIds, newState, finding, newRefusal);
  }

  public PromotionWatch withoutManifest(String manifestId) {
    List<String> remainingIds = manifestIds.stream().filter(id -> !id.equals(manifestId)).toList();
    return new PromotionWatch(
        epoch, endMicros, maxMissingFraction, remainingIds, state, finding, refusal);
  }
}
