package dev.genlock.ingest.kafka;

import static dev.genlock.core.error.GenlockException.formatValue;
import static dev.genlock.core.error.GenlockException.invalidArgument;

import dev.genlock.core.definition.ColumnDefinition;
import dev.genlock.core.definition.Names;
import dev.genlock.core.definition.SourceDefinition;
import dev.genlock.core.definition.ValueType;
import dev.genlock.core.error.ErrorCode;
import dev.genlock.core.error.GenlockException;
import dev.genlock.core.image.SourceGeneration;
import dev.genlock.core.row.EpochUnit;
import dev.genlock.core.row.GroupingKeys;
import dev.genlock.core.row.KeyCodec;
import dev.genlock.core.row.SourceRowEncoder;
import dev.genlock.core.row.Timestamps;
import dev.genlock.ingest.format.AmbiguousRecordException;
import dev.genlock.ingest.format.ChangeEvent;
import dev.genlock.ingest.format.ChangeStreamDetector;
import dev.genlock.ingest.format.Envelope;
import dev.genlock.ingest.format.ParsedRow;
import dev.genlock.ingest.format.RecordKeyParser;
import dev.genlock.ingest.format.RecordParser;
import dev.genlock.ingest.format.SchemaLookup;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.header.Header;
import org.jspecify.annotations.Nullable;

/**
 * Converts Kafka records to source rows. Its errors quote no value of a record, because no erasure
 * reaches a log. Not thread-safe.
 */
final class RecordDecoder {
  private static final String REVISION_HEADER = "genlock-revision";
  private static final String DEBEZIUM_HEADER = "__debezium.context.connectorName";
  private static final String OLD_KEY_HEADER = "__debezium.oldkey";

  private final SourceGeneration source;
  private final IngestSettings settings;
  private final SourceRowEncoder encoder;
  private final GroupingKeys groupingKeys;
  private final List<String> keyFields;
  private final List<String> timestampFields = new ArrayList<>();
  private final RecordParser parser;
  private final RecordKeyParser keyParser;
  private final SubstitutionCheck substitutionCheck;

  RecordDecoder(SourceGeneration source, IngestSettings settings, @Nullable SchemaLookup registry) {
    this.source = source;
    this.settings = settings;
    Set<String> knownFields = new HashSet<>();
    SourceDefinition definition = source.definition();
    if (definition.isEventSource() && settings.envelope() == Envelope.DEBEZIUM) {
      throw invalidArgument(
          "--envelope debezium does not apply to the event source %s: an update would not retract the event's earlier time and keys"
              .formatted(definition.name()));
    }
    Names.checkWholeSource(definition.name());
    encoder = new SourceRowEncoder(definition);
    groupingKeys = new GroupingKeys(definition);
    KeyCodec keyCodec = KeyCodec.of(definition.entities());
    keyFields = keyCodec.getFields();
    timestampFields.add(definition.timestampField());
    timestampFields.add(SourceRowEncoder.CREATED_TIME_FIELD);
    for (ColumnDefinition column : definition.columns()) {
      knownFields.add(column.name());
      if (column.type() == ValueType.TIMESTAMP || column.type() == ValueType.LIST_TIMESTAMP) {
        timestampFields.add(column.name());
      }
    }
    knownFields.addAll(keyFields);
    knownFields.addAll(timestampFields);
    knownFields.add(SourceRowEncoder.DELETE_FIELD);
    parser =
        new RecordParser(
            settings.topic(), settings.format(), settings.envelope(), registry, knownFields);
    substitutionCheck = new SubstitutionCheck(definition, settings);
    keyParser =
        new RecordKeyParser(
            settings.topic(), keyCodec, settings.keyFormat(), settings.envelope(), registry);
  }

  /**
   * Returns the row or delete that {@code record} states, or null if it needs no write. The result
   * must not depend on the clock, because a replay must give the same one.
   *
   * @throws AmbiguousRecordException if the node must stop, because an option decides the meaning
   * @throws MissingColumnException if the record is no delete and lacks a column
   * @throws GenlockException if the record is invalid
   */
  @Nullable DecodedRow decodeRecord(ConsumerRecord<byte[], byte[]> record) {
    requireRevision(record);
    if (settings.envelope() == Envelope.DEBEZIUM) {
      return decodeChange(record);
    } else if (settings.envelope() == null
        && record.headers().lastHeader(DEBEZIUM_HEADER) != null) {
      throw ChangeStreamDetector.createException("the record has the header " + DEBEZIUM_HEADER);
    }
    return decodeRow(record, null);
  }

  /** See {@link RecordKeyParser#hasForeignKeys}. */
  boolean hasForeignRecordKeys() {
    return keyParser.hasForeignKeys();
  }

  /** Returns what earlier records have shown, as bits that checkpoints store. 0 is nothing. */
  int getState() {
    return keyParser.getObservations() | substitutionCheck.getState();
  }

  /** Restores {@code state}, a result of {@link #getState}. */
  void restoreState(int state) {
    keyParser.setObservations(state & ~SubstitutionCheck.STATE_MASK);
    substitutionCheck.restoreState(state & SubstitutionCheck.STATE_MASK);
  }

  /**
   * Returns a change, ordered by its record's timestamp. The table's own times do not follow the
   * order of its changes: an update may keep them, and a delete has none. A rejected change would
   * leave an outdated row, so an invalid one stops the node.
   */
  private DecodedRow decodeChange(ConsumerRecord<byte[], byte[]> record) {
    try {
      return decodeRow(record, Timestamps.toMicros(getTimestamp(record)));
    } catch (GenlockException error) {
      if (error instanceof MissingColumnException missing && missing.mayFitOlderGeneration()) {
        throw error;
      }
      throw new AmbiguousRecordException("cannot apply this change: " + error.getMessage());
    }
  }

  private DecodedRow decodeRow(ConsumerRecord<byte[], byte[]> record, @Nullable Long orderMicros) {
    checkRevision(record);
    if (record.value() == null) {
      return decodeDelete(record, orderMicros, null);
    }
    ParsedRow row = parser.parseValue(record.value());
    Map<String, @Nullable Object> fields = row.fields();
    ChangeEvent change = row.change();
    ChangeStep step =
        change == null
            ? null
            : ChangeStep.create(change, fields, source.definition().timestampField());
    if (change != null && change.operation() == ChangeEvent.Operation.DELETE) {
      substitutionCheck.checkEvent(change, fields, false);
      return decodeDelete(record, orderMicros, step);
    }
    requireColumns(fields);
    if (source.definition().isEventSource()) {
      return decodeEvent(fields);
    }
    byte[] key = encodeKey(fields);
    if (change != null) {
      substitutionCheck.checkEvent(
          change, fields, record.headers().lastHeader(OLD_KEY_HEADER) != null);
      ChangeValues.convertFields(source.definition(), row);
    }
    return new DecodedRow(
        key,
        encodeRow(fields),
        fields.get(SourceRowEncoder.CREATED_TIME_FIELD) != null,
        false,
        orderMicros,
        step,
        !keyParser.observeRow(record.key(), key));
  }

  /**
   * Returns the event or retraction in {@code fields}. The Kafka record key is ignored, because it
   * does not identify an event.
   */
  private DecodedRow decodeEvent(Map<String, @Nullable Object> fields) {
    if (isDelete(fields)) {
      try {
        groupingKeys.checkRetraction(fields::get);
      } catch (GenlockException error) {
        // After a rejection the event would stay in all groupings.
        throw new AmbiguousRecordException(
            error.getMessage()
                + ". Send the retraction again with that key, and skip this record.");
      }
    }
    // The key holds the event time, which this converts.
    byte[] bytes = encodeRow(fields);
    byte[] key = encodeKey(fields);
    try {
      groupingKeys.checkKeys(fields::get, key);
    } catch (GenlockException error) {
      throw omitValue(error);
    }
    return new DecodedRow(
        key,
        bytes,
        fields.get(SourceRowEncoder.CREATED_TIME_FIELD) != null,
        false,
        null,
        null,
        false);
  }

  /** Returns the delete of the record's key, dated at the record's timestamp. */
  private DecodedRow decodeDelete(
      ConsumerRecord<byte[], byte[]> record,
      @Nullable Long orderMicros,
      @Nullable ChangeStep step) {
    if (source.definition().isEventSource()) {
      throw new AmbiguousRecordException(
          "the record has no value, so it names no event of %s. Make the producer retract an event with _delete, its keys, its time and its id."
              .formatted(source.definition().name()));
    }
    if (record.key() == null) {
      throw invalidArgument("a delete needs a record key");
    }
    byte[] key = keyParser.parseKey(record.key());
    if (settings.envelope() == Envelope.DEBEZIUM
        && !settings.overrides().acceptsEmptyValues()
        && keyParser.hasUnseenZeroPart(key)) {
      throw invalidArgument(
          "a field of the deleted key is 0 or empty, as in no earlier row. Debezium sends that for"
              + " one of message.key.columns that the database did not log. "
              + ChangeValues.REPLICA_IDENTITY_HINT);
    }
    Map<String, @Nullable Object> fields = new HashMap<>();
    fields.put(source.definition().timestampField(), getTimestamp(record));
    fields.put(SourceRowEncoder.DELETE_FIELD, true);
    return new DecodedRow(key, encodeRow(fields), false, true, orderMicros, step, false);
  }

  private static Instant getTimestamp(ConsumerRecord<byte[], byte[]> record) {
    if (record.timestamp() < 0) {
      throw invalidArgument("a delete or change needs a record timestamp");
    }
    return Instant.ofEpochMilli(record.timestamp());
  }

  /** Throws {@link AmbiguousRecordException} if the record must state a revision and does not. */
  private void requireRevision(ConsumerRecord<byte[], byte[]> record) {
    if (settings.missingRevisionPolicy() == MissingRevisionPolicy.STOP
        && isRevisionMissing(record)) {
      throw new AmbiguousRecordException(
          describeRevision("absent")
              + ". Make the producer send it. To continue, set --missing-revision to accept if"
              + " such records have that revision"
              + (settings.envelope() == Envelope.DEBEZIUM
                  ? "."
                  : ", or to reject if they do not."));
    }
  }

  private static boolean isDelete(Map<String, @Nullable Object> fields) {
    try {
      return SourceRowEncoder.isDeleteFlagSet(fields.get(SourceRowEncoder.DELETE_FIELD));
    } catch (GenlockException error) {
      throw omitValue(error.withContext("field " + SourceRowEncoder.DELETE_FIELD));
    }
  }

  private void requireColumns(Map<String, @Nullable Object> fields) {
    if (isDelete(fields)) {
      return;
    }
    for (ColumnDefinition column : source.definition().columns()) {
      if (!fields.containsKey(column.name())) {
        throw new MissingColumnException(column.name(), mayFitOlderGeneration(fields));
      }
    }
  }

  /** Returns whether a row that lacks a column may be valid in a generation that this one feeds. */
  private boolean mayFitOlderGeneration(Map<String, @Nullable Object> fields) {
    return !source.projectionIds().isEmpty()
        && fields.keySet().containsAll(keyFields)
        && fields.containsKey(source.definition().timestampField())
        && source.definition().columns().stream()
            .anyMatch(column -> fields.containsKey(column.name()));
  }

  private byte[] encodeRow(Map<String, @Nullable Object> fields) {
    for (String name : timestampFields) {
      try {
        Object value = fields.get(name);
        if (value != null) {
          fields.put(name, EpochUnit.convertNumbers(settings.epochUnit(), value));
        }
      } catch (GenlockException error) {
        throw invalidArgument(
                "a number must be a time in the years 1 to 9999; set --epoch-unit to its unit")
            .withContext("field " + name);
      }
    }
    int length;
    try {
      length = encoder.encodeRow(fields, 0);
    } catch (GenlockException error) {
      throw omitValue(error);
    }
    return Arrays.copyOf(encoder.getOutput(), length);
  }

  private byte[] encodeKey(Map<String, @Nullable Object> fields) {
    try {
      return encoder.encodeKey(fields);
    } catch (GenlockException error) {
      throw omitValue(error);
    }
  }

  /** Keeps the field of a conversion error. Other errors of the encoder quote no value. */
  private static GenlockException omitValue(GenlockException error) {
    String context = getContext(error);
    if (context.isEmpty() || error.getCode() == ErrorCode.LIMIT_EXCEEDED) {
      return error;
    }
    GenlockException cause =
        invalidArgument("the value is absent, or invalid for the field's type");
    return new GenlockException(error.getCode(), context + cause.getMessage(), cause);
  }

  /** Returns what {@link GenlockException#withContext} added, such as the name of a field. */
  static String getContext(GenlockException error) {
    return error.getCause() instanceof GenlockException cause
            && error.getMessage().endsWith(cause.getMessage())
        ? error.getMessage().substring(0, error.getMessage().length() - cause.getMessage().length())
            + getContext(cause)
        : "";
  }

  private static @Nullable String findRevision(ConsumerRecord<byte[], byte[]> record) {
    Header header = record.headers().lastHeader(REVISION_HEADER);
    return header == null || header.value() == null
        ? null
        : new String(header.value(), StandardCharsets.UTF_8);
  }

  private boolean isRevisionMissing(ConsumerRecord<byte[], byte[]> record) {
    return source.definition().revision() != null && findRevision(record) == null;
  }

  private String describeRevision(String stated) {
    return "header %s is %s, but the source declares revision %s"
        .formatted(REVISION_HEADER, stated, formatValue(source.definition().revision()));
  }

  private void checkRevision(ConsumerRecord<byte[], byte[]> record) {
    String stated = findRevision(record);
    if (stated != null && !stated.equals(source.definition().revision())) {
      throw invalidArgument(describeRevision(formatValue(stated)));
    }
    if (settings.missingRevisionPolicy() == MissingRevisionPolicy.REJECT
        && isRevisionMissing(record)) {
      throw invalidArgument(describeRevision("absent"));
    }
  }
}
