package dev.genlock.ingest.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import dev.genlock.protocol.admin.CreatedTimeBase;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class PartitionCursorTest {
  private static final long NOW_MILLIS = 1_800_000_000_000L;
  private static final long MAX_CREATED_MICROS = (NOW_MILLIS + 299_000) * 1000;

  @Test
  void createdTimesRiseWithTheOffsetAndNoReplayComputesALaterOne() {
    Random random = new Random(20270108);
    PartitionCursor original = new PartitionCursor("p", 0, List.of());
    PartitionCursor compactedReplay = new PartitionCursor("p", 0, List.of());
    long previousMicros = -1;
    for (long offset = 0; offset < 100_000; offset += 1 + random.nextInt(3)) {
      if (random.nextInt(100) == 0) {
        original = new PartitionCursor("p", offset, original.getBases());
      }
      long timestampMillis =
          random.nextInt(50) == 0 ? -1 : NOW_MILLIS + offset / 5000 - random.nextInt(5);
      long createdMicros =
          original.assignCreatedMicros(offset, timestampMillis, MAX_CREATED_MICROS);
      assertThat(createdMicros)
          .isGreaterThan(previousMicros)
          .isGreaterThanOrEqualTo(timestampMillis * 1000);
      if (random.nextBoolean()) {
        assertThat(compactedReplay.assignCreatedMicros(offset, timestampMillis, MAX_CREATED_MICROS))
            .isLessThanOrEqualTo(createdMicros);
      }
      previousMicros = createdMicros;
    }
  }

  @Test
  void futureTimestampsPushNoOtherRecordPastTheLimit() {
    PartitionCursor cursor = new PartitionCursor("p", 0, List.of());
    cursor.setEndOffset(50_000_000);

    assertThat(cursor.assignCreatedMicros(0, Long.MAX_VALUE, MAX_CREATED_MICROS))
        .isGreaterThan(MAX_CREATED_MICROS);
    assertThat(cursor.assignCreatedMicros(1, NOW_MILLIS, MAX_CREATED_MICROS))
        .isEqualTo(NOW_MILLIS * 1000);
    long skewedMicros = cursor.assignCreatedMicros(2, NOW_MILLIS + 298_000, MAX_CREATED_MICROS);
    assertThat(cursor.assignCreatedMicros(49_999_999, NOW_MILLIS, MAX_CREATED_MICROS))
        .isBetween(skewedMicros + 1, MAX_CREATED_MICROS);
  }

  @Test
  void timestampThatWasRejectedAsFutureRaisesNoCreatedTimeOfALaterReplay() {
    long futureMillis = NOW_MILLIS + 3_600_000;
    PartitionCursor original = new PartitionCursor("p", 0, List.of());
    original.assignCreatedMicros(0, futureMillis, MAX_CREATED_MICROS);
    long createdMicros = original.assignCreatedMicros(1, NOW_MILLIS, MAX_CREATED_MICROS);
    original.advanceTo(2);
    long laterMaxMicros = MAX_CREATED_MICROS + 7_200_000_000L;

    PartitionCursor replay =
        new PartitionCursor(
            "p", 0, original.getMarkers().stream().map(CheckpointMarker::encodeBase).toList());

    assertThat(replay.assignCreatedMicros(0, futureMillis, laterMaxMicros))
        .isGreaterThan(laterMaxMicros);
    assertThat(replay.assignCreatedMicros(1, NOW_MILLIS, laterMaxMicros)).isEqualTo(createdMicros);
  }

  @Test
  void savedBaseOfALaterOffsetAppliesFromThatOffsetAndSurvivesRestarts() {
    PartitionCursor original = new PartitionCursor("p", 0, List.of());
    long firstMicros = original.assignCreatedMicros(0, NOW_MILLIS - 9, MAX_CREATED_MICROS);
    long removedMicros = original.assignCreatedMicros(1, NOW_MILLIS, MAX_CREATED_MICROS);
    original.advanceTo(2);

    PartitionCursor restarted = new PartitionCursor("p", 0, original.getBases());
    restarted = new PartitionCursor("p", 0, restarted.getBases());

    assertThat(restarted.assignCreatedMicros(0, NOW_MILLIS - 9, MAX_CREATED_MICROS))
        .isEqualTo(firstMicros);
    assertThat(restarted.assignCreatedMicros(2, NOW_MILLIS - 5, MAX_CREATED_MICROS))
        .isEqualTo(removedMicros + 1);
  }

  @Test
  void onlyOffsetsThatExistedAtTheFirstStartArePassedOverAcrossRestarts() {
    PartitionCursor original = new PartitionCursor("p", 0, List.of());
    assertThat(original.tryPassOver(0)).as("an added partition").isFalse();
    original.setStartOffset(2);
    assertThat(original.tryPassOver(0)).isTrue();
    original.advanceTo(1);

    PartitionCursor restarted = new PartitionCursor("p", 1, original.getBases());
    restarted.setStartOffset(original.getStartOffset());
    assertThat(restarted.tryPassOver(1)).isTrue();
    restarted.advanceTo(2);

    assertThat(restarted.tryPassOver(2)).isFalse();
    assertThat(restarted.getStartOffset()).isEqualTo(2);
  }

  @Test
  void backlogNeedsNoDeleteCheckUntilTheFirstStartIsOlderThanTheDeleteRetention() {
    PartitionCursor original = new PartitionCursor("p", 0, List.of());
    original.setFirstStart(100, MAX_CREATED_MICROS);
    original.advanceTo(40);

    PartitionCursor restarted =
        new PartitionCursor(
            "p", 40, original.getMarkers().stream().map(CheckpointMarker::encodeBase).toList());

    assertThat(restarted.getDeleteCheckOffset(MAX_CREATED_MICROS - 1)).isEqualTo(100);
    assertThat(restarted.getDeleteCheckOffset(MAX_CREATED_MICROS)).isEqualTo(40);
  }

  @Test
  void recordOfALaterLeaderEpochBeforeTheCheckpointShowsATruncation() {
    PartitionCursor original = new PartitionCursor("p", 100, List.of());
    assertThat(original.isReplacedRecord(1)).as("a checkpoint without an epoch").isFalse();
    original.setLeaderEpoch(0);

    PartitionCursor restarted =
        new PartitionCursor(
            "p", 100, original.getMarkers().stream().map(CheckpointMarker::encodeBase).toList());

    assertThat(restarted.isReplacedRecord(0)).isFalse();
    assertThat(restarted.isReplacedRecord(1)).isTrue();
  }

  /** One producer's clock is an hour ahead for two days. */
  @Test
  void replayRejectsExactlyTheFutureTimestampsAmongValidOnes() {
    checkReplayOfFutureTimestamps(20_000, 9000);
  }

  @Test
  @ExpectedToFail("replay-after-many-future-periods")
  void replayRejectsTheFutureTimestampsOfManySeparatePeriods() {
    checkReplayOfFutureTimestamps(1000, 7_200_000);
  }

  /** Release 0.2.0 did not raise the base to a row's own created time, and saved no markers. */
  @Test
  void replayComputesNoLaterTimeThanTheEarlierRelease() {
    PartitionCursor original = new PartitionCursor("p", 0, List.of());
    original.assignCreatedMicros(0, NOW_MILLIS, MAX_CREATED_MICROS);
    long createdMicros = original.assignCreatedMicros(1, NOW_MILLIS, MAX_CREATED_MICROS);
    original.advanceTo(2);
    PartitionCursor replay = new PartitionCursor("p", 0, original.getBases());

    replay.assignCreatedMicros(0, NOW_MILLIS, MAX_CREATED_MICROS);
    replay.tryAcceptCreatedTime(0, (NOW_MILLIS + 120_000) * 1000, MAX_CREATED_MICROS);

    assertThat(replay.assignCreatedMicros(1, NOW_MILLIS, MAX_CREATED_MICROS))
        .isEqualTo(createdMicros);
  }

  @Test
  void basesOfAReplayOfTheMostPartitionsFitInACheckpoint() {
    List<CreatedTimeBase> bases = new ArrayList<>();
    long statedMicros = (NOW_MILLIS + 5) * 1000;
    for (int partition = 0; partition < 4096; partition++) {
      PartitionCursor original = new PartitionCursor("p" + partition, 0, List.of());
      original.setFirstStart(9, 0);
      original.tryAcceptCreatedTime(0, statedMicros, MAX_CREATED_MICROS);
      for (long offset : List.of(1L, 5L)) {
        original.advanceTo(offset);
        bases.addAll(original.getBases());
      }
      original.getMarkers().forEach(marker -> bases.add(marker.encodeBase()));
    }

    List<CreatedTimeBase> saved = PartitionCursor.fitBases(bases);

    assertThat(bases).hasSizeGreaterThan(CreatedTimeBase.MAX_COUNT);
    assertThat(saved).hasSize(3 * 4096);
    PartitionCursor resumed =
        new PartitionCursor(
            "p0", 1, saved.stream().filter(base -> base.partition().equals("p0")).toList());
    assertThat(resumed.getOffsetMicros(1)).isEqualTo(statedMicros + 1);
  }

  @Test
  @ExpectedToFail("other-writer-hides-old-checkpoint")
  void markerOfAnotherWriterHidesNoLegacyCheckpoint() {
    CheckpointMarker marker =
        new CheckpointMarker(CheckpointMarker.Kind.MAX_EVENT_TIME, "idle", 0, 0);

    assertThat(computeLegacyOffsetMicros(List.of(marker.encodeBase()), NOW_MILLIS))
        .isEqualTo(computeLegacyOffsetMicros(List.of(), NOW_MILLIS));
  }

  @Test
  @ExpectedToFail("second-node-postdates-delete")
  void nodesThatResumeEqualLegacyCheckpointsComputeEqualTimes() {
    assertThat(computeLegacyOffsetMicros(List.of(), NOW_MILLIS + 9000))
        .isEqualTo(computeLegacyOffsetMicros(List.of(), NOW_MILLIS));
  }

  private static long computeLegacyOffsetMicros(List<CreatedTimeBase> bases, long startMillis) {
    PartitionCursor cursor = new PartitionCursor("p", 5, List.of());
    new LegacyCheckpoint(
            Map.of("idle", 0L, "p", 5L),
            bases,
            Instant.ofEpochMilli(NOW_MILLIS),
            startMillis * 1000,
            true)
        .boundCreatedTimes(cursor, 5);
    return cursor.getOffsetMicros(5);
  }

  private static void checkReplayOfFutureTimestamps(int recordCount, long intervalMillis) {
    Random random = new Random(20270109);
    long[] timestamps = new long[recordCount];
    long[] createdTimes = new long[recordCount];
    PartitionCursor cursor = new PartitionCursor("p", 0, List.of());
    for (int offset = 0; offset < recordCount; offset++) {
      long elapsedMillis = offset * intervalMillis;
      long maxMicros = MAX_CREATED_MICROS + elapsedMillis * 1000;
      timestamps[offset] = NOW_MILLIS + elapsedMillis + (random.nextBoolean() ? 3_600_000 : 0);
      long createdMicros = cursor.assignCreatedMicros(offset, timestamps[offset], maxMicros);
      createdTimes[offset] = createdMicros > maxMicros ? -1 : createdMicros;
      if (random.nextInt(100) == 0) {
        cursor = resumeCursor(cursor, offset + 1L);
      }
    }

    PartitionCursor replay = resumeCursor(cursor, 0);

    long maxMicros = 2 * MAX_CREATED_MICROS;
    for (int offset = 0; offset < recordCount; offset++) {
      long createdMicros = replay.assignCreatedMicros(offset, timestamps[offset], maxMicros);
      assertThat(createdMicros > maxMicros ? -1 : createdMicros).isEqualTo(createdTimes[offset]);
    }
  }

  private static PartitionCursor resumeCursor(PartitionCursor cursor, long offset) {
    List<CreatedTimeBase> bases = new ArrayList<>(cursor.getBases());
    cursor.getMarkers().forEach(marker -> bases.add(marker.encodeBase()));
    return new PartitionCursor("p", offset, bases);
  }

  @Test
  void replayRejectsTheFirstOfManyFutureTimestamps() {
    long futureMillis = NOW_MILLIS + 3_600_000;
    PartitionCursor original = new PartitionCursor("p", 0, List.of());
    for (long index = 0; index <= RejectionWindow.MAX_REJECTION_COUNT; index++) {
      original.assignCreatedMicros(index * 100, futureMillis + index * 60_000, MAX_CREATED_MICROS);
    }
    long laterMaxMicros = MAX_CREATED_MICROS + 7_200_000_000L;

    PartitionCursor replay =
        new PartitionCursor(
            "p", 0, original.getMarkers().stream().map(CheckpointMarker::encodeBase).toList());

    assertThat(replay.assignCreatedMicros(0, futureMillis, laterMaxMicros))
        .isGreaterThan(laterMaxMicros);
  }
}
