package dev.genlock.cli;

import static dev.genlock.cli.TestCluster.formatRow;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.sun.net.httpserver.HttpServer;
import dev.genlock.client.WriterSession;
import dev.genlock.core.row.EpochUnit;
import dev.genlock.core.row.FeatureStatus;
import dev.genlock.ingest.kafka.KafkaIngester;
import dev.genlock.protocol.admin.CreatedTimeBase;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.NewPartitions;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.config.ConfigResource;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Tests that each record of a real broker is served, or that its loss is a gap. */
class KafkaRecordLossEndToEndTest extends KafkaFixture {
  private static final Map<String, String> EAGER_COMPACTION =
      Map.of(
          "cleanup.policy",
          "compact",
          "segment.ms",
          "1",
          "min.cleanable.dirty.ratio",
          "0",
          "delete.retention.ms",
          "1");

  @Test
  void offsetOrdersADeleteWithinItsMillisecondAcrossARestartAndRemovedRecords() throws Exception {
    createTopic(1, Map.of());
    for (int key = 1; key <= 3; key++) {
      sendRecord(now, key, formatRow(key, now.plusNanos(300_000), 10));
    }
    sendRecord(now, 1, null);
    sendRecord(now, 2, null);
    try (KafkaIngester _ = startIngester(null)) {
      waitUntilCaughtUp(5);
    }
    deleteRecordsBefore(5);
    sendRecord(now, 2, formatRow(2, now.plusNanos(400_000), 20));
    sendRecord(now, 3, null);

    startIngester(null);

    waitUntilCaughtUp(7);
    assertThat(List.of(readValue(1), readValue(2), readValue(3)))
        .containsExactly(FeatureStatus.NOT_FOUND, 20.0, FeatureStatus.NOT_FOUND);
  }

  /** The push stands for the row of a later offset, which only another node can save. */
  @Test
  void deleteAfterARestartKeepsALaterRowOfItsMillisecond() throws Exception {
    createTopic(1, Map.of());
    sendRecord(now, 1, formatRow(1, now.plusNanos(300_000), 10));
    try (KafkaIngester _ = startIngester(null)) {
      waitUntilCaughtUp(1);
    }
    sendRecord(now, 2, null);
    cluster.runForJson("push", topic + "_stats@1", formatRow(2, now.plusNanos(400_000), 20));

    startIngester(null);

    waitUntilCaughtUp(2);
    assertThat(readValue(2)).isEqualTo(20.0);
  }

  @Test
  void offsetOrdersADeleteAndRowsWithCreatedTimesThatOnlyTheStoreHas() throws Exception {
    createTopic(1, Map.of());
    sendRecord(now, 1, formatRowWithCreatedTime(1, now.plusSeconds(5)));
    sendRecord(now, 2, null);
    try (KafkaIngester _ = startIngester(null)) {
      waitUntilCaughtUp(2);
    }
    deleteRecordsBefore(2);
    sendRecord(now, 2, formatRowWithCreatedTime(2, now));
    sendRecord(now, 1, null);

    startIngester(null);

    waitUntilCaughtUp(4);
    assertThat(List.of(readValue(1), readValue(2))).containsExactly(FeatureStatus.NOT_FOUND, 10.0);
  }

  private String formatRowWithCreatedTime(int key, Instant createdTime) {
    return formatRow(key, now, 10).replace("}", ", \"_created_time\": \"" + createdTime + "\"}");
  }

  @Test
  void rejectionsOfAnotherWriterDoNotCount() throws Exception {
    createTopic(1, Map.of());
    for (int key = 0; key < 100; key++) {
      sendValue(0, formatRow(key, now, 1).replace("\"" + now + "\"", "" + now.getEpochSecond()));
    }
    try (KafkaIngester _ = startIngester(EpochUnit.S)) {
      waitUntilCaughtUp(100);
    }
    try (KafkaIngester _ = KafkaIngester.start(client, createSettings("other", null), meters)) {
      waitUntil(
          () ->
              assertThat(meters.get("genlock.ingest.rejected.records").counter().count())
                  .isEqualTo(100));
    }
    sendValue(0, "not json");

    startIngester(EpochUnit.S);

    waitUntilCaughtUp(101);
    assertThat(meters.get("genlock.ingest.gaps").counter().count()).isZero();
  }

  @Test
  void rejectionWithALongOrIllFormedCauseIsCheckpointed() {
    WriterSession session =
        client.openSession(client.openWriter(topic + "_stats", 1, null), "kafka");
    for (String reason : List.of("\uD83D", "a" + "\uD83D\uDE00".repeat(5000))) {
      session.recordRejected(reason);
      session.checkpoint(Map.of("0", 1L), null);
    }
    assertThat(getSourceStatus().at("/writers/0/rejected_record_count").asLong()).isEqualTo(2);
  }

  @Test
  void deleteThatCompactionRemovedAfterTheCheckpointIsAGap() throws Exception {
    compactDeleteWhileNodeIsStopped();

    startIngester(null);

    waitUntilWatermarkPasses(Instant.now());
    assertGap();
  }

  @Test
  void deleteThatCompactionRemovedBetweenASnapshotAndTheFirstStartIsAGap() throws Exception {
    createTopic(1, EAGER_COMPACTION);
    Duration age = Duration.ofHours(1);
    String row = formatRow(1, now.minus(age), 10);
    sendRecord(now.minus(age), 1, row);
    Path snapshot = Files.writeString(directory.resolve(topic + ".jsonl"), row);
    cluster.runForJson("load", topic + "_stats@1", snapshot, "--mode=replace");
    sendRecord(Instant.now().minus(age), 1, null);
    waitUntil(
        () -> {
          sendRecord(Instant.now().minus(age), 2, formatRow(2, now, 20));
          assertThat(fetchFirstOffset()).isGreaterThanOrEqualTo(2);
        });
    setTopicProperty("delete.retention.ms", "600000");

    startIngester(null);

    waitUntilWatermarkPasses(Instant.now());
    assertThat(meters.get("genlock.ingest.gaps").counter().count()).isPositive();
    assertGap();
  }

  @Test
  void savedRecordsDoNotCountAsRejectedUnderLaterOptions() throws Exception {
    createTopic(1, Map.of());
    for (int key = 0; key < 150; key++) {
      sendValue(0, formatRow(key, now, 1).replace("\"" + now + "\"", "" + now.getEpochSecond()));
    }
    try (KafkaIngester _ = startIngester(EpochUnit.S)) {
      waitUntilCaughtUp(150);
    }
    sendValue(0, "not json");

    startIngester(null);

    waitUntilCaughtUp(151);
    assertPromotable();
  }

  @Test
  void recordWithoutAnAddedColumnInANewPartitionIsReportedAsSkipped() throws Exception {
    createTopic(1, Map.of());
    sendValue(0, formatRow(1, now, 10).replace("}", ", \"orders\": 5}"));
    try (KafkaIngester _ = startIngester(null)) {
      waitUntilCaughtUp(1);
      addColumn();
      ingesters.add(KafkaIngester.start(client, createSettings(2, "kafka", null), meters));
      waitUntil(() -> assertThat(ingesters.getLast().isReady()).isTrue());
    }

    admin.createPartitions(Map.of(topic, NewPartitions.increaseTo(2))).all().get();
    sendRow(1, 1, 20);

    for (String metric : List.of("genlock.ingest.gaps", "genlock.ingest.rejected.records")) {
      waitUntil(
          () ->
              assertThat(meters.get(metric).tag("source", topic + "_stats@2").counter().count())
                  .isEqualTo(1));
    }
  }

  @Test
  void sustainedRejectionIsAGapDespiteValidRecordsAndARestart() throws Exception {
    createTopic(1, Map.of());
    for (int round = 1; round <= 2; round++) {
      assertThat(getSourceStatus().path("gaps")).isEmpty();
      for (int key = 0; key < 60; key++) {
        producer.send(new ProducerRecord<>(topic, "not json"));
        producer.send(new ProducerRecord<>(topic, formatRow(key, now, 1)));
      }
      try (KafkaIngester _ = startIngester(null)) {
        waitUntilCaughtUp(120L * round);
      }
    }
    assertThat(getSourceStatus().path("gaps")).isNotEmpty();
  }

  @Test
  void returnToAnEarlierTopicIsAGap() throws Exception {
    createTopic(1, Map.of());
    sendRow(0, 1, 10);
    WriterSession session =
        client.openSession(client.openWriter(topic + "_stats", 1, null), "kafka");
    session.setCreatedTimeBases(List.of(new CreatedTimeBase("other/id/0", 7, 0)));
    session.checkpoint(Map.of(getFirstPartitionName(), 1L, "other/id/0", 7L), null);

    startIngester(null);

    waitUntil(() -> assertThat(meters.get("genlock.ingest.gaps").counter().count()).isEqualTo(1));
    waitUntilWatermarkPasses(Instant.now());
    assertGap();
  }

  /** The open transaction keeps the older record unread. */
  @Test
  void firstWatermarkIsTheOldestFirstRecordOfAllPartitions() throws Exception {
    createTopic(2, Map.of());
    sendRow(0, 1, 10);
    Instant backlogTime = now.minusSeconds(3600);
    try (KafkaProducer<String, String> transactional =
        broker.createProducer(Map.of("transactional.id", topic))) {
      transactional.initTransactions();
      transactional.beginTransaction();
      transactional
          .send(
              new ProducerRecord<>(
                  topic, 1, backlogTime.toEpochMilli(), null, formatRow(2, now, 20)))
          .get();

      startIngester(null);

      waitUntilWatermarkPasses(Instant.EPOCH);
      assertThat(getWatermark()).isEqualTo(backlogTime);
    }
  }

  /** The push stands for the row that an ingester saved before it crashed without a checkpoint. */
  @Test
  void laterOffsetWinsIfCompactionIsEnabledAfterACrash() throws Exception {
    createTopic(1, Map.of("segment.ms", "1", "min.cleanable.dirty.ratio", "0"));
    KafkaIngester crashed = startIngester(null);
    waitUntilCaughtUp(0);
    client.openSession(client.openWriter(topic + "_stats", 1, null), "kafka");
    waitUntil(() -> assertThat(crashed.getTermination()).isCompletedExceptionally());
    sendRecord(now.minusSeconds(10), 1, formatRow(1, now, 1));
    cluster.runForJson(
        "push",
        topic + "_stats@1",
        formatRow(1, now, 1)
            .replace("}", ", \"_created_time\": \"" + now.minusSeconds(10) + "\"}"));
    sendRecord(now.minusSeconds(20), 1, formatRow(1, now, 2));
    sendRecord(now, 2, formatRow(2, now, 0));
    enableCompaction();

    startIngester(null);

    waitUntilCaughtUp(3);
    assertThat(readValue(1))
        .satisfiesAnyOf(
            value -> assertThat(value).isEqualTo(2.0),
            _ -> assertThat(getSourceStatus().path("gaps")).isNotEmpty());
  }

  @Test
  void compactionThatIsEnabledAfterACleanStopIsNoGap() throws Exception {
    createTopic(1, Map.of("segment.ms", "1", "min.cleanable.dirty.ratio", "0"));
    try (KafkaIngester _ = startIngester(null)) {
      waitUntilCaughtUp(0);
    }
    sendRecord(now.minusSeconds(10), 1, formatRow(1, now, 1));
    sendRecord(now.minusSeconds(20), 1, formatRow(1, now, 2));
    sendRecord(now, 2, formatRow(2, now, 0));
    enableCompaction();

    startIngester(null);

    waitUntilCaughtUp(3);
    assertThat(readValue(1)).isEqualTo(2.0);
    assertPromotable();
  }

  private void enableCompaction() throws Exception {
    setTopicProperty("cleanup.policy", "compact");
    waitUntilCompactedBefore(1);
  }

  private void setTopicProperty(String name, String value) throws Exception {
    ConfigResource resource = new ConfigResource(ConfigResource.Type.TOPIC, topic);
    AlterConfigOp change =
        new AlterConfigOp(new ConfigEntry(name, value), AlterConfigOp.OpType.SET);
    admin.incrementalAlterConfigs(Map.of(resource, List.of(change))).all().get();
    waitUntil(
        () ->
            assertThat(
                    admin
                        .describeConfigs(List.of(resource))
                        .all()
                        .get()
                        .get(resource)
                        .get(name)
                        .value())
                .isEqualTo(value));
  }

  private void assertGap() {
    cluster.runCommand("promote", topic, manifest).assertFailure(1, "gap");
  }

  private void sendRecord(Instant timestamp, int key, @Nullable String value) throws Exception {
    producer
        .send(
            new ProducerRecord<>(topic, 0, timestamp.toEpochMilli(), Integer.toString(key), value))
        .get();
  }

  @ParameterizedTest
  @CsvSource({"merge, 3600", "replace, 0"})
  void compactedDeleteAfterAnOldLoadIsAGap(String mode, int survivorAgeSeconds) throws Exception {
    readCompactedTopicAfterLoad(mode, now.minusSeconds(3600), survivorAgeSeconds);

    assertThat(meters.get("genlock.ingest.gaps").counter().count()).isPositive();
    assertGap();
  }

  @Test
  void compactedBacklogAfterARecentMergeLoadIsNoGap() throws Exception {
    readCompactedTopicAfterLoad("merge", now, 3600);

    assertPromotable();
  }

  private void readCompactedTopicAfterLoad(String mode, Instant loadTime, int survivorAgeSeconds)
      throws Exception {
    createTopic(1, EAGER_COMPACTION);
    sendRecord(now.minusSeconds(3600), 1, formatRow(1, now.minusSeconds(3600), 10));
    Path file = Files.writeString(directory.resolve(topic + ".jsonl"), formatRow(1, loadTime, 10));
    cluster.runForJson("load", topic + "_stats@1", file, "--mode=" + mode);
    sendRecord(Instant.now().minusSeconds(3600), 1, null);
    waitUntil(
        () -> {
          sendRecord(Instant.now().minusSeconds(survivorAgeSeconds), 2, formatRow(2, now, 20));
          assertThat(fetchFirstOffset()).isGreaterThanOrEqualTo(2);
        });
    setTopicProperty("delete.retention.ms", "600000");
    startIngester(null);
    waitUntilWatermarkPasses(Instant.now());
  }

  @Test
  void rejectionsOfOneHourAreAGapAcrossARestartAfterManyValidRecords() throws Exception {
    createTopic(1, Map.of());
    for (int round = 1; round <= 2; round++) {
      for (int index = 0; index < 1060; index++) {
        producer.send(
            new ProducerRecord<>(topic, index < 60 ? "not json" : formatRow(index, now, 1)));
      }
      try (KafkaIngester _ = startIngester(null)) {
        waitUntilCaughtUp(1060L * round);
      }
    }

    assertThat(getSourceStatus().path("gaps")).isNotEmpty();
  }

  @Test
  void recordWhoseSchemaStaysUnknownIsAGapUntilAnotherWriterDeliversIt() throws Exception {
    createTopic(1, Map.of());
    sendValue(0, "\0\0\0\0\7" + formatRow(1, now, 10));
    AtomicBoolean isKnown = new AtomicBoolean();
    HttpServer server =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext(
        "/",
        exchange -> {
          String body =
              isKnown.get()
                  ? "{\"schemaType\": \"JSON\", \"schema\": \"{}\"}"
                  : "{\"error_code\": 40403}";
          exchange.sendResponseHeaders(isKnown.get() ? 200 : 404, 0);
          exchange.getResponseBody().write(body.getBytes(UTF_8));
          exchange.close();
        });
    server.start();
    try {
      schemaRegistryUrl = URI.create("http://127.0.0.1:" + server.getAddress().getPort());
      startIngester(null);
      // The node repeats the lookup for 30 s.
      await()
          .atMost(TIMEOUT.plusSeconds(30))
          .until(() -> meters.get("genlock.ingest.rejected.records").counter().count() == 1);
      waitUntilCaughtUp(1);
      assertGap();

      isKnown.set(true);
      ingesters.add(KafkaIngester.start(client, createSettings("replay", null), meters));
      waitUntil(this::assertPromotable);
      assertThat(readValue(1)).isEqualTo(10.0);
    } finally {
      server.stop(0);
    }
  }

  /** Release 0.2.0 ignored rules, so its checkpoint can follow such a record. */
  @Test
  void schemaRuleBeforeTheCheckpointStopsNoNode() throws Exception {
    createTopic(1, Map.of());
    sendValue(0, "\0\0\0\0\7" + formatRow(1, now, 10));
    sendRow(0, 2, 20);
    client
        .openSession(client.openWriter(topic + "_stats", 1, null), "kafka")
        .checkpoint(Map.of(getFirstPartitionName(), 1L), null);
    String schema =
        """
        {"schemaType": "JSON", "schema": "{}", "ruleSet": {"domainRules":
          [{"name": "r", "kind": "TRANSFORM", "mode": "READ", "type": "CEL"}]}}
        """;
    HttpServer server =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext(
        "/",
        exchange -> {
          exchange.sendResponseHeaders(200, 0);
          exchange.getResponseBody().write(schema.getBytes(UTF_8));
          exchange.close();
        });
    server.start();
    try {
      schemaRegistryUrl = URI.create("http://127.0.0.1:" + server.getAddress().getPort());
      KafkaIngester ingester = startIngester(null);

      waitUntil(
          () ->
              assertThat(ingester.getTermination().isDone() || readValue(2).equals(20.0)).isTrue());
      assertThat(ingester.getTermination()).isNotDone();

      sendValue(0, "\0\0\0\0\7" + formatRow(3, now, 30));
      assertThat(ingester.getTermination()).failsWithin(TIMEOUT);
    } finally {
      server.stop(0);
    }
  }

  @Test
  void storeOrdersTheRowsThatFollowAnExpiredDelete() throws Exception {
    createTopic(1, Map.of());
    producer.send(new ProducerRecord<>(topic, 0, now.toEpochMilli(), "1", (String) null)).get();
    List<Object> servedValues = new ArrayList<>();

    for (int ageSeconds : List.of(20, 30, 10)) {
      String createdField = ", \"_created_time\": \"%s\"}".formatted(now.minusSeconds(ageSeconds));
      sendValue(0, formatRow(1, now, ageSeconds).replace("}", createdField));
      try (KafkaIngester _ = startIngester(null)) {
        waitUntilCaughtUp(servedValues.size() + 2L);
      }
      deleteRecordsBefore(servedValues.size() + 2L);
      servedValues.add(readValue(1));
    }

    assertThat(servedValues).containsExactly(20.0, 20.0, 10.0);
  }

  @Test
  void correctedOptionsReadTheRejectedRecordsThatACheckpointHadPassed() throws Exception {
    createTopic(1, Map.of());
    sendRow(0, 200, 2);
    KafkaIngester misconfigured = startIngester(null);
    for (int key = 0; key <= 100; key++) {
      sendValue(0, formatRow(key, now, 1).replace("\"" + now + "\"", "" + now.getEpochSecond()));
      if (key == 50) {
        waitUntilCaughtUp(52);
      }
    }
    assertThat(misconfigured.getTermination()).failsWithin(TIMEOUT);

    startIngester(EpochUnit.S);

    waitUntilCaughtUp(102);
    assertThat(List.of(readValue(0), readValue(100), readValue(200)))
        .containsExactly(1.0, 1.0, 2.0);
    assertPromotable();
  }

  @Test
  void stoppedNodeOfAnotherGenerationGivesAnEmptyOneNoGap() throws Exception {
    compactDeleteWhileNodeIsStopped();
    Path file = cluster.writeDefinitions(topic, "s");
    Files.writeString(file, Files.readString(file).replace("unit: s}", "unit: ms}"));
    cluster.runForJson("apply", file);

    ingesters.add(KafkaIngester.start(client, createSettings(2, "kafka", null), meters));
    String source = topic + "_stats@2";
    waitUntil(
        () ->
            assertThat(meters.get("genlock.ingest.rows").tag("source", source).counter().count())
                .isPositive());
    ingesters.getLast().close();

    assertThat(meters.get("genlock.ingest.gaps").tag("source", source).counter().count()).isZero();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void compactedDeleteIsAGapOfALaterLoadOrThatOfAnAddedColumn(boolean addsColumn) throws Exception {
    createTopic(1, EAGER_COMPACTION);
    int generation = addsColumn ? 2 : 1;
    String column = ", \"orders\": 5}";
    String row = formatRow(1, now, 10).replace("}", column);
    Path snapshot = Files.writeString(directory.resolve(topic + ".jsonl"), row);
    Object[] loadArguments = {
      "load", topic + "_stats@" + generation, snapshot, "--mode=replace", "--max-delete-fraction=1"
    };
    sendRecord(now, 1, row);
    if (addsColumn) {
      startIngester(null);
      waitUntilCaughtUp(1);
      addColumn();
      cluster.runForJson(loadArguments);
    }
    sendRecord(Instant.now(), 1, null);
    waitUntil(
        () -> {
          sendRecord(Instant.now(), 2, formatRow(2, now, 20).replace("}", column));
          assertThat(fetchFirstOffset()).isGreaterThanOrEqualTo(2);
        });

    String source = topic + "_stats@" + generation;
    try (KafkaIngester _ =
        KafkaIngester.start(client, createSettings(generation, "kafka", null), meters)) {
      waitUntil(
          () ->
              assertThat(meters.get("genlock.ingest.rows").tag("source", source).counter().count())
                  .isPositive());
    }
    if (!addsColumn) {
      cluster.runForJson(loadArguments);
    }

    assertThat(
            cluster
                .runForJson("status")
                .path("sources")
                .valueStream()
                .filter(status -> status.path("name").asString().equals(topic + "_stats"))
                .map(status -> status.path("gaps").toString().contains("deletes of loaded rows")))
        .isEqualTo(addsColumn ? List.of(false, true) : List.of(true));
  }

  private void compactDeleteWhileNodeIsStopped() throws Exception {
    createTopic(1, EAGER_COMPACTION);
    sendRecord(now, 1, formatRow(1, now, 10));
    try (KafkaIngester _ = startIngester(null)) {
      waitUntilCaughtUp(1);
    }
    assertThat(getSourceStatus().path("gaps")).isEmpty();
    sendRecord(Instant.now(), 1, null);
    waitUntil(
        () -> {
          sendRecord(Instant.now(), 2, formatRow(2, now, 20));
          assertThat(fetchFirstOffset()).isGreaterThanOrEqualTo(2);
        });
  }

  @Test
  void compactedDeleteBetweenTheStartTimeAndTheNextRecordIsAGap() throws Exception {
    createTopic(1, EAGER_COMPACTION);
    sendRecord(now.minusSeconds(1), 3, formatRow(3, now, 30));
    Path snapshot = Files.writeString(directory.resolve(topic + ".jsonl"), formatRow(1, now, 10));
    cluster.runForJson("load", topic + "_stats@1", snapshot, "--mode=replace", "--as-of=" + now);
    sendRecord(Instant.now(), 1, null);
    AtomicInteger nextKey = new AtomicInteger(10);
    waitUntil(
        () -> {
          // Distinct keys leave no other offset missing.
          int key = nextKey.getAndIncrement();
          sendRecord(Instant.now(), key, formatRow(key, now, 20));
          assertThat(fetchFirstOffsetFrom(1)).isEqualTo(2);
        });

    ingesters.add(KafkaIngester.start(client, createSettings(1, "kafka", null, now), meters));

    waitUntilWatermarkPasses(Instant.now());
    assertGap();
  }

  /** A record without the column begins partition 0. The complete one has {@code ageSeconds}. */
  @ParameterizedTest
  @CsvSource({"1, 5, 1", "0, 5, 1", "1, 0, 0", "1, -5, 0"})
  void leadingRecordWithoutAnAddedColumnIsAGapOnlyIfItsKeyWouldBeOutdated(
      int partition, int ageSeconds, int expectedGapCount) throws Exception {
    createTopic(2, Map.of());
    sendRowAt(-1, 1, 20);
    sendValue(
        partition, formatRow(1, now.minusSeconds(ageSeconds), 10).replace("}", ", \"orders\": 5}"));
    sendValue(0, formatRow(2, now, 30).replace("}", ", \"orders\": 5}"));

    checkGapsOfAnAddedColumn(expectedGapCount);
  }

  /** Key 1 has a row with the column before the record without it, and key 3 has none. */
  @ParameterizedTest
  @CsvSource({"1, 1, 0", "3, 2, 0", "1, 2, 1"})
  void recordWithoutAnAddedColumnInTheBacklogIsAGapOnlyIfItsKeyWouldBeOutdated(
      int keyWithoutColumn, int lastKey, int expectedGapCount) throws Exception {
    createTopic(1, Map.of());
    String column = ", \"orders\": 5}";
    sendValue(0, formatRow(1, now, 10).replace("}", column));
    sendValue(0, formatRow(keyWithoutColumn, now, 20));
    sendValue(0, formatRow(lastKey, now, 30).replace("}", column));

    checkGapsOfAnAddedColumn(expectedGapCount);
  }

  /** The topic must have three records, of which two have the column. */
  private void checkGapsOfAnAddedColumn(int expectedGapCount) throws Exception {
    startIngester(null);
    waitUntilCaughtUp(3);
    addColumn();

    String source = topic + "_stats@2";
    try (KafkaIngester _ = KafkaIngester.start(client, createSettings(2, "kafka", null), meters)) {
      waitUntil(
          () ->
              assertThat(meters.get("genlock.ingest.rows").tag("source", source).counter().count())
                  .isEqualTo(2));
    }

    assertThat(
            cluster
                .runForJson("status")
                .path("sources")
                .valueStream()
                .filter(status -> status.path("name").asString().equals(topic + "_stats"))
                .map(status -> status.path("gaps").size()))
        .containsExactly(0, expectedGapCount);
  }

  @Test
  void recordsThatExpiredSinceALoadAreAGapDespiteALateFirstRecord() throws Exception {
    startAfterDeletedRecord(Duration.ofMinutes(30), Duration.ofMinutes(67));
    assertThat(getSourceStatus().path("gaps")).isNotEmpty();
  }

  @Test
  @ExpectedToFail("late-record-hides-expired-records")
  void recordsThatWereDeletedEarlyAreAGapDespiteAFirstRecordBeyondTheRetention() throws Exception {
    startAfterDeletedRecord(Duration.ofMinutes(30), Duration.ofDays(8));
    assertThat(getSourceStatus().path("gaps")).isNotEmpty();
  }

  @Test
  void recordsBeyondTheRetentionAreNoGapAfterALaterLoad() throws Exception {
    startAfterDeletedRecord(Duration.ofDays(9), Duration.ofDays(8));
    assertThat(getSourceStatus().path("gaps")).isEmpty();
  }

  @Test
  void statedTimeOfTheDeletedRecordsEndsTheirGap() throws Exception {
    startAfterDeletedRecord(Duration.ofMinutes(70), Duration.ofMinutes(67));
    assertThat(getSourceStatus().path("gaps").toString()).contains("--complete-since");
    ingesters.getLast().close();

    completeSince = now.minus(Duration.ofMinutes(70));
    startIngester(null);

    waitUntil(() -> assertThat(getSourceStatus().path("gaps")).isEmpty());
  }

  /** The session stands for a node of release 0.2.0, which saved no start. */
  @Test
  void statedTimeDoesNotHideTheStartTimeOfAWriterWithoutASavedStart() throws Exception {
    createTopic(1, Map.of());
    Instant asOf = now.minus(Duration.ofHours(1));
    Path snapshot = Files.writeString(directory.resolve(topic + ".jsonl"), formatRow(1, asOf, 10));
    cluster.runForJson("load", topic + "_stats@1", snapshot, "--mode=replace", "--as-of=" + asOf);
    sendRowAt(-Duration.ofMinutes(30).toMillis(), 1, 20);
    String partition =
        topic
            + "/"
            + admin.describeTopics(List.of(topic)).allTopicNames().get().get(topic).topicId()
            + "/0";
    client
        .openSession(client.openWriter(topic + "_stats", 1, null), "kafka")
        .checkpoint(Map.of(partition, 1L), null);
    sendRowAt(0, 2, 30);

    completeSince = asOf;
    ingesters.add(KafkaIngester.start(client, createSettings(1, "kafka", null, now), meters));

    waitUntilCaughtUp(2);
    assertThat(getSourceStatus().path("gaps").toString()).contains("--start-from");
  }

  /** The load is as of an hour ago. A current record keeps the segment from expiring. */
  private void startAfterDeletedRecord(Duration deletedAge, Duration firstAge) throws Exception {
    createTopic(1, Map.of());
    Instant asOf = now.minus(Duration.ofHours(1));
    Path snapshot = Files.writeString(directory.resolve(topic + ".jsonl"), formatRow(1, asOf, 10));
    cluster.runForJson("load", topic + "_stats@1", snapshot, "--mode=replace", "--as-of=" + asOf);
    sendRowAt(-deletedAge.toMillis(), 1, 20);
    sendRowAt(-firstAge.toMillis(), 2, 30);
    sendRowAt(0, 3, 40);
    deleteRecordsBefore(1);

    startIngester(null);

    waitUntilCaughtUp(3);
    assertThat(readValue(1)).isNotEqualTo(20.0);
  }
}
