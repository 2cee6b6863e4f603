package dev.genlock.cli.cluster;

import dev.genlock.core.definition.GenerationName;
import dev.genlock.core.error.GenlockException;
import dev.genlock.core.row.EpochUnit;
import dev.genlock.core.row.Timestamps;
import dev.genlock.ingest.format.Envelope;
import dev.genlock.ingest.format.KeyFormat;
import dev.genlock.ingest.format.RecordFormat;
import dev.genlock.ingest.kafka.IngestSettings;
import dev.genlock.ingest.kafka.MissingRevisionPolicy;
import dev.genlock.ingest.kafka.StopOverrides;
import java.io.IOException;
import java.io.Reader;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options of {@code genlock server --role ingest}. */
final class IngestOptions {
  @Option(
      names = "--source",
      paramLabel = "SOURCE@N",
      description = "Ingest: the source generation to write.")
  @Nullable String source;

  @Option(names = "--topic", paramLabel = "TOPIC", description = "Ingest: the Kafka topic.")
  @Nullable String topic;

  @Option(
      names = "--kafka-servers",
      paramLabel = "HOST:PORT",
      description = "Ingest: the bootstrap servers, separated by commas.")
  private @Nullable String kafkaServers;

  @Option(
      names = "--kafka-properties",
      paramLabel = "FILE",
      description = "Ingest: Kafka client properties, such as those for TLS and SASL.")
  private @Nullable Path propertiesFile;

  @Option(
      names = "--schema-registry",
      paramLabel = "URL",
      description = "Ingest: the schema registry, which --format avro and protobuf need.")
  private @Nullable URI schemaRegistry;

  @Option(
      names = "--start-from",
      paramLabel = "TIME",
      description =
          "Ingest: the record timestamp at which a writer without a checkpoint starts. Default: the oldest record.")
  private @Nullable String startTime;

  @Option(
      names = "--complete-since",
      paramLabel = "TIME",
      description =
          "Ingest: states that no record which the broker deleted before this writer's first start is newer, and that the topic of an event source has every event from then on.")
  private @Nullable String completeSince;

  @Option(
      names = "--revision",
      paramLabel = "REVISION",
      description = "Ingest: the revision that the source generation declares.")
  private @Nullable String revision;

  @Option(
      names = "--writer",
      paramLabel = "NAME",
      description =
          "Ingest: the writer session. A second node with this name replaces the first. Default: ${DEFAULT-VALUE}.")
  private String writerName = IngestSettings.DEFAULT_WRITER_NAME;

  @Option(
      names = "--input",
      paramLabel = "NAME",
      description =
          "Ingest: the name by which the gate knows the topic. Two topics of one name need one each. Default: the topic's name.")
  private @Nullable String inputName;

  @Option(
      names = "--epoch-unit",
      paramLabel = "UNIT",
      description = "Ingest: the unit of numeric timestamps, one of ${COMPLETION-CANDIDATES}.")
  private @Nullable EpochUnit epochUnit;

  @Option(
      names = "--max-consecutive-rejections",
      paramLabel = "N",
      description =
          "Ingest: exit after more than N undecodable records in a row. Default: ${DEFAULT-VALUE}.")
  private long maxConsecutiveRejections = IngestSettings.DEFAULT_MAX_CONSECUTIVE_REJECTIONS;

  @Option(
      names = "--key-format",
      paramLabel = "FORMAT",
      description =
          "Ingest: the encoding of record keys, one of ${COMPLETION-CANDIDATES}. Default: that of the topic's rows.")
  private @Nullable KeyFormat keyFormat;

  @Option(
      names = "--envelope",
      paramLabel = "NAME",
      description =
          "Ingest: debezium to read change events, whole or flattened; none for plain rows that resemble them. Default: plain rows.")
  private @Nullable Envelope envelope;

  @Option(
      names = "--missing-revision",
      paramLabel = "POLICY",
      description =
          "Ingest: what to do at a record without the header genlock-revision if the source declares a revision, one of ${COMPLETION-CANDIDATES}. Default: ${DEFAULT-VALUE}.")
  private MissingRevisionPolicy missingRevisionPolicy = MissingRevisionPolicy.STOP;

  @Option(
      names = "--skip-offset",
      paramLabel = "PARTITION:OFFSET",
      description = "Ingest: do not save this record, which is a loss. May be repeated.")
  private List<String> skippedOffsets = new ArrayList<>();

  @Option(
      names = "--ignore-created-time",
      description = "Ingest: order records that have a _created_time like those without one.")
  private boolean ignoresCreatedTime;

  @Option(
      names = "--accept-rows-older-than-delete",
      description =
          "Ingest: keep a key deleted if a row follows a record without a value, but is dated before it.")
  private boolean acceptsRowsOlderThanDelete;

  @Option(
      names = "--accept-deletes-older-than-row",
      description =
          "Ingest: keep a row if a record without a value follows it, but has a timestamp before its event time.")
  private boolean acceptsDeletesOlderThanRow;

  @Option(
      names = "--accept-retractions-by-timestamp",
      description =
          "Ingest: state that an event's record timestamps increase strictly from one partition to another.")
  private boolean acceptsRetractionsByTimestamp;

  @Option(
      names = "--replay-old-offsets",
      description =
          "Ingest: let a new writer read records that a release before 0.4.0 saved. They supersede pushes of their millisecond.")
  private boolean replaysOldOffsets;

  @Option(
      names = "--accept-empty-values",
      description =
          "Ingest: trust a change event's null array or bit string, or its delete of a key that is 0 or empty. That is safe under REPLICA IDENTITY FULL.")
  private boolean acceptsEmptyValues;

  @Option(
      names = "--accept-column-defaults",
      description =
          "Ingest: trust a change event's value that equals its column's default. That is safe under replace.null.with.default=false.")
  private boolean acceptsColumnDefaults;

  @Option(
      names = "--accept-base64-bytes",
      description =
          "Ingest: read a change event's bytes as Base64 even if they look hexadecimal. That is safe unless binary.handling.mode=hex.")
  private boolean acceptsBase64Bytes;

  IngestSettings createSettings(String sourceName, String topicName, RecordFormat format) {
    Properties properties = new Properties();
    if (propertiesFile != null) {
      try (Reader reader = Files.newBufferedReader(propertiesFile)) {
        properties.load(reader);
      } catch (IOException | IllegalArgumentException error) {
        throw GenlockException.invalidArgument(
            "cannot read --kafka-properties " + propertiesFile + ": " + error);
      }
    }
    Map<String, String> values = new TreeMap<>();
    // Properties keeps a byte order mark as part of the first name.
    properties.forEach(
        (name, value) -> values.put(name.toString().replace("\uFEFF", ""), value.toString()));
    if (kafkaServers != null) {
      values.put("bootstrap.servers", kafkaServers);
    }
    return new IngestSettings(
        GenerationName.parse(sourceName),
        revision,
        writerName,
        topicName,
        inputName,
        epochUnit,
        maxConsecutiveRejections,
        values,
        format,
        schemaRegistry,
        parseTime("--start-from", startTime),
        keyFormat,
        missingRevisionPolicy,
        parseTime("--complete-since", completeSince),
        envelope,
        new StopOverrides(
            skippedOffsets.stream().map(StopOverrides.RecordId::parse).collect(Collectors.toSet()),
            ignoresCreatedTime,
            acceptsRowsOlderThanDelete,
            replaysOldOffsets,
            acceptsEmptyValues,
            acceptsRetractionsByTimestamp,
            acceptsDeletesOlderThanRow,
            acceptsColumnDefaults,
            acceptsBase64Bytes));
  }

  private static @Nullable Instant parseTime(String option, @Nullable String text) {
    try {
      return text == null ? null : Timestamps.toInstant(Timestamps.parseMicros(text));
    } catch (GenlockException error) {
      throw error.withContext(option);
    }
  }
}
