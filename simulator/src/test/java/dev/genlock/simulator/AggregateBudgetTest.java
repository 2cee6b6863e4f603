package dev.genlock.simulator;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import dev.genlock.client.FeatureReader;
import dev.genlock.core.error.ErrorCode;
import dev.genlock.core.error.GenlockException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class AggregateBudgetTest extends EventClusterFixture {
  private static final int CUSTOMER_COUNT = 90;

  private FeatureReader reader;
  private List<Map<String, Integer>> keys;

  /** Each key costs 100,000 updates until it has a summary. */
  @BeforeEach
  void writeEvents() {
    String features =
        IntStream.range(0, 200)
            .mapToObj(
                "{name: p%1$d, type: float64, function: approx_percentile, percentile: 50.%1$03d, expression: amount, window: 10m}"
                    ::formatted)
            .collect(joining(", "));
    startEventCluster(
        3,
        "- {name: amounts, source: sales, group_by: [customer], max_staleness: never, features: [%s]}"
            .formatted(features));
    reader = openReadyView("amounts", 1);
    long nowMicros = client.getClusterTimeMicros();
    for (int key = 0; key < CUSTOMER_COUNT; key++) {
      long customer = key;
      writeRows(
          IntStream.range(0, 500)
              .mapToObj(id -> new Sale(customer, null, nowMicros - id, id, 1.0).toRow())
              .toList());
    }
    keys = IntStream.range(0, CUSTOMER_COUNT).mapToObj(key -> Map.of("id", key)).toList();
  }

  @Test
  void cheapReadOvertakesCostlyOnesWhichStillSucceed() {
    FeatureReader cheapReader = openReadyView("orders_view", 1);
    List<CompletableFuture<?>> costlyReads =
        IntStream.range(0, 6)
            .<CompletableFuture<?>>mapToObj(
                part -> reader.getVectorsAsync(keys.subList(15 * part, 15 * part + 15)))
            .toList();

    awaitResult(cheapReader.getVectorAsync(Map.of("id", 1)));

    assertThat(costlyReads).anyMatch(read -> !read.isDone());
    costlyReads.forEach(this::awaitResult);
  }

  @Test
  void readThatWouldBlockALoopIsRefusedAndSucceedsInParts() {
    CompletableFuture<?> read = reader.getVectorsAsync(keys);
    runUntil(read::isDone);

    assertThat(read).isCompletedExceptionally();
    assertThat(read.exceptionNow())
        .hasMessageContaining("read fewer keys")
        .isInstanceOfSatisfying(
            GenlockException.class,
            failure -> assertThat(failure.getCode()).isEqualTo(ErrorCode.LIMIT_EXCEEDED));
    assertThat(awaitResult(reader.getVectorsAsync(keys.subList(0, 10))).getVector(9).getValue(0))
        .isNotNull();
  }
}
