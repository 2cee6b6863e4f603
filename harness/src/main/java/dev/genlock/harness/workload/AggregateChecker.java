package dev.genlock.harness.workload;

import static dev.genlock.harness.workload.EventWorkload.AGGREGATE_COUNT;
import static dev.genlock.harness.workload.EventWorkload.LATE_AMOUNT;
import static dev.genlock.harness.workload.EventWorkload.LATE_OFFSET;
import static dev.genlock.harness.workload.EventWorkload.OLD_COUNT;
import static dev.genlock.harness.workload.EventWorkload.PUNCTUAL_AMOUNT;
import static dev.genlock.harness.workload.EventWorkload.RECENT_COUNT;

import dev.genlock.core.row.FeatureStatus;
import java.util.Arrays;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Checks the features of an {@link EventWorkload}. It takes the numbers of streamed and of late
 * streamed events from the longest window, and computes the other features from them and from the
 * initial events. The first number must include every acknowledged event. One thread uses it.
 */
final class AggregateChecker {
  private static final int COUNT_1H = 0;
  private static final int LATE_1H = 1;
  private static final int COUNT_7D = 7;
  private static final int LATE_7D = 8;
  private static final double SCALE = 1e9;

  private final EventWorkload events;
  private final double[] expected = new double[AGGREGATE_COUNT];

  AggregateChecker(EventWorkload events) {
    this.events = events;
  }

  int getFeatureCount() {
    return events.getEntities().size() * AGGREGATE_COUNT + EventWorkload.REQUEST_FEATURE_COUNT;
  }

  /**
   * Returns what is wrong with the features of a vector from the index {@code first} on, or null.
   * {@code values} and {@code valid} hold the vector at {@code vectorOffset}.
   */
  @Nullable String findDefect(
      VectorChecker.Request request,
      int vectorIndex,
      IntFunction<FeatureStatus> getStatus,
      int first,
      double[] values,
      boolean[] valid,
      int vectorOffset) {
    for (int grouping = 0; grouping < events.getEntities().size(); grouping++) {
      WorkloadEntity entity = events.getEntities().get(grouping);
      long key = request.getKey(vectorIndex, entity.index());
      int start = vectorOffset + first;
      computeExpected(
          grouping, key, request.getMinEventCount(vectorIndex, grouping), values, start);
      for (int feature = 0; feature < AGGREGATE_COUNT; feature++) {
        if (Double.isNaN(expected[feature])
            ? getStatus.apply(first + feature) != FeatureStatus.NULL
            : !valid[start + feature] || values[start + feature] != expected[feature]) {
          return "%s_orders, key %d: feature %d is %s; expected %s, but got %s"
              .formatted(
                  entity.name(),
                  key,
                  feature,
                  getStatus.apply(first + feature),
                  Arrays.toString(expected),
                  Arrays.toString(Arrays.copyOfRange(values, start, start + AGGREGATE_COUNT)));
        }
      }
      first += AGGREGATE_COUNT;
    }
    long key = request.getKey(vectorIndex, events.getEntities().getFirst().index());
    double basket = EventWorkload.getBasket(key);
    int start = vectorOffset + first;
    return valid[start]
            && valid[start + 1]
            && values[start] == 2 * basket
            && values[start + 1] == basket * events.getInitialCount(0, key, OLD_COUNT)
        ? null
        : "order_context, key %d: got %s and %s".formatted(key, values[start], values[start + 1]);
  }

  /** Fills {@link #expected}, with NaN for a null. */
  private void computeExpected(
      int grouping, long key, long minStreamedCount, double[] values, int start) {
    long recentCount = events.getInitialCount(grouping, key, RECENT_COUNT);
    long recentLateCount = events.getInitialCount(grouping, key, RECENT_COUNT + LATE_OFFSET);
    long initialCount = recentCount + events.getInitialCount(grouping, key, OLD_COUNT);
    long initialLateCount =
        recentLateCount + events.getInitialCount(grouping, key, OLD_COUNT + LATE_OFFSET);
    long count = Math.max(minStreamedCount, (long) values[start + COUNT_7D] - initialCount);
    long lateCount = Math.clamp((long) values[start + LATE_7D] - initialLateCount, 0, count);
    // The events of an earlier run on the same cluster may have left the shortest window.
    long hourCount = Math.clamp((long) values[start + COUNT_1H], minStreamedCount, count);
    long hourLateCount =
        Math.clamp(
            (long) values[start + LATE_1H],
            Math.max(0, lateCount - (count - hourCount)),
            lateCount);
    long dayCount = count + recentCount;
    long dayLateCount = lateCount + recentLateCount;
    expected[COUNT_1H] = (double) hourCount;
    expected[LATE_1H] = (double) hourLateCount;
    expected[2] = computeSum(hourCount, hourLateCount);
    expected[3] = (double) dayCount;
    expected[4] = (double) dayLateCount;
    expected[5] = computeSum(dayCount, dayLateCount) / (double) dayCount;
    expected[6] = dayCount == 0 ? Double.NaN : dayLateCount > 0 ? LATE_AMOUNT : PUNCTUAL_AMOUNT;
    expected[COUNT_7D] = (double) (count + initialCount);
    expected[LATE_7D] = (double) (lateCount + initialLateCount);
    expected[9] = computeSum(count + initialCount, lateCount + initialLateCount);
  }

  /** Rounds as a sum with nine decimals does. The product is the only inexact step before that. */
  private static double computeSum(long count, long lateCount) {
    double sum = (double) (count - lateCount) * PUNCTUAL_AMOUNT + (double) lateCount * LATE_AMOUNT;
    return sum * SCALE / SCALE;
  }
}
