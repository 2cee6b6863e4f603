package dev.genlock.ingest.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.genlock.core.definition.TieOrder;
import dev.genlock.core.row.EpochUnit;
import dev.genlock.core.row.Timestamps;
import dev.genlock.protocol.admin.LogTruncation;
import java.time.Duration;
import java.time.Instant;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Tests the period for which a node states that every record is saved. */
@Tag("slow")
class StatedIntervalTest extends IngestFixture {
  private static final long HOUR_MILLIS = 3_600_000;
  private static final long HOUR_MICROS = HOUR_MILLIS * 1000;
  private static final String ROW = formatRow("a", START_MICROS, 1);
  private static final String ROW_WITHOUT_COLUMN = ROW.replace("added", "other");

  StatedIntervalTest() {
    super(1);
  }

  @Test
  void wholeTopicIsCompleteFromTheBeginningOnceItsBacklogIsRead() {
    sendRow("a", START_MICROS, 1);
    TopicIngester node = openNode("kafka");
    node.refreshTopic();
    assertThat(getCheckpoint().untilMicros()).isEqualTo(Long.MIN_VALUE);

    catchUp(node);

    assertComplete();
  }

  @Test
  void firstRecordsOfThePartitionsDateTheTopic() {
    topic.growTo(2);
    topic.append(0, START_MILLIS - HOUR_MILLIS, "a", ROW);
    topic.append(0, START_MILLIS - 9 * HOUR_MILLIS, "a", ROW);
    topic.append(1, START_MILLIS - 2 * HOUR_MILLIS, "b", formatRow("b", START_MICROS, 1));

    runNode();

    assertThat(generation.firstRecordMillis).isEqualTo(START_MILLIS - 2 * HOUR_MILLIS);
  }

  @Test
  void recordsThatAnEarlierReleaseHasReadDateTheTopic() {
    topic.append(0, START_MILLIS - HOUR_MILLIS, "a", ROW);
    generation.addLegacyWriter(
        "kafka", Map.of(topic.getId() + "/0", 1L), Long.MIN_VALUE, START_MICROS);

    runNode();

    assertThat(generation.firstRecordMillis).isEqualTo(START_MILLIS - HOUR_MILLIS);
  }

  @Test
  void restartDoesNotDateTheTopicAgain() {
    topic.append(0, START_MILLIS, "a", ROW);
    topic.append(0, START_MILLIS - HOUR_MILLIS, "a", ROW);
    runNode();
    topic.deleteBefore(0, 1);

    runNode();

    assertThat(generation.firstRecordMillis).isEqualTo(START_MILLIS);
  }

  @Test
  void skippedRecordsDoNotDateTheTopicAfterARestart() {
    topic.append(0, START_MILLIS - 2 * HOUR_MILLIS, "a", ROW);
    topic.append(0, START_MILLIS, "a", ROW);
    startTime = Timestamps.toInstant(START_MICROS - HOUR_MICROS);

    runNode();
    runNode();

    assertThat(generation.firstRecordMillis).isEqualTo(START_MILLIS);
  }

  @Test
  void removedRecordsAreUndatedDespiteAnOldFirstRecordUntilTheOperatorDatesThem() {
    sendRow("a", START_MICROS, 1);
    topic.append(0, START_MILLIS - 1000 * HOUR_MILLIS, "a", ROW);
    topic.deleteBefore(0, 1);
    runNode();
    long sinceMicros = assertLossAfter(START_MICROS);

    advanceClock(Duration.ofHours(1));
    runNode();
    assertThat(getCheckpoint().sinceMicros()).isEqualTo(sinceMicros);

    completeSince = Timestamps.toInstant(START_MICROS - HOUR_MICROS);
    runNode();
    completeSince = null;
    runNode();
    assertThat(getCheckpoint().sinceMicros()).isEqualTo(START_MICROS - HOUR_MICROS);
  }

  @Test
  void completeSinceHidesNeitherSkippedRecordsNorALaterLoss() {
    topic.append(0, START_MILLIS - 2 * HOUR_MILLIS, "a", ROW);
    sendRow("b", START_MICROS, 2);
    startTime = Timestamps.toInstant(START_MICROS - HOUR_MICROS);
    completeSince = Instant.EPOCH;
    runNode();
    assertThat(generation.readValue("a")).isNull();
    assertThat(getCheckpoint().sinceMicros()).isEqualTo(START_MICROS - HOUR_MICROS);

    sendRow("c", START_MICROS, 3);
    topic.deleteBefore(0, 3);
    long lossMicros = nowMicros;
    runNode();

    assertLossAfter(lossMicros);
  }

  @Test
  void completeSinceDoesNotChangeTheStartOfAnEarlierRelease() {
    generation.addLegacyWriter(
        "kafka", Map.of(topic.getId() + "/0", 0L), START_MICROS - 9, START_MICROS);
    completeSince = Instant.EPOCH;

    runNode();

    assertThat(getCheckpoint().sinceMicros()).isEqualTo(START_MICROS - 9);
  }

  @Test
  void checkpointOfAnEarlierReleaseForAnotherTopicIsALoss() {
    generation.addLegacyWriter("kafka", Map.of("stats/old/0", 7L), Long.MIN_VALUE, START_MICROS);
    sendRow("a", START_MICROS, 1);

    runNode();

    assertThat(generation.readValue("a")).isEqualTo(1);
    assertLossAfter(START_MICROS);
  }

  @Test
  void startTimeIsIgnoredOnceARowIsSaved() {
    sendRow("a", START_MICROS, 1);
    runNode();
    sendRow("b", START_MICROS, 2);
    startTime = Timestamps.toInstant(START_MICROS + HOUR_MICROS);

    runNode();

    assertThat(generation.readValue("b")).isEqualTo(2);
    assertComplete();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void truncationIsALossAlsoIfTheLogHasGrownAgain(boolean growsAgain) {
    sendRow("a", START_MICROS, 1);
    sendRow("b", START_MICROS, 2);
    sendRow("b", START_MICROS, 3);
    runNode();
    topic.truncateTo(0, 1);
    for (int index = 0; index < (growsAgain ? 5 : 1); index++) {
      sendRow("new" + index, START_MICROS, 4);
    }
    long lossMicros = nowMicros;

    runNode();

    assertThat(generation.readValue("new0")).isEqualTo(4);
    assertLossAfter(lossMicros);
  }

  @Test
  void rejectedRecordsAreReadAgainOnceTheDecodingOptionsChange() {
    sendRow("a", START_MICROS - 1000, 1);
    String row = "{\"id\": \"a\", \"time\": %d, \"value\": 2, \"added\": 0}";
    topic.append(0, START_MILLIS, "a", row.formatted(START_MILLIS));
    sendRow("b", START_MICROS, 3);
    runNode();
    runNode();
    assertThat(metrics.rejectedRecords().count()).isEqualTo(1);

    epochUnit = EpochUnit.MS;
    runNode();

    assertThat(generation.readValue("a")).isEqualTo(2);
    assertComplete();
  }

  /** The saved records would be undecodable under the new unit, or have another time. */
  @ParameterizedTest
  @EnumSource(names = {"S", "US"})
  void savedRecordsAreNotReadAgainAfterAnOldRejection(EpochUnit newUnit) {
    epochUnit = EpochUnit.MS;
    String row = "{\"id\": \"%s\", \"time\": %d, \"value\": 2, \"added\": 0}";
    topic.append(0, START_MILLIS, "invalid", "{");
    for (int index = 0; index < 1500; index++) {
      topic.append(0, START_MILLIS, "k" + index, row.formatted("k" + index, START_MILLIS));
    }
    runNode();

    epochUnit = newUnit;
    sendRow("a", START_MICROS, 1);
    runNode();

    assertThat(generation.readValue("a")).isEqualTo(1);
    assertThat(metrics.savedRows().count()).isEqualTo(1501);
    assertThat(metrics.rejectedRecords().count()).isEqualTo(1);
    assertComplete();
  }

  @Test
  void addedPartitionWhoseRecordsExpiredUnreadIsALoss() {
    generation.setTieOrder(TieOrder.TIMESTAMP);
    runNode();
    topic.growTo(2);
    topic.append(1, START_MILLIS, "a", ROW);
    topic.deleteBefore(1, 1);
    long lossMicros = nowMicros;

    runNode();

    assertLossAfter(lossMicros);
  }

  @ParameterizedTest
  @CsvSource({"59, false", "61, true"})
  void compactedOffsetsAreALossOnlyAfterTheDeleteRetention(int outageMinutes, boolean isLoss) {
    topic.enableCompaction(Duration.ofHours(1));
    runNode();
    long watermarkMicros = getCheckpoint().untilMicros();
    sendRow("a", START_MICROS, 1);
    sendRow("a", START_MICROS, 2);
    topic.compact(_ -> false);
    advanceClock(Duration.ofMinutes(outageMinutes));

    runNode();

    if (isLoss) {
      assertThat(assertLossAfter(watermarkMicros)).isLessThan(nowMicros - HOUR_MICROS);
    } else {
      assertComplete();
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void compactedBacklogIsCompleteOnlyForTheDeleteRetention(boolean hasStartTime) {
    topic.enableCompaction(Duration.ofHours(1));
    topic.append(0, START_MILLIS - 3 * HOUR_MILLIS, "b", ROW);
    sendDelete("a", START_MILLIS - 2 * HOUR_MILLIS);
    sendRow("c", START_MICROS, 1);
    topic.compact(_ -> true);
    startTime = hasStartTime ? Timestamps.toInstant(START_MICROS - 2 * HOUR_MICROS) : null;

    runNode();

    assertThat(getCheckpoint().sinceMicros())
        .isBetween(START_MICROS - HOUR_MICROS, nowMicros - HOUR_MICROS);
  }

  /** The first 50 rejections precede a restart. */
  @ParameterizedTest
  @CsvSource({"1, 3600000, true", "500, 1, true", "21, 73000, false"})
  void moreThan50RejectionsInABlockOrAnHourAreALoss(
      int offsetStep, long stepMillis, boolean isLoss) {
    for (int index = 0; index <= 50; index++) {
      if (index == 50) {
        runNode();
        assertComplete();
      }
      long timestampMillis = START_MILLIS - 100 * HOUR_MILLIS + index * stepMillis;
      topic.append(0, timestampMillis, "a", "not json");
      for (int valid = 1; valid < offsetStep; valid++) {
        topic.append(0, timestampMillis, "a", ROW);
      }
    }

    runNode();

    assertThat(getCheckpoint().sinceMicros() > START_MICROS).isEqualTo(isLoss);
  }

  @Test
  void rejectionsOfManyPartitionsAreCountedExactlyAcrossRestarts() {
    generation.setTieOrder(TieOrder.TIMESTAMP);
    topic.growTo(100);
    for (int round = 0; round < 2; round++) {
      for (int index = 0; index < 25 * 100; index++) {
        topic.append(index % 100, START_MILLIS, "a", ROW);
        topic.append(index % 100, START_MILLIS, "a", "not json");
      }
      runNode();
    }
    assertComplete();

    topic.append(7, START_MILLIS, "a", "not json");
    runNode();

    assertLossAfter(START_MICROS);
  }

  @Test
  void consecutiveRejectionsMoveTheCheckpointBackBeforeThemAndTheirLoss() {
    sendRow("a", START_MICROS, 1);
    TopicIngester node = runNode();
    for (int index = 0; index <= 100; index++) {
      topic.append(0, START_MILLIS, "a", "not json");
      if (index == 60) {
        catchUp(node);
        assertLossAfter(START_MICROS);
      }
    }

    assertThatThrownBy(() -> catchUp(node)).hasMessageContaining("101 consecutive");

    assertThat(getCheckpoint().positions().values()).containsExactly(1L);
    assertThat(getCheckpoint().sinceMicros()).isEqualTo(Long.MIN_VALUE);
  }

  @Test
  void backlogWithoutAnAddedColumnIsSkippedAcrossARestartButLaterRecordsAreALoss() {
    projectionIds = List.of(4);
    for (int index = 0; index < 200; index++) {
      topic.append(0, START_MILLIS, "a", ROW_WITHOUT_COLUMN);
    }
    sendRow("b", START_MICROS, 2);
    openNode("kafka").refreshTopic();
    long firstStartMicros = nowMicros;
    advanceClock(Duration.ofHours(1));
    runNode();
    assertThat(getCheckpoint().sinceMicros()).isBetween(START_MICROS, firstStartMicros);
    assertThat(metrics.recordsBeforeStart().count()).isEqualTo(200);

    topic.append(0, START_MILLIS, "b", ROW_WITHOUT_COLUMN);
    long lossMicros = nowMicros;
    runNode();

    assertLossAfter(lossMicros);
    assertThat(metrics.rejectedRecords().count()).isEqualTo(1);
  }

  @ParameterizedTest
  @CsvSource({"false, false", "false, true", "true, false", "true, true"})
  void missingBacklogPrecedesTheFirstCheckpointDespiteAClockThatIsAhead(
      boolean isRemoved, boolean restarts) {
    clockErrorMicros = 50_000;
    projectionIds = List.of(4);
    topic.append(0, START_MILLIS, "a", ROW_WITHOUT_COLUMN);
    sendRow("b", START_MICROS, 2);
    topic.deleteBefore(0, isRemoved ? 1 : 0);
    TopicIngester node = openNode("kafka");
    node.refreshTopic();
    long firstWriteMicros = generation.getCheckpointMicros("kafka");
    advanceClock(Duration.ofSeconds(1));

    catchUp(restarts ? openNode("kafka") : node);

    assertThat(getCheckpoint().sinceMicros()).isEqualTo(firstWriteMicros);
    assertThat(generation.readValue("b")).isEqualTo(2);
  }

  @ParameterizedTest
  @ValueSource(longs = {-50_000, 0, 50_000})
  void backlogRecordWithoutAnAddedColumnAfterARowIsALoss(long errorMicros) {
    clockErrorMicros = errorMicros;
    projectionIds = List.of(4);
    sendRow("a", START_MICROS, 1);
    topic.append(0, START_MILLIS, "a", ROW_WITHOUT_COLUMN);
    TopicIngester node = openNode("kafka");
    node.refreshTopic();
    long firstWriteMicros = generation.getCheckpointMicros("kafka");

    catchUp(node);

    assertLossAfter(firstWriteMicros);
  }

  @Test
  void stateOfTheMostPartitionsFitsInACheckpoint() {
    long large = Long.MAX_VALUE;
    KafkaResumeState state =
        new KafkaResumeState(
            topic.getId(),
            Collections.nCopies(
                4096,
                new KafkaResumeState.Partition(
                    large,
                    large,
                    large,
                    large,
                    Integer.MAX_VALUE,
                    true,
                    large,
                    new RejectionCounts(large, large, large, large),
                    large,
                    new LogTruncation(large, Integer.MAX_VALUE))),
            new KafkaResumeState.Interval(large, large, large, null, large),
            large,
            TieOrder.OFFSET,
            0,
            createSettings("kafka").describeDecodingOptions(),
            Collections.nCopies(
                RejectedRecords.MAX_COUNT, new StopOverrides.RecordId(4095, large)));

    assertThat(state.encode().length).isLessThan(512 << 10);
    assertThat(KafkaResumeState.decode(state.encode())).isEqualTo(state);
  }

  private void assertComplete() {
    assertThat(getCheckpoint().sinceMicros()).isEqualTo(Long.MIN_VALUE);
    assertThat(getCheckpoint().untilMicros()).isGreaterThan(nowMicros - 10);
  }

  /** Returns the start of the interval, which must not be empty. */
  private long assertLossAfter(long timeMicros) {
    assertThat(getCheckpoint().sinceMicros())
        .isBetween(timeMicros + 1, getCheckpoint().untilMicros());
    return getCheckpoint().sinceMicros();
  }
}
