package dev.genlock.ingest.kafka;

import dev.genlock.core.definition.GenerationName;
import dev.genlock.core.definition.Names;
import dev.genlock.core.error.GenlockException;
import dev.genlock.core.row.EpochUnit;
import dev.genlock.ingest.format.Envelope;
import dev.genlock.ingest.format.KeyFormat;
import dev.genlock.ingest.format.RecordFormat;
import java.net.URI;
import java.time.Instant;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The settings of a {@link KafkaIngester}.
 *
 * @param revision the revision that the source generation declares, or null
 * @param writerName the writer session; a second ingester with this name replaces the first
 * @param inputName the name by which the gate knows the topic, or null for the topic's name
 * @param epochUnit the unit of numeric timestamps, or null to reject them
 * @param maxConsecutiveRejections the undecodable records in a row above which the ingester fails
 * @param kafkaProperties the Kafka client's properties, with at least {@code bootstrap.servers}
 * @param startTime where a writer without a checkpoint starts, or null for the oldest record
 * @param keyFormat the encoding of record keys, or null to infer it from the topic's rows
 * @param completeSince no record that was deleted before the writer's first start is newer; null if
 *     unknown
 * @param envelope null to read plain rows, and to stop at what appears to be a change event
 */
public record IngestSettings(
    GenerationName source,
    @Nullable String revision,
    String writerName,
    String topic,
    @Nullable String inputName,
    @Nullable EpochUnit epochUnit,
    long maxConsecutiveRejections,
    Map<String, String> kafkaProperties,
    RecordFormat format,
    @Nullable URI schemaRegistry,
    @Nullable Instant startTime,
    @Nullable KeyFormat keyFormat,
    MissingRevisionPolicy missingRevisionPolicy,
    @Nullable Instant completeSince,
    @Nullable Envelope envelope,
    StopOverrides overrides) {
  public static final String DEFAULT_WRITER_NAME = "kafka";
  public static final long DEFAULT_MAX_CONSECUTIVE_REJECTIONS = 100;

  /**
   * Any other value would move a position without a checkpoint, serve aborted records, or create a
   * mistyped topic.
   */
  private static final Map<String, String> REQUIRED_PROPERTIES =
      Map.of(
          "enable.auto.commit", "false",
          "auto.offset.reset", "none",
          "isolation.level", "read_committed",
          "allow.auto.create.topics", "false");

  public IngestSettings {
    Names.checkName("writer", writerName);
    if (maxConsecutiveRejections < 0) {
      throw GenlockException.invalidArgument(
          "maxConsecutiveRejections is " + maxConsecutiveRejections + "; expected 0 or more");
    }
    if (format != RecordFormat.JSON && schemaRegistry == null) {
      throw GenlockException.invalidArgument("--format " + format + " needs --schema-registry");
    }
    if (schemaRegistry != null
        && !(schemaRegistry.toString().matches("https?://[^@?#]+")
            && schemaRegistry.getHost() != null)) {
      // The value is not quoted, because it may hold a password.
      throw GenlockException.invalidArgument(
          "--schema-registry must be one http or https URL; give a password as basic.auth.user.info in --kafka-properties");
    }
    if (!kafkaProperties.containsKey("bootstrap.servers")) {
      throw GenlockException.invalidArgument(
          "the Kafka property bootstrap.servers is absent; set it or --kafka-servers");
    }
    kafkaProperties.forEach(
        (name, value) -> {
          String required = REQUIRED_PROPERTIES.get(name);
          if (required != null && !required.equalsIgnoreCase(value.strip())) {
            throw GenlockException.invalidArgument(
                "the Kafka property %s is %s, but ingestion requires %s; remove it"
                    .formatted(name, GenlockException.formatValue(value), required));
          }
        });
  }

  String resolveInputName() {
    return inputName == null ? topic : inputName;
  }

  Map<String, Object> createConsumerProperties() {
    Map<String, Object> properties = new HashMap<>();
    // The limits of a fetch count compressed bytes, so only this bounds the heap that a poll takes.
    properties.put("max.poll.records", "16");
    // The operating system sizes the socket's buffer. The default of 64 KiB splits each fetch into
    // many reads.
    properties.put("receive.buffer.bytes", "-1");
    properties.putAll(kafkaProperties);
    properties.putAll(REQUIRED_PROPERTIES);
    // Positions are kept in Genlock, so the consumer needs no group and no permission for one.
    properties.remove("group.id");
    return properties;
  }

  /** Omits the Kafka properties, which may hold passwords. */
  @Override
  public String toString() {
    return "topic " + topic + " into " + source + " as writer " + writerName;
  }

  /** Returns the options that decide whether a record is rejected. It quotes no credentials. */
  String describeDecodingOptions() {
    return "%s %s %s %s %s %s"
        .formatted(
            format, schemaRegistry != null, epochUnit, keyFormat, envelope, missingRevisionPolicy);
  }
}
