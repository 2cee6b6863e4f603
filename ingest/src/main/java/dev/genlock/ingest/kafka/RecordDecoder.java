package dev.genlock.ingest.kafka;

import static dev.genlock.core.error.GenlockException.formatValue;
import static dev.genlock.core.error.GenlockException.invalidArgument;

import dev.genlock.core.definition.ColumnDefinition;
import dev.genlock.core.definition.SourceDefinition;
import dev.genlock.core.definition.ValueType;
import dev.genlock.core.error.ErrorCode;
import dev.genlock.core.error.GenlockException;
import dev.genlock.core.image.SourceGeneration;
import dev.genlock.core.image.TimeLimits;
import dev.genlock.core.row.EpochUnit;
import dev.genlock.core.row.KeyCodec;
import dev.genlock.core.row.RowHeader;
import dev.genlock.core.row.SourceRowEncoder;
import dev.genlock.core.row.Timestamps;
import dev.genlock.ingest.format.AmbiguousRecordException;
import dev.genlock.ingest.format.KeyFormat;
import dev.genlock.ingest.format.RecordParser;
import dev.genlock.ingest.format.SchemaRegistryClient;
import dev.genlock.ingest.format.SingleKeyParser;
import java.nio.ByteBuffer;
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

  /**
   * Covers the error of this client's cluster time, so that no store node refuses a whole block.
   */
  private static final long CLOCK_MARGIN_MICROS = 1_000_000;

  private final SourceGeneration source;
  private final IngestSettings settings;
  private final SourceRowEncoder encoder;
  private final List<String> keyFields;
  private final List<String> timestampFields = new ArrayList<>();
  private final RecordParser parser;
  private final RecordClock clock;
  private final @Nullable SingleKeyParser singleKeyParser;

  RecordDecoder(
      SourceGeneration source,
      IngestSettings settings,
      @Nullable SchemaRegistryClient registry,
      RecordClock clock) {
    this.clock = clock;
    this.source = source;
    this.settings = settings;
    Set<String> knownFields = new HashSet<>();
    SourceDefinition definition = source.definition();
    encoder = new SourceRowEncoder(definition);
    keyFields = KeyCodec.of(definition.entities()).getFields();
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
    parser = new RecordParser(settings.topic(), settings.format(), registry, knownFields);
    singleKeyParser =
        keyFields.size() == 1
            ? new SingleKeyParser(
                keyFields.getFirst(),
                definition.entities().getFirst().type() == ValueType.STRING,
                settings.keyFormat())
            : null;
  }

  /** Throws {@link AmbiguousRecordException} if the record must state a revision and does not. */
  void requireRevision(ConsumerRecord<byte[], byte[]> record) {
    if (settings.missingRevisionPolicy() == MissingRevisionPolicy.STOP && lacksRevision(record)) {
      throw new AmbiguousRecordException(
          describeRevision("absent")
              + ". Make the producer send it. To continue, set --missing-revision to accept if"
              + " such records have that revision, or to reject if they do not.");
    }
  }

  Map<String, @Nullable Object> parseRecord(ConsumerRecord<byte[], byte[]> record) {
    checkRevision(record);
    if (record.value() == null) {
      return createTombstone(record);
    }
    Map<String, @Nullable Object> fields = parser.parseValue(record.value());
    if (singleKeyParser != null && record.key() != null) {
      singleKeyParser.observeRow(record.key(), fields);
    }
    return fields;
  }

  static boolean isDelete(Map<String, @Nullable Object> fields) {
    try {
      return SourceRowEncoder.isDeleteFlagSet(fields.get(SourceRowEncoder.DELETE_FIELD));
    } catch (GenlockException error) {
      throw omitValue(error.withContext("field " + SourceRowEncoder.DELETE_FIELD));
    }
  }

  boolean lacksColumn(Map<String, @Nullable Object> fields) {
    return !isDelete(fields)
        && !source.definition().columns().stream()
            .allMatch(column -> fields.containsKey(column.name()));
  }

  /** Returns whether a row that lacks a column may be valid in a generation that this one feeds. */
  boolean mayFitOlderGeneration(Map<String, @Nullable Object> fields) {
    return !source.projectionIds().isEmpty()
        && fields.keySet().containsAll(keyFields)
        && fields.containsKey(source.definition().timestampField())
        && source.definition().columns().stream()
            .anyMatch(column -> fields.containsKey(column.name()));
  }

  /** Returns the row with the times that its record states, or throws {@link GenlockException}. */
  DecodedRow decodeRow(
      ConsumerRecord<byte[], byte[]> record,
      Map<String, @Nullable Object> fields,
      PartitionCursor cursor,
      long createdMicros,
      long clusterMicros) {
    byte[] key = encodeKey(fields);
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
      length = encoder.encodeRow(fields, createdMicros);
    } catch (GenlockException error) {
      throw omitValue(error);
    }
    byte[] row = Arrays.copyOf(encoder.getOutput(), length);
    long statedMicros = RowHeader.getCreatedTimeMicros(row, 0);
    DecodedRow.Kind kind = record.value() == null ? DecodedRow.Kind.DELETE : DecodedRow.Kind.ROW;
    if (fields.get(SourceRowEncoder.CREATED_TIME_FIELD) != null) {
      kind = DecodedRow.Kind.ROW_WITH_CREATED_TIME;
      clusterMicros = clock.awaitClusterMicros(statedMicros);
      // Release 0.2.0 did not raise the base, and a passed-over row cannot follow a raised delete.
      boolean raisesBase = !RowHeader.isTombstone(row, 0) || !cursor.mayPassOver(record.offset());
      if (raisesBase
          && !cursor.tryAcceptCreatedTime(
              record.offset(), statedMicros, computeMaxTimeMicros(clusterMicros))) {
        statedMicros = Long.MAX_VALUE;
      }
    }
    long eventMicros = RowHeader.getEventTimeMicros(row, 0);
    checkTime(
        "field " + source.definition().timestampField(),
        eventMicros,
        clock.awaitClusterMicros(eventMicros));
    checkTime("created time", statedMicros, clusterMicros);
    return new DecodedRow(kind, ByteBuffer.wrap(key), row, cursor.getOffsetMicros(record.offset()));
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

  /** Returns the latest event time or created time that a record may have. */
  static long computeMaxTimeMicros(long clusterMicros) {
    return clusterMicros + TimeLimits.MAX_FUTURE_MICROS - CLOCK_MARGIN_MICROS;
  }

  private static void checkTime(String name, long timeMicros, long clusterMicros) {
    if (timeMicros > computeMaxTimeMicros(clusterMicros)) {
      throw invalidArgument(
          "%s is too far in the future; cluster time is %s"
              .formatted(name, Timestamps.format(clusterMicros)));
    }
  }

  private static @Nullable String findRevision(ConsumerRecord<byte[], byte[]> record) {
    Header header = record.headers().lastHeader(REVISION_HEADER);
    return header == null || header.value() == null
        ? null
        : new String(header.value(), StandardCharsets.UTF_8);
  }

  private boolean lacksRevision(ConsumerRecord<byte[], byte[]> record) {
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
    if (settings.missingRevisionPolicy() == MissingRevisionPolicy.REJECT && lacksRevision(record)) {
      throw invalidArgument(describeRevision("absent"));
    }
  }

  private Map<String, @Nullable Object> parseKey(byte[] key) {
    if (singleKeyParser == null
        || (settings.keyFormat() != KeyFormat.TEXT && parser.hasSchema(key))) {
      return parser.parseKey(key, keyFields);
    }
    Map<String, @Nullable Object> fields = new HashMap<>();
    fields.put(keyFields.getFirst(), singleKeyParser.parseKey(key));
    return fields;
  }

  /** A record without a value deletes its key at the record's timestamp. */
  private Map<String, @Nullable Object> createTombstone(ConsumerRecord<byte[], byte[]> record) {
    if (record.key() == null || record.timestamp() < 0) {
      throw invalidArgument("a record without a value needs a key and a timestamp");
    }
    Map<String, @Nullable Object> fields = parseKey(record.key());
    fields.put(source.definition().timestampField(), Instant.ofEpochMilli(record.timestamp()));
    fields.put(SourceRowEncoder.DELETE_FIELD, true);
    return fields;
  }
}
