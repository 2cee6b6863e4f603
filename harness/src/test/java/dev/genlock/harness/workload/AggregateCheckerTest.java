package dev.genlock.harness.workload;

import static org.assertj.core.api.Assertions.assertThat;

import dev.genlock.core.row.FeatureStatus;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;

class AggregateCheckerTest {
  private static final Workload WORKLOAD =
      new Workload(
          WorkloadFile.readBundled(
              "tiny.yaml", "events.entities=[customer]", "events.initial_events_per_key=0"));

  /** The features of key 8 after three events, one of which is late. */
  private static final List<Double> CORRECT_VALUES =
      List.of(3.0, 1.0, 65.25, 3.0, 1.0, 21.75, 40.25, 3.0, 1.0, 65.25, 4.0, 0.0);

  @Test
  void findsEachWrongValueAndAMissingAcknowledgedEvent() {
    assertThat(findDefect(-1, 3)).isNull();
    assertThat(findDefect(-1, 4)).contains("customer_orders, key 8");
    for (int index = 0; index < CORRECT_VALUES.size(); index++) {
      assertThat(findDefect(index, 3)).as("the defect of feature %d", index).isNotNull();
    }
  }

  private static String findDefect(int wrongIndex, long acknowledgedCount) {
    double[] values = new double[CORRECT_VALUES.size()];
    Arrays.setAll(values, index -> CORRECT_VALUES.get(index) + (index == wrongIndex ? 1 : 0));
    boolean[] valid = new boolean[values.length];
    Arrays.fill(valid, true);
    return new AggregateChecker(WORKLOAD.findEvents())
        .findDefect(
            new Request(acknowledgedCount), 0, _ -> FeatureStatus.PRESENT, 0, values, valid, 0);
  }

  private record Request(long acknowledgedCount) implements VectorChecker.Request {
    @Override
    public WorkloadDeployment getDeployment() {
      return WORKLOAD.getDeployments().getFirst();
    }

    @Override
    public int getVectorCount() {
      return 1;
    }

    @Override
    public long getKey(int vectorIndex, int entityIndex) {
      return 8;
    }

    @Override
    public int getGeneration(int viewIndex) {
      return 1;
    }

    @Override
    public long getMinVersion(int vectorIndex, int viewIndex) {
      return VectorChecker.ANY_VERSION;
    }

    @Override
    public long getMinEventCount(int vectorIndex, int groupingIndex) {
      return acknowledgedCount;
    }

    @Override
    public long getStartMicros() {
      return 0;
    }
  }
}
