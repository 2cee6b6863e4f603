package dev.genlock.harness.breakdown;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import dev.genlock.client.ReadTiming;
import dev.genlock.core.image.Address;
import dev.genlock.core.json.JsonCodec;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.junit.jupiter.api.Test;

class TimeBreakdownTest {
  private static final long MILLI = 1_000_000;

  private record Timing(
      long getStartNanos,
      long getQueueNanos,
      long getEarlierAttemptNanos,
      long getNetworkNanos,
      long getStoreNanos,
      Address findSlowestStore)
      implements ReadTiming {}

  @Test
  void slowestReadsOfAllWorkersAreAttributedToTheStoreWithStolenTime() {
    LatencyTable total = createTable("a", "steady:1", 980, 1);
    total.add(createTable("b", "stalled:1", 20, 40));

    TimeBreakdown breakdown =
        TimeBreakdown.analyze(
            List.of(), List.of(createUsage("steady:1", 0), createUsage("stalled:1", 0.3)), total);

    assertThat(Objects.requireNonNull(breakdown.readMillis().get("p50")).network())
        .isCloseTo(1, within(1e-6));
    LatencyTable.Parts slow = Objects.requireNonNull(breakdown.readMillis().get("p99"));
    assertThat(slow.network()).isCloseTo(40, within(1e-6));
    assertThat(slow.completion()).isCloseTo(1, within(1e-6));
    assertThat(slow.computeTotal()).isCloseTo(44, within(1e-6));
    SlowReads.Entry worst = breakdown.slowStores().worst().getFirst();
    assertThat(worst.name()).isEqualTo("stalled:1");
    assertThat(worst.cause()).isEqualTo(SlowReads.Cause.STEAL);
    assertThat(worst.slowFraction()).isCloseTo(1, within(1e-6));
    assertThat(worst.totalFraction()).isCloseTo(0.02, within(1e-6));
    assertThat(breakdown.slowClients().worst().getFirst().name()).isEqualTo("b");
  }

  @Test
  void monitorFileUsesTheSamplesNearestToTheRun() {
    Machine machine = new Machine("store", "a:1", List.of(0, 1), List.of(1L));
    MonitorFile file =
        new MonitorFile(
            machine,
            List.of(
                new Machine.Sample(0, 0, 0, 0, 0, 0, 0, true),
                new Machine.Sample(2000, 400, 0, 0, 0, 0, 0, true),
                new Machine.Sample(4000, 500, 50, 10, 40, 200, 1000, false)));

    assertThat(file.computeUsage(Instant.ofEpochMilli(1900), Instant.ofEpochMilli(4200)))
        .isEqualTo(
            new MachineUsage(
                "store",
                "a:1",
                new MachineUsage.Fractions(0.25, 0.125, 0.025, 0.1, 0.5, 0.25),
                true));
  }

  @Test
  void phaseNamesItsLastMemberAndCountsTheUnfinished() {
    Map<String, Double> seconds = new HashMap<>();
    for (int index = 1; index <= 20; index++) {
      seconds.put("s" + index, (double) index);
    }
    assertThat(Phase.summarize("load", "stores", 21, seconds))
        .isEqualTo(new Phase("load", "20 of 21 stores", 10, 18, 20, "s20"));
  }

  /** Returns a table that has been through a result file. */
  private static LatencyTable createTable(
      String client, String store, int readCount, long networkMillis) {
    LatencyTable table = new LatencyTable();
    Timing timing = new Timing(0, MILLI, 0, networkMillis * MILLI, MILLI, Address.parse(store));
    for (int index = 0; index < readCount; index++) {
      table.recordRead((networkMillis + 4) * MILLI, MILLI, timing);
    }
    table.assignClient(client);
    return JsonCodec.read(JsonCodec.getMapper().writeValueAsBytes(table), LatencyTable.class);
  }

  private static MachineUsage createUsage(String name, double stolen) {
    return new MachineUsage(
        "store", name, new MachineUsage.Fractions(0.2, 0.1, 0, stolen, 0.7 - stolen, 0), false);
  }
}
