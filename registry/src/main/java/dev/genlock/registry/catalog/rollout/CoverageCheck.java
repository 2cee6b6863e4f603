package dev.genlock.registry.catalog.rollout;

import dev.genlock.protocol.control.NodeStatus;
import org.jspecify.annotations.Nullable;

/**
 * Compares the fresh rows of a view generation with those of the one that it replaces.
 *
 * @param readsSameRows whether it reads every fresh row of the replaced one by its definition
 */
record CoverageCheck(String name, String replacedName, boolean readsSameRows, double minCoverage) {
  private static final int MARGIN_STANDARD_DEVIATIONS = 3;

  /** Returns why {@code view} may not replace {@code replaced}, or null if it may. */
  @Nullable String findViolation(NodeStatus.View view, NodeStatus.View replaced) {
    long rowCount = view.freshRowCount() + view.failedRowCount();
    long replacedRowCount = replaced.freshRowCount() + replaced.failedRowCount();
    double variance =
        view.truncationVariance() + minCoverage * minCoverage * replaced.truncationVariance();
    if (!readsSameRows
        && Math.abs(rowCount - minCoverage * replacedRowCount)
            < MARGIN_STANDARD_DEVIATIONS * Math.sqrt(variance)) {
      return ("too few of the sampled rows are fresh to compare %s with %s, which it replaces;"
              + " promote fewer views at once, or verify the data and set min_coverage to 0")
          .formatted(name, replacedName);
    }
    String violation = compareRowCounts(rowCount, replacedRowCount);
    return violation != null
        ? violation
        : compareRowCounts(view.freshRowCount(), replaced.freshRowCount());
  }

  private @Nullable String compareRowCounts(long rowCount, long replacedRowCount) {
    return replacedRowCount == 0 || (double) rowCount / replacedRowCount >= minCoverage
        ? null
        : "%s has %d fresh rows, but %s, which it replaces, has %d; min_coverage is %s"
            .formatted(name, rowCount, replacedName, replacedRowCount, minCoverage);
  }
}
