package dev.genlock.store.events;

import static org.assertj.core.api.Assertions.assertThat;

import dev.genlock.aggregate.ViewAggregator;
import dev.genlock.aggregate.ViewReader;
import dev.genlock.core.definition.AggregateFunction;
import dev.genlock.core.definition.DefinitionLookup;
import dev.genlock.core.definition.DefinitionParser;
import dev.genlock.core.definition.ViewDefinition;
import dev.genlock.core.image.Watermark;
import dev.genlock.core.row.FeatureStatus;
import dev.genlock.core.row.KeyCodec;
import dev.genlock.core.row.KeyHash;
import dev.genlock.core.row.RowHeader;
import dev.genlock.core.row.RowLayout;
import dev.genlock.core.row.SourceRowEncoder;
import dev.genlock.core.row.Timestamps;
import dev.genlock.store.table.LookupBatch;
import dev.genlock.store.table.TableDirectory;
import dev.genlock.store.table.TableFactory;
import dev.genlock.store.table.TableMemory;
import dev.genlock.transform.ViewProjector.AggregateSelection;
import dev.genlock.transform.ViewTransform;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

@Tag("slow")
class AggregateReadsTest {
  private static final long SECOND = 1_000_000;
  private static final List<ViewDefinition> VIEWS =
      DefinitionParser.parse(
              "a.yaml",
              """
              entities: [{name: zone, key: zone_id, type: int64}]
              sources:
                - {name: orders, timestamp_field: time, event_id: id, max_lag: 1m, max_idle: 1m,
                   groupings: [{entities: [zone], retention: 1h}],
                   columns: [{name: id, type: int64}, {name: amount, type: float64}, {name: tag, type: string}]}
              views:
                - name: load
                  source: orders
                  group_by: [zone]
                  max_staleness: never
                  features:
                    - {name: count, type: int64, function: count, window: 100s, step: 10s}
                    - {name: max, type: float64, function: max, expression: amount, window: 100s, step: 10s}
                    - {name: short_max, type: float32, function: max, expression: amount, window: 20s, step: 10s}
                    - {name: short_count, type: int32, function: count, window: 20s, step: 10s}
                    - {name: sum, type: float64, function: sum, expression: amount * 2.0, filter: amount > 9.0, window: 60s}
                    - {name: variance, type: float64, function: variance, expression: amount, window: 60s}
                    - {name: min, type: float64, function: min, expression: amount, window: 60s}
                    - {name: first, type: string, function: first, expression: tag, window: 60s}
                    - {name: tags, type: list<string>, function: last_distinct, limit: 3, expression: tag, window: 60s}
                    - {name: ids, type: list<int32>, function: last_n, limit: 3, expression: id, window: 60s}
                    - {name: top, type: list<string>, function: top_k, limit: 2, expression: tag, window: 60s}
                    - {name: distinct, type: int64, function: distinct_count, expression: tag, window: 60s}
                    - {name: approx, type: int64, function: approx_distinct, expression: id, window: 60s}
                    - {name: p90, type: float64, function: approx_percentile, percentile: 90, expression: amount, window: 60s}
                    - {name: decayed, type: float64, function: decayed_sum, half_life: 10s, expression: amount, window: 60s}
                - name: totals
                  source: orders
                  group_by: [zone]
                  max_staleness: never
                  features:
                    - {name: count, type: int64, function: count, window: 100s, step: 10s}
                    - {name: max, type: float64, function: max, expression: amount, window: 100s, step: 10s}
                    - {name: short_count, type: int64, function: count, filter: amount > 9.0, window: 2s}
                    - {name: sum, type: float64, function: sum, expression: amount - 500.0, window: 60s}
                    - {name: id_sum, type: int64, function: sum, expression: id, window: 60s}
                    - {name: variance, type: float64, function: variance, expression: amount, window: 3s}
                    - {name: min, type: float64, function: min, expression: amount, window: 1s}
                    - {name: large, type: float64, function: mean, expression: amount / 108.0, decimals: 18, window: 2s}
              """)
          .resolve(DefinitionLookup.EMPTY)
          .views();

  private static final AggregateSelection ALL_FUNCTIONS = selectView("load");

  /** Its functions have states of a fixed size, so its keys have heads, and its rows are cached. */
  private static final AggregateSelection TOTALS = selectView("totals");

  private final TableMemory memory = new TableMemory();
  private final LargeKeyIndex largeKeys = new LargeKeyIndex();
  private final EventTable table = new EventTable(memory.createTable(1), memory, 2, largeKeys);
  private final TableDirectory directory = new TableDirectory();
  private final SourceRowEncoder encoder = new SourceRowEncoder(VIEWS.getFirst().source());
  private final ArrayDeque<Runnable> slices = new ArrayDeque<>();
  private final AggregateReads reads = new AggregateReads();
  private SummaryMaintainer maintainer = new SummaryMaintainer(slices::add, Long.MAX_VALUE);
  private long nowMicros = 1_800_000_000 * SECOND;
  private long watermarkMicros = 42;
  private long completeSinceMicros = Long.MIN_VALUE;
  private AggregateSelection selection = ALL_FUNCTIONS;
  private List<ViewTransform> maintainedViews = List.of(selection.transform());

  AggregateReadsTest() {
    table.publishTo(directory, 1, 1, 1);
  }

  @AfterEach
  void closeMemory() {
    memory.close();
  }

  @ParameterizedTest
  @CsvSource({"1, false", "2, false", "3, false", "1, true", "2, true", "3, true"})
  void summaryEqualsAScanWhileItIsBuiltRepairedAndChanged(int seed, boolean hasHeads) {
    if (hasHeads) {
      maintainView(TOTALS);
    }
    SplittableRandom random = new SplittableRandom(seed);
    List<long[]> identities = new ArrayList<>();
    int summaryReadCount = 0;
    for (int step = 0; step < 12_000; step++) {
      nowMicros += random.nextInt(20_000);
      // Such a period fills heads, and corrects and retracts their events.
      boolean isOrdered = hasHeads && step / 200 % 2 == 1;
      boolean isNew = identities.isEmpty() || random.nextInt(3) > 0;
      if (isNew) {
        long maxAgeMicros = random.nextBoolean() ? SECOND : 120 * SECOND;
        long ageMicros = isOrdered ? -SECOND : random.nextLong(-SECOND, maxAgeMicros);
        identities.add(new long[] {nowMicros - ageMicros, step});
      }
      int age = isNew ? 0 : random.nextInt(1 + random.nextInt(isOrdered ? 3 : identities.size()));
      long[] identity = identities.get(identities.size() - 1 - age);
      if (!isNew && random.nextInt(3) == 0) {
        removeEvent(identity[0], identity[1]);
      } else {
        Double amount = random.nextInt(8) == 0 ? null : (Double) (random.nextInt(9999) / 10.0);
        putEvent(0, identity[0], identity[1], amount, "t" + random.nextInt(1 + random.nextInt(30)));
      }
      if (step > 2000 * (seed - 1) && step % 50 == 0) {
        updateSummaries();
        runSlices(random.nextInt(2));
        assertThat(readRow(reads, 0)).isEqualTo(scanRow(0));
        nowMicros += random.nextInt(300_000);
        assertThat(readRow(reads, 0)).as("a read without a change").isEqualTo(scanRow(0));
        summaryReadCount += hasBuiltSummary(0) ? 1 : 0;
      }
    }
    assertThat(summaryReadCount).isGreaterThan(100);
  }

  @Test
  void cachedRowEndsWithAWriteAStepOrAnotherCompleteTime() {
    maintainView(TOTALS);
    putOrderedEvents(0, 100);
    summarizeKey(0);
    assertThat(readValue(0, 0)).isEqualTo(100L);
    assertThat(findSummary(0).cachedRow).isNotNull();

    putOrderedEvents(100, 101);
    assertThat(readValue(0, 0)).isEqualTo(101L);
    completeSinceMicros = nowMicros - 60 * SECOND;
    assertThat(getLayout().getStatus(readRow(reads, 0), 0, 0)).isEqualTo(FeatureStatus.INCOMPLETE);
    completeSinceMicros = Long.MIN_VALUE;
    nowMicros += 110 * SECOND;
    assertThat(readValue(0, 0)).isEqualTo(0L);
  }

  /** All features together have too many states for the cache, and the others do not. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void cachedStatesEqualAScanAfterEachWriteForAlternatingSelections(int seed) {
    maintainView(TOTALS);
    SplittableRandom random = new SplittableRandom(seed);
    List<AggregateSelection> selections = new ArrayList<>(List.of(TOTALS));
    for (int count = 0; count < 2 * seed; count++) {
      long[] mask = {random.nextLong(1, 256)};
      selections.add(new AggregateSelection(TOTALS.transform(), BitSet.valueOf(mask)));
    }
    for (int id = 0; id < 3000; id++) {
      nowMicros += random.nextInt(20_000);
      long ageMicros = random.nextInt(20) == 0 ? random.nextLong(5 * SECOND) : 0;
      putEvent(0, nowMicros - ageMicros, id, random.nextInt(9999) / 10.0, "t");
      updateSummaries();
      runSlices(random.nextInt(2));
      completeSinceMicros = random.nextInt(50) == 0 ? nowMicros - 30 * SECOND : Long.MIN_VALUE;
      selection = selections.get(random.nextInt(selections.size()));

      assertThat(readRow(reads, 0)).as("after event %d", id).isEqualTo(scanRow(0));
    }
    assertThat(hasBuiltSummary(0)).isTrue();
  }

  @Test
  void cachedRowIsNotReturnedForOtherFeaturesOrWithItsOldWatermark() {
    maintainView(TOTALS);
    putOrderedEvents(0, 100);
    summarizeKey(0);
    for (int round = 0; round < 2; round++) {
      for (int feature = 0; feature < 2; feature++) {
        selection =
            new AggregateSelection(TOTALS.transform(), BitSet.valueOf(new long[] {1L << feature}));
        watermarkMicros++;

        assertThat(readRow(reads, 0)).isEqualTo(scanRow(0));
      }
    }
  }

  @Test
  void viewThatCannotAddAHeadSealsItForItsSummary() {
    maintainView(TOTALS);
    putOrderedEvents(0, 70);
    summarizeKey(0);
    assertThat(loadRecord(0).getEventCount()).isEqualTo(5);

    selection = ALL_FUNCTIONS;
    maintainedViews = List.of(TOTALS.transform(), ALL_FUNCTIONS.transform());
    summarizeKey(0);
    putOrderedEvents(70, 71);

    assertThat(loadRecord(0).getEventCount()).isZero();
    assertThat(readValue(0, 9)).isEqualTo(List.of(70, 69, 68));
    selection = TOTALS;
    assertThat(readValue(0, 0)).isEqualTo(71L);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void headThatIsSealedBetweenTheLookupAndTheReadCountsOnce(boolean hasSummary) {
    maintainView(TOTALS);
    putOrderedEvents(0, 70);
    if (hasSummary) {
      summarizeKey(0);
    }
    putOrderedEvents(70, 71);
    TableFactory.Reader memoryReader = memory.registerReader();
    memoryReader.enter();

    byte[] row = readRow(reads, 0, () -> putOrderedEvents(71, 100));

    memoryReader.exit();
    assertThat(getLayout().getValue(row, 0, 0)).isEqualTo(100L);
  }

  @Test
  void changesOnBothSidesOfARunningBuildCountOnce() {
    int eventCount = TableSummaries.EAGER_EVENT_COUNT;
    for (int id = 0; id < eventCount; id++) {
      putEvent(0, nowMicros, id, (double) id, "t" + id % 7);
    }
    updateSummaries();
    assertThat(maintainer.isBuilding(selection.transform())).isTrue();

    putEvent(0, nowMicros, -1, 5.0, "old");
    putEvent(0, nowMicros, 0, null, "t");
    putEvent(0, nowMicros, eventCount, 5.0, "new");
    putEvent(0, nowMicros, eventCount - 1, null, "t");
    runSlices(Integer.MAX_VALUE);

    assertThat(findSummary(0).summary.needsRepair()).isFalse();
    assertThat(readRow(reads, 0)).isEqualTo(scanRow(0));
  }

  @Test
  void keyAboveTheScanLimitIsRefusedUntilItsSummaryIsBuiltOrRepaired() {
    int eventCount = 3 * AggregateReads.MAX_SCANNED_EVENT_COUNT;
    for (int id = 0; id < eventCount; id++) {
      putEvent(0, nowMicros, id, (double) (id == 7 ? 500 : id % 100), "t");
    }
    assertThat(readRow(reads, 0)).isNull();
    assertThat(reads.isSummaryMissing()).isTrue();

    updateSummaries();
    assertThat(maintainer.isBuilding(selection.transform())).isTrue();
    runSlices(Integer.MAX_VALUE);
    assertThat(maintainer.isBuilding(selection.transform())).isFalse();
    assertThat(readValue(0, 1)).isEqualTo(500.0);

    putEvent(0, nowMicros, 7, null, "t");
    assertThat(readRow(reads, 0)).as("a read while the maximum is recomputed").isNull();
    updateSummaries();
    runSlices(Integer.MAX_VALUE);
    assertThat(readValue(0, 1)).isEqualTo(99.0);
    assertThat(readValue(0, 0)).isEqualTo(eventCount - 1L);
  }

  @Test
  void readsStayExactAndTheSummaryIsRebuiltAfterTheClockStepsBack() {
    for (int id = 0; id < 300; id++) {
      putEvent(0, nowMicros - id * SECOND, id, 1.0, "t");
    }
    summarizeKey(0);
    KeySummary outdated = findSummary(0);
    nowMicros -= 150 * SECOND;

    assertThat(readValue(0, 0)).isEqualTo(251L);
    summarizeKey(0);
    assertThat(findSummary(0)).isNotSameAs(outdated);
    assertThat(readValue(0, 0)).isEqualTo(251L);
  }

  @Test
  void evictsTheSummariesThatNoReadUses() {
    for (int id = 0; id < 1000; id++) {
      putEvent(id % 10, nowMicros, id, 1.0, "t");
    }
    summarizeKey(0);
    updateSummaries();
    maintainer = new SummaryMaintainer(slices::add, 3 * maintainer.getByteCount());
    for (int key = 1; key < 10; key++) {
      summarizeKey(key);
    }
    updateSummaries();
    updateSummaries();

    assertThat(maintainer.getByteCount())
        .isBetween(findSummary(9).byteCount, 3 * findSummary(9).byteCount);
    assertThat(hasBuiltSummary(1)).isFalse();
    assertThat(readValue(1, 0)).isEqualTo(100L);
  }

  @Test
  void keepsTheSummaryOfAKeyAboveTheScanLimitWhileOthersCanBeEvicted() {
    for (int id = 0; id < 2 * AggregateReads.MAX_SCANNED_EVENT_COUNT; id++) {
      putEvent(id < 1000 ? 1 + id % 10 : 0, nowMicros, id, 1.0, "t");
    }
    summarizeKey(0);
    maintainer = new SummaryMaintainer(slices::add, findSummary(0).byteCount);
    summarizeKey(1);
    for (int tick = 0; tick < 5; tick++) {
      updateSummaries();
    }

    assertThat(List.of(hasBuiltSummary(0), hasBuiltSummary(1))).containsExactly(true, false);
  }

  @Test
  void summaryThatCannotFitEvictsNoRequiredSummary() {
    putUnscannableKey(0);
    summarizeKey(0);
    maintainer = new SummaryMaintainer(slices::add, 2 * findSummary(0).byteCount);
    putOversizedKey(1);

    for (int tick = 0; tick < 10; tick++) {
      assertThat(readRow(reads, 1)).as("the row of the oversized key 1").isNull();
      finishRepairs();
      assertThat(hasBuiltSummary(0)).as("key 0 has its summary at tick %d", tick).isTrue();
    }
  }

  /** The other summaries leave too little room to show that key 9 is oversized. */
  @Test
  void deniedSummaryEvictsNoneThatIsReadAndIsRebuiltWithABackoff() {
    putUnscannableKey(0);
    putUnscannableKey(1);
    finishRepairs();
    maintainer = new SummaryMaintainer(slices::add, 2 * findSummary(0).byteCount);
    putOversizedKey(9);

    int buildCount = 0;
    for (int tick = 0; tick < 200; tick++) {
      nowMicros += SECOND / 20;
      assertThat(readRow(reads, 9)).isNull();
      assertThat(readRow(reads, 0)).as("key 0 at tick %d", tick).isNotNull();
      assertThat(readRow(reads, 1)).as("key 1 at tick %d", tick).isNotNull();
      SummaryDenial denial = getDenial(9);
      finishRepairs();
      buildCount += getDenial(9).equals(denial) ? 0 : 1;
    }

    assertThat(buildCount).isBetween(2, 10);
  }

  @Test
  void deniedSummaryThatFitsEvictsUnreadOnes() {
    for (int key = 0; key < 3; key++) {
      putUnscannableKey(key);
    }
    finishRepairs();
    maintainer = new SummaryMaintainer(slices::add, findSummary(0).byteCount * 21 / 10);
    updateSummaries();
    putUnscannableKey(3);

    for (int tick = 0; tick < 20 && readRow(reads, 3) == null; tick++) {
      nowMicros += SECOND / 20;
      finishRepairs();
    }

    assertThat(hasBuiltSummary(3)).isTrue();
  }

  @Test
  void oversizedKeyIsSummarizedAfterItHasShrunk() {
    putUnscannableKey(0);
    finishRepairs();
    maintainer = new SummaryMaintainer(slices::add, 2 * findSummary(0).byteCount);
    updateSummaries();
    putOversizedKey(1);
    finishRepairs();
    assertThat(getDenial(1).allowsEviction(nowMicros)).isFalse();

    nowMicros += 200 * SECOND;
    putUnscannableKey(1);
    summarizeKey(1);

    assertThat(getDenial(1)).isEqualTo(SummaryDenial.NONE);
  }

  /** Most keys are this small, and their scans more than double the CPU time of a vector. */
  @Test
  @ExpectedToFail(value = "events-saturate-small-stores", withExceptions = AssertionError.class)
  void workOfARepeatedReadDoesNotGrowWithTheEventsOfASmallKey() {
    maintainView(TOTALS);
    putOrderedEvents(0, 2);
    long smallUpdateCount = countUpdatesOfRepeatedRead(0);
    putOrderedEvents(2, 60);

    assertThat(countUpdatesOfRepeatedRead(0)).isLessThanOrEqualTo(4 * smallUpdateCount);
  }

  @Test
  void largeKeyIsOnTheHeapOnlyWhileItHasASummary() {
    for (int id = 0; id < 1000; id++) {
      putEvent(0, nowMicros, id, 1.0, "t");
    }
    assertThat(largeKeys.findResidentKey(loadRecord(0).chunk)).isNull();
    summarizeKey(0);
    assertThat(largeKeys.findResidentKey(loadRecord(0).chunk)).isNotNull();

    maintainer = new SummaryMaintainer(slices::add, 0);
    for (int tick = 0; tick < 3; tick++) {
      updateSummaries();
    }
    putEvent(0, nowMicros, -1, 1.0, "t");

    assertThat(largeKeys.findResidentKey(loadRecord(0).chunk)).isNull();
    assertThat(readValue(0, 0)).isEqualTo(1001L);
  }

  @Test
  void summariesThatAreReadAtEveryTickStayWithinTheHardLimit() {
    for (int id = 0; id < 4000; id++) {
      putEvent(id % 20, nowMicros, id, 1.0, "t" + id);
    }
    summarizeKey(0);
    long limitBytes = 4 * findSummary(0).byteCount;
    maintainer = new SummaryMaintainer(slices::add, limitBytes);

    for (int tick = 0; tick < 10; tick++) {
      for (int key = 0; key < 20; key++) {
        assertThat(readValue(key, 0)).isEqualTo(200L);
      }
      updateSummaries();
      runSlices(Integer.MAX_VALUE);
      assertThat(table.summaries.getByteCount()).isLessThanOrEqualTo(limitBytes * 3 / 2);
    }
  }

  @Test
  void stepWithTooManyValuesTakesBoundedHeapAndIsExactAgainAfterRetractions() {
    int maxCount = AggregateFunction.MAX_TILE_VALUE_COUNT;
    int distinctColumn = 11;
    for (int id = 0; id < 2 * maxCount; id++) {
      putEvent(0, nowMicros, id, 1.0, "t" + id);
    }
    summarizeKey(0);
    KeySummary summary = findSummary(0);
    long byteCount = summary.byteCount;
    for (int id = 2 * maxCount; id < 5 * maxCount; id++) {
      putEvent(0, nowMicros, id, 1.0, "t" + id);
    }
    assertThat(summary.byteCount).isLessThan(byteCount * 3 / 2);

    for (int id = 0; id < 4 * maxCount; id++) {
      if (id % 256 == 0) {
        finishRepairs();
        summarizeKey(0);
        assertThat(getLayout().getStatus(readRow(reads, 0), 0, distinctColumn))
            .isEqualTo(FeatureStatus.TRANSFORM_ERROR);
      }
      putEvent(0, nowMicros, id, null, "t");
    }
    finishRepairs();
    summarizeKey(0);
    assertThat(readValue(0, distinctColumn)).isEqualTo((long) maxCount);
  }

  @Test
  void onlyWindowsThatStartBeforeTheCompleteTimeAreIncomplete() {
    completeSinceMicros = nowMicros - 60 * SECOND;
    byte[] row = readRow(reads, 5);

    assertThat(RowHeader.getEventTimeMicros(row, 0)).isEqualTo(42);
    assertThat(getLayout().getStatus(row, 0, 0)).isEqualTo(FeatureStatus.INCOMPLETE);
    assertThat(getLayout().getStatus(row, 0, 2)).isEqualTo(FeatureStatus.NULL);
    assertThat(readValue(5, 4)).isEqualTo(0.0);
    assertThat(readValue(5, 9)).isEqualTo(List.of());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void concurrentReadNeverSeesHalfOfACorrection(boolean hasSummary) {
    for (int id = 0; id < 200; id++) {
      putEvent(0, nowMicros, id, 1.0, "t");
    }
    if (hasSummary) {
      summarizeKey(0);
    }
    List<byte[]> validRows = new ArrayList<>();
    for (double amount : new double[] {20, 30}) {
      putEvent(0, nowMicros, 7, amount, "t");
      validRows.add(readRow(reads, 0));
    }
    AtomicBoolean isDone = new AtomicBoolean();
    AtomicInteger rowCount = new AtomicInteger();
    TableFactory.Reader memoryReader = memory.registerReader();
    CompletableFuture<Void> reader =
        CompletableFuture.runAsync(
            () -> {
              AggregateReads ownReads = new AggregateReads();
              while (!isDone.get()) {
                memoryReader.enter();
                byte[] row = readRow(ownReads, 0);
                memoryReader.exit();
                if (row != null) {
                  assertThat(validRows).anyMatch(valid -> Arrays.equals(valid, row));
                  rowCount.incrementAndGet();
                }
              }
            });
    for (int step = 0; rowCount.get() < 3000 && !reader.isDone(); step++) {
      putEvent(0, nowMicros, 7, step % 2 == 0 ? 20.0 : 30.0, "t");
      memory.reclaim();
      LockSupport.parkNanos(1000);
    }
    isDone.set(true);

    reader.join();
  }

  private static AggregateSelection selectView(String name) {
    ViewAggregator view =
        ViewAggregator.compile(
            VIEWS.stream().filter(other -> other.name().equals(name)).findFirst().orElseThrow());
    return new AggregateSelection(view.getInputTransform(), view.selectAllFeatures());
  }

  private void maintainView(AggregateSelection view) {
    selection = view;
    maintainedViews = List.of(view.transform());
  }

  private RowLayout getLayout() {
    return new ViewAggregator(selection.transform()).getOutputLayout();
  }

  private void putOrderedEvents(int firstId, int endId) {
    for (int id = firstId; id < endId; id++) {
      putEvent(0, nowMicros + id, id, 1.0, "t");
    }
  }

  private long countUpdatesOfRepeatedRead(long key) {
    for (int count = 0; count < 10; count++) {
      readRow(reads, key);
      finishRepairs();
    }
    long firstCount = reads.getUpdateCount();
    readRow(reads, key);
    return reads.getUpdateCount() - firstCount;
  }

  private void putUnscannableKey(long key) {
    for (int id = 0; id < AggregateReads.MAX_SCANNED_EVENT_COUNT + 100; id++) {
      putEvent(key, nowMicros, id, 1.0, "t");
    }
  }

  private void putOversizedKey(long key) {
    for (int id = 0; id < AggregateReads.MAX_SCANNED_EVENT_COUNT + 100; id++) {
      putEvent(key, nowMicros - id % 40 * SECOND, id, 1.0, "t".repeat(100) + id);
    }
  }

  private SummaryDenial getDenial(long key) {
    return table
        .getLargeKey(loadRecord(key), KeyCodec.encodeInt64(key))
        .getDenial(selection.transform());
  }

  private ChunkReader loadRecord(long key) {
    ChunkReader record = new ChunkReader();
    table.loadRecord(KeyCodec.encodeInt64(key), 0, Long.BYTES, record);
    return record;
  }

  /** A null {@code amount} retracts the event. */
  private void putEvent(long key, long timeMicros, long id, Double amount, String tag) {
    Map<String, Object> values = createIdentity(key, timeMicros, id);
    values.put("amount", amount);
    values.put("tag", tag);
    values.put("_delete", amount == null);
    byte[] eventKey = encoder.encodeKey(values);
    int length = encoder.encodeRow(values, timeMicros);
    table.put(0, eventKey, 0, eventKey.length, encoder.getOutput(), 0, length);
  }

  private void removeEvent(long timeMicros, long id) {
    byte[] eventKey = encoder.encodeKey(createIdentity(0, timeMicros, id));
    table.remove(0, eventKey, 0, eventKey.length);
  }

  private static Map<String, Object> createIdentity(long key, long timeMicros, long id) {
    return new HashMap<>(
        Map.of("zone_id", key, "time", Timestamps.toInstant(timeMicros), "id", id));
  }

  private void updateSummaries() {
    maintainer.update(consumer -> consumer.accept(table, maintainedViews), nowMicros);
  }

  private void runSlices(int maxCount) {
    for (int count = 0; count < maxCount && !slices.isEmpty(); count++) {
      slices.remove().run();
    }
  }

  private void finishRepairs() {
    updateSummaries();
    runSlices(Integer.MAX_VALUE);
  }

  private void summarizeKey(long key) {
    for (int count = 0; count < 10; count++) {
      readRow(reads, key);
    }
    updateSummaries();
    runSlices(Integer.MAX_VALUE);
    assertThat(hasBuiltSummary(key)).isTrue();
  }

  private KeySummary findSummary(long key) {
    ChunkReader record = loadRecord(key);
    return record.isHead()
        ? table.getLargeKey(record, KeyCodec.encodeInt64(key)).findSummary(selection.transform())
        : null;
  }

  private boolean hasBuiltSummary(long key) {
    return findSummary(key) != null && findSummary(key).isBuilt;
  }

  private Object readValue(long key, int column) {
    return getLayout().getValue(readRow(reads, key), 0, column);
  }

  private byte[] readRow(AggregateReads loopReads, long key) {
    return readRow(loopReads, key, () -> {});
  }

  private byte[] readRow(AggregateReads loopReads, long key, Runnable afterLookup) {
    LookupBatch lookups = new LookupBatch();
    lookups.setLookup(0, directory, 1, 1, KeyHash.computeInt64(key));
    lookups.findRecords(0, 1);
    int length = lookups.findRow(0, KeyCodec.encodeInt64(key), 0, Long.BYTES);
    afterLookup.run();
    Watermark watermark = new Watermark(1, completeSinceMicros, watermarkMicros);
    ViewReader reader =
        loopReads.readRow(
            selection,
            lookups,
            0,
            length,
            KeyCodec.encodeInt64(key),
            0,
            Long.BYTES,
            largeKeys,
            watermark,
            nowMicros);
    return reader == null ? null : Arrays.copyOf(reader.getRow(), reader.getRowLength());
  }

  private byte[] scanRow(long key) {
    KeyCursor cursor = new KeyCursor();
    table.loadRecord(KeyCodec.encodeInt64(key), 0, Long.BYTES, cursor.reader);
    cursor.selectRecord(
        cursor.reader.isHead()
            ? table.getLargeKey(cursor.reader, KeyCodec.encodeInt64(key))
            : null);
    cursor.seekToEnd();
    ViewReader reader =
        new ViewReader(new ViewAggregator(selection.transform()), selection.features());
    reader.setTimes(nowMicros, watermarkMicros, completeSinceMicros);
    assertThat(reader.scanEvents(cursor, Integer.MAX_VALUE)).isEqualTo(ViewReader.Outcome.COMPLETE);
    return Arrays.copyOf(reader.getRow(), reader.getRowLength());
  }
}
