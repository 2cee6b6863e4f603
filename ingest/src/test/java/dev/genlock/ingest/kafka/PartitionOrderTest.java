package dev.genlock.ingest.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import dev.genlock.ingest.kafka.PartitionFixture.LogRecord;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Compares the rows that a partition's records leave with a model that applies them in order. */
class PartitionOrderTest {
  private static final int SEED_COUNT = Integer.getInteger("seedCount", 1000);
  private static final long MILLIS = 1_800_000_000_000L;
  private static final long MICROS = MILLIS * 1000;
  private static final List<String> KEYS = List.of("a", "b", "without_created_time");

  /** The offset from which a new writer reads. */
  private enum WriterStart {
    LOG_START,
    RANDOM_OFFSET
  }

  @Test
  void offsetOrdersDeletesAcrossRestartsAndReplays() {
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      checkSeed(seed, false, WriterStart.LOG_START);
    }
  }

  @Test
  void offsetOrdersDeletesIfWritersStartWithinTheLog() {
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      checkSeed(seed, false, WriterStart.RANDOM_OFFSET);
    }
  }

  @Test
  void rememberedRecordsAreOrderedBeforeTheClusterUpgrade() {
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      PartitionFixture partition = new PartitionFixture(false);
      partition.setOffsetOrderSupported(false);
      checkSeed(seed, partition, WriterStart.LOG_START);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void unmarkedStoredRowHidesNoRereadDelete(int upgradeOffset) {
    PartitionFixture partition = new PartitionFixture(false);
    List<LogRecord> records =
        List.of(
            new LogRecord("a", MILLIS, null, null),
            new LogRecord("a", MILLIS, MICROS, MICROS - 200),
            new LogRecord("a", MILLIS, MICROS, MICROS - 100));

    for (int offset = 0; offset < records.size(); offset++) {
      partition.setOffsetOrderSupported(offset >= upgradeOffset);
      copyWithRestarts(partition, records.get(offset));
    }

    assertThat(partition.readValues()).isEqualTo(Map.of("a", 2L));
  }

  @Test
  void secondRowSupersedesTheFirstIfAWriterStartsAfterTheirDelete() {
    checkSecondRowOfNewWriter(2);
  }

  @Test
  void secondRowSupersedesTheFirstIfAWriterStartsAtTheirDelete() {
    checkSecondRowOfNewWriter(0);
  }

  @Test
  void offsetOrdersRowsWithEqualCreatedTimesAfterADelete() {
    PartitionFixture partition = new PartitionFixture(false);
    partition.getLog().add(new LogRecord("b", MILLIS + 19_000, null, null));
    partition.getLog().add(new LogRecord("a", MILLIS, null, null));
    partition.getLog().add(new LogRecord("a", MILLIS, MICROS, MICROS));
    partition.getLog().add(new LogRecord("a", MILLIS, MICROS, MICROS));

    partition.copyBatch(4);

    assertThat(partition.readValues()).isEqualTo(Map.of("a", 3L));
  }

  @Test
  void offsetOrdersDeletesIfOnlyTheStoreHasTheEarlierRecords() {
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      checkSeed(seed, true, WriterStart.RANDOM_OFFSET);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void rowWithTheDeleteFlagIsOrderedByItsCreatedTime(boolean forgetsRecords) {
    PartitionFixture partition = new PartitionFixture(forgetsRecords);
    partition.setDeleteFlag(0);

    copyWithRestarts(
        partition,
        new LogRecord("a", MILLIS, MICROS, MICROS + 500),
        new LogRecord("b", MILLIS + 9, null, null),
        new LogRecord("a", MILLIS, MICROS, MICROS + 100));

    assertThat(partition.readValues()).isEmpty();
  }

  @Test
  void secondRowAfterAForgottenDeleteSupersedesTheFirst() {
    PartitionFixture partition = new PartitionFixture(true);

    copyWithRestarts(
        partition,
        new LogRecord("b", MILLIS + 9, null, null),
        new LogRecord("a", MILLIS, null, null),
        new LogRecord("a", MILLIS, MICROS, MICROS + 100),
        new LogRecord("a", MILLIS, MICROS, MICROS + 200));

    assertThat(partition.readValues()).containsEntry("a", 3L);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void rowAfterAForgottenDeleteKeepsItsStatedTime(boolean hasDeleteFlag) {
    PartitionFixture partition = new PartitionFixture(true);
    if (hasDeleteFlag) {
      partition.setDeleteFlag(2);
    }

    copyWithRestarts(
        partition,
        new LogRecord("b", MILLIS + 9, null, null),
        new LogRecord("a", MILLIS, null, null),
        new LogRecord("a", MILLIS, MICROS, MICROS + 200),
        new LogRecord("a", MILLIS, MICROS, MICROS + 100));
    assertThat(partition.readValues()).isEqualTo(hasDeleteFlag ? Map.of() : Map.of("a", 2L));

    copyWithRestarts(partition, new LogRecord("a", MILLIS, MICROS, MICROS + 300));
    assertThat(partition.readValues()).isEqualTo(Map.of("a", 4L));
  }

  @Test
  void rowAfterACompactedDeleteSupersedesARaisedRow() {
    PartitionFixture partition = new PartitionFixture(true);
    partition.compactRecord(3);

    copyWithRestarts(
        partition,
        new LogRecord("b", MILLIS + 9, null, null),
        new LogRecord("a", MILLIS, null, null),
        new LogRecord("a", MILLIS, MICROS, MICROS + 100),
        new LogRecord("a", MILLIS, null, null),
        new LogRecord("a", MILLIS, MICROS, MICROS + 200));

    assertThat(partition.readValues()).isEqualTo(Map.of("a", 4L));
  }

  @Test
  void deleteFlagOfAnotherKeyHidesNoForgottenDelete() {
    PartitionFixture partition = new PartitionFixture(true);
    partition.setDeleteFlag(1);

    copyWithRestarts(
        partition,
        new LogRecord("a", MILLIS, null, null),
        new LogRecord("b", MILLIS, MICROS, MICROS + 500),
        new LogRecord("a", MILLIS, MICROS, MICROS - 100));

    assertThat(partition.readValues()).isEqualTo(Map.of("a", 2L));
  }

  @Test
  void pushedDeleteIsOrderedByItsCreatedTime() {
    PartitionFixture partition = new PartitionFixture(true);
    partition.pushRow(
        Map.of("id", "a", "time", Instant.ofEpochMilli(MILLIS), "_delete", true), MICROS + 500);

    copyWithRestarts(
        partition,
        new LogRecord("b", MILLIS + 9, null, null),
        new LogRecord("a", MILLIS, MICROS, MICROS + 100));

    assertThat(partition.readValues()).isEmpty();
  }

  /** A correction has replaced the first row, or an earlier process has rejected it. */
  @Test
  void laterRowThatTheStoreLacksHidesNoDelete() {
    PartitionFixture partition = new PartitionFixture(false);
    partition.getLog().add(new LogRecord("a", MILLIS, MICROS + 240_000_300, null));
    partition.getLog().add(new LogRecord("a", MILLIS, MICROS + 400, null));
    partition.getLog().add(new LogRecord("a", MILLIS, null, null));
    partition.copyBatch(1);
    partition.removeStoredRow("a");

    partition.copyBatch(2);

    assertThat(partition.readValues()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"400,, false", "400,, true", "0, 60000000, false", "0, 60000000, true"})
  void deleteSupersedesARowBeforeACheckpointWithoutMarkers(
      long eventDelayMicros, @Nullable Long createdDelayMicros, boolean restartsAgain) {
    Long createdMicros = createdDelayMicros == null ? null : MICROS + createdDelayMicros;
    PartitionFixture partition = new PartitionFixture(true);
    copyWithRestarts(
        partition, new LogRecord("a", MILLIS, MICROS + eventDelayMicros, createdMicros));
    partition.removeCheckpointMarkers();
    partition.restartNode();

    if (restartsAgain) {
      copyWithRestarts(partition, new LogRecord("b", MILLIS, null, null));
    }
    copyWithRestarts(partition, new LogRecord("a", MILLIS, null, null));

    assertThat(partition.readValues()).isEmpty();
  }

  @Test
  @ExpectedToFail("old-checkpoint-loses-delete")
  void deleteSupersedesALaterCreatedTimeOfTheEarlierReleaseBeforeTheClusterUpgrade() {
    PartitionFixture partition = new PartitionFixture(true);
    partition.setOffsetOrderSupported(false);
    copyWithRestarts(partition, new LogRecord("a", MILLIS, MICROS, MICROS + 60_000_000));
    partition.removeCheckpointMarkers();
    partition.restartNode();

    copyWithRestarts(partition, new LogRecord("a", MILLIS, null, null));

    assertThat(partition.readValues()).isEmpty();
  }

  @Test
  @ExpectedToFail("replayed-old-delete-undoes-push")
  void replayOfADeleteOfTheEarlierReleaseUndoesNoPush() {
    PartitionFixture partition = new PartitionFixture(false);
    partition.getLog().add(new LogRecord("b", MILLIS, MICROS, MICROS + 120_000_000));
    partition.getLog().add(new LogRecord("a", MILLIS, null, null));
    partition.copyBatch(2);
    partition.saveCheckpoint();
    partition.removeCheckpointMarkers();
    // Release 0.2.0 created the delete at its timestamp, so the push replaced it.
    partition.removeStoredRow("a");
    partition.pushRow(
        Map.of("id", "a", "time", Instant.ofEpochMilli(MILLIS), "value", -1), MICROS + 1_000_000);

    partition.startNewWriter(0);
    partition.copyBatch(2);

    assertThat(partition.readValues()).containsEntry("a", -1L);
  }

  /** The order base is raised by a checkpoint of 0.2.0, or else by a row's created time. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void laterOffsetSupersedesAForgottenDeleteWithoutAMark(boolean hasLegacyCheckpoint) {
    PartitionFixture partition = new PartitionFixture(true);
    partition.setOffsetOrderSupported(false);
    copyWithRestarts(
        partition, new LogRecord("b", MILLIS, MICROS, hasLegacyCheckpoint ? null : MICROS + 9000));
    if (hasLegacyCheckpoint) {
      partition.removeCheckpointMarkers();
      partition.restartNode();
    }

    copyWithRestarts(
        partition,
        new LogRecord("a", MILLIS, null, null),
        new LogRecord("a", MILLIS, MICROS, null));

    assertThat(partition.readValues()).containsEntry("a", 2L);
  }

  @Test
  void storedMarkReplacesTheUpperBoundsOfARereadRow() {
    PartitionFixture partition = new PartitionFixture(false);

    copyWithRestarts(
        partition,
        new LogRecord("b", MILLIS, MICROS, MICROS + 9000),
        new LogRecord("a", MILLIS, null, null),
        new LogRecord("a", MILLIS, MICROS, null),
        new LogRecord("b", MILLIS + 5, MICROS, MICROS + 14_000),
        new LogRecord("a", MILLIS + 5, MICROS, MICROS + 2000));

    assertThat(partition.readValues()).containsEntry("a", 4L);
  }

  @Test
  @ExpectedToFail("push-hides-forgotten-delete")
  void replayChangesNothingAfterAPushReplacedADelete() {
    PartitionFixture partition = new PartitionFixture(true);
    copyWithRestarts(partition, new LogRecord("a", MILLIS, null, null));
    partition.pushAtStoredEventTime("a", MICROS + 5000);
    copyWithRestarts(partition, new LogRecord("a", MILLIS + 9, MICROS, MICROS + 100));
    Map<String, Long> expected = partition.readValues();

    partition.startNewWriter(0);
    partition.copyBatch(2);

    assertThat(partition.readValues()).isEqualTo(expected);
  }

  @Test
  @ExpectedToFail("replay-follows-delete-of-other-topic")
  void replayRevivesNoRowThatAnotherTopicDeleted() {
    PartitionFixture partition = new PartitionFixture(false);
    copyWithRestarts(partition, new LogRecord("a", MILLIS + 50, MICROS, MICROS));
    PartitionFixture otherTopic = new PartitionFixture(false);
    copyWithRestarts(otherTopic, new LogRecord("a", MILLIS, null, null));
    partition.mergeOtherTopic(otherTopic);

    partition.startNewWriter(0);
    partition.copyBatch(1);

    assertThat(partition.readValues()).isEmpty();
  }

  private static void copyWithRestarts(PartitionFixture partition, LogRecord... records) {
    for (LogRecord record : records) {
      partition.getLog().add(record);
      partition.copyBatch(1);
      partition.saveCheckpoint();
      partition.restartNode();
    }
  }

  private static void checkSecondRowOfNewWriter(int startOffset) {
    PartitionFixture partition = new PartitionFixture(false);
    copyWithRestarts(
        partition,
        new LogRecord("a", MILLIS, null, null),
        new LogRecord("a", MILLIS + 1, MICROS, MICROS + 100));
    partition.getLog().add(new LogRecord("a", MILLIS + 1, MICROS, MICROS + 200));

    partition.startNewWriter(startOffset);
    partition.copyBatch(3);

    assertThat(partition.readValues()).isEqualTo(Map.of("a", 2L));
  }

  private static void checkSeed(int seed, boolean forgetsRecords, WriterStart writerStart) {
    checkSeed(seed, new PartitionFixture(forgetsRecords), writerStart);
  }

  private static void checkSeed(int seed, PartitionFixture partition, WriterStart writerStart) {
    Random random = new Random(seed * 0x9E3779B97F4A7C15L);
    List<LogRecord> log = partition.getLog();
    while (log.size() < 24) {
      log.add(generateRecord(random, log.size()));
    }
    int savedCount = 0;
    while (savedCount < log.size()) {
      savedCount = Math.max(savedCount, partition.copyBatch(1 + random.nextInt(4)));
      assertThat(partition.readValues())
          .as("seed %d after %s", seed, log.subList(0, savedCount))
          .isEqualTo(computeValues(log.subList(0, savedCount)));
      if (random.nextBoolean()) {
        partition.saveCheckpoint();
      }
      switch (random.nextInt(12)) {
        case 0, 1, 2, 3 -> partition.restartNode();
        case 4 ->
            partition.startNewWriter(
                writerStart == WriterStart.RANDOM_OFFSET
                    ? random.nextInt(partition.getCheckpointOffset() + 1)
                    : 0);
        default -> {}
      }
    }
    KEYS.forEach(key -> partition.pushAtStoredEventTime(key, MICROS + 60_000_000));
    Map<String, Long> expected = partition.readValues();
    partition.startNewWriter(0);
    for (int count = 0; count < log.size(); count++) {
      partition.copyBatch(1);
      assertThat(partition.readValues()).as("replay of seed %d", seed).isEqualTo(expected);
    }
  }

  /** No two rows have the same created time, as their order would be that of their bytes. */
  private static LogRecord generateRecord(Random random, int offset) {
    String key = KEYS.get(random.nextInt(KEYS.size()));
    long millis = MILLIS + offset / 12 + (random.nextInt(6) == 0 ? 1 : 0);
    if (random.nextInt(3) == 0) {
      return new LogRecord(key, millis, null, null);
    }
    long createdMicros =
        millis * 1000 + List.of(-5000, 0, 100, 900, 5000).get(random.nextInt(5)) + offset;
    return new LogRecord(
        key,
        millis + (random.nextInt(30) == 0 ? 20_000 : 0),
        millis * 1000 + 300L * random.nextInt(3),
        key.equals(KEYS.getLast()) ? null : createdMicros);
  }

  /** Returns the offset of each key's served row. */
  private static Map<String, Long> computeValues(List<LogRecord> log) {
    Map<String, Long> values = new HashMap<>();
    Map<String, Long> eventTimes = new HashMap<>();
    Map<String, @Nullable Long> createdTimes = new HashMap<>();
    for (int offset = 0; offset < log.size(); offset++) {
      LogRecord record = log.get(offset);
      long eventMicros = eventTimes.getOrDefault(record.key(), 0L);
      Long servedMicros = createdTimes.get(record.key());
      Long createdMicros = record.createdMicros();
      if (record.isDelete()) {
        if (record.timestampMillis() >= eventMicros / 1000) {
          values.remove(record.key());
          createdTimes.remove(record.key());
        }
      } else if (record.getTimeMicros() > eventMicros
          || (record.getTimeMicros() == eventMicros
              && (servedMicros == null || createdMicros == null || createdMicros > servedMicros))) {
        values.put(record.key(), (long) offset);
        createdTimes.put(record.key(), createdMicros);
      }
      eventTimes.merge(record.key(), record.getTimeMicros(), Math::max);
    }
    return values;
  }
}
