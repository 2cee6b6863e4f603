package dev.genlock.cli;

import static dev.genlock.cli.TestCluster.formatRow;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.sun.net.httpserver.HttpServer;
import dev.genlock.client.WriterSession;
import dev.genlock.core.error.RefusalReason;
import dev.genlock.core.row.EpochUnit;
import dev.genlock.core.row.FeatureStatus;
import dev.genlock.ingest.kafka.KafkaIngester;
import dev.genlock.ingest.kafka.StopOverrides;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.NewPartitions;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.config.ConfigResource;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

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

  @Test
  void rejectionsOfAnotherWriterDoNotCount() throws Exception {
    createTopic(1, Map.of());
    for (int key = 0; key < 50; key++) {
      sendValue(0, formatRow(key, now, 1).replace("\"" + now + "\"", "" + now.getEpochSecond()));
    }
    try (KafkaIngester _ = startIngester(EpochUnit.S)) {
      waitUntilCaughtUp(50);
    }
    try (KafkaIngester _ = KafkaIngester.start(client, createSettings("other", null), meters)) {
      waitUntil(
          () ->
              assertThat(meters.get("genlock.ingest.rejected.records").counter().count())
                  .isEqualTo(50));
    }
    sendValue(0, "not json");

    startIngester(EpochUnit.S);

    waitUntilCaughtUp(51);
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
    loadSnapshot(1, row, now.minus(age));
    sendRecord(Instant.now().minus(age), 1, null);
    waitUntil(
        () -> {
          sendRecord(Instant.now().minus(age), 2, formatRow(2, now, 20));
          assertThat(fetchFirstOffset()).isGreaterThanOrEqualTo(2);
        });
    setTopicProperty("delete.retention.ms", "600000");

    startIngester(null);

    waitUntilWatermarkPasses(Instant.now());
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
  void recordWithoutAnAddedColumnInANewPartitionRefusesBothGenerations() throws Exception {
    createTopic(1, Map.of());
    applyTieOrder("timestamp");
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
    assertRefused(createAddedColumnManifest(), RefusalReason.INPUT_GAP);
    assertGap();
    // The stopped node of the old generation can still deliver the record.
    startIngester(null);
    assertPromotable();
  }

  @Test
  void sustainedRejectionIsAGapDespiteValidRecordsAndARestart() throws Exception {
    createTopic(1, Map.of());
    for (int round = 1; round <= 2; round++) {
      for (int key = 0; key < 30; key++) {
        producer.send(new ProducerRecord<>(topic, "not json"));
        producer.send(new ProducerRecord<>(topic, formatRow(key, now, 1)));
      }
      try (KafkaIngester _ = startIngester(null)) {
        waitUntilCaughtUp(60L * round);
        if (round == 1) {
          assertPromotable();
        } else {
          assertGap();
        }
      }
    }
  }

  @Test
  void futureDeleteStopsTheNodeAndSkippingItIsAGap() throws Exception {
    createTopic(1, Map.of());
    sendRecord(now, 1, formatRow(1, now, 10));
    sendRecord(now.plusSeconds(1200), 1, null);
    assertThat(startIngester(null).getTermination())
        .failsWithin(TIMEOUT)
        .withThrowableThat()
        .withMessageContaining("--skip-offset 0:1");

    overrides =
        new StopOverrides(
            Set.of(StopOverrides.RecordId.parse("0:1")),
            false,
            false,
            false,
            false,
            false,
            false,
            false,
            false);
    startIngester(null);

    waitUntilCaughtUp(2);
    assertThat(readValue(1)).isEqualTo(10.0);
    assertGap();
  }

  @Test
  void returnToAnEarlierTopicIsAGap() throws Exception {
    createTopic(1, Map.of());
    applyTieOrder("timestamp");
    sendRow(0, 1, 10);
    String otherTopic = topic + "-other";
    admin.createTopics(List.of(new NewTopic(otherTopic, 1, (short) 1))).all().get();
    for (String name : List.of(topic, otherTopic)) {
      inputTopic = name;
      try (KafkaIngester _ = startIngester(null)) {
        waitUntilWatermarkPasses(Instant.now());
      }
    }

    inputTopic = topic;
    startIngester(null);

    // The other topic soon lags, which then is the first reason of a refusal.
    waitUntil(
        () ->
            assertThat(cluster.runCommand("promote", topic, manifest, "--dry-run").stderr())
                .contains("GENERATION_NOT_MAINTAINED", "(rule 2): input " + topic + ":")
                .doesNotContain("other writer catch up"));
  }

  /** The push stands for the row that an ingester saved before it crashed without a checkpoint. */
  @Test
  void laterOffsetWinsIfCompactionIsEnabledAfterACrash() throws Exception {
    createTopic(1, Map.of("segment.ms", "1", "min.cleanable.dirty.ratio", "0"));
    KafkaIngester crashed = startIngester(null);
    waitUntilCaughtUp(0);
    client.openSession(client.openWriter(topic + "_stats", 1, null), "kafka", topic);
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
    assertRefused(RefusalReason.INPUT_GAP);
  }

  @ParameterizedTest
  @CsvSource({"merge, 3600", "replace, 0"})
  void compactedDeleteAfterAnOldLoadIsAGap(String mode, int survivorAgeSeconds) throws Exception {
    readCompactedTopicAfterLoad(mode, now.minusSeconds(3600), survivorAgeSeconds);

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
    cluster.runForJson("load", topic + "_stats@1", file, "--mode=" + mode, "--as-of=" + loadTime);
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
  void recordWhoseSchemaStaysUnknownIsAGapUntilAnotherWriterDeliversIt() throws Exception {
    createTopic(1, Map.of());
    loadSnapshot(1, formatRow(2, now, 20), now);
    sendValue(0, "\0\0\0\0\7" + formatRow(1, now.plusSeconds(1), 10));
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
      assertPromotable();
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
    saveLegacyCheckpoint(Map.of(getFirstPartitionName(), 1L));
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
    Path newManifest = createAddedColumnManifest();
    waitUntil(
        () ->
            cluster
                .runCommand("promote", topic, newManifest, "--dry-run", "--min-coverage=0")
                .assertSuccess());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void compactedDeleteIsAGapOfALaterLoadOrThatOfAnAddedColumn(boolean addsColumn) throws Exception {
    createTopic(1, EAGER_COMPACTION);
    String column = ", \"orders\": 5}";
    String row = formatRow(1, now, 10).replace("}", column);
    sendRecord(now, 1, row);
    if (addsColumn) {
      startIngester(null);
      waitUntilCaughtUp(1);
      addColumn();
      loadSnapshot(2, row, now);
    }
    sendRecord(Instant.now(), 1, null);
    waitUntil(
        () -> {
          sendRecord(Instant.now(), 2, formatRow(2, now, 20).replace("}", column));
          assertThat(fetchFirstOffset()).isGreaterThanOrEqualTo(2);
        });

    ingesters.add(
        KafkaIngester.start(client, createSettings(addsColumn ? 2 : 1, "kafka", null), meters));

    if (addsColumn) {
      assertRefused(createAddedColumnManifest(), RefusalReason.INPUT_GAP);
      assertPromotable();
    } else {
      waitUntilWatermarkPasses(Instant.now());
      loadSnapshot(1, row, now);
      assertGap();
    }
  }

  private void compactDeleteWhileNodeIsStopped() throws Exception {
    createTopic(1, EAGER_COMPACTION);
    sendRecord(now, 1, formatRow(1, now, 10));
    try (KafkaIngester _ = startIngester(null)) {
      waitUntilCaughtUp(1);
      assertPromotable();
    }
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
    loadSnapshot(1, formatRow(1, now, 10), now);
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

  /** The record without the column is the newer one of key 1. */
  @ParameterizedTest
  @CsvSource({"0, INPUT_GAP", "1, KEYS_MISSED"})
  void backlogRecordWithoutAnAddedColumnThatOutdatesARowRefusesOnlyTheNewGeneration(
      int partition, RefusalReason expected) throws Exception {
    createTopic(2, Map.of());
    applyTieOrder("timestamp");
    String row = formatRow(1, now.minusSeconds(5), 10).replace("}", ", \"orders\": 5}");
    sendValue(0, row);
    sendRow(partition, 1, 20);
    startIngester(null);
    waitUntilCaughtUp(2);
    addColumn();

    ingesters.add(KafkaIngester.start(client, createSettings(2, "kafka", null), meters));

    assertRefused(createAddedColumnManifest(), expected);
    assertPromotable();
  }

  @Test
  void recordsThatWereDeletedEarlyAreAGapDespiteAFirstRecordBeyondTheRetention() throws Exception {
    startAfterDeletedRecord(Duration.ofMinutes(30), Duration.ofDays(8));
    assertGap();
  }

  @Test
  void statedTimeOfTheDeletedRecordsEndsTheirGap() throws Exception {
    startAfterDeletedRecord(Duration.ofMinutes(70), Duration.ofMinutes(67));
    assertGap();
    cluster.runCommand("promote", topic, manifest).assertFailure(1, "--complete-since");
    ingesters.getLast().close();

    completeSince = now.minus(Duration.ofMinutes(70));
    startIngester(null);

    assertPromotable();
  }

  /** The load is as of an hour ago. A current record keeps the segment from expiring. */
  private void startAfterDeletedRecord(Duration deletedAge, Duration firstAge) throws Exception {
    createTopic(1, Map.of());
    Instant asOf = now.minus(Duration.ofHours(1));
    loadSnapshot(1, formatRow(1, asOf, 10), asOf);
    sendRowAt(-deletedAge.toMillis(), 1, 20);
    sendRowAt(-firstAge.toMillis(), 2, 30);
    sendRowAt(0, 3, 40);
    deleteRecordsBefore(1);

    startIngester(null);

    waitUntilCaughtUp(3);
    assertThat(readValue(1)).isNotEqualTo(20.0);
  }
}
