package dev.genlock.protocol.admin;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.genlock.core.image.PromotionWatch;
import dev.genlock.core.row.Timestamps;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import org.jspecify.annotations.Nullable;

/**
 * A {@link PromotionWatch} as replies show it.
 *
 * @param state UNREAD if {@code inconclusive}, because clients of release 0.4.0 cannot decode
 *     INCONCLUSIVE
 */
public record WatchStatus(
    long epoch,
    Instant until,
    double maxMissingFraction,
    PromotionWatch.State state,
    @Nullable String finding,
    @Nullable String refusal,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean inconclusive) {
  /** Returns null if {@code watch} is null. */
  public static @Nullable WatchStatus fromWatch(@Nullable PromotionWatch watch) {
    if (watch == null) {
      return null;
    }
    boolean inconclusive = watch.state() == PromotionWatch.State.INCONCLUSIVE;
    return new WatchStatus(
        watch.epoch(),
        Timestamps.toInstant(watch.endMicros()),
        watch.maxMissingFraction(),
        inconclusive ? PromotionWatch.State.UNREAD : watch.state(),
        watch.finding(),
        watch.refusal(),
        inconclusive);
  }

  /** Returns the state, which may be INCONCLUSIVE. */
  public PromotionWatch.State resolveState() {
    return inconclusive ? PromotionWatch.State.INCONCLUSIVE : state;
  }

  /** Returns a description for people, which does not name the deployment. */
  public String formatText() {
    return "the watch of the promotion at epoch %d, with max_missing_fraction %s until %s, is %s"
            .formatted(
                epoch, maxMissingFraction, until.truncatedTo(ChronoUnit.SECONDS), resolveState())
        + (finding == null ? "" : ": " + finding)
        + (refusal == null ? "" : ". The rollback was refused: " + refusal);
  }
}
