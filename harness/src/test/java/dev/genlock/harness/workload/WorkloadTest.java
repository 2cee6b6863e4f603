package dev.genlock.harness.workload;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class WorkloadTest {
  private static final Workload DENSE = new Workload(WorkloadFile.readBundled("dense.yaml"));

  @Test
  void denseWorkloadHasTheReferenceShape() {
    List<WorkloadView> views = DENSE.getViews();
    assertThat(views).hasSize(600);
    assertThat(views.stream().filter(WorkloadView::isStreaming)).hasSize(120);
    assertThat(views.stream().mapToInt(WorkloadView::getFeatureCount).average().orElseThrow())
        .isCloseTo(10, within(0.5));
    assertThat(views)
        .filteredOn(view -> view.getKind(view.getFeatureCount() - 1) == ColumnKind.EMBEDDING)
        .hasSize(4);
    assertThat(DENSE.getDeployments())
        .hasSize(1200)
        .allSatisfy(
            deployment -> assertThat(deployment.views()).hasSize(8).doesNotHaveDuplicates());
  }

  @Test
  void equalSpecsGiveEqualDefinitionsAndValues() {
    WorkloadView first = DENSE.getViews().get(17);
    WorkloadView second = new Workload(DENSE.getSpec()).getViews().get(17);
    assertThat(second.createViewDefinition(2)).isEqualTo(first.createViewDefinition(2));
    assertThat(Oracle.getValues(second, 2, 5, 9)).isEqualTo(Oracle.getValues(first, 2, 5, 9));
  }

  @Test
  void valuesDifferBetweenGenerationsKeysAndVersions() {
    Workload workload =
        new Workload(WorkloadFile.readBundled("dense.yaml", "views.null_fraction=0"));
    for (WorkloadView view : workload.getViews()) {
      assertThat(
              List.of(
                  Oracle.getValues(view, Oracle.SOURCE, 7, 100),
                  Oracle.getValues(view, 1, 7, 100),
                  Oracle.getValues(view, 3, 7, 100),
                  Oracle.getValues(view, 1, 8, 100),
                  Oracle.getValues(view, 1, 7, 101)))
          .doesNotHaveDuplicates();
    }
  }

  @Test
  void coverageAndNullsMatchTheirFractions() {
    WorkloadView rare = DENSE.getViews().get(10);
    assertThat(IntStream.range(0, 100_000).filter(key -> Oracle.isCovered(rare, key)).count())
        .isBetween(4700L, 5300L);
    assertThat(
            IntStream.range(0, 100_000)
                .filter(key -> Oracle.getValues(rare, 1, key, 0).get(0) == null)
                .count())
        .isBetween(2800L, 3200L);
  }

  @Test
  void readKeysAreSkewedDriftAndIncludeUnknownKeys() {
    WorkloadEntity zone = DENSE.getEntities().getLast();
    KeySampler sampler = new KeySampler(DENSE, new SplittableRandom(1));
    long[] keys = new long[100_000];
    Arrays.setAll(keys, i -> sampler.sampleReadKey(zone, 40_500_000));
    // The first of 1,000 ranks has 1 / 7.485 of the traffic, and has moved by 40 keys.
    assertThat(Arrays.stream(keys).filter(key -> key == 40).count()).isBetween(12_800L, 13_700L);
    assertThat(Arrays.stream(keys).filter(key -> key >= 1000).count()).isBetween(900L, 1100L);
  }

  @Test
  void writeKeyNeedsFewDrawsWhenTheHottestKeyIsNotCovered() {
    Workload skewed =
        new Workload(WorkloadFile.readBundled("dense.yaml", "entities.zone.zipf_exponent=10"));
    WorkloadView view = skewed.getViews().getLast();
    int uncoveredKey =
        IntStream.range(0, 1000)
            .filter(key -> !Oracle.isCovered(view, key))
            .findFirst()
            .orElseThrow();
    long nowMicros = uncoveredKey * 1_000_000L + 500_000;
    RandomGenerator random = new SplittableRandom(1);
    AtomicLong drawCount = new AtomicLong();
    KeySampler keys =
        new KeySampler(
            skewed,
            () -> {
              drawCount.incrementAndGet();
              return random.nextLong();
            });
    for (int i = 0; i < 1000; i++) {
      assertThat(Oracle.isCovered(view, keys.sampleWriteKey(view, nowMicros))).isTrue();
    }
    assertThat(drawCount).hasValueLessThan(10_000);
  }

  @Test
  void streamsWriteCoveredKeysInTheStatedShares() {
    RandomGenerator random = new SplittableRandom(1);
    StreamSampler streams = new StreamSampler(DENSE, random);
    KeySampler keys = new KeySampler(DENSE, random);
    int customerRowCount = 0;
    for (int i = 0; i < 20_000; i++) {
      WorkloadView view = streams.sampleView();
      assertThat(view.isStreaming()).isTrue();
      assertThat(Oracle.isCovered(view, keys.sampleWriteKey(view, 0))).isTrue();
      customerRowCount += view.getEntity().index() == 0 ? 1 : 0;
    }
    assertThat(customerRowCount).isBetween(5700, 6300);
  }
}
