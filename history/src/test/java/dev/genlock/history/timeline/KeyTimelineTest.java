package dev.genlock.history.timeline;

import static org.assertj.core.api.Assertions.assertThat;

import dev.genlock.core.definition.ColumnDefinition;
import dev.genlock.core.definition.EntityDefinition;
import dev.genlock.core.definition.InitialLoad;
import dev.genlock.core.definition.SourceDefinition;
import dev.genlock.core.definition.ValueType;
import dev.genlock.core.row.FeatureStatus;
import dev.genlock.core.row.KeyCodec;
import dev.genlock.core.row.RowBlockReader;
import dev.genlock.core.row.RowBlockWriter;
import dev.genlock.core.row.RowHeader;
import dev.genlock.core.row.RowLayout;
import dev.genlock.core.row.RowWriter;
import dev.genlock.history.file.Block;
import dev.genlock.history.file.HistoryIndex;
import dev.genlock.history.file.Segment;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * Rows are named by their event times. The first span covers 100 to 199, and the second 300 to 399,
 * with a scan until 350.
 */
class KeyTimelineTest {
  private static final byte[] KEY = KeyCodec.encodeInt64(7);
  private static final long UNKNOWN = -1;
  private static final long ABSENT = 0;
  private static final List<Long> TIMES = List.of(99L, 149L, 150L, 250L, 310L, 399L, 400L);
  static final SourceDefinition SOURCE =
      new SourceDefinition(
          "stats",
          List.of(new EntityDefinition("item", "id", ValueType.INT64)),
          "time",
          null,
          List.of(new ColumnDefinition("x", ValueType.INT64, null, null)),
          InitialLoad.NONE,
          null,
          null,
          null);

  @Test
  void aGapIsKnownOnlyForAKeyThatDidNotChangeInIt() {
    assertThat(findRows(1, 0, createCommit(1, 150, 10), createScan(2, 10)))
        .containsExactly(UNKNOWN, ABSENT, 10L, 10L, 10L, 10L, UNKNOWN);
    assertThat(findRows(1, 0, createCommit(1, 150, 10), createScan(2, 20)))
        .containsExactly(UNKNOWN, ABSENT, 10L, UNKNOWN, 20L, 20L, UNKNOWN);
  }

  @Test
  void aSwitchOrForcedRecoveryInAGapMayHaveUndoneAWrite() {
    assertThat(findRows(2, 0, createCommit(1, 150, 10), createScan(2, 10)).get(3))
        .isEqualTo(UNKNOWN);
    assertThat(findRows(1, 9, createCommit(1, 150, 10), createScan(2, 10)).get(3))
        .isEqualTo(UNKNOWN);
  }

  @Test
  void aScanThatFoundALaterWriteSaysNothingAboutTheTimeBeforeIt() {
    assertThat(findRows(2, 0, createCommit(2, 320, 20), createScan(2, 20)).subList(4, 6))
        .containsExactly(UNKNOWN, 20L);
    assertThat(findRows(2, 0, createCommit(2, 320, 20), createScan(2, 10)).subList(4, 6))
        .containsExactly(10L, 20L);
  }

  @Test
  void aRowMayHaveExpiredInAGapUnderAnEarlierRetention() {
    assertThat(createTimeline(null, 1, 0).findRow(250)).isNull();
    assertThat(createTimeline(260L, 1, 0).findRow(250)).isSameAs(KeyTimeline.UNKNOWN_ROW);
  }

  @Test
  void nothingIsKnownBeforeTheSourceWasReadable() {
    KeyTimeline timeline =
        createTimeline(
            createSource(SOURCE).withReadableSinceMicros(150),
            new Segment(2, 2, 300, 1, 350),
            0,
            createCommit(1, 150, 10));

    assertThat(timeline.findRow(149)).isSameAs(KeyTimeline.UNKNOWN_ROW);
    assertThat(RowHeader.getEventTimeMicros(timeline.findRow(150), 0)).isEqualTo(10);
  }

  @Test
  void aLateScanProvesNoAbsenceUnderARetention() {
    HistoryIndex.Source expiring = createSource(SOURCE.withRetention(Duration.ofDays(1)));
    Segment lateScan = new Segment(2, 2, 300, 2, 60_000_000);

    assertThat(createTimeline(expiring, lateScan, 0).findRow(310))
        .isSameAs(KeyTimeline.UNKNOWN_ROW);
    assertThat(createTimeline(expiring, lateScan, 0, createScan(2, 10)).findRow(310)).isNotEmpty();
    assertThat(createTimeline(expiring, new Segment(2, 2, 300, 2, 350), 0).findRow(310)).isNull();
    assertThat(createTimeline(createSource(SOURCE), lateScan, 0).findRow(310)).isNull();
  }

  @Test
  void anExpiredRowIsServedUntilItsRemoval() {
    KeyTimeline timeline =
        createTimeline(
            createSource(SOURCE.withRetention(Duration.ofSeconds(1))),
            new Segment(2, 2, 300, 1, 350),
            0,
            createBlock(1, 110, createRow(-60_000_000)),
            createBlock(1, 150, new byte[0]));

    assertThat(timeline.findRow(149)).isEqualTo(createRow(-60_000_000));
    assertThat(List.of(150L, 250L, 310L)).map(timeline::findRow).containsOnlyNulls();
  }

  @Test
  void aRemovalDuringAScanHidesTheTimeBeforeIt() {
    Block removal = createBlock(2, 330, new byte[0]);

    assertThat(findRows(2, 0, removal).subList(4, 6)).containsExactly(UNKNOWN, ABSENT);
    assertThat(findRows(2, 0, createCommit(2, 320, 20), removal).subList(4, 6))
        .containsExactly(UNKNOWN, ABSENT);
    assertThat(findRows(2, 0, removal, createCommit(2, 340, 20), createScan(2, 20)).subList(4, 6))
        .containsExactly(UNKNOWN, 20L);
  }

  @Test
  void withoutRecordedRemovalsAnExpiredRowIsUnknownUntilItsScanIsOver() {
    HistoryIndex.Source expiring = createSource(SOURCE.withRetention(Duration.ofSeconds(1)));
    Segment segment = new Segment(2, 2, 300, 1, 300, false);
    Block recent = createBlock(2, 305, createRow(-2_000_000));
    Block old = createBlock(2, 305, createRow(-60_000_000));

    assertThat(createTimeline(expiring, segment, 0, recent).findRow(310))
        .isSameAs(KeyTimeline.UNKNOWN_ROW);
    assertThat(createTimeline(expiring, segment, 0, old).findRow(310)).isNull();
    assertThat(
            createTimeline(createSource(SOURCE).withExpiredBeforeMicros(0L), segment, 0, old)
                .findRow(310))
        .as("after the retention was lengthened")
        .isSameAs(KeyTimeline.UNKNOWN_ROW);
  }

  @Test
  void shortenedRetentionProvesNoEarlierAbsenceInASegmentWithoutRemovals() {
    Segment segment = new Segment(2, 2, 300, 1, 300, false);
    Block commit = createBlock(2, 305, createRow(-60_000_000));
    HistoryIndex.Source shortened = createSource(SOURCE.withRetention(Duration.ofSeconds(1)));

    assertThat(List.of(86_400_000_000L, Long.MAX_VALUE))
        .map(shortened::withMaxRetentionMicros)
        .map(source -> createTimeline(source, segment, 0, commit).findRow(310))
        .allMatch(KeyTimeline::isUnknownRow);
  }

  /**
   * The retention was a day when the row was served. An index of release 0.4.0 has no trace of it.
   */
  @Test
  @ExpectedToFail(value = "history-lacks-earlier-retention", withExceptions = AssertionError.class)
  void retentionThatWasShortenedBeforeTheUpgradeProvesNoEarlierAbsence() {
    KeyTimeline timeline =
        createTimeline(
            createSource(SOURCE.withRetention(Duration.ofSeconds(1))),
            new Segment(2, 2, 300, 1, 300, false),
            0,
            createBlock(2, 305, createRow(-60_000_000)));

    assertThat(timeline.findRow(310)).isNotNull();
  }

  @Test
  void aCommitIsInProgressForAtMostAMinute() {
    KeyTimeline timeline = createTimeline(null, 1, 0, createCommit(2, 399, 20));
    assertThat(timeline.listChangeTimes(59_000_000, 59_000_001)).hasSize(1);
    assertThat(timeline.listChangeTimes(61_000_000, 61_000_001)).isEmpty();
  }

  @Test
  void theRowBeforeACommitOfSeveralRowsIsKept() {
    KeyTimeline timeline =
        createTimeline(
            null,
            1,
            0,
            createCommit(1, 110, 10),
            createCommit(1, 120, 20),
            createCommit(1, 130, 30),
            createCommit(1, 130, 31),
            createCommit(1, 130, 32));

    assertThat(timeline.listChangeTimes(149, 149)).containsExactly(130L);
    assertThat(RowHeader.getEventTimeMicros(timeline.findRow(129), 0)).isEqualTo(20);
    assertThat(RowHeader.getEventTimeMicros(timeline.findRow(149), 0)).isEqualTo(32);
  }

  private static KeyTimeline createTimeline(
      @Nullable Long expiredBeforeMicros,
      int secondVersionId,
      long secondRecoveryEpoch,
      Block... blocks) {
    return createTimeline(
        createSource(SOURCE).withExpiredBeforeMicros(expiredBeforeMicros),
        new Segment(2, 2, 300, secondVersionId, 350),
        secondRecoveryEpoch,
        blocks);
  }

  static HistoryIndex.Source createSource(SourceDefinition definition) {
    return new HistoryIndex.Source(1, 1, 1, definition, 0, Long.MAX_VALUE, 0, null, 0);
  }

  private static KeyTimeline createTimeline(
      HistoryIndex.Source source,
      Segment secondSegment,
      long secondRecoveryEpoch,
      Block... blocks) {
    KeyTimeline timeline =
        new KeyTimeline(
            new SourceTimeline.Query(source, Long.MAX_VALUE, 0, new HeapBudget(Long.MAX_VALUE)),
            List.of(
                new Span(new Segment(1, 1, 100, 1, 100), 199, 0, List.of()),
                new Span(secondSegment, 399, secondRecoveryEpoch, List.of())));
    TIMES.forEach(timeline::addTime);
    timeline.prepareSpans();
    for (Block block : blocks) {
      RowBlockReader row = new RowBlockReader(block.bytes());
      row.next();
      timeline.addRow(block, row, KEY);
    }
    timeline.finish(List.of(), Map.of());
    return timeline;
  }

  private static List<Long> findRows(
      int secondVersionId, long secondRecoveryEpoch, Block... blocks) {
    return TIMES.stream()
        .map(createTimeline(null, secondVersionId, secondRecoveryEpoch, blocks)::findRow)
        .map(
            row ->
                row == null
                    ? ABSENT
                    : row.length == 0 ? UNKNOWN : RowHeader.getEventTimeMicros(row, 0))
        .toList();
  }

  private static Block createScan(int segmentId, long eventMicros) {
    return createCommit(-segmentId, 0, eventMicros);
  }

  private static Block createCommit(int segmentId, long commitMicros, long eventMicros) {
    RowWriter row = new RowWriter(RowLayout.of(SOURCE));
    int length = row.writeTombstone(eventMicros, eventMicros);
    return createBlock(segmentId, commitMicros, Arrays.copyOf(row.getBuffer(), length));
  }

  private static byte[] createRow(long eventMicros) {
    RowWriter row = new RowWriter(RowLayout.of(SOURCE));
    row.begin(eventMicros, eventMicros);
    row.setMissing(0, FeatureStatus.NULL);
    int length = row.finish();
    return Arrays.copyOf(row.getBuffer(), length);
  }

  private static Block createBlock(int segmentId, long commitMicros, byte[] row) {
    RowBlockWriter rows = new RowBlockWriter();
    rows.append(1, KEY, 0, KEY.length, row, 0, row.length);
    return new Block(segmentId, commitMicros, rows.toByteArray());
  }
}
