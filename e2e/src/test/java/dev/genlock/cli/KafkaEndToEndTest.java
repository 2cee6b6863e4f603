package dev.genlock.cli;

import static dev.genlock.cli.TestCluster.formatRow;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.CodedOutputStream;
import com.sun.net.httpserver.HttpServer;
import dev.genlock.client.FeatureReader;
import dev.genlock.core.error.ErrorCode;
import dev.genlock.core.error.GenlockException;
import dev.genlock.core.error.RefusalReason;
import dev.genlock.core.json.JsonCodec;
import dev.genlock.core.row.EpochUnit;
import dev.genlock.core.row.FeatureStatus;
import dev.genlock.core.row.Timestamps;
import dev.genlock.ingest.format.RecordFormat;
import dev.genlock.ingest.kafka.IngestSettings;
import dev.genlock.ingest.kafka.KafkaIngester;
import dev.genlock.launcher.cluster.NodeRole;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;
import org.apache.kafka.clients.admin.NewPartitions;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Tests the rows, positions and gaps that ingestion from a real broker produces. */
class KafkaEndToEndTest extends KafkaFixture {
  @Test
  void eventsAreAggregatedUntilTheNodeStops() throws Exception {
    String definitions =
        """
        entities: [{name: zone, key: zone_id, type: int64}]
        sources:
          - {name: %1$s_stats, timestamp_field: event_time, event_id: id, max_lag: 2s, max_idle: 1h, columns: [{name: id, type: int64}],
             groupings: [{entities: [restaurant], retention: 2h}, {entities: [zone], retention: 2h}]}
        views:
          - {name: %1$s, source: %1$s_stats, group_by: [zone], max_staleness: 3s,
             features: [{name: orders, type: int64, function: count, window: 1h}]}
        """
            .formatted(topic);
    cluster.runForJson(
        "apply", Files.writeString(directory.resolve("events.yaml"), definitions), "--wait");
    createTopic(2, Map.of());
    for (String fields : List.of("1", "2", "2", "3", "3, \"_delete\": true")) {
      String value =
          "{\"restaurant_id\": 7, \"zone_id\": 1, \"event_time\": \"%s\", \"id\": %s}"
              .formatted(now, fields);
      producer.send(new ProducerRecord<>(topic, fields.substring(0, 1), value)).get();
    }
    completeSince = now.minus(Duration.ofDays(1));
    KafkaIngester ingester = KafkaIngester.start(client, createSettings(2, "kafka", null), meters);
    ingesters.add(ingester);

    try (FeatureReader zones = client.openViewReader(topic, 2)) {
      waitUntil(() -> assertThat(zones.getVector(Map.of("zone_id", 1)).getValue(0)).isEqualTo(2L));
      ingester.close();
      waitUntil(
          () ->
              assertThat(zones.getVector(Map.of("zone_id", 1)).getStatus(0))
                  .isEqualTo(FeatureStatus.STALE));
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void upgradedTopicContinuesALoadOnlyByACommittedRecord(boolean isCommitted) throws Exception {
    String definitions =
        """
        sources:
          - {name: %1$s_stats, timestamp_field: event_time, event_id: id, max_lag: 1h, max_idle: 1m, columns: [{name: id, type: int64}],
             groupings: [{entities: [restaurant], retention: never}]}
        views:
          - {name: %1$s, source: %1$s_stats, group_by: [restaurant], max_staleness: never,
             features: [{name: orders, type: int64, function: count, window: 1h}]}
        """
            .formatted(topic);
    cluster.runForJson(
        "apply", Files.writeString(directory.resolve("events.yaml"), definitions), "--wait");
    Instant asOf = now.minus(Duration.ofMinutes(10));
    String event = "{\"restaurant_id\": 7, \"event_time\": \"%s\", \"id\": 1}".formatted(asOf);
    cluster.runForJson(
        "load",
        topic + "_stats@2",
        Files.writeString(directory.resolve("events.jsonl"), event),
        "--complete-since=beginning",
        "--as-of=" + asOf);
    createTopic(2, Map.of());
    try (KafkaProducer<String, String> transactional =
        broker.createProducer(Map.of("transactional.id", topic))) {
      transactional.initTransactions();
      transactional.beginTransaction();
      transactional.send(new ProducerRecord<>(topic, 0, asOf.toEpochMilli(), null, event)).get();
      if (isCommitted) {
        transactional.commitTransaction();
      } else {
        transactional.abortTransaction();
      }
    }
    waitUntil(() -> assertThat(fetchStableOffset()).isEqualTo(2));
    sendValue(0, event);
    String partitionName = getFirstPartitionName();
    saveLegacyCheckpoint(2, Map.of(partitionName, 2L, partitionName.replaceAll("0$", "1"), 0L));

    ingesters.add(KafkaIngester.start(client, createSettings(2, "kafka", null), meters));
    waitUntil(() -> assertThat(sumPositions(getSourceStatus(2))).isEqualTo(3));

    client.requireEpoch(cluster.runForJson("status").path("epoch").asLong());
    try (FeatureReader orders = client.openViewReader(topic, 2)) {
      waitUntil(
          () ->
              assertThat(orders.getVector(Map.of("restaurant_id", 7)).getStatus(0))
                  .isEqualTo(isCommitted ? FeatureStatus.PRESENT : FeatureStatus.INCOMPLETE));
    }
  }

  @Test
  void idleTopicStaysContinuousButAnUnreachableBrokerMakesTheSourceLag() throws Exception {
    createTopic(2, Map.of());
    sendRow(0, 2, 20);
    KafkaIngester ingester = startIngester(null);
    waitUntilCaughtUp(1);
    waitUntilWatermarkPasses(Instant.now().plusSeconds(3));
    assertPromotable();

    broker.stopServer();
    Instant stopTime = Instant.now();
    try {
      waitUntil(() -> assertThat(ingester.isReady()).isFalse());
      assertRefused(RefusalReason.INPUT_LAGGING);
      assertThat(getWatermark()).isBefore(stopTime);
    } finally {
      broker.startServer();
    }

    sendRow(1, 1, 10);
    waitUntilCaughtUp(2);
    assertThat(readValue(1)).isEqualTo(10.0);
    assertPromotable();
  }

  @Test
  void recordsThatExpiredSinceALoadAreAGapDespiteAnOlderPartition() throws Exception {
    createTopic(2, Map.of());
    sendRow(1, 1, 10);
    loadSnapshot(1, formatRow(1, now, 10), Instant.now());
    sendRow(0, 1, 20);
    sendRow(0, 2, 30);
    deleteRecordsBefore(1);

    startIngester(null);

    waitUntilCaughtUp(3);
    assertRefused(RefusalReason.INPUT_GAP);
  }

  @Test
  void startTimeAppliesAfterAFirstStartThatSavedNothing() throws Exception {
    createTopic(1, Map.of());
    for (int index = 0; index <= IngestSettings.DEFAULT_MAX_CONSECUTIVE_REJECTIONS; index++) {
      producer.send(new ProducerRecord<>(topic, 0, now.toEpochMilli() - 1000, null, "not json"));
    }
    sendRowAt(0, 1, 10);
    KafkaIngester failed = startIngester(null);
    waitUntil(() -> assertThat(failed.getTermination()).isCompletedExceptionally());

    ingesters.add(KafkaIngester.start(client, createSettings(1, "kafka", null, now), meters));

    waitUntilCaughtUp(IngestSettings.DEFAULT_MAX_CONSECUTIVE_REJECTIONS + 2);
    assertThat(readValue(1)).isEqualTo(10.0);
  }

  @Test
  void recordsLostToRetentionAreAGapUntilALoad() throws Exception {
    createTopic(1, Map.of());
    sendRow(0, 1, 10);
    sendRow(0, 2, 20);
    deleteRecordsBefore(1);
    KafkaIngester first = startIngester(null);
    waitUntilCaughtUp(2);
    first.close();
    deleteRecordsBefore(2);
    KafkaIngester second = startIngester(null);
    waitUntilCaughtUp(2);
    assertPromotable();
    second.close();

    sendRow(0, 3, 30);
    sendRow(0, 4, 40);
    deleteRecordsBefore(3);
    startIngester(null);
    waitUntilCaughtUp(4);

    assertThat(readValue(4)).isEqualTo(40.0);
    assertRefused(RefusalReason.INPUT_GAP);
    Path snapshot = Files.writeString(directory.resolve("snapshot.jsonl"), formatRow(3, now, 30));
    // The snapshot omits every stored key, so the default guard refuses it, and the gap stays.
    cluster
        .runCommand(
            "load", topic + "_stats@1", snapshot, "--mode=replace", "--as-of=" + Instant.now())
        .assertFailure(1, "max-delete-fraction");
    assertRefused(RefusalReason.INPUT_GAP);
    loadSnapshot(1, formatRow(3, now, 30), Instant.now());
    assertPromotable();
  }

  @Test
  void storeRefusesAKeyThatMovesToAnotherPartitionAfterARestart() throws Exception {
    createTopic(2, Map.of());
    producer.send(new ProducerRecord<>(topic, 0, "1", formatRow(1, now, 10))).get();
    try (KafkaIngester _ = startIngester(null)) {
      waitUntilCaughtUp(1);
    }
    producer.send(new ProducerRecord<>(topic, 1, "1", formatRow(1, now, 20))).get();

    applyTieOrderAfterStop(startIngester(null), "timestamp");
    assertThat(readValue(1)).isEqualTo(10.0);
    startIngester(null);

    waitUntil(() -> assertThat(readValue(1)).isEqualTo(20.0));
  }

  @Test
  void recreatedTopicNeedsTimestampOrderAndIsAGapAndIsReadFromItsStart() throws Exception {
    createTopic(1, Map.of());
    sendRow(0, 1, 10);
    sendRow(0, 2, 10);
    KafkaIngester first = startIngester(null);
    waitUntilCaughtUp(2);

    producer.close();
    admin.deleteTopics(List.of(topic)).all().get();
    createTopic(1, Map.of());
    producer = broker.createProducer(Map.of());
    sendRow(0, 2, 20);
    sendRow(0, 3, 30);
    applyTieOrderAfterStop(first, "timestamp");
    startIngester(null);

    waitUntil(() -> assertThat(List.of(readValue(2), readValue(3))).containsExactly(20.0, 30.0));
    assertRefused(RefusalReason.INPUT_GAP);
  }

  @Test
  void logThatEndsBeforeTheCheckpointIsAGapAndReadingContinues() throws Exception {
    createTopic(1, Map.of());
    saveLegacyCheckpoint(Map.of(getFirstPartitionName(), 5L));
    loadSnapshot(1, formatRow(2, now, 20), now);

    startIngester(null);
    waitUntilCaughtUp(0);
    sendValue(0, formatRow(1, now.plusSeconds(1), 10));

    waitUntilCaughtUp(1);
    assertThat(readValue(1)).isEqualTo(10.0);
    assertRefused(RefusalReason.INPUT_GAP);
  }

  @Test
  void addedPartitionWhoseRecordsExpiredUnreadIsAGap() throws Exception {
    createTopic(1, Map.of());
    applyTieOrder("timestamp");
    sendRow(0, 2, 20);
    try (KafkaIngester _ = startIngester(null)) {
      waitUntilCaughtUp(1);
    }
    admin.createPartitions(Map.of(topic, NewPartitions.increaseTo(2))).all().get();
    sendRow(1, 1, 10);
    admin
        .deleteRecords(Map.of(new TopicPartition(topic, 1), RecordsToDelete.beforeOffset(1)))
        .all()
        .get();

    startIngester(null);

    waitUntilCaughtUp(2);
    assertRefused(RefusalReason.INPUT_GAP);
  }

  @Test
  void addedPartitionsNeedTimestampOrderButLikeTransactionsMakeNoGap() throws Exception {
    createTopic(1, Map.of());
    KafkaIngester first = startIngester(null);
    waitUntilCaughtUp(0);
    admin.createPartitions(Map.of(topic, NewPartitions.increaseTo(2))).all().get();
    applyTieOrderAfterStop(first, "timestamp");
    startIngester(null);
    waitUntilCaughtUp(0);
    admin.createPartitions(Map.of(topic, NewPartitions.increaseTo(3))).all().get();
    try (KafkaProducer<String, String> transactional =
        broker.createProducer(Map.of("transactional.id", topic))) {
      transactional.initTransactions();
      transactional.beginTransaction();
      transactional.send(new ProducerRecord<>(topic, 2, null, formatRow(1, now, 10))).get();
      transactional.commitTransaction();
      transactional.beginTransaction();
      transactional.send(new ProducerRecord<>(topic, 2, null, formatRow(2, now, 20))).get();
      Instant openTime = Instant.now();
      sendRow(2, 3, 30);
      waitUntil(
          () -> assertThat(getSourceStatus().path("lag_seconds").asDouble()).isGreaterThan(2));
      assertThat(getWatermark()).isBefore(openTime);
      transactional.abortTransaction();
    }

    waitUntilCaughtUp(5);
    assertThat(List.of(readValue(1), readValue(2), readValue(3)))
        .containsExactly(10.0, FeatureStatus.NOT_FOUND, 30.0);
    assertPromotable();
  }

  @Test
  void compactionMakesNoGapAndARecordWithoutAValueDeletesItsKey() throws Exception {
    createTopic(
        1,
        Map.of("cleanup.policy", "compact", "segment.ms", "1", "min.cleanable.dirty.ratio", "0"));
    producer.send(new ProducerRecord<>(topic, "2", formatRow(2, now, 20))).get();
    KafkaIngester first = startIngester(null);
    waitUntilCaughtUp(1);
    first.close();
    long startMillis = System.currentTimeMillis();
    for (int version = 1; version <= 10; version++) {
      producer
          .send(
              new ProducerRecord<>(
                  topic, 0, startMillis + 10L * version, "1", formatRow(1, now, version)))
          .get();
    }
    producer.send(new ProducerRecord<>(topic, 0, startMillis + 200, "2", (String) null)).get();
    producer
        .send(new ProducerRecord<>(topic, 0, startMillis + 300, "3", formatRow(3, now, 30)))
        .get();
    waitUntilCompactedBefore(2);

    startIngester(null);

    waitUntilCaughtUp(13);
    assertThat(List.of(readValue(1), readValue(2), readValue(3)))
        .containsExactly(10.0, FeatureStatus.NOT_FOUND, 30.0);
    assertPromotable();
  }

  @Test
  void laterOffsetWinsWithinAMillisecondAcrossRestartsAndAReplayChangesNothing() throws Exception {
    createTopic(1, Map.of());
    long timestampMillis = now.toEpochMilli() - 1000;
    List<Integer> values = List.of(5, 9, 1, 7, 3);
    for (int index = 0; index < values.size(); index++) {
      producer
          .send(
              new ProducerRecord<>(
                  topic, 0, timestampMillis, null, formatRow(1, now, values.get(index))))
          .get();
      try (KafkaIngester _ = startIngester(null)) {
        waitUntilCaughtUp(index + 1);
      }
      assertThat(readValue(1)).isEqualTo((double) values.get(index));
    }
    assertThat(
            cluster
                .runForJson("push", topic + "_stats@1", formatRow(1, now, 6))
                .path("superseded_row_count")
                .asLong())
        .isEqualTo(1);
    cluster.runForJson("push", topic + "_stats@1", formatRow(1, now, 2), "--overwrite");

    ingesters.add(KafkaIngester.start(client, createSettings("replay", null), meters));

    waitUntil(() -> assertThat(meters.get("genlock.ingest.rows").counter().count()).isEqualTo(10));
    waitUntil(
        () ->
            assertThat(meters.get("genlock.ingest.superseded.rows").counter().count())
                .isEqualTo(5));
    assertThat(readValue(1)).isEqualTo(2.0);
  }

  @Test
  void laterOffsetWinsDespiteEarlierTimestampsAndRemovedRecords() throws Exception {
    createTopic(1, Map.of());
    sendRowAt(-5000, 1, 9);
    sendRowAt(-4000, 2, 9);
    sendRowAt(-5000, 1, 8);
    sendRowAt(600_000, 3, 9);
    sendRowAt(-60_000, 2, 7);
    try (KafkaIngester _ = startIngester(null)) {
      waitUntilCaughtUp(5);
    }
    assertThat(List.of(readValue(1), readValue(2))).containsExactly(8.0, 7.0);
    cluster.runForJson("push", topic + "_stats@1", formatRow(2, now, 1), "--overwrite");
    try (KafkaIngester _ = KafkaIngester.start(client, createSettings("replay", null), meters)) {
      waitUntil(
          () -> assertThat(meters.get("genlock.ingest.rows").counter().count()).isEqualTo(10));
    }
    assertThat(List.of(readValue(1), readValue(2))).containsExactly(8.0, 1.0);

    deleteRecordsBefore(5);
    sendRowAt(-90_000, 1, 6);
    startIngester(null);

    waitUntil(() -> assertThat(readValue(1)).isEqualTo(6.0));
  }

  /** A fenced ingester saves nothing more, as after a crash. Its checkpoint interval is 5 s. */
  @ParameterizedTest
  @ValueSource(strings = {"kafka", "other"})
  void laterOffsetWinsAfterACrashAndCompaction(String nextWriterName) throws Exception {
    createTopic(
        1,
        Map.of("cleanup.policy", "compact", "segment.ms", "1", "min.cleanable.dirty.ratio", "0"));
    cluster.runForJson("apply", cluster.writeDefinitions(topic, "s"));
    long startMillis = now.toEpochMilli() - 60_000;
    BiFunction<Long, Integer, ProducerRecord<String, String>> createRecord =
        (millis, key) ->
            new ProducerRecord<>(
                topic, 0, startMillis + millis, key.toString(), formatRow(key, now, millis));
    producer.send(createRecord.apply(9000L, 1)).get();
    producer.send(createRecord.apply(8000L, 2)).get();
    KafkaIngester first = KafkaIngester.start(client, createSettings("kafka", null), meters);
    waitUntil(
        () -> assertThat(List.of(readValue(1), readValue(2))).containsExactly(9000.0, 8000.0));
    client.openSession(client.openWriter(topic + "_stats", 1, null), "kafka", topic);
    first.close();
    cluster.runForJson("push", topic + "_stats@1", formatRow(2, now, 5), "--overwrite");

    producer.send(createRecord.apply(1000L, 1)).get();
    producer.send(createRecord.apply(9500L, 3)).get();
    waitUntilCompactedBefore(1);
    ingesters.add(KafkaIngester.start(client, createSettings(nextWriterName, null), meters));

    waitUntil(
        () ->
            assertThat(List.of(readValue(1), readValue(2), readValue(3)))
                .containsExactly(1000.0, 5.0, 9500.0));
    assertPromotable();
  }

  @Test
  void laterOffsetWinsOverARowThatWasSavedWithItsTimestampAsCreatedTime() throws Exception {
    createTopic(1, Map.of());
    sendRowAt(-1000, 1, 9);
    sendRowAt(-60_000, 1, 8);
    String createdTime = now.minusSeconds(1).plusNanos(999_000).toString();
    cluster.runForJson(
        "push",
        topic + "_stats@1",
        formatRow(1, now, 9).replace("}", ", \"_created_time\": \"" + createdTime + "\"}"));
    saveLegacyCheckpoint(Map.of(getFirstPartitionName(), 1L));

    startIngester(null);

    waitUntilCaughtUp(2);
    assertThat(readValue(1)).isEqualTo(8.0);
  }

  @Test
  void createdTimesAndASecondTopicEachNeedTheirTieOrder() throws Exception {
    createTopic(1, Map.of());
    KafkaIngester first = startIngester(null);
    waitUntilCaughtUp(0);
    String otherTopic = topic + "-other";
    admin.createTopics(List.of(new NewTopic(otherTopic, 1, (short) 1))).all().get();
    inputTopic = otherTopic;
    ingesters.add(KafkaIngester.start(client, createSettings("other", null), meters));
    applyTieOrderAfterStop(ingesters.getLast(), "timestamp");
    inputTopic = topic;

    for (int ageSeconds : List.of(20, 10, 30)) {
      String field = ", \"_created_time\": \"%s\"}".formatted(now.minusSeconds(ageSeconds));
      sendValue(0, formatRow(1, now, ageSeconds).replace("}", field));
    }
    applyTieOrderAfterStop(first, "created_time");
    startIngester(null);

    waitUntilCaughtUp(3);
    assertThat(readValue(1)).isEqualTo(10.0);
  }

  @Test
  void rowOlderThanItsPrecedingDeleteStopsEachNodeUntilItIsCorrected() throws Exception {
    createTopic(1, Map.of());
    sendRecord(now, 1, null);
    String row = formatRow(1, now.minusMillis(300), 11);
    sendRecord(now, 1, row);
    sendRecord(now, 2, formatRow(2, now, 20));
    for (int start = 0; start < 2; start++) {
      assertThat(startIngester(null).getTermination())
          .failsWithin(TIMEOUT)
          .withThrowableThat()
          .withMessageContainingAll("offset 1", "--envelope debezium", "--overwrite");
    }

    cluster.runForJson("push", topic + "_stats@1", row, "--overwrite");
    startIngester(null);

    waitUntilCaughtUp(3);
    assertThat(List.of(readValue(1), readValue(2))).containsExactly(11.0, 20.0);
    assertPromotable();
  }

  @Test
  void addedColumnNeedsNoReplayAndKeepsTheOldGenerationPromotable() throws Exception {
    createTopic(1, Map.of());
    for (int key = 0; key < 200; key++) {
      producer.send(new ProducerRecord<>(topic, formatRow(key, now, key)));
    }
    sendRow(0, 1, 11);
    KafkaIngester old = startIngester(null);
    waitUntilCaughtUp(201);
    addColumn();
    Path newManifest = createAddedColumnManifest();
    IngestSettings settings = createSettings(2, "kafka", null);
    try (KafkaIngester _ = KafkaIngester.start(client, settings, meters)) {
      waitUntil(
          () ->
              assertThat(
                      meters
                          .get("genlock.ingest.predating.records")
                          .tag("source", topic + "_stats@2")
                          .counter()
                          .count())
                  .isEqualTo(201));
    }
    cluster.runCommand("admit", topic + "=" + newManifest).assertFailure(1, "is empty");
    waitUntilWatermarkPasses(Instant.now().plusSeconds(3));
    waitUntil(() -> cluster.runCommand("promote", topic, manifest).assertSuccess());

    sendValue(0, formatRow(2, now, 22).replace("}", ", \"orders\": 5}"));
    waitUntilCaughtUp(202);
    old.close();
    ingesters.add(KafkaIngester.start(client, settings, meters));
    sendValue(0, formatRow(3, now, 33).replace("}", ", \"orders\": 6}"));

    waitUntil(
        () ->
            assertThat(List.of(readValue(1), readValue(2), readValue(3)))
                .containsExactly(11.0, 22.0, 33.0));
    waitUntil(
        () ->
            cluster.runCommand("promote", topic, newManifest, "--min-coverage=0").assertSuccess());
    assertThat(cluster.runCommand("get", topic, newManifest, "restaurant_id=2").stdout())
        .contains("5.0");
    assertThat(cluster.runCommand("status").stdout()).doesNotContain("rejected 1 record");
    cluster.runCommand("rollback", topic).assertSuccess();
  }

  @Test
  void protobufRecordsAreReadWithTheirOwnSchemasAndAKeyWithASchemaDeletes() throws Exception {
    createTopic(1, Map.of());
    String schemaPrefix =
        "syntax = 'proto3'; message Stats { int64 restaurant_id = 1; int64 event_time = 2; optional double prep_seconds = ";
    HttpServer registry =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    registry.createContext(
        "/schemas/ids/",
        exchange -> {
          String id = Path.of(exchange.getRequestURI().getPath()).getFileName().toString();
          exchange.sendResponseHeaders(200, 0);
          JsonCodec.getMapper()
              .writeValue(
                  exchange.getResponseBody(),
                  Map.of("schemaType", "PROTOBUF", "schema", schemaPrefix + id + "; }"));
        });
    registry.start();
    try (var bytes =
        new KafkaProducer<>(
            Map.<String, Object>of("bootstrap.servers", broker.getAddress()),
            new ByteArraySerializer(),
            new ByteArraySerializer())) {
      bytes.send(new ProducerRecord<>(topic, encodeProtobuf(3, 1, 0.0)));
      bytes.send(new ProducerRecord<>(topic, encodeProtobuf(4, 2, 19.99)));
      bytes.send(new ProducerRecord<>(topic, encodeProtobuf(4, 3, null)));
      bytes.send(new ProducerRecord<>(topic, encodeProtobuf(3, 4, 1.0)));
      bytes.send(new ProducerRecord<>(topic, encodeProtobuf(3, 4, null), null)).get();
      format = RecordFormat.PROTOBUF;
      schemaRegistryUrl = URI.create("http://127.0.0.1:" + registry.getAddress().getPort());
      startIngester(EpochUnit.S);
      waitUntilCaughtUp(5);
    } finally {
      registry.stop(0);
    }

    assertThat(List.of(readValue(1), readValue(2), readValue(3), readValue(4)))
        .containsExactly(0.0, 19.99, FeatureStatus.NULL, FeatureStatus.NOT_FOUND);
    assertThat(meters.get("genlock.ingest.rejected.records").counter().count()).isZero();
  }

  /** Schema N gives {@code prep_seconds} the field number N. */
  private byte[] encodeProtobuf(int schemaId, long key, @Nullable Double value) throws IOException {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    bytes.write(new byte[] {0, 0, 0, 0, (byte) schemaId, 0});
    CodedOutputStream output = CodedOutputStream.newInstance(bytes);
    output.writeInt64(1, key);
    output.writeInt64(2, now.getEpochSecond() - 1);
    if (value != null) {
      output.writeDouble(schemaId, value);
    }
    output.flush();
    return bytes.toByteArray();
  }

  @Test
  void undecodableTopicStopsTheIngesterBeforeItsPositionPassesTheRecords() throws Exception {
    createTopic(1, Map.of());
    for (int key = 0; key < 200; key++) {
      producer.send(
          new ProducerRecord<>(
              topic,
              "{\"restaurant_id\": %d, \"event_time\": %d.25, \"prep_seconds\": 1}"
                  .formatted(key, now.getEpochSecond())));
    }
    producer.flush();

    assertThat(startIngester(null).getTermination())
        .failsWithin(TIMEOUT)
        .withThrowableThat()
        .withMessageContainingAll("101 consecutive", "offset 100", "--epoch-unit");
    startIngester(EpochUnit.S);

    waitUntilCaughtUp(200);
    assertThat(readVector(0).getEventTimeMicros(0)).isEqualTo(Timestamps.toMicros(now) + 250_000);
  }

  @Test
  void noOffsetIsCheckpointedWhileRowsCannotBeSavedAndNoRowIsLost() throws Exception {
    createTopic(3, Map.of());
    KafkaIngester first = startIngester(null);
    waitUntilCaughtUp(0);
    var stores = cluster.getProcesses().getNodes(NodeRole.STORE);
    cluster.getProcesses().killNode(stores.get(1).getId());
    cluster.getProcesses().killNode(stores.get(2).getId());
    int rowCount = 5000;
    try {
      for (int key = 0; key < rowCount; key++) {
        producer.send(new ProducerRecord<>(topic, key % 3, null, formatRow(key, now, key)));
      }
      producer.flush();
      waitUntil(
          () -> assertThat(getSourceStatus().path("lag_seconds").asDouble()).isGreaterThan(2));
      assertThat(sumPositions(getSourceStatus())).isZero();
      startIngester(null);
    } finally {
      cluster.getProcesses().startMissingNodes();
    }

    waitUntilCaughtUp(rowCount);
    assertThat(first.getTermination())
        .failsWithin(TIMEOUT)
        .withThrowableThat()
        .havingCause()
        .isInstanceOfSatisfying(
            GenlockException.class,
            error -> assertThat(error.getCode()).isEqualTo(ErrorCode.WRITER_FENCED));
    for (int key = 0; key < rowCount; key++) {
      assertThat(readValue(key)).isEqualTo((double) key);
    }
    cluster.waitUntilReplicated();
    assertPromotable();
  }

  @Test
  void invalidKafkaPropertyIsNamedAndFencesNothing() {
    Map<String, String> properties = kafkaProperties;
    Runnable start = () -> startIngester(null);

    properties.put("fetch.min.bytes", "many");
    assertThatThrownBy(start::run).hasMessageContainingAll("fetch.min.bytes", "many");
    properties.put("auto.offset.reset", "latest");
    assertThatThrownBy(start::run).hasMessageContainingAll("auto.offset.reset", "latest");
    properties.remove("auto.offset.reset");
    properties.put("isolation.level", "read_uncommitted");
    assertThatThrownBy(start::run).hasMessageContainingAll("isolation.level", "read_committed");

    assertThat(getSourceStatus().path("writers")).isEmpty();
  }
}
