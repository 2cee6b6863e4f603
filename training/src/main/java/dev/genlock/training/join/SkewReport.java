package dev.genlock.training.join;

import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The result of recomputing logged vectors from the history.
 *
 * @param checkedVectorCount the vectors that were recomputed in full, or in which a part differs
 * @param mismatchCount those with a value that no recorded state around their read gives
 * @param timingSkewCount those that equal a state just before or after the one of a training set
 * @param uncheckedVectorCount the others, for which the history has a gap
 * @param sampledFraction the share of the period's logged reads that was examined
 * @param mismatches the first ones
 */
public record SkewReport(
    String deployment,
    long checkedVectorCount,
    long mismatchCount,
    long timingSkewCount,
    long uncheckedVectorCount,
    double sampledFraction,
    List<Mismatch> mismatches) {
  /** It has no key or value, because monitors may see it. */
  public record Mismatch(@Nullable String requestId, Instant time, String view, int generation) {}
}
