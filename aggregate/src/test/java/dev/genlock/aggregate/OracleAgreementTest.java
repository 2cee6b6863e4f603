package dev.genlock.aggregate;

import static org.assertj.core.api.Assertions.assertThat;

import dev.genlock.aggregate.Summary.ReadOutcome;
import dev.genlock.core.definition.AggregateFunction;
import dev.genlock.core.definition.ValueType;
import dev.genlock.core.row.FeatureStatus;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Compares every way to compute an aggregate with the {@link Oracle}, bit for bit. */
@Tag("slow")
class OracleAgreementTest {
  private static final int SEED_COUNT = Integer.getInteger("aggregate.seedCount", 60);

  private record Version(TestEvent event, long visibleMicros, boolean isRetraction) {}

  private record History(List<Version> versions) implements EventHistory {
    @Override
    public int getVersionCount() {
      return versions.size();
    }

    @Override
    public long getVisibleMicros(int versionIndex) {
      return versions.get(versionIndex).visibleMicros();
    }

    @Override
    public boolean isRetraction(int versionIndex) {
      return versions.get(versionIndex).isRetraction();
    }

    @Override
    public void readEvent(int versionIndex, int aggregateIndex, Event event) {
      versions.get(versionIndex).event().fill(event);
    }
  }

  private final AggregateResult result = new AggregateResult();

  @ParameterizedTest
  @EnumSource
  void scansAndSummariesMatchUnderWritesRepairsRollupsAndExpiry(AggregateFunction function) {
    long presentCount = 0;
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      presentCount += checkKey(new Workload(function, seed), seed);
    }
    assertThat(presentCount).as("compared values").isGreaterThan(20L * SEED_COUNT);
  }

  /** Returns the number of the summary's reads that had a value. */
  private int checkKey(Workload workload, int seed) {
    List<TestFeature> features = workload.listFeatures();
    List<Aggregate> aggregates = createAggregates(features);
    List<WindowScan> scans = aggregates.stream().map(WindowScan::new).toList();
    TestKey key = new TestKey(aggregates.getFirst().accumulator());
    boolean hasRollups = workload.random.nextInt(3) == 0;
    long cutoffMicros = Long.MIN_VALUE;
    long discardedMicros = Long.MIN_VALUE;
    int presentCount = 0;
    for (int operation = 0; operation < 500; operation++) {
      workload.advanceClock();
      // Phases of growth alternate with phases that empty tiles and rankings.
      writeEvent(workload, key, cutoffMicros, operation % 250 < 170 ? 15 : 75);
      int choice = workload.random.nextInt(100);
      if (choice < 50) {
        key.summary.repair(key, 1 + workload.random.nextInt(12));
      } else if (choice < 55) {
        long startMicros = aggregates.getFirst().window().getStartMicros(workload.nowMicros);
        discardedMicros = Math.max(discardedMicros, startMicros);
        key.summary.discardBefore(startMicros);
      } else if (choice < 60 && hasRollups) {
        cutoffMicros = Math.max(cutoffMicros, workload.createPastTime(3 * Workload.STEP_MICROS));
        key.rollUpBefore(cutoffMicros);
      } else if (choice == 60) {
        key.rebuildSummary();
        discardedMicros = Long.MIN_VALUE;
      }
      if (workload.random.nextInt(3) > 0) {
        continue;
      }
      int index = workload.random.nextInt(aggregates.size());
      Aggregate aggregate = aggregates.get(index);
      long readMicros = workload.createPastTime(Workload.STEP_MICROS);
      String description = "seed %d, operation %d, %s".formatted(seed, operation, features);
      Outcome expected = Oracle.compute(features.get(index), key.listAllEvents(), readMicros);
      assertThat(key.scanEvents(aggregate, scans.get(index), readMicros))
          .as(description)
          .isEqualTo(expected);
      ReadOutcome outcome = key.summary.read(aggregate, readMicros, result);
      if (aggregate.window().getStartMicros(readMicros) < discardedMicros) {
        assertThat(outcome).as(description).isEqualTo(ReadOutcome.DISCARDED);
      } else if (key.summary.needsRepair()) {
        assertThat(outcome).as(description).isEqualTo(ReadOutcome.BUSY);
      } else {
        assertThat(outcome).as(description).isEqualTo(ReadOutcome.COMPLETE);
        assertThat(Outcome.from(aggregate, result)).as(description).isEqualTo(expected);
        presentCount += expected.status() == FeatureStatus.PRESENT ? 1 : 0;
      }
    }
    return presentCount;
  }

  /** Random retractions rarely exhaust a ranking, so these aim at the most frequent value. */
  @Test
  void topKMatchesWhileItsLeadersAreRetracted() {
    TestFeature feature = TestFeature.of(AggregateFunction.TOP_K, ValueType.INT64);
    Aggregate aggregate = feature.createAggregate();
    long minuteMicros = 60_000_000;
    int sliceCount = 0;
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      Random random = new Random(seed);
      TestKey key = new TestKey(aggregate.accumulator());
      for (long id = 0; id < 300; id++) {
        long readMicros = (60 + random.nextLong(6)) * minuteMicros;
        List<?> leaders = Oracle.compute(feature, key.events, readMicros).values();
        if (!key.summary.needsRepair()) {
          assertThat(key.readBothWays(aggregate, readMicros).values())
              .as("seed %d, id %d", seed, id)
              .isEqualTo(leaders);
        } else {
          key.summary.repair(key, 1 + random.nextInt(15));
          sliceCount++;
        }
        if (id < 80 || leaders.isEmpty() || random.nextInt(5) < 2) {
          key.put(new TestEvent(random.nextLong(6 * minuteMicros), id, random.nextLong(50)));
        } else {
          key.remove(
              key.events.reversed().stream()
                  .filter(event -> event.input().equals(leaders.getFirst()))
                  .findFirst()
                  .orElseThrow());
        }
      }
    }
    assertThat(sliceCount).isGreaterThan(SEED_COUNT);
  }

  private static void writeEvent(
      Workload workload, TestKey key, long cutoffMicros, int changePercent) {
    if (key.events.isEmpty() || workload.random.nextInt(100) >= changePercent) {
      TestEvent event = workload.createEvent();
      if (event.timeMicros() >= cutoffMicros) {
        key.put(event);
      }
      return;
    }
    int recentCount = workload.pickFrom(List.of(2, 30, 500));
    TestEvent stored =
        workload.pickFrom(key.events.reversed().stream().limit(recentCount).toList());
    switch (workload.random.nextInt(5)) {
      case 0 -> key.put(stored);
      case 1 -> key.put(workload.createCorrection(stored));
      default -> key.remove(stored);
    }
  }

  @ParameterizedTest
  @EnumSource
  void tileBytesDoNotDependOnOrderOrSplits(AggregateFunction function) {
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      Workload workload = new Workload(function, seed);
      Accumulator accumulator = workload.feature.createAggregate().accumulator();
      long tileIndex = accumulator.getTileIndex(workload.nowMicros - 1);
      TreeSet<TestEvent> sorted = new TreeSet<>(TestEvent.ORDER);
      for (int i = 0; i < 150; i++) {
        sorted.add(workload.createEvent());
      }
      sorted.removeIf(event -> accumulator.getTileIndex(event.timeMicros()) != tileIndex);
      TileState whole = new TileState(accumulator, tileIndex);
      sorted.forEach(event -> whole.add(event.toEvent()));

      List<TestEvent> shuffled = new ArrayList<>(sorted);
      Collections.shuffle(shuffled, workload.random);
      TileState merged = new TileState(accumulator, tileIndex);
      TileState decoded = new TileState(accumulator, 0);
      while (!shuffled.isEmpty()) {
        List<TestEvent> events = shuffled.subList(0, workload.random.nextInt(shuffled.size() + 1));
        TileState part = new TileState(accumulator, tileIndex);
        events.forEach(event -> part.add(event.toEvent()));
        events.clear();
        decoded.decode(ByteBuffer.wrap(part.encode()));
        merged.merge(decoded);
      }
      assertThat(merged.encode()).as("seed %d", seed).isEqualTo(whole.encode());
    }
  }

  @ParameterizedTest
  @EnumSource
  void sweepSeesTheWinningVisibleVersions(AggregateFunction function) {
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      Workload workload = new Workload(function, seed);
      List<TestFeature> features = workload.listFeatures();
      List<Aggregate> aggregates = createAggregates(features);
      VisibilitySweep sweep = new VisibilitySweep(aggregates);
      for (int eventCount : new int[] {150, 0, 20}) {
        List<Version> versions = createVersions(workload, eventCount);
        TreeSet<Long> readTimes = new TreeSet<>(List.of(workload.nowMicros));
        for (int i = workload.pickFrom(List.of(1, 25)); i > 0 && eventCount > 0; i--) {
          readTimes.add(workload.pickFrom(versions).visibleMicros() - workload.random.nextInt(2));
        }
        // The stated count chooses between summaries and scans for the large key.
        sweep.startKey(new History(versions), seed % 4 == 0 ? 1 : Integer.MAX_VALUE);
        for (long readMicros : readTimes) {
          sweep.advanceTo(readMicros);
          Set<TestEvent> visible = findVisibleEvents(versions, readMicros);
          for (int i = 0; i < aggregates.size(); i++) {
            sweep.read(i, result);
            assertThat(Outcome.from(aggregates.get(i), result))
                .as("seed %d, %s", seed, features.get(i))
                .isEqualTo(Oracle.compute(features.get(i), visible, readMicros));
          }
        }
      }
    }
  }

  /** Versions become visible in any order, so a retraction may precede its event. */
  private static List<Version> createVersions(Workload workload, int eventCount) {
    List<Version> versions = new ArrayList<>();
    for (int i = 0; i < eventCount; i++) {
      workload.advanceClock();
      TestEvent event = workload.createEvent();
      for (int count = workload.pickFrom(List.of(1, 1, 2, 4)); count > 0; count--) {
        long visibleMicros = workload.createPastTime(2 * Workload.STEP_MICROS);
        versions.add(new Version(event, visibleMicros, workload.random.nextInt(5) == 0));
        event = workload.random.nextBoolean() ? event : workload.createCorrection(event);
      }
    }
    versions.sort((a, b) -> TestEvent.ORDER.compare(a.event(), b.event()));
    return versions;
  }

  private static Set<TestEvent> findVisibleEvents(List<Version> versions, long readMicros) {
    TreeSet<TestEvent> events = new TreeSet<>(TestEvent.ORDER);
    for (Version version : versions) {
      if (version.visibleMicros() <= readMicros) {
        events.remove(version.event());
        if (!version.isRetraction()) {
          events.add(version.event());
        }
      }
    }
    return events;
  }

  private static List<Aggregate> createAggregates(List<TestFeature> features) {
    Accumulator shared = features.getFirst().createAggregate().accumulator();
    return features.stream().map(feature -> new Aggregate(shared, feature.createWindow())).toList();
  }
}
