package dev.genlock.protocol.admin;

import dev.genlock.core.image.PromotionWatch;
import dev.genlock.core.row.Timestamps;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import org.jspecify.annotations.Nullable;

/** A {@link PromotionWatch} as replies show it. */
public record WatchStatus(
    long epoch,
    Instant until,
    double maxMissingFraction,
    PromotionWatch.State state,
    @Nullable String finding,
    @Nullable String refusal) {
  /** Returns null if {@code watch} is null. */
  public static @Nullable WatchStatus fromWatch(@Nullable PromotionWatch watch) {
    return watch == null
        ? null
        : new WatchStatus(
            watch.epoch(),
            Timestamps.toInstant(watch.endMicros()),
            watch.maxMissingFraction(),
            watch.state(),
            watch.finding(),
            watch.refusal());
  }

  /** Returns a description for people, which does not name the deployment. */
  public String formatText() {
    return "the watch of the promotion at epoch %d, with max_missing_fraction %s until %s, is %s"
            .formatted(epoch, maxMissingFraction, until.truncatedTo(ChronoUnit.SECONDS), state)
        + (finding == null ? "" : ": " + finding)
        + (refusal == null ? "" : ". The rollback was refused: " + refusal);
  }
}
