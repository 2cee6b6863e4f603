package dev.genlock.harness.bench;

import java.util.function.DoublePredicate;

/**
 * Finds the highest rate that passes a full run. Short probes double or halve the rate until they
 * bracket the limit, and then bisect it. Full runs start just below the best probe and step down
 * until one passes, so the result is a rate that was held and never an interpolation.
 */
final class CapacitySearch {
  private static final double BRACKET_RATIO = 1.1;
  private static final double FIRST_CONFIRMATION_FRACTION = 0.97;
  private static final int MAX_CONFIRMATION_COUNT = 7;
  private static final int MAX_DOUBLING_COUNT = 12;
  private static final int MAX_HALVING_COUNT = 5;

  private CapacitySearch() {}

  /** Returns the confirmed rate, or 0 if none passed. */
  static double findCapacity(
      double initialRate, DoublePredicate passesProbe, DoublePredicate passesFullRun) {
    double rate = findProbedLimit(initialRate, passesProbe) * FIRST_CONFIRMATION_FRACTION;
    for (int attempt = 0; rate > 0 && attempt < MAX_CONFIRMATION_COUNT; attempt++) {
      double roundedRate = Math.max(1, Math.rint(rate));
      if (passesFullRun.test(roundedRate)) {
        return roundedRate;
      }
      // The steps grow, because a probe can miss a disturbance that only a far lower rate absorbs.
      rate *= 0.9 - 0.05 * attempt;
    }
    return 0;
  }

  private static double findProbedLimit(double initialRate, DoublePredicate passesProbe) {
    double passed = 0;
    double failed = Double.POSITIVE_INFINITY;
    double rate = initialRate;
    while (failed / passed > BRACKET_RATIO
        && rate >= initialRate / (1 << MAX_HALVING_COUNT)
        && rate <= initialRate * (1 << MAX_DOUBLING_COUNT)) {
      if (passesProbe.test(rate)) {
        passed = rate;
      } else {
        failed = rate;
      }
      rate = passed == 0 ? rate / 2 : Math.min(rate * 2, Math.sqrt(passed * failed));
    }
    return passed;
  }
}
