package dev.genlock.harness.bench;

import java.util.function.DoublePredicate;

/**
 * Finds the highest rate that passes a full run. Short probes locate the limit roughly, and full
 * runs then bracket and bisect it, so the result is a rate that was held and never an
 * interpolation.
 */
final class CapacitySearch {
  private static final double BRACKET_RATIO = 1.11;
  private static final int MAX_PROBE_COUNT = 16;
  private static final int MAX_FULL_RUN_COUNT = 8;

  /** Full runs add rollouts and more windows, so they pass at a lower rate than probes. */
  private static final double FIRST_FULL_RUN_FRACTION = 0.9;

  private CapacitySearch() {}

  /** Returns the highest rate that passed a full run, or 0 if none did. */
  static double findCapacity(
      double initialRate, DoublePredicate passesProbe, DoublePredicate passesFullRun) {
    // One stall fails a short probe, and would send the search far below the limit.
    DoublePredicate passesEitherProbe = passesProbe.or(passesProbe);
    double probedRate = findLimit(initialRate, 2, MAX_PROBE_COUNT, passesEitherProbe);
    return probedRate == 0
        ? 0
        : findLimit(probedRate * FIRST_FULL_RUN_FRACTION, 1.1, MAX_FULL_RUN_COUNT, passesFullRun);
  }

  /** Steps by a ratio that grows up to 2 until it has a passed and a failed rate, then bisects. */
  private static double findLimit(
      double initialRate, double firstStepRatio, int maxTestCount, DoublePredicate passes) {
    double passed = 0;
    double failed = Double.POSITIVE_INFINITY;
    double stepRatio = firstStepRatio;
    double rate = Math.rint(initialRate);
    for (int i = 0;
        i < maxTestCount && rate > passed && rate < failed && failed / passed > BRACKET_RATIO;
        i++) {
      if (passes.test(rate)) {
        passed = rate;
      } else {
        failed = rate;
      }
      rate =
          Math.rint(
              passed == 0
                  ? rate / stepRatio
                  : Double.isInfinite(failed) ? rate * stepRatio : Math.sqrt(passed * failed));
      stepRatio = Math.min(2, stepRatio * stepRatio);
    }
    return passed;
  }
}
