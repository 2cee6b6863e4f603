package dev.genlock.ingest.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.genlock.core.definition.ColumnDefinition;
import dev.genlock.core.definition.EntityDefinition;
import dev.genlock.core.definition.GenerationName;
import dev.genlock.core.definition.InitialLoad;
import dev.genlock.core.definition.SourceDefinition;
import dev.genlock.core.definition.ValueType;
import dev.genlock.core.error.GenlockException;
import dev.genlock.core.image.SourceGeneration;
import dev.genlock.core.json.JsonCodec;
import dev.genlock.ingest.format.AmbiguousRecordException;
import dev.genlock.ingest.format.KeyFormat;
import dev.genlock.ingest.format.RecordFormat;
import dev.genlock.ingest.kafka.DeleteOrderTracker.RowTimes;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.header.internals.RecordHeaders;
import org.apache.kafka.common.record.TimestampType;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class RecordDecoderTest {
  private static final String REINSERTION_TIME = "1970-01-01T00:00:01.000600Z";
  private static final Map<String, Object> REINSERTED_ROW =
      Map.of("id", "a", "time", REINSERTION_TIME, "_created_time", REINSERTION_TIME, "orders", 1);

  private DeleteOrderTracker deleteOrder = new DeleteOrderTracker();
  private @Nullable String revision;
  private @Nullable KeyFormat keyFormat;
  private MissingRevisionPolicy missingRevisionPolicy = MissingRevisionPolicy.STOP;

  @ParameterizedTest
  @ValueSource(strings = {"a", "\"a\"", "\"a", "\"a\" b", "{6F96-19FF}", "{}", "{\"id\": \"a\"}"})
  void deleteHasTheKeyOfTheRowWithTheSameTextKey(String key) {
    RecordDecoder decoder = createDecoder();
    decoder.parseRecord(createRecord(key, Map.of("id", key)));
    assertThat(decoder.parseRecord(createRecord(key, null))).containsEntry("id", key);
  }

  @ParameterizedTest
  @ValueSource(strings = {"\"a\"", "{\"id\": \"a\"}", " {\"id\": \"a\"}"})
  void deleteHasTheKeyOfTheRowWithTheSameJsonKey(String key) {
    RecordDecoder decoder = createDecoder();
    decoder.parseRecord(createRecord(key, Map.of("id", "a")));
    assertThat(decoder.parseRecord(createRecord(key, null))).containsEntry("id", "a");
  }

  @Test
  void ambiguousKeyNeedsTheKeyFormat() {
    ConsumerRecord<byte[], byte[]> delete = createRecord("\"a\"", null);
    assertThatThrownBy(() -> createDecoder().parseRecord(delete))
        .isInstanceOf(AmbiguousRecordException.class)
        .hasMessageContaining("--key-format");
    assertThat(createDecoder().parseRecord(createRecord("{\"id\": \"a\"}", null)))
        .containsEntry("id", "a");
    keyFormat = KeyFormat.TEXT;
    assertThat(createDecoder().parseRecord(delete)).containsEntry("id", "\"a\"");
    keyFormat = KeyFormat.JSON;
    assertThat(createDecoder().parseRecord(delete)).containsEntry("id", "a");
  }

  @Test
  void keyThatIsNotUtf8IsRejected() {
    ConsumerRecord<byte[], byte[]> delete = createRecord("a", null);
    delete.key()[0] = (byte) 0xff;
    assertThatThrownBy(() -> createDecoder().parseRecord(delete)).hasMessageContaining("UTF-8");
  }

  @Test
  void deleteInAnySpellingLacksNoColumn() {
    RecordDecoder decoder = createDecoder();
    for (Object flag : List.of(true, 1)) {
      assertThat(
              decoder.lacksColumn(decoder.parseRecord(createRecord("a", Map.of("_delete", flag)))))
          .isFalse();
    }
    assertThat(decoder.lacksColumn(decoder.parseRecord(createRecord("a", Map.of("_delete", 0)))))
        .isTrue();
  }

  @Test
  void declaredRevisionRequiresTheHeaderUnlessItIsWaived() {
    ConsumerRecord<byte[], byte[]> record = createRecord("a", Map.of("id", "a"));
    createDecoder().requireRevision(record);
    revision = "seconds";
    assertThatThrownBy(() -> createDecoder().requireRevision(record))
        .isInstanceOf(AmbiguousRecordException.class)
        .hasMessageContainingAll("genlock-revision", "seconds", "--missing-revision");

    missingRevisionPolicy = MissingRevisionPolicy.ACCEPT;
    createDecoder().requireRevision(record);
    assertThat(createDecoder().parseRecord(record)).containsEntry("id", "a");

    missingRevisionPolicy = MissingRevisionPolicy.REJECT;
    assertThatThrownBy(() -> createDecoder().parseRecord(record))
        .isInstanceOf(GenlockException.class);

    missingRevisionPolicy = MissingRevisionPolicy.STOP;
    record.headers().add("genlock-revision", "seconds".getBytes(UTF_8));
    createDecoder().requireRevision(record);
  }

  @Test
  void deleteIsNotRepeatedAtTheTimeOfALaterRowOfItsBatch() {
    RecordDecoder decoder = createDecoder();
    RowBatch batch = new RowBatch(5);
    deleteOrder.markEvicted(20_000_300);
    appendRecord(decoder, batch, null);
    appendRecord(decoder, batch, REINSERTED_ROW);
    RowBatch.UnorderedDelete delete = batch.getUnorderedDeletes().getFirst();
    batch.clear();

    decoder.reorderDelete(batch, delete, new RowTimes(1_000_600, 1_000_600));
    assertThat(batch.isEmpty()).isTrue();

    decoder.reorderDelete(batch, delete, new RowTimes(1_000_700, 1_000_700));
    assertThat(batch.isEmpty()).isFalse();
  }

  @Test
  void replayedRowOfALaterBatchSupersedesTheDeleteThatTookItsTime() {
    RecordDecoder decoder = createDecoder();
    RowBatch batch = new RowBatch(5);
    deleteOrder.markEvicted(20_000_300);
    appendRecord(decoder, batch, null);
    RowBatch.UnorderedDelete delete = batch.getUnorderedDeletes().getFirst();
    batch.clear();
    decoder.reorderDelete(batch, delete, new RowTimes(1_000_600, 1_000_600));
    appendRecord(decoder, batch, REINSERTED_ROW);

    Map<String, Object> expectedRow = new HashMap<>(REINSERTED_ROW);
    expectedRow.put("_created_time", "1970-01-01T00:00:20.000001Z");
    RowBatch expected = new RowBatch(5);
    deleteOrder = new DeleteOrderTracker();
    appendRecord(createDecoder(), expected, expectedRow);
    assertThat(batch.encodeBlocks()).containsExactlyElementsOf(expected.encodeBlocks());
  }

  @Test
  void lastRowSupersedesADeleteWhoseCreatedTimeWasRaised() {
    RecordDecoder decoder = createDecoder();
    RowBatch expected = new RowBatch(5);
    RowBatch batch = new RowBatch(5);
    String time = "1970-01-01T00:00:01Z";
    appendRecord(
        decoder,
        expected,
        Map.of(
            "id", "a", "time", time, "_created_time", "1970-01-01T00:00:20.000002Z", "orders", 2));

    appendRecord(decoder, batch, null);
    appendRecord(
        decoder, batch, Map.of("id", "a", "time", time, "_created_time", time, "orders", 1));
    appendRecord(
        decoder, batch, Map.of("id", "a", "time", time, "_created_time", time, "orders", 2));

    assertThat(batch.encodeBlocks()).containsExactlyElementsOf(expected.encodeBlocks());
  }

  @Test
  @ExpectedToFail("restart-separates-delete-from-row")
  void rowSupersedesADeleteThatAnEarlierProcessSaved() {
    String time = "1970-01-01T00:00:01Z";
    Map<String, Object> row = Map.of("id", "a", "time", time, "_created_time", time, "orders", 1);
    RowBatch expected = new RowBatch(5);
    appendRecord(createDecoder(), expected, null);
    appendRecord(createDecoder(), expected, row);
    deleteOrder = new DeleteOrderTracker();
    RecordDecoder restarted = createDecoder();
    ConsumerRecord<byte[], byte[]> delete = createRecord("a", null);
    RowBatch batch = new RowBatch(5);

    restarted.observeSavedRow(delete, restarted.parseRecord(delete), 20_000_000);
    appendRecord(restarted, batch, row);

    assertThat(batch.encodeBlocks()).containsExactlyElementsOf(expected.encodeBlocks());
  }

  @Test
  @ExpectedToFail("row-with-created-time-survives-delete")
  void deleteSupersedesARowThatWasCreatedAfterItsMillisecond() {
    byte[] key = {1};
    deleteOrder.observeRow(key, new RowTimes(1_000_000, 1_005_000), true);

    assertThat(deleteOrder.orderDelete(key, new RowTimes(1_000_000, 1_000_001)).createdMicros())
        .isGreaterThanOrEqualTo(1_005_000);
  }

  /** An earlier record of the partition has raised the created times to 20 s. */
  private static void appendRecord(
      RecordDecoder decoder, RowBatch batch, @Nullable Map<String, Object> row) {
    ConsumerRecord<byte[], byte[]> record = createRecord("a", row);
    decoder.appendRow(batch, record, decoder.parseRecord(record), 20_000_000, 20_000_000);
  }

  private RecordDecoder createDecoder() {
    SourceDefinition definition =
        new SourceDefinition(
            "stats",
            List.of(new EntityDefinition("store", "id", ValueType.STRING)),
            "time",
            revision,
            List.of(ColumnDefinition.of("orders", ValueType.INT64)),
            InitialLoad.REQUIRED,
            null,
            null,
            null);
    IngestSettings settings =
        new IngestSettings(
            new GenerationName("stats", 1),
            revision,
            "kafka",
            "stats",
            null,
            100,
            Map.of("bootstrap.servers", "unused"),
            RecordFormat.JSON,
            null,
            null,
            keyFormat,
            missingRevisionPolicy);
    return new RecordDecoder(
        new SourceGeneration(5, 1, "", definition, 1, List.of(), Map.of()),
        settings,
        null,
        deleteOrder);
  }

  private static ConsumerRecord<byte[], byte[]> createRecord(
      String key, @Nullable Map<String, Object> row) {
    byte[] value = row == null ? null : JsonCodec.getMapper().writeValueAsBytes(row);
    return new ConsumerRecord<>(
        "stats",
        0,
        0,
        1000,
        TimestampType.CREATE_TIME,
        0,
        0,
        key.getBytes(UTF_8),
        value,
        new RecordHeaders(),
        Optional.empty());
  }

  @Test
  void rejectionQuotesNoValue() {
    List.of(
            "x4711",
            "{'id': 'a', 'time': '2027-01-01T00:00:00Z', 'orders': 'x4711'}",
            "{'id': 'a', 'time': '2027-01-01T00:00:00Z', 'orders': 4711.5}",
            "{'id': [4711], 'time': '2027-01-01T00:00:00Z', 'orders': 1}",
            "{'id': 'a', 'time': '4711-01-01T00:00:00Z', 'orders': 1}",
            "{'id': 'a', 'time': 4711, 'orders': 1}",
            "{'id': 'a', '_delete': 4711}",
            "{'by_customer': {'4711': 1, '4711': 2}}")
        .forEach(this::assertRejectedWithoutValue);
  }

  private void assertRejectedWithoutValue(String value) {
    RecordDecoder decoder = createDecoder();
    ConsumerRecord<byte[], byte[]> record =
        new ConsumerRecord<>("stats", 0, 0, null, value.replace('\'', '"').getBytes(UTF_8));

    assertThatThrownBy(
            () -> {
              Map<String, Object> fields = decoder.parseRecord(record);
              assertThat(decoder.lacksColumn(fields)).isFalse();
              decoder.appendRow(new RowBatch(5), record, fields, 0, 2_000_000_000_000_000L);
            })
        .isInstanceOf(GenlockException.class)
        .hasMessageNotContaining("4711");
  }
}
