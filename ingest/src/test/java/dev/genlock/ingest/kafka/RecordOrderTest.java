package dev.genlock.ingest.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.genlock.core.definition.TieOrder;
import dev.genlock.core.error.GenlockException;
import dev.genlock.core.image.Erasure;
import dev.genlock.core.image.ErasureIndex;
import dev.genlock.core.row.RowLayout;
import dev.genlock.core.row.RowProjector;
import dev.genlock.core.row.StreamOrigin;
import dev.genlock.core.row.Timestamps;
import dev.genlock.ingest.format.Envelope;
import dev.genlock.ingest.kafka.StopOverrides.RecordId;
import dev.genlock.protocol.codec.MessageCodec;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Tests which record of a key wins, and that each stop repeats until its remedy is applied. */
class RecordOrderTest extends IngestFixture {
  private static final long MILLIS = START_MILLIS - 60_000;
  private static final long MICROS = MILLIS * 1000;
  private static final String TIMESTAMP_LINE = "\"tie_order: timestamp\"";

  RecordOrderTest() {
    super(1);
  }

  @Test
  void laterOffsetWinsWithinAMillisecondDespiteEarlierMicrosecondsAndTimestamps() {
    topic.append(0, MILLIS + 9, "a", formatRow("a", MICROS + 900, 1));
    topic.append(0, MILLIS, "a", formatRow("a", MICROS + 100, 2));
    sendRow("a", MICROS - 1, 3);

    runNode();

    assertThat(generation.readValue("a")).isEqualTo(2);
  }

  @Test
  void pushInTheMillisecondOfADeleteLosesAtOnceAndAReplayChangesNothing() {
    sendDelete("a", MILLIS);
    runNode();
    assertThat(generation.pushRow("a", MICROS + 500, nowMicros, -1)).isFalse();
    sendRow("a", MICROS, 1);
    runNode();
    byte[] expected = generation.findRow("a");

    runNode("replay");

    assertThat(generation.readValue("a")).isEqualTo(1);
    assertThat(generation.findRow("a")).isEqualTo(expected);
  }

  @Test
  void replayRevivesNoRowThatAnotherTopicDeleted() {
    generation.setTieOrder(TieOrder.TIMESTAMP);
    MemoryTopic rows = topic;
    sendRow("b", MICROS, 1);
    topic.append(0, MILLIS - 1, "a", formatRow("a", MICROS, 2));
    runNode();
    topic = new MemoryTopic("deletes", 1);
    sendDelete("a", MILLIS);
    runNode("deletes");

    topic = rows;
    runNode("replay");

    assertThat(generation.readValue("a")).isNull();
  }

  @ParameterizedTest
  @EnumSource(names = {"OFFSET", "TIMESTAMP"})
  void futureTimestampsOfRowsAreAcceptedAndAReplayUndoesNoPush(TieOrder tieOrder) {
    generation.setTieOrder(tieOrder);
    for (int period = 0; period < 400; period++) {
      topic.append(0, START_MILLIS + 3_600_000, "a", formatRow("a", MICROS, period));
      topic.append(0, START_MILLIS, "b", formatRow("b", MICROS, period));
    }
    runNode();
    assertThat(generation.readValue("a")).isEqualTo(399);
    generation.pushRow("a", MICROS + 1000, nowMicros, -1);
    advanceClock(Duration.ofDays(1));

    runNode("replay");

    assertThat(generation.readValue("a")).isEqualTo(-1);
    assertThat(metrics.rejectedRecords().count()).isZero();
  }

  @Test
  void recordsWithoutAKeyAreOrderedByTimestampAcrossPartitions() {
    topic.growTo(2);
    topic.append(0, MILLIS, null, formatRow("b", MICROS, 1));
    topic.append(0, MILLIS, null, formatRow("a", MICROS, 2));
    topic.append(1, MILLIS + 1, null, formatRow("a", MICROS, 3));

    runNode();

    assertThat(generation.readValue("a")).isEqualTo(3);
  }

  /** The newer record is read first, so only a rewind gives it its timestamp. */
  @Test
  void keyInTwoPartitionsStopsTheNodeUntilTimestampsOrderIt() {
    generation.setTieOrder(TieOrder.OFFSET);
    topic.growTo(2);
    TopicIngester node = runNode();
    topic.append(0, MILLIS + 1, "order 2", formatRow("a", MICROS, 2));
    node.copyRecords(Duration.ZERO);
    node.saveProgress();
    topic.append(1, MILLIS, "order 1", formatRow("a", MICROS, 1));

    assertThatThrownBy(() -> catchUp(node))
        .hasMessageContainingAll("in partition 0 and in partition 1", TIMESTAMP_LINE)
        .hasMessageNotContaining("--skip-offset");
    assertStops("in partition 0 and in partition 1", TIMESTAMP_LINE);
    generation.setTieOrder(TieOrder.TIMESTAMP);
    runNode();

    assertThat(generation.readValue("a")).isEqualTo(2);
    assertThat(getCheckpoint().sinceMicros()).isEqualTo(Long.MIN_VALUE);
  }

  @ParameterizedTest
  @EnumSource(names = {"OFFSET", "TIMESTAMP"})
  void recordKeyThatIsNotTheEntityKeyNeedsADeclaredTieOrder(TieOrder tieOrder) {
    topic.growTo(2);
    sendRow("b", MICROS, 1);
    topic.append(0, MILLIS, "order 1", formatRow("a", MICROS, 2));

    assertStops("offset 1", "\"tie_order: offset\"", TIMESTAMP_LINE);
    assertThat(generation.readValue("a")).isNull();
    generation.setTieOrder(tieOrder);
    runNode();

    assertThat(generation.readValue("a")).isEqualTo(2);
    assertThat(getCheckpoint().sinceMicros()).isEqualTo(Long.MIN_VALUE);
  }

  @Test
  void singlePartitionMayHaveAnyRecordKeys() {
    topic.append(0, MILLIS, "order 1", formatRow("a", MICROS, 1));

    runNode();

    assertThat(generation.readValue("a")).isEqualTo(1);
  }

  @Test
  void deleteThatWasDecodedAheadObeysTheRecordKeysOfEarlierRows() {
    readAheadBytes = Integer.MAX_VALUE;
    topic.append(0, MILLIS, "b", formatRow("a", MICROS, 1));
    sendDelete("b", MILLIS + 1);

    assertStops("offset 1", "--key-format");
  }

  /** Kafka Connect takes another snapshot if it has lost its offsets, and omits the deletes. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "{'op':'r','source':{'snapshot':'first'},'after':{%s}}",
        "{'op':'r','source':{'snapshot':'first_in_data_collection'},'after':{%s}}",
        "{'__source_snapshot':'first',%s}"
      })
  void secondSnapshotOfATableIsALoss(String format) {
    envelope = Envelope.DEBEZIUM;
    String row = formatRow("a", MICROS, 1);
    String event = format.replace('\'', '"').formatted(row.substring(1, row.length() - 1));
    topic.append(0, MILLIS, "a", event);
    topic.append(0, MILLIS, "a", event.replaceFirst("first\\w*", "incremental"));
    runNode();
    assertThat(getCheckpoint().sinceMicros()).isEqualTo(Long.MIN_VALUE);
    long snapshotMicros = nowMicros;

    topic.append(0, MILLIS, "a", event.replace("\"value\": 1", "\"value\": 2"));
    runNode();

    assertThat(generation.readValue("a")).isEqualTo(2);
    assertThat(getCheckpoint().sinceMicros()).isGreaterThan(snapshotMicros);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void snapshotIsALossAlsoIfThisWriterHasSavedNoRowOfItsPartition(int partition) {
    envelope = Envelope.DEBEZIUM;
    topic.growTo(2);
    String event = "{\"op\": \"r\", \"source\": {\"snapshot\": \"%s\"}, \"after\": %s}";
    topic.append(0, MILLIS, "a", event.formatted("first", formatRow("a", MICROS, 1)));
    startTime = Instant.ofEpochMilli(MILLIS + 1 - partition);
    runNode();
    long snapshotMicros = nowMicros;

    topic.append(partition, MILLIS + 9, "b", event.formatted("first", formatRow("b", MICROS, 1)));
    runNode();

    assertThat(getCheckpoint().sinceMicros()).isGreaterThan(snapshotMicros);
  }

  /** Key a gets the row with 10, and then either the row with 20 or that same row leaves it. */
  @ParameterizedTest
  @CsvSource({"20,false", "20,true", "10,false"})
  void deleteOfTheRowThatGaveUpADeferrableKeyKeepsItsNewRow(long deletedValue, boolean restarts) {
    envelope = Envelope.DEBEZIUM;
    String event =
        ("{'schema':{'fields':[{'field':'after','fields':[{'field':'value','optional':true}]}]},"
                + "'payload':{'op':'%s','source':{'txId':7,'lsn':%d},'before':%s,'after':%s}}")
            .replace('\'', '"');
    topic.append(0, MILLIS, "a", event.formatted("c", 1, null, formatRow("a", MICROS, 10)));
    if (restarts) {
      runNode();
    }
    topic.append(
        0, MILLIS, "a", event.formatted("d", 2, formatRow("a", MICROS, deletedValue), null));
    sendDelete("a", MILLIS);

    runNode();

    assertThat(generation.readValue("a")).isEqualTo(deletedValue == 10 ? null : (Long) 10L);
    assertThat(getCheckpoint().sinceMicros() > START_MICROS).isEqualTo(deletedValue != 10);
  }

  @ParameterizedTest
  @CsvSource({"Struct{id=%s},true", "%s,false"})
  void deleteWhoseKeyTheFirstRowRefutesIsALoss(String keyFormat, boolean isLoss) {
    sendDelete(keyFormat.formatted("a"), MILLIS);
    runNode();
    topic.append(0, MILLIS, keyFormat.formatted("b"), formatRow("b", MICROS, 1));

    runNode();

    assertThat(getCheckpoint().sinceMicros() > START_MICROS).isEqualTo(isLoss);
  }

  @Test
  void erasureCoversALaterSnapshotRowThatHasNoTimeOfItsOwn() {
    Erasure erasure =
        new Erasure(1, 1, MICROS - 3_600_000_000L, "store", new byte[0], new byte[0])
            .withCoversStoredRows(true);
    sendRow("a", MICROS, 1);
    runNode();
    byte[] row = generation.findRow("a").clone();
    assertThat(ErasureIndex.isErased(erasure, row, 0, row.length)).isFalse();

    StreamOrigin.markSnapshotTime(row);

    RowLayout.of(MemoryGeneration.DEFINITION).validate(row, 0, row.length);
    RowProjector projector =
        new RowProjector(MemoryGeneration.DEFINITION, MemoryGeneration.DEFINITION);
    int length = projector.apply(row, 0, row.length);
    assertThat(ErasureIndex.isErased(erasure, projector.getOutput(), 0, length)).isTrue();
    assertThat(ErasureIndex.findPlaceholder(erasure, row, 0, row.length)).isNull();
  }

  @Test
  void changeWithAFutureEventTimeNamesTheField() {
    envelope = Envelope.DEBEZIUM;
    sendRow("a", START_MICROS + 3_600_000_000L, 1);

    assertStops("field time", "UTC", "timestamp_field: commit_time");
  }

  @Test
  void keyThatMovesToAnotherPartitionAfterARestartStopsTheNode() {
    topic.growTo(2);
    topic.append(0, MILLIS, "a", formatRow("a", MICROS, 1));
    runNode();
    topic.append(1, MILLIS + 1, "a", formatRow("a", MICROS, 2));

    assertStops(TIMESTAMP_LINE);
    assertThatThrownBy(() -> runNode("other")).hasMessageContaining(TIMESTAMP_LINE);
    assertThat(generation.readValue("a")).isEqualTo(1);
    generation.setTieOrder(TieOrder.TIMESTAMP);
    runNode();

    assertThat(generation.readValue("a")).isEqualTo(2);
  }

  @Test
  void deleteWithAKeyAfterARowWithoutOneStopsTheNode() {
    topic.growTo(2);
    topic.append(0, MILLIS, null, formatRow("a", MICROS, 1));
    sendDelete("a", MILLIS);

    assertStops("without a record key", TIMESTAMP_LINE);
    generation.setTieOrder(TieOrder.TIMESTAMP);
    runNode();

    assertThat(generation.readValue("a")).isNull();
  }

  @Test
  void addedPartitionStopsEveryWriterUntilTimestampsOrderIt() {
    sendRow("b", MICROS, 1);
    sendRow("a", MICROS, 1);
    TopicIngester node = runNode();
    topic.growTo(2);
    topic.append(1, START_MILLIS + 1, "a", formatRow("a", MICROS, 2));

    assertThatThrownBy(node::refreshTopic).hasMessageContainingAll("from 1 to 2", TIMESTAMP_LINE);
    assertStops("from 1 to 2", TIMESTAMP_LINE);
    assertThatThrownBy(() -> runNode("other")).hasMessageContaining("from 1 to 2");
    generation.setTieOrder(TieOrder.TIMESTAMP);
    runNode();

    assertThat(generation.readValue("a")).isEqualTo(2);
    assertThat(getCheckpoint().sinceMicros()).isEqualTo(Long.MIN_VALUE);
  }

  @Test
  void recreatedTopicStopsTheNodeUntilTimestampsOrderItAndIsALoss() {
    sendRow("b", MICROS, 1);
    sendRow("a", MICROS, 1);
    runNode();
    topic.recreate();
    sendRow("a", MICROS, 2);
    long recreatedMicros = nowMicros;

    assertStops("replaces", TIMESTAMP_LINE);
    generation.setTieOrder(TieOrder.TIMESTAMP);
    runNode();

    assertThat(generation.readValue("a")).isEqualTo(2);
    assertThat(getCheckpoint().sinceMicros()).isGreaterThan(recreatedMicros);
  }

  @Test
  void truncationWithoutANewLeaderEpochStopsEveryWriterUntilTimestampsOrderIt() {
    for (int value = 1; value <= 3; value++) {
      sendRow("a", MICROS, value);
    }
    runNode();
    topic.truncateWithinEpoch(0, 1);
    advanceClock(Duration.ofSeconds(1));
    sendRow("a", MICROS, 4);

    assertStops("truncated partition 0", TIMESTAMP_LINE);
    assertThatThrownBy(() -> runNode("other")).hasMessageContaining(TIMESTAMP_LINE);
    generation.setTieOrder(TieOrder.TIMESTAMP);
    runNode();

    assertThat(generation.readValue("a")).isEqualTo(4);
  }

  @Test
  void secondTopicStopsOnlyItsOwnNodeAndTheFirstAdoptsTimestampsWhileItRuns() {
    MemoryTopic first = topic;
    TopicIngester running = runNode("first");
    topic = new MemoryTopic("other", 1);
    topic.append(0, MILLIS, "a", formatRow("a", MICROS, 1));

    assertStops("rows of topic stats/", TIMESTAMP_LINE);
    catchUp(running);
    assertThat(generation.readValue("a")).isNull();
    generation.setTieOrder(TieOrder.TIMESTAMP);
    runNode();
    first.append(0, MILLIS + 1, "a", formatRow("a", MICROS, 2));
    catchUp(running);

    assertThat(generation.readValue("a")).isEqualTo(2);
  }

  @Test
  void backlogOfASecondTopicWaitsUntilTheRowsOfTheFirstHaveTimestamps() {
    MemoryTopic first = topic;
    topic.append(0, MILLIS + 9, "a", formatRow("a", MICROS, 2));
    runNode("first");
    generation.setTieOrder(TieOrder.TIMESTAMP);
    MemoryTopic second = new MemoryTopic("other", 1);
    second.append(0, MILLIS, "a", formatRow("a", MICROS, 1));

    topic = second;
    assertStops("another topic", "new --writer");
    topic = first;
    runNode("replay");
    topic = second;
    runNode();

    assertThat(generation.readValue("a")).isEqualTo(2);
  }

  @Test
  void oneOfTwoTopicsThatStartAtOnceStopsBeforeItWrites() {
    TopicIngester first = openNode("first");
    topic = new MemoryTopic("other", 1);
    sendRow("a", MICROS, 1);
    TopicIngester second = openNode("second");
    first.refreshTopic();

    assertThatThrownBy(() -> catchUp(second)).hasMessageContaining(TIMESTAMP_LINE);
    assertThat(generation.readValue("a")).isNull();
  }

  @Test
  void returnToOffsetsIsRefused() {
    generation.setTieOrder(TieOrder.TIMESTAMP);
    runNode();
    generation.setTieOrder(TieOrder.OFFSET);

    assertStops("another tie_order", TIMESTAMP_LINE);
  }

  @ParameterizedTest
  @EnumSource(names = {"OFFSET", "TIMESTAMP"})
  void createdTimeStopsTheNodeUntilItIsTheTieOrder(TieOrder tieOrder) {
    generation.setTieOrder(tieOrder);
    sendRow("a", MICROS - 1000, 1);
    topic.append(0, MILLIS, "a", addCreatedTime(formatRow("a", MICROS, 2), MICROS + 2));
    topic.append(0, MILLIS, "a", addCreatedTime(formatRow("a", MICROS, 3), MICROS + 1));

    assertStops("offset 1", "\"tie_order: created_time\"");
    assertThat(generation.readValue("a")).isEqualTo(1);
    generation.setTieOrder(TieOrder.CREATED_TIME);
    runNode();

    assertThat(generation.readValue("a")).isEqualTo(2);
  }

  @Test
  void topicWithCreatedTimesAndRecordsWithoutAValueIsReadIfCreatedTimesAreIgnored() {
    generation.setTieOrder(TieOrder.CREATED_TIME);
    topic.append(0, MILLIS, "a", addCreatedTime(formatRow("a", MICROS, 1), MICROS));
    sendDelete("a", MILLIS);

    assertStops("offset 1", TIMESTAMP_LINE, "--ignore-created-time");
    generation.setTieOrder(TieOrder.TIMESTAMP);
    overrides = new StopOverrides(Set.of(), true, false, false, false, false, false, false, false);
    topic.append(0, MILLIS, "b", addCreatedTime(formatRow("b", MICROS, 2), MICROS));
    runNode();

    assertThat(generation.readValue("a")).isNull();
    assertThat(generation.readValue("b")).isEqualTo(2);
  }

  @Test
  void futureDeleteStopsTheNodeUntilItIsSkippedWhichIsALoss() {
    sendRow("a", MICROS, 1);
    sendRow("b", START_MICROS + 3_600_000_000L, 2);
    sendDelete("a", START_MILLIS + 3_600_000);
    sendRow("c", MICROS, 3);

    assertStops("future", "--skip-offset 0:2");
    assertThat(metrics.rejectedRecords().count()).isEqualTo(1);
    long stopMicros = nowMicros;
    overrides =
        new StopOverrides(
            Set.of(RecordId.parse("0:2")), false, false, false, false, false, false, false, false);
    runNode();

    assertThat(generation.readValue("a")).isEqualTo(1);
    assertThat(generation.readValue("c")).isEqualTo(3);
    assertThat(getCheckpoint().sinceMicros()).isGreaterThan(stopMicros);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void rowOlderThanItsPrecedingDeleteStopsTheNode(boolean restartsAfterDelete) {
    sendRow("a", MICROS - 10_000_000, 10);
    sendDelete("a", MILLIS + 300);
    if (restartsAfterDelete) {
      runNode();
      topic.deleteBefore(0, 2);
    }
    sendRow("a", MICROS, 11);

    assertStops("offset 2", "offset 1", "--envelope debezium", "--accept-rows-older-than-delete");
    assertThat(getCheckpoint().positions().values()).allMatch(position -> position <= 2);
    overrides = new StopOverrides(Set.of(), false, true, false, false, false, false, false, false);
    runNode();

    assertThat(generation.readValue("a")).isNull();
    assertThat(getCheckpoint().sinceMicros()).isEqualTo(Long.MIN_VALUE);
  }

  @Test
  void rowOlderThanItsDeleteStopsTheNodeInWhicheverOrderTheirBlocksArrive() {
    for (int seed = 0; seed < 20; seed++) {
      IngestFixture fixture = new IngestFixture(seed);
      TopicIngester node = fixture.runNode();
      fixture.sendDelete("a", MILLIS + 300);
      while (node.copyRecords(Duration.ZERO)) {}
      fixture.sendRow("a", MICROS, 1);

      assertThatThrownBy(() -> catchUp(node)).hasMessageContaining("--envelope debezium");
    }
  }

  @ParameterizedTest
  @CsvSource({"OFFSET,false", "OFFSET,true", "TIMESTAMP,false", "TIMESTAMP,true"})
  void deleteOlderThanItsPrecedingRowStopsTheNode(TieOrder tieOrder, boolean restartsAfterRow) {
    generation.setTieOrder(tieOrder);
    topic.append(0, MILLIS, "a", formatRow("a", MICROS + 300_000, 1));
    if (restartsAfterRow) {
      runNode();
    }
    sendDelete("a", MILLIS + 100);

    assertStops("offset 1", "row at offset 0", "--accept-deletes-older-than-row");
    overrides = new StopOverrides(Set.of(), false, false, false, false, false, true, false, false);
    runNode();

    assertThat(generation.readValue("a")).isEqualTo(1);
  }

  @Test
  void deleteThatWouldHideASavedLaterRowNamesTheTimeOfItsCorrection() {
    generation.setTieOrder(TieOrder.TIMESTAMP);
    topic.growTo(2);
    topic.append(1, MILLIS + 5, "a", formatRow("a", MICROS - 5000, 1));
    runNode();
    sendDelete("a", MILLIS);

    assertStops("an event time after " + Timestamps.format(MICROS + 999));
    assertThat(generation.readValue("a")).isEqualTo(1);
    generation.pushRow("a", MICROS + 1000, nowMicros, 1);
    runNode();

    assertThat(generation.readValue("a")).isEqualTo(1);
  }

  /** The row with 2 is sent last, but is read before the delete, and loses to the row with 1. */
  @Test
  @ExpectedToFail(value = "concurrent-delete-is-not-checked", withExceptions = AssertionError.class)
  void deleteStopsTheNodeAlsoIfAnEarlierRowHidesTheOneThatFollowsIt() {
    generation.setTieOrder(TieOrder.TIMESTAMP);
    topic.growTo(2);
    topic.append(1, MILLIS - 5, "a", formatRow("a", MICROS - 5000, 1));
    topic.append(1, MILLIS + 5, "a", formatRow("a", MICROS - 9000, 2));
    runNode();
    sendDelete("a", MILLIS);

    assertStops("--accept-rows-older-than-delete");
  }

  /** The row is sent 5 ms after the delete and dated before it, or the reverse. */
  @ParameterizedTest
  @CsvSource({"true, 5", "true, -5", "false, -5"})
  void nodeStopsIfAnotherWritesAContradictingRecordJustAfterItsLookup(
      boolean ownsDelete, int rowMillis) {
    generation.setTieOrder(TieOrder.TIMESTAMP);
    MemoryTopic deletes = topic;
    sendDelete("a", MILLIS);
    MemoryTopic rows = new MemoryTopic("other", 1);
    rows.append(0, MILLIS + rowMillis, "a", formatRow("a", MICROS - 1000L * rowMillis, 1));
    topic = ownsDelete ? rows : deletes;
    TopicIngester otherNode = openNode("other");
    generation.afterNextLookup = () -> catchUp(otherNode);
    topic = ownsDelete ? deletes : rows;

    assertStops(
        rowMillis > 0 ? "--accept-rows-older-than-delete" : "--accept-deletes-older-than-row");
  }

  @Test
  void deleteOlderThanItsRowStopsTheNodeInWhicheverOrderTheirBlocksArrive() {
    for (int seed = 0; seed < 20; seed++) {
      IngestFixture fixture = new IngestFixture(seed);
      TopicIngester node = fixture.runNode();
      fixture.sendRow("a", MICROS + 300_000, 1);
      while (node.copyRecords(Duration.ZERO)) {}
      fixture.sendDelete("a", MILLIS);

      assertThatThrownBy(() -> catchUp(node)).hasMessageContaining("does not delete its key");
    }
  }

  @ParameterizedTest
  @CsvSource({"OFFSET", "TIMESTAMP"})
  void replayedDeleteOfAKeyThatWasWrittenAgainStopsNoNode(TieOrder tieOrder) {
    generation.setTieOrder(tieOrder);
    sendDelete("a", MILLIS);
    topic.append(0, MILLIS + 5, "a", formatRow("a", MICROS + 5000, 1));
    sendDelete("b", MILLIS + 5);
    generation.pushRow("b", MICROS + 9000, MICROS + 9000, 2);

    runNode();
    runNode("replay");

    assertThat(generation.readValue("a")).isEqualTo(1);
    assertThat(generation.readValue("b")).isEqualTo(2);
  }

  @Test
  void lateRowsThatFollowNoRecordWithoutAValueOfTheirKeyStopNoNode() {
    sendDelete("a", MILLIS + 300);
    sendRow("b", MICROS, 1);
    runNode();
    assertThat(generation.getLookupCount()).as("only the delete is looked up").isOne();
    topic.append(0, MILLIS, "e", addDeleteFlag(formatRow("e", MICROS + 1000, 0)));
    sendRow("e", MICROS, 5);
    sendRow("b", MICROS - 1000, 2);
    sendRow("c", MICROS, 3);
    sendDelete("c", MILLIS + 300);
    topic.append(0, MILLIS, "d", addDeleteFlag(formatRow("d", MICROS + 1001, 0)));
    sendRow("d", MICROS, 4);

    runNode();
    runNode("replay");

    assertThat(generation.readValue("b")).isEqualTo(1);
    assertThat(generation.readValue("c")).isNull();
    assertThat(generation.readValue("d")).isNull();
  }

  @Test
  void changeEventIsOrderedByTimestampAndStopsTheNodeIfThatDecreases() {
    envelope = Envelope.DEBEZIUM;
    String event = "{\"op\": \"u\", \"source\": {\"ts_ms\": 1}, \"before\": null, \"after\": %s}";
    topic.append(0, MILLIS, "{\"id\": \"a\"}", event.formatted(formatRow("a", MICROS, 1)));
    topic.append(
        0, MILLIS + 9, "{\"id\": \"a\"}", event.formatted(formatRow("a", MICROS - 5000, 2)));
    runNode();
    assertThat(generation.readValue("a")).isEqualTo(2);

    topic.append(0, MILLIS + 8, "{\"id\": \"a\"}", event.formatted(formatRow("a", MICROS, 3)));

    assertStops("offset 2", "at offset 1 has a later timestamp", "--overwrite");
  }

  /** The old rows have created times after every record's timestamp. */
  @Test
  void checkpointOfAnEarlierReleaseResumesAndItsRowsLoseToLaterDeletes() {
    topic.growTo(2);
    sendRow("a", MICROS + 300, 1);
    generation.pushRow("a", MICROS + 300, START_MICROS + 60_000_000, 1);
    Map<String, Long> positions = Map.of(topic.getId() + "/0", 1L, topic.getId() + "/1", 0L);
    generation.addLegacyWriter("kafka", positions, MICROS, MICROS + 1);
    generation.addLegacyWriter("second", positions, MICROS, MICROS + 1);
    // The old node saved this row too, and was killed before its next checkpoint.
    sendRow("b", MICROS, 2);
    generation.pushRow("b", MICROS, START_MICROS + 60_000_000, 2);
    generation.addLegacyWriter("ahead", Map.of(topic.getId() + "/0", 2L), MICROS, MICROS + 1);
    sendDelete("a", MILLIS);
    sendDelete("b", MILLIS);
    sendRow("b", MICROS, 3);

    runNode();
    byte[] expected = generation.findRow("b");
    advanceClock(Duration.ofSeconds(9));
    runNode("second");

    assertThat(generation.readValue("a")).isNull();
    assertThat(generation.readValue("b")).isEqualTo(3);
    assertThat(generation.findRow("b")).isEqualTo(expected);
    assertThat(getCheckpoint().sinceMicros()).isEqualTo(MICROS);
    assertThat(getCheckpoint().untilMicros()).isGreaterThan(START_MICROS);
  }

  @Test
  void replayOfTheOffsetsOfAnEarlierReleaseNeedsAnOption() {
    sendDelete("a", MILLIS);
    generation.addLegacyWriter("old", Map.of(topic.getId() + "/0", 1L), MICROS, MICROS + 1);
    generation.pushRow("a", MICROS, MICROS + 1_000_000, -1);

    assertStops("up to offset 1", "--start-from", "--replay-old-offsets");
    runNode("old");
    startTime = Instant.ofEpochMilli(START_MILLIS);
    runNode();
    assertThat(generation.readValue("a")).isEqualTo(-1);

    startTime = null;
    overrides = new StopOverrides(Set.of(), false, false, true, false, false, false, false, false);
    runNode("replay");
    assertThat(generation.readValue("a")).isNull();
  }

  @Test
  void feederThatIsBehindAnotherWriterOfAnEarlierReleaseNeedsAnOption() {
    projectionIds = List.of(4);
    sendRow("a", MICROS, 1);
    generation.addLegacyWriter("kafka", Map.of(topic.getId() + "/0", 0L), MICROS, MICROS + 1);
    generation.addLegacyWriter("ahead", Map.of(topic.getId() + "/0", 1L), MICROS, MICROS + 1);

    assertStops("up to offset 1", "--start-from", "--replay-old-offsets");
  }

  @Test
  void partitionStateOfRelease4IsDecoded() {
    byte[] stored = MessageCodec.encode(Arrays.asList(7, 0, 5, 6, 2, true, 9, null));

    assertThat(MessageCodec.decode(stored, KafkaResumeState.Partition.class))
        .isEqualTo(new KafkaResumeState.Partition(7, 0, 5, 6, 2, true, 9, null, 0, null));
  }

  /** A supervisor restarts the node, which must stop again. */
  private void assertStops(String... expectedTexts) {
    for (int start = 0; start < 2; start++) {
      assertThatThrownBy(this::runNode)
          .isInstanceOf(GenlockException.class)
          .hasMessageContainingAll(expectedTexts);
    }
  }
}
