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
import dev.genlock.core.image.SourceGeneration;
import dev.genlock.core.row.EpochUnit;
import dev.genlock.core.row.KeyCodec;
import dev.genlock.core.row.RowLayout;
import dev.genlock.ingest.format.AmbiguousRecordException;
import dev.genlock.ingest.format.Envelope;
import dev.genlock.ingest.format.RecordFormat;
import java.util.Base64;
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
import org.junitpioneer.jupiter.ExpectedToFail;

/** The records have the forms that Debezium 3.7 sent for a PostgreSQL table. */
class ChangeStreamTest {
  private static final long RECORD_MILLIS = 9000;
  private static final String KEY = "{'id':2}";
  private static final String ROW_FIELDS = "'id':2,'time':'1970-01-01T00:00:01.000000Z','value':";
  private static final String ROW = "{" + ROW_FIELDS + "7}";

  private @Nullable Envelope envelope = Envelope.DEBEZIUM;
  private ValueType valueType = ValueType.INT64;
  private String timestampField = "time";
  private boolean acceptsEmptyValues;
  private boolean acceptsColumnDefaults;
  private boolean acceptsBase64Bytes;

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{'before':null,'after':" + ROW + ",'source':{'ts_ms':5},'op':'r','ts_ms':6}",
        "{'schema':{},'payload':{'after':" + ROW + ",'source':{},'op':'u'}}",
        "{" + ROW_FIELDS + "7,'__deleted':'false','__op':'c'}",
        "{" + ROW_FIELDS + "7,'op':'d','source':'web','payload':{'a':1}}",
        ROW
      })
  void rowKeepsItsEventTimeAndIsOrderedByItsRecord(String value) {
    DecodedRow row = decodeRecord(KEY, value);

    assertThat(row.key()).isEqualTo(KeyCodec.encodeInt64(2));
    assertThat(row.getEventMicros()).isEqualTo(1_000_000);
    assertThat(row.orderMicros()).isEqualTo(RECORD_MILLIS * 1000);
    assertThat(getValue(row)).isEqualTo(7L);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{'before':{'id':2},'after':null,'source':{'ts_ms':5},'op':'d'}",
        "{'schema':{},'payload':{'before':{'id':2},'after':null,'source':{},'op':'d'}}",
        "{'schema':{},'payload':null}",
        "{" + ROW_FIELDS + "null,'__deleted':'true'}",
        "{" + ROW_FIELDS + "null,'__op':'d'}",
        "null"
      })
  void deleteIsAppliedWithTheEnvelopeAndStopsTheNodeWithoutIt(String value) {
    for (String key : List.of(KEY, "2", "{'schema':{},'payload':{'id':2}}")) {
      for (DecodedRow row : List.of(decodeRecord(key, value), decodeRecord(key, null))) {
        assertThat(row.isDelete()).isTrue();
        assertThat(row.key()).isEqualTo(KeyCodec.encodeInt64(2));
        assertThat(row.orderMicros()).isEqualTo(RECORD_MILLIS * 1000);
      }
    }
    envelope = null;
    assertStops(KEY, value, "--envelope debezium");
  }

  @Test
  void debeziumsHeaderStopsTheNodeUnlessTheRowsAreDeclaredPlain() {
    ConsumerRecord<byte[], byte[]> record = createRecord(KEY, ROW);
    record.headers().add("__debezium.context.connectorName", "postgresql".getBytes(UTF_8));
    envelope = null;
    assertThatThrownBy(() -> createDecoder().decodeRecord(record))
        .hasMessageContainingAll("--envelope debezium", "--envelope none");
    envelope = Envelope.NONE;
    assertThat(createDecoder().decodeRecord(record).orderMicros()).isNull();
  }

  @ParameterizedTest
  @ValueSource(strings = {"3", "{'pk':2}", "{'id':2,'line':1}", "Struct{id=2}"})
  void recordKeyMustBeTheEntityKey(String key) {
    assertStops(key, ROW, "message.key.columns");
    if (!key.equals("3")) {
      assertStops(key, null, "message.key.columns");
    }
  }

  /** PostgreSQL logs only the replica identity of a deleted row, and Debezium fills in the rest. */
  @Test
  void deleteOfAZeroKeyThatNoRowHadStopsTheNode() {
    String zeroKey = "{'id':0}";
    String delete = "{'before':{'pk':2,'id':0},'after':null,'source':{},'op':'d'}";
    RecordDecoder decoder = createDecoder();
    decoder.decodeRecord(createRecord(KEY, ROW));
    assertThatThrownBy(() -> decoder.decodeRecord(createRecord(zeroKey, delete)))
        .isInstanceOf(AmbiguousRecordException.class)
        .hasMessageContainingAll("REPLICA IDENTITY FULL", "--accept-empty-values");
    assertStops(zeroKey, null, "REPLICA IDENTITY FULL");
    assertStops("{'id':null}", null, "REPLICA IDENTITY FULL");

    decoder.decodeRecord(createRecord(zeroKey, ROW.replace("'id':2", "'id':0")));
    RecordDecoder restarted = createDecoder();
    restarted.restoreState(decoder.getState());
    assertThat(restarted.decodeRecord(createRecord(zeroKey, delete)).isDelete()).isTrue();
    acceptsEmptyValues = true;
    assertThat(decodeRecord(zeroKey, delete).isDelete()).isTrue();
  }

  @Test
  void namedRecordKeyOfAnotherEntityDeletesNoEntity() {
    envelope = null;
    RecordDecoder decoder = createDecoder();
    decoder.decodeRecord(createRecord("{'id':3}", ROW));

    assertThatThrownBy(() -> decoder.decodeRecord(createRecord("{'id':3}", null)))
        .isInstanceOf(AmbiguousRecordException.class);
  }

  @Test
  void changeOfAnotherRevisionStopsTheNode() {
    ConsumerRecord<byte[], byte[]> record = createRecord(KEY, null);
    record.headers().add("genlock-revision", "other".getBytes(UTF_8));

    assertThatThrownBy(() -> createDecoder().decodeRecord(record))
        .isInstanceOf(AmbiguousRecordException.class)
        .hasMessageContaining("genlock-revision");
  }

  @Test
  void rowWithoutAnEventTimeNamesItsRemedy() {
    assertStops(KEY, "{'id':2,'time':null,'value':7}", "timestamp_field: commit_time");
    timestampField = "commit_time";
    assertStops(KEY, ROW, "add.fields=source.ts_us");
    assertThat(decodeRecord(KEY, "{'id':2,'value':7,'__source_ts_us':5}").getEventMicros())
        .isEqualTo(5);
  }

  @Test
  void timestampFieldMayBeADate() {
    assertThat(decodeRecord(KEY, "{'id':2,'time':'1970-01-02Z','value':7}").getEventMicros())
        .isEqualTo(86_400_000_000L);
  }

  @Test
  void integerRecordKeyOfAnotherColumnDeletesNoEntity() {
    envelope = null;
    RecordDecoder decoder = createDecoder();
    decoder.decodeRecord(createRecord("2", ROW));
    assertThat(decoder.decodeRecord(createRecord("2", null)).isDelete()).isTrue();

    decoder.decodeRecord(createRecord("3", ROW));

    assertThatThrownBy(() -> decoder.decodeRecord(createRecord("3", null)))
        .isInstanceOf(AmbiguousRecordException.class);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          timestamp | 'name':'io.debezium.time.Date'           | 20590            | 2026-05-17T00:00:00Z
          timestamp | 'name':'io.debezium.time.Timestamp'      | 1798101000123    | 2026-12-24T08:30:00.123Z
          timestamp | 'name':'io.debezium.time.MicroTimestamp' | 1798101000123456 | 2026-12-24T08:30:00.123456Z
          float64   | 'name':'org.apache.kafka.connect.data.Decimal','parameters':{'scale':'2'} | '+y4=' | -12.34
          timestamp | 'name':'io.debezium.time.IsoDate'        | '2026-05-17Z'    | 2026-05-17T00:00:00Z
          float64   | 'type':'struct' | {'scale':5,'value':'BMsv'} | 3.14159
          float64   | 'type':'string' | '-12.30'                   | -12.3
          int64     | 'type':'string' | '1200'                     | 1200
          float64   | 'type':'double' | 'NaN'                      | NaN
          list<float64>   | 'items':{'type':'struct'} | [{'scale':1,'value':'Dw=='}] | [1.5]
          list<timestamp> | 'items':{'name':'io.debezium.time.Date'} | [1] | [1970-01-02T00:00:00Z]
          """)
  void valueHasItsLogicalType(String type, String schema, String value, String expected) {
    valueType = ValueType.parse(type);
    String event =
        "{'schema':{'fields':[{'field':'value',%s}]},'payload':{%s%s}}"
            .formatted(schema, ROW_FIELDS, value);

    assertThat(getValue(decodeRecord(KEY, event))).hasToString(expected);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          timestamp    | 20590                                      | time.precision.mode
          timestamp    | 'infinity'                                 | field value
          float64      | '+y4='                                     | decimal.handling.mode
          int64        | '01:00:00.5Z'                              | type string
          int64        | '1234'                                     | decimal.handling.mode
          string       | '__debezium_unavailable_value'             | REPLICA IDENTITY FULL
          list<string> | ['[Ljava.lang.String;@258e8a83']           | one dimension
          list<string> | ['__debezium_unavailable_value']           | REPLICA IDENTITY FULL
          bytes        | 'X19kZWJleml1bV91bmF2YWlsYWJsZV92YWx1ZQ==' | REPLICA IDENTITY FULL
          list<int32>  | [95,95,100,101,98,101,122,105,117,109,95,117,110,97,118,97,105,108,97,98,108,101,95,118,97,108,117,101] | REPLICA IDENTITY FULL
          """)
  void valueThatCannotBeKnownStopsTheNode(String type, String value, String hint) {
    valueType = ValueType.parse(type);

    assertStops(KEY, "{" + ROW_FIELDS + value + "}", hint);
  }

  @Test
  void infiniteTimeStopsTheNodeOnlyInTheNewRow() {
    valueType = ValueType.TIMESTAMP;
    String row = "{'fields':[{'field':'value','name':'io.debezium.time.MicroTimestamp'}],'field':";
    String event =
        "{'schema':{'fields':[%1$s'before'},%1$s'after'}]},'payload':{'op':'u','source':{},"
                .formatted(row)
            + "'before':{%1$s%2$d},'after':{%1$s%3$d}}}";
    long infinity = 9223372036825200000L;

    assertStops(KEY, event.formatted(ROW_FIELDS, 0, infinity), "field value: the value is outside");
    assertThat(getValue(decodeRecord(KEY, event.formatted(ROW_FIELDS, infinity, 0))))
        .hasToString("1970-01-01T00:00:00Z");
  }

  @Test
  void placeholderOfADateArrayStopsTheNode() {
    valueType = ValueType.LIST_TIMESTAMP;
    String schema = "{'fields':[{'field':'value','items':{'name':'io.debezium.time.Date'}}]}";
    List<Integer> days = "__debezium_unavailable_value".chars().boxed().toList();

    assertStops(
        KEY,
        "{'schema':%s,'payload':{%s%s}}".formatted(schema, ROW_FIELDS, days),
        "REPLICA IDENTITY FULL");
  }

  /** Debezium sends null for an unchanged large array of floats or enums, and for a bit string. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          list<float32> | 'type':'array'                 | [1.5]
          list<string>  | 'type':'array'                 | ['thai']
          bytes         | 'name':'io.debezium.data.Bits' | 'qg=='
          string        | 'name':'io.debezium.data.Bits' | 'qg=='
          """)
  void nullOfAnUpdateNeedsTheOldValueOrAFullIdentity(String type, String schema, String value) {
    valueType = ValueType.parse(type);
    String oldRow = "{" + ROW_FIELDS + value + "}";
    String keyOnlyUpdate = formatEvent(schema, "u", KEY, "null");
    ConsumerRecord<byte[], byte[]> keyChange =
        createRecord(KEY, formatEvent(schema, "c", "null", "null"));
    keyChange.headers().add("__debezium.oldkey", encodeJson("{'id':1}"));

    assertStops(KEY, formatEvent(schema, "u", "null", "null"), "REPLICA IDENTITY FULL");
    assertStops(KEY, keyOnlyUpdate, "REPLICA IDENTITY FULL");
    assertThatThrownBy(() -> createDecoder().decodeRecord(keyChange))
        .hasMessageContaining("REPLICA IDENTITY FULL");
    assertThat(decodeRecord(KEY, formatEvent(schema, "c", "null", "null")).isDelete()).isFalse();

    RecordDecoder first = createDecoder();
    first.decodeRecord(createRecord(KEY, formatEvent(schema, "u", oldRow, "null")));
    RecordDecoder decoder = createDecoder();
    decoder.restoreState(first.getState());
    assertThat(decoder.decodeRecord(createRecord(KEY, keyOnlyUpdate)).isDelete()).isFalse();
    assertThat(decoder.decodeRecord(keyChange).isDelete()).isFalse();
    ConsumerRecord<byte[], byte[]> afterAlter =
        createRecord(KEY, formatEvent(schema, "u", "null", "null"));
    assertThatThrownBy(() -> decoder.decodeRecord(afterAlter))
        .hasMessageContaining("REPLICA IDENTITY FULL");
  }

  /** The table's only nullable column is the array. An index identity leaves the time at 1970. */
  @Test
  void nullArrayThatStaysNullIsRealIfTheOldRowHasAllOtherValues() {
    valueType = ValueType.LIST_STRING;
    String oldRow = "{" + ROW_FIELDS + "null}";
    String indexRow = oldRow.replace("00:00:01.", "00:00:00.");

    assertThat(decodeRecord(KEY, formatEvent("'type':'array'", "u", oldRow, "null")).isDelete())
        .isFalse();
    assertStops(KEY, formatEvent("'type':'array'", "u", indexRow, "null"), "REPLICA IDENTITY FULL");
  }

  @Test
  void nullBytesAreRealIfTheSchemaShowsNoBitString() {
    valueType = ValueType.BYTES;

    assertThat(decodeRecord(KEY, formatEvent("'type':'bytes'", "u", "null", "null")).isDelete())
        .isFalse();
    assertStops(KEY, "{" + ROW_FIELDS + "null}", "REPLICA IDENTITY FULL");
  }

  @Test
  void hexadecimalBytesWithoutASchemaStopTheNode() {
    valueType = ValueType.BYTES;

    assertStops(KEY, "{" + ROW_FIELDS + "'c4ca'}", "binary.handling.mode");
  }

  @Test
  void base64ThatLooksHexadecimalIsServedWithThePrintedOption() {
    valueType = ValueType.BYTES;
    String value = "{" + ROW_FIELDS + "'abcd'}";
    assertStops(KEY, value, "--accept-base64-bytes");

    acceptsBase64Bytes = true;

    assertThat(getValue(decodeRecord(KEY, value))).isEqualTo(Base64.getDecoder().decode("abcd"));
  }

  @Test
  void shortBytesThatLookHexadecimalPassOnceAnEventHasShownBase64() {
    valueType = ValueType.BYTES;
    RecordDecoder decoder = createDecoder();
    decoder.decodeRecord(createRecord(KEY, "{" + ROW_FIELDS + "'xMo='}"));

    assertThat(decoder.decodeRecord(createRecord(KEY, "{" + ROW_FIELDS + "'c4ca'}")).isDelete())
        .isFalse();
    assertThatThrownBy(
            () -> decoder.decodeRecord(createRecord(KEY, "{" + ROW_FIELDS + "'c4ca4238a0b92382'}")))
        .hasMessageContaining("binary.handling.mode");
  }

  @Test
  @ExpectedToFail(
      value = "change-stream-settings-go-unnoticed",
      withExceptions = AssertionError.class)
  void decimalInBase64WithoutASchemaIsNotServedAsText() {
    valueType = ValueType.STRING;

    assertStops(KEY, "{" + ROW_FIELDS + "'BNI='}", "decimal.handling.mode");
  }

  @Test
  void hexadecimalBytesStopTheNode() {
    valueType = ValueType.BYTES;

    assertStops(KEY, formatEvent("'type':'string'", "c", "null", "'c4ca'"), "binary.handling.mode");
    assertThat(decodeRecord(KEY, formatEvent("'type':'bytes'", "c", "null", "'c4ca'")).isDelete())
        .isFalse();
  }

  @Test
  void defaultOfANullableColumnNeedsProofThatNullsAreKept() {
    String schema = "'type':'int64','default':5";
    String event = formatEvent(schema, "u", "null", "5");

    assertStops(KEY, event, "replace.null.with.default=false");
    assertThat(getValue(decodeRecord(KEY, formatEvent(schema, "u", "null", "6")))).isEqualTo(6L);
    assertThat(getValue(decodeRecord(KEY, event.replace("'optional':true", "'optional':false"))))
        .isEqualTo(5L);
    assertThat(getValue(decodeRecord(KEY, event.replace("'snapshot':'false'", "'snapshot':null"))))
        .isEqualTo(5L);
    RecordDecoder decoder = createDecoder();
    decoder.decodeRecord(createRecord(KEY, formatEvent(schema, "u", "null", "null")));
    assertThat(getValue(decoder.decodeRecord(createRecord(KEY, event)))).isEqualTo(5L);
    acceptsColumnDefaults = true;
    assertThat(getValue(decodeRecord(KEY, event))).isEqualTo(5L);
  }

  @Test
  void onlyASnapshotRowWithTheCommitTimeIsDatedByItsSnapshot() {
    String snapshotRow = formatEvent("'type':'int64'", "r", "null", "7");
    assertThat(decodeRecord(KEY, snapshotRow).change().isDatedBySnapshot()).isFalse();
    timestampField = "commit_time";

    assertThat(decodeRecord(KEY, snapshotRow).change().isDatedBySnapshot()).isTrue();
    assertThat(
            decodeRecord(KEY, snapshotRow.replace("'op':'r'", "'op':'u'"))
                .change()
                .isDatedBySnapshot())
        .isFalse();
  }

  @Test
  void nullArrayOfAFlattenedUpdateNeedsTheOption() {
    valueType = ValueType.LIST_FLOAT32;
    String row = "{" + ROW_FIELDS + "null%s}";

    assertStops(KEY, row.formatted(""), "--accept-empty-values");
    assertStops(KEY, row.formatted(",'__op':'u'"), "--accept-empty-values");
    assertThat(decodeRecord(KEY, row.formatted(",'__op':'r'")).isDelete()).isFalse();
    acceptsEmptyValues = true;
    assertThat(decodeRecord(KEY, row.formatted("")).isDelete()).isFalse();
  }

  @Test
  void eventTimeWithoutASchemaHasTheEpochUnit() {
    assertThat(decodeRecord(KEY, "{'id':2,'time':5,'value':7}").getEventMicros()).isEqualTo(5);
  }

  @Test
  void truncationAndInvalidEventsStopTheNode() {
    assertStops(
        KEY,
        "{'before':null,'after':null,'source':{},'op':'t'}",
        "--mode replace --as-of TIME --max-delete-fraction 1");
    assertStops(KEY, "{'after':null,'source':{},'op':'u'}", "field after");
    assertStops(KEY, "{'id':2,'time':5}", "field value");
    assertStops(KEY, "{", "invalid JSON");
  }

  /** Returns a whole event, whose optional column has {@code schema} and the new {@code value}. */
  private static String formatEvent(String schema, String operation, String oldRow, String value) {
    return ("{'schema':{'fields':[{'field':'after','fields':[{'field':'value','optional':true,%s}]}]},"
            + "'payload':{'op':'%s','source':{'snapshot':'false','ts_us':5},'before':%s,'after':{%s%s}}}")
        .formatted(schema, operation, oldRow, ROW_FIELDS, value);
  }

  private void assertStops(String key, @Nullable String value, String expectedText) {
    assertThatThrownBy(() -> decodeRecord(key, value))
        .isInstanceOf(AmbiguousRecordException.class)
        .hasMessageContaining(expectedText);
  }

  private DecodedRow decodeRecord(String key, @Nullable String value) {
    return createDecoder().decodeRecord(createRecord(key, value));
  }

  private Object getValue(DecodedRow row) {
    return RowLayout.of(createSource()).getValue(row.bytes(), 0, 0);
  }

  private SourceDefinition createSource() {
    return new SourceDefinition(
        "stats",
        List.of(new EntityDefinition("store", "id", ValueType.INT64)),
        timestampField,
        null,
        List.of(ColumnDefinition.of("value", valueType)),
        InitialLoad.REQUIRED,
        null,
        null,
        null);
  }

  private RecordDecoder createDecoder() {
    IngestSettings settings =
        new IngestSettings(
            new GenerationName("stats", 1),
            null,
            "kafka",
            "stats",
            null,
            EpochUnit.US,
            100,
            Map.of("bootstrap.servers", "unused"),
            RecordFormat.JSON,
            null,
            null,
            null,
            MissingRevisionPolicy.STOP,
            null,
            envelope,
            new StopOverrides(
                Set.of(),
                false,
                false,
                false,
                acceptsEmptyValues,
                false,
                false,
                acceptsColumnDefaults,
                acceptsBase64Bytes));
    return new RecordDecoder(
        new SourceGeneration(5, 1, "", createSource(), 1, List.of(), Map.of()), settings, null);
  }

  private static ConsumerRecord<byte[], byte[]> createRecord(String key, @Nullable String value) {
    return new ConsumerRecord<>(
        "stats",
        0,
        0,
        RECORD_MILLIS,
        TimestampType.CREATE_TIME,
        0,
        0,
        encodeJson(key),
        value == null ? null : encodeJson(value),
        new RecordHeaders(),
        Optional.empty());
  }

  private static byte[] encodeJson(String text) {
    return text.replace('\'', '"').getBytes(UTF_8);
  }
}
