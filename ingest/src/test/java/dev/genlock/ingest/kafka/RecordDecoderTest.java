package dev.genlock.ingest.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.genlock.core.definition.ColumnDefinition;
import dev.genlock.core.definition.DefinitionLookup;
import dev.genlock.core.definition.DefinitionParser;
import dev.genlock.core.definition.EntityDefinition;
import dev.genlock.core.definition.GenerationName;
import dev.genlock.core.definition.InitialLoad;
import dev.genlock.core.definition.SourceDefinition;
import dev.genlock.core.definition.TieOrder;
import dev.genlock.core.definition.ValueType;
import dev.genlock.core.error.GenlockException;
import dev.genlock.core.image.SourceGeneration;
import dev.genlock.core.json.JsonCodec;
import dev.genlock.core.row.EpochUnit;
import dev.genlock.core.row.EventFanOut;
import dev.genlock.core.row.EventKey;
import dev.genlock.core.row.PartitionTags;
import dev.genlock.core.row.RowBlockReader;
import dev.genlock.core.row.RowBlockWriter;
import dev.genlock.core.row.RowPosition;
import dev.genlock.core.row.StreamOrigin;
import dev.genlock.ingest.format.AmbiguousRecordException;
import dev.genlock.ingest.format.Envelope;
import dev.genlock.ingest.format.KeyFormat;
import dev.genlock.ingest.format.RecordFormat;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.header.internals.RecordHeaders;
import org.apache.kafka.common.record.TimestampType;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class RecordDecoderTest {
  private static final SourceDefinition EVENTS =
      DefinitionParser.parse(
              "features.yaml",
              """
                entities: [{name: store, key: id, type: string}, {name: zone, key: zone, type: string}]
                sources:
                  - {name: stats, timestamp_field: time, event_id: n, max_lag: 1m, max_idle: 1m, columns: [{name: n, type: int64}],
                     groupings: [{entities: [store], retention: 1d}, {entities: [zone], retention: 1d}]}
                """)
          .resolve(DefinitionLookup.EMPTY)
          .sources()
          .getFirst();

  private StopOverrides overrides = StopOverrides.NONE;
  private @Nullable String revision;
  private @Nullable KeyFormat keyFormat;
  private MissingRevisionPolicy missingRevisionPolicy = MissingRevisionPolicy.STOP;

  @ParameterizedTest
  @ValueSource(strings = {"a", "\"a\"", "\"a", "\"a\" b", "{6F96-19FF}", "{}", "{\"id\": \"a\"}"})
  void deleteHasTheKeyOfTheRowWithTheSameTextKey(String key) {
    RecordDecoder decoder = createDecoder();
    decoder.decodeRecord(createRow(key, key));
    assertThat(decoder.decodeRecord(createRecord(key, null)).key()).asString(UTF_8).isEqualTo(key);
  }

  @ParameterizedTest
  @ValueSource(strings = {"\"a\"", "{\"id\": \"a\"}", " {\"id\": \"a\"}"})
  void deleteHasTheKeyOfTheRowWithTheSameJsonKey(String key) {
    RecordDecoder decoder = createDecoder();
    decoder.decodeRecord(createRow(key, "a"));
    assertThat(decoder.decodeRecord(createRecord(key, null)).key()).asString(UTF_8).isEqualTo("a");
  }

  @Test
  void ambiguousKeyNeedsTheKeyFormat() {
    ConsumerRecord<byte[], byte[]> delete = createRecord("\"a\"", null);
    assertThatThrownBy(() -> createDecoder().decodeRecord(delete))
        .isInstanceOf(AmbiguousRecordException.class)
        .hasMessageContaining("--key-format");
    assertThat(createDecoder().decodeRecord(createRecord("{\"id\": \"a\"}", null)).key())
        .asString(UTF_8)
        .isEqualTo("a");
    keyFormat = KeyFormat.TEXT;
    assertThat(createDecoder().decodeRecord(delete).key()).asString(UTF_8).isEqualTo("\"a\"");
    keyFormat = KeyFormat.JSON;
    assertThat(createDecoder().decodeRecord(delete).key()).asString(UTF_8).isEqualTo("a");
  }

  @Test
  void deleteWhoseKeyIsNotUtf8StopsTheNode() {
    ConsumerRecord<byte[], byte[]> delete = createRecord("a", null);
    delete.key()[0] = (byte) 0xff;
    assertThatThrownBy(() -> createDecoder().decodeRecord(delete))
        .isInstanceOf(AmbiguousRecordException.class);
  }

  @Test
  void deleteInAnySpellingLacksNoColumn() {
    RecordDecoder decoder = createDecoder();
    String time = "2027-01-01T00:00:00Z";
    for (Object flag : List.of(true, 1)) {
      assertThat(
              decoder.decodeRecord(
                  createRecord("a", Map.of("id", "a", "time", time, "_delete", flag))))
          .matches(row -> row.isDelete() && !row.isDatedByTimestamp());
    }
    assertThatThrownBy(
            () ->
                decoder.decodeRecord(
                    createRecord("a", Map.of("id", "a", "time", time, "_delete", 0))))
        .isInstanceOf(MissingColumnException.class);
  }

  @Test
  void declaredRevisionRequiresTheHeaderUnlessItIsWaived() {
    ConsumerRecord<byte[], byte[]> record = createRow("a", "a");
    createDecoder().decodeRecord(record);
    revision = "seconds";
    assertThatThrownBy(() -> createDecoder().decodeRecord(record))
        .isInstanceOf(AmbiguousRecordException.class)
        .hasMessageContainingAll("genlock-revision", "seconds", "--missing-revision");

    missingRevisionPolicy = MissingRevisionPolicy.ACCEPT;
    createDecoder().decodeRecord(record);
    assertThat(createDecoder().decodeRecord(record).key()).asString(UTF_8).isEqualTo("a");

    missingRevisionPolicy = MissingRevisionPolicy.REJECT;
    assertThatThrownBy(() -> createDecoder().decodeRecord(record))
        .isInstanceOf(GenlockException.class);

    missingRevisionPolicy = MissingRevisionPolicy.STOP;
    record.headers().add("genlock-revision", "seconds".getBytes(UTF_8));
    createDecoder().decodeRecord(record);
  }

  @Test
  void deleteNeedsTheKeyFormatIfARowHasAnotherRecordKey() {
    RecordDecoder decoder = createDecoder();
    decoder.decodeRecord(createRow("Struct{id=a}", "a"));
    assertThatThrownBy(() -> decoder.decodeRecord(createRecord("Struct{id=a}", null)))
        .isInstanceOf(AmbiguousRecordException.class)
        .hasMessageContaining("--key-format");

    decoder.decodeRecord(createRow("b", "b"));
    RecordDecoder restarted = createDecoder();
    restarted.restoreState(decoder.getState());
    assertThatThrownBy(() -> restarted.decodeRecord(createRecord("b", null)))
        .isInstanceOf(AmbiguousRecordException.class);
  }

  @Test
  void eventIsIdentifiedByItsValueAlone() {
    RecordDecoder decoder = createDecoder(EVENTS, EpochUnit.S, null);
    byte[] key = EventKey.encode("a".getBytes(UTF_8), 1_800_000_000_000_000L, 7L);

    assertThat(
            decoder
                .decodeRecord(
                    createRecord(
                        "7", Map.of("id", "a", "zone", "z", "n", 7, "time", 1_800_000_000)))
                .key())
        .isEqualTo(key);
    assertThat(decoder.hasForeignRecordKeys()).isFalse();
    assertThatThrownBy(
            () ->
                decoder.decodeRecord(
                    createRecord(
                        "7",
                        Map.of(
                            "id", "a", "zone", "z".repeat(1020), "n", 7, "time", 1_800_000_000))))
        .isInstanceOf(GenlockException.class);
    assertThatThrownBy(() -> decoder.decodeRecord(createRecord("a", null)))
        .isInstanceOf(AmbiguousRecordException.class)
        .hasMessageContaining("_delete");
    assertThatThrownBy(() -> createDecoder(EVENTS, null, Envelope.DEBEZIUM))
        .hasMessageContaining("does not apply to the event source");
  }

  @Test
  void retractionWithANullKeyStopsTheNode() {
    Map<String, Object> fields =
        new HashMap<>(Map.of("id", "a", "n", 7, "time", "2027-01-01", "_delete", true));
    fields.put("zone", null);
    RecordDecoder decoder = createDecoder(EVENTS, null, null);

    assertThatThrownBy(() -> decoder.decodeRecord(createRecord("a", fields)))
        .isInstanceOf(AmbiguousRecordException.class)
        .hasMessageContaining("field zone: it is null in a retraction");
    fields.put("_delete", false);
    assertThat(decoder.decodeRecord(createRecord("a", fields)).isDelete()).isFalse();
  }

  @Test
  void retractionThatATimestampOrdersStopsTheNode() {
    assertRetractionStops(TieOrder.TIMESTAMP, "a");
    assertRetractionStops(TieOrder.OFFSET, null);

    assertThat(computeZonePosition(TieOrder.OFFSET, "a", true, 0, 9, 5).isTombstone()).isTrue();
    assertThat(computeZonePosition(TieOrder.TIMESTAMP, "a", false, 0, 9, 5).isTombstone())
        .isFalse();
  }

  @Test
  void movedEventWithALaterTimestampSupersedesAnAcceptedRetraction() {
    overrides = new StopOverrides(Set.of(), false, false, false, false, true, false, false, false);

    assertThat(computeZonePosition(TieOrder.TIMESTAMP, "b", false, 1, 0, 6))
        .isGreaterThan(computeZonePosition(TieOrder.TIMESTAMP, "a", true, 0, 9, 5));
  }

  @ParameterizedTest
  @CsvSource({"TIMESTAMP, 0", "TIMESTAMP, 1", "OFFSET, 0", "OFFSET, 1"})
  void partitionsOfTwoTopicsHaveDifferentTags(TieOrder tieOrder, int partition) {
    int tag = computeTag(tieOrder, "orders-1", partition);

    assertThat(PartitionTags.mayDifferInPartition(tag, computeTag(tieOrder, "orders-2", 0)))
        .isTrue();
    assertThat(PartitionTags.mayDifferInPartition(tag, computeTag(tieOrder, "orders-1", partition)))
        .isFalse();
  }

  private int computeTag(TieOrder tieOrder, String topic, int partition) {
    byte[] value =
        JsonCodec.getMapper()
            .writeValueAsBytes(Map.of("id", "a", "zone", "z", "n", 7, "time", "2027-01-01"));
    ConsumerRecord<byte[], byte[]> record = new ConsumerRecord<>(topic, partition, 0, null, value);
    DecodedRow row = createDecoder(EVENTS, null, null).decodeRecord(record);
    return StreamOrigin.getWholeTag(
        new RecordPositioner(createSettings(null, null), EVENTS, tieOrder, 2)
            .positionRow(record, row, 0),
        0);
  }

  private void assertRetractionStops(TieOrder tieOrder, @Nullable String recordKey) {
    assertThatThrownBy(() -> computeZonePosition(tieOrder, recordKey, true, 0, 9, 5))
        .isInstanceOf(AmbiguousRecordException.class)
        .hasMessageContaining("--accept-retractions-by-timestamp");
  }

  /**
   * Returns the position of a record's copy in the grouping by zone. {@code key} is its first key.
   */
  private RowPosition computeZonePosition(
      TieOrder tieOrder,
      @Nullable String key,
      boolean isDelete,
      int partition,
      long offset,
      long timestampMillis) {
    String id = key == null ? "a" : key;
    byte[] value =
        JsonCodec.getMapper()
            .writeValueAsBytes(
                Map.of("id", id, "zone", "z", "n", 7, "time", "2027-01-01", "_delete", isDelete));
    ConsumerRecord<byte[], byte[]> record =
        new ConsumerRecord<>(
            "stats",
            partition,
            offset,
            timestampMillis,
            TimestampType.CREATE_TIME,
            0,
            0,
            key == null ? null : key.getBytes(UTF_8),
            value,
            new RecordHeaders(),
            Optional.empty());
    DecodedRow row = createDecoder(EVENTS, null, null).decodeRecord(record);
    byte[] bytes =
        new RecordPositioner(createSettings(null, null), EVENTS, tieOrder, 2)
            .positionRow(record, row, 0);
    RowBlockWriter block = new RowBlockWriter();
    block.append(5, row.key(), 0, row.key().length, bytes, 0, bytes.length);
    RowBlockReader copy =
        new EventFanOut(EVENTS).splitRows(block.toByteArray()).get(1).createReader();
    copy.next();
    return RowPosition.read(copy.getBuffer(), copy.getRowOffset(), copy.getRowLength());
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
    return createDecoder(definition, null, null);
  }

  private RecordDecoder createDecoder(
      SourceDefinition definition, @Nullable EpochUnit epochUnit, @Nullable Envelope envelope) {
    return new RecordDecoder(
        new SourceGeneration(5, 1, "", definition, 1, List.of(), Map.of()),
        createSettings(epochUnit, envelope),
        null);
  }

  private IngestSettings createSettings(
      @Nullable EpochUnit epochUnit, @Nullable Envelope envelope) {
    return new IngestSettings(
        new GenerationName("stats", 1),
        revision,
        "kafka",
        "stats",
        null,
        epochUnit,
        100,
        Map.of("bootstrap.servers", "unused"),
        RecordFormat.JSON,
        null,
        null,
        keyFormat,
        missingRevisionPolicy,
        null,
        envelope,
        overrides);
  }

  private static ConsumerRecord<byte[], byte[]> createRow(String recordKey, String id) {
    return createRecord(recordKey, Map.of("id", id, "time", "2027-01-01T00:00:00Z", "orders", 1));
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
            "{'id': 'a', 'time': 4711, 'orders': 1}",
            "{'id': 'a', '_delete': 4711}",
            "{'by_customer': {'4711': 1, '4711': 2}}")
        .forEach(this::assertRejectedWithoutValue);
  }

  private void assertRejectedWithoutValue(String value) {
    RecordDecoder decoder = createDecoder();
    ConsumerRecord<byte[], byte[]> record =
        new ConsumerRecord<>("stats", 0, 0, null, value.replace('\'', '"').getBytes(UTF_8));

    assertThatThrownBy(() -> decoder.decodeRecord(record))
        .isNotInstanceOf(MissingColumnException.class)
        .isInstanceOf(GenlockException.class)
        .hasMessageNotContaining("4711");
  }
}
