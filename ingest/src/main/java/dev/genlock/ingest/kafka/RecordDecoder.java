package dev.genlock.ingest.kafka;

import static dev.genlock.core.error.GenlockException.formatValue;
import static dev.genlock.core.error.GenlockException.invalidArgument;

import dev.genlock.core.definition.ColumnDefinition;
import dev.genlock.core.definition.SourceDefinition;
import dev.genlock.core.definition.ValueType;
import dev.genlock.core.error.GenlockException;
import dev.genlock.core.image.SourceGeneration;
import dev.genlock.core.image.TimeLimits;
import dev.genlock.core.row.EpochUnit;
import dev.genlock.core.row.KeyCodec;
import dev.genlock.core.row.RowHeader;
import dev.genlock.core.row.SourceRowEncoder;
import dev.genlock.core.row.Timestamps;
import dev.genlock.ingest.format.RecordParser;
import dev.genlock.ingest.format.SchemaRegistryClient;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.header.Header;
import org.jspecify.annotations.Nullable;

/** Converts Kafka records to source rows. Not thread-safe. */
final class RecordDecoder {
  private static final String REVISION_HEADER = "genlock-revision";

  /**
   * Covers the error of this client's cluster time, so that no store node refuses a whole block.
   */
  private static final long CLOCK_MARGIN_MICROS = 1_000_000;

  private final SourceGeneration source;
  private final @Nullable EpochUnit epochUnit;
  private final SourceRowEncoder encoder;
  private final List<String> keyFields;
  private final List<String> timestampFields = new ArrayList<>();
  private final RecordParser parser;

  RecordDecoder(
      SourceGeneration source, IngestSettings settings, @Nullable SchemaRegistryClient registry) {
    this.source = source;
    epochUnit = settings.epochUnit();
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
    parser = new RecordParser(settings.format(), registry, knownFields);
  }

  Map<String, @Nullable Object> parseRecord(ConsumerRecord<byte[], byte[]> record) {
    checkRevision(record);
    return record.value() == null ? createTombstone(record) : parser.parseValue(record.value());
  }

  /** Returns whether the row may be one of an older generation, to which this one adds columns. */
  boolean predatesColumns(Map<String, @Nullable Object> fields) {
    return !source.projectionIds().isEmpty()
        && !source.definition().columns().stream()
            .allMatch(column -> fields.containsKey(column.name()));
  }

  /** Appends a row, or throws {@link GenlockException} and leaves the batch as it is. */
  void appendRow(
      RowBatch batch,
      Map<String, @Nullable Object> fields,
      long createdMicros,
      long clusterMicros) {
    for (String name : timestampFields) {
      try {
        Object value = fields.get(name);
        if (value != null) {
          fields.put(name, EpochUnit.convertNumbers(epochUnit, value));
        }
      } catch (GenlockException error) {
        throw error.withContext("field " + name);
      }
    }
    byte[] key = encoder.encodeKey(fields);
    int length = encoder.encodeRow(fields, createdMicros);
    checkTime(
        "field " + source.definition().timestampField(),
        RowHeader.getEventTimeMicros(encoder.getOutput(), 0),
        clusterMicros);
    checkTime(
        "created time", RowHeader.getCreatedTimeMicros(encoder.getOutput(), 0), clusterMicros);
    batch.addRow(key, encoder.getOutput(), length);
  }

  /** Returns the latest event time or created time that a record may have. */
  static long computeMaxTimeMicros(long clusterMicros) {
    return clusterMicros + TimeLimits.MAX_FUTURE_MICROS - CLOCK_MARGIN_MICROS;
  }

  private static void checkTime(String name, long timeMicros, long clusterMicros) {
    if (timeMicros > computeMaxTimeMicros(clusterMicros)) {
      throw invalidArgument(
          "%s: %s is too far in the future; cluster time is %s"
              .formatted(name, Timestamps.format(timeMicros), Timestamps.format(clusterMicros)));
    }
  }

  private void checkRevision(ConsumerRecord<byte[], byte[]> record) {
    Header header = record.headers().lastHeader(REVISION_HEADER);
    if (header != null && header.value() != null) {
      String stated = new String(header.value(), StandardCharsets.UTF_8);
      if (!stated.equals(source.definition().revision())) {
        throw invalidArgument(
            "header %s is %s, but the source declares revision %s"
                .formatted(
                    REVISION_HEADER,
                    formatValue(stated),
                    formatValue(source.definition().revision())));
      }
    }
  }

  /** A record without a value deletes its key at the record's timestamp. */
  private Map<String, @Nullable Object> createTombstone(ConsumerRecord<byte[], byte[]> record) {
    if (record.key() == null || record.timestamp() < 0) {
      throw invalidArgument("a record without a value needs a key and a timestamp");
    }
    Map<String, @Nullable Object> fields = parser.parseKey(record.key(), keyFields);
    fields.put(source.definition().timestampField(), Instant.ofEpochMilli(record.timestamp()));
    fields.put(SourceRowEncoder.DELETE_FIELD, true);
    return fields;
  }
}
