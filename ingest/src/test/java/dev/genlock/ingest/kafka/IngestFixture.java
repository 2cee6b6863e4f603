package dev.genlock.ingest.kafka;

import dev.genlock.core.definition.GenerationName;
import dev.genlock.core.image.SourceGeneration;
import dev.genlock.core.row.EpochUnit;
import dev.genlock.core.row.Timestamps;
import dev.genlock.ingest.format.Envelope;
import dev.genlock.ingest.format.RecordFormat;
import io.micrometer.core.instrument.Tags;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.jspecify.annotations.Nullable;

/** Runs ingesters between a {@link MemoryTopic} and a {@link MemoryGeneration}, on one clock. */
class IngestFixture {
  static final long START_MILLIS = 1_800_000_000_000L;
  static final long START_MICROS = START_MILLIS * 1000;

  final Random random;
  final MemoryGeneration generation;
  final IngestMetrics metrics = IngestMetrics.register(new SimpleMeterRegistry(), Tags.empty());
  MemoryTopic topic = new MemoryTopic("stats", 1);
  long nowMicros = START_MICROS;

  /** By how much the nodes' estimate of cluster time is ahead of the registry's. */
  long clockErrorMicros;

  int readAheadBytes;
  StopOverrides overrides = StopOverrides.NONE;
  List<Integer> projectionIds = List.of();
  @Nullable String inputName;
  @Nullable Instant startTime;
  @Nullable Instant completeSince;
  @Nullable Envelope envelope;
  @Nullable EpochUnit epochUnit;

  IngestFixture(long seed) {
    random = new Random(seed);
    generation = new MemoryGeneration(random);
  }

  IngestSettings createSettings(String writer) {
    return new IngestSettings(
        new GenerationName("stats", 1),
        null,
        writer,
        topic.getName(),
        inputName,
        epochUnit,
        IngestSettings.DEFAULT_MAX_CONSECUTIVE_REJECTIONS,
        Map.of("bootstrap.servers", "unused"),
        RecordFormat.JSON,
        null,
        startTime,
        null,
        MissingRevisionPolicy.STOP,
        completeSince,
        envelope,
        overrides);
  }

  /** Opens the session of a node, which has no effect until its steps are called. */
  TopicIngester openNode(String writer) {
    IngestSettings settings = createSettings(writer);
    SourceGeneration source =
        new SourceGeneration(5, 1, "", MemoryGeneration.DEFINITION, 1, projectionIds, Map.of());
    return new TopicIngester(
        new IngestContext(
            settings,
            source,
            topic.openSource(random),
            generation.openSink(writer, () -> nowMicros - clockErrorMicros),
            new ParallelDecoder(source, settings, null, Runnable::run, () -> false),
            readAheadBytes,
            new RecordClock(() -> ++nowMicros, () -> nowMicros, () -> false),
            metrics));
  }

  /** Starts a node, and returns it once it has checkpointed the end of the topic. */
  TopicIngester runNode(String writer) {
    TopicIngester node = openNode(writer);
    catchUp(node);
    return node;
  }

  TopicIngester runNode() {
    return runNode("kafka");
  }

  /** The last round samples a time after every loss that the earlier ones found. */
  static void catchUp(TopicIngester node) {
    boolean wasIdle = false;
    while (true) {
      node.refreshTopic();
      boolean isIdle = node.getLagOffsetCount() == 0;
      while (node.canCopyRecords() && node.copyRecords(Duration.ZERO)) {}
      node.saveProgress();
      if (isIdle && wasIdle) {
        return;
      }
      wasIdle = isIdle && node.canCopyRecords();
    }
  }

  /** Appends a row to partition 0, whose timestamp is the present. */
  void sendRow(String key, long eventMicros, long value) {
    topic.append(0, nowMicros / 1000, key, formatRow(key, eventMicros, value));
  }

  void sendDelete(String key, long timestampMillis) {
    topic.append(0, timestampMillis, key, null);
  }

  void advanceClock(Duration duration) {
    nowMicros += duration.toNanos() / 1000;
  }

  RowSink.Checkpoint getCheckpoint() {
    return generation.findCheckpoint("kafka");
  }

  static String formatRow(String key, long eventMicros, long value) {
    return "{\"id\": \"%s\", \"time\": \"%s\", \"value\": %d, \"added\": 0}"
        .formatted(key, Timestamps.format(eventMicros), value);
  }

  static String addCreatedTime(String row, long createdMicros) {
    return row.replace(
        "}", ", \"_created_time\": \"%s\"}".formatted(Timestamps.format(createdMicros)));
  }

  static String addDeleteFlag(String row) {
    return row.replace("}", ", \"_delete\": true}");
  }
}
