package dev.genlock.cli;

import static dev.genlock.cli.TestCluster.formatRow;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.genlock.client.ClientOptions;
import dev.genlock.client.FeatureReader;
import dev.genlock.client.FeatureVector;
import dev.genlock.client.GenlockClient;
import dev.genlock.core.definition.GenerationName;
import dev.genlock.core.error.ErrorCode;
import dev.genlock.core.error.GenlockException;
import dev.genlock.core.image.GenerationState;
import dev.genlock.core.row.FeatureStatus;
import dev.genlock.core.row.Timestamps;
import dev.genlock.harness.cluster.ClusterOptions;
import dev.genlock.harness.cluster.JavaCommand;
import dev.genlock.harness.cluster.LocalCluster;
import dev.genlock.harness.cluster.NodeRole;
import dev.genlock.ingest.kafka.EpochUnit;
import dev.genlock.ingest.kafka.IngestSettings;
import dev.genlock.ingest.kafka.KafkaIngester;
import dev.genlock.protocol.admin.AdminRequest;
import dev.genlock.protocol.security.ClientCredentials;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewPartitions;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.awaitility.core.ThrowingRunnable;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** Ingests from a real broker into a real cluster. Each test has its own topic, source and view. */
class KafkaEndToEndTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(60);

  @TempDir static Path directory;
  private static TestCluster cluster;
  private static TestBroker broker;
  private static Admin admin;
  private static GenlockClient client;
  private static int topicCount;

  private final String topic = "topic" + ++topicCount;
  private final TopicPartition firstPartition = new TopicPartition(topic, 0);
  private final Instant now = Instant.now().truncatedTo(ChronoUnit.SECONDS);
  private final SimpleMeterRegistry meters = new SimpleMeterRegistry();
  private final List<KafkaIngester> ingesters = new ArrayList<>();
  private KafkaProducer<String, String> producer;
  private FeatureReader reader;
  private Path manifest;

  @BeforeAll
  static void startServers() throws IOException {
    broker = new TestBroker(directory);
    admin = broker.createAdmin();
    cluster = new TestCluster();
    client =
        GenlockClient.connect(
            cluster.getProcesses().getStoreAddresses(),
            ClientOptions.DEFAULT.withWriteTimeout(KafkaIngester.WRITE_TIMEOUT));
  }

  @AfterAll
  static void stopServers() {
    client.close();
    cluster.close();
    admin.close();
    broker.close();
  }

  @BeforeEach
  void createSource() throws IOException {
    Path file = cluster.writeDefinitions(topic, "s");
    Files.writeString(file, Files.readString(file).replace("max_lag: never", "max_lag: 2s"));
    cluster.runForJson("apply", file, "--wait");
    manifest = directory.resolve(topic + ".json");
    cluster.runForJson("manifest", "create", topic + "@1:*", "-o", manifest);
    reader = client.openViewReader(topic, 1);
    producer = broker.createProducer(Map.of());
  }

  @AfterEach
  void stopIngesters() {
    ingesters.forEach(KafkaIngester::close);
    producer.close();
    reader.close();
  }

  @Test
  void serverRoleReportsUndecodableRecordsAndExitsWhenItIsReplaced() throws Exception {
    createTopic(1, Map.of());
    sendRow(0, 1, 10);
    sendValue(0, "not json");
    sendValue(0, formatRow(2, now.plus(Duration.ofDays(1)), 20));
    ProducerRecord<String, String> revised = new ProducerRecord<>(topic, formatRow(2, now, 20));
    revised.headers().add("genlock-revision", "job-2".getBytes(UTF_8));
    producer.send(revised).get();
    producer
        .send(
            new ProducerRecord<>(
                topic, 0, now.plusSeconds(1200).toEpochMilli(), null, formatRow(2, now, 20)))
        .get();
    sendValue(0, formatRow(2, now, "\"slow\""));
    sendValue(
        0,
        "{\"restaurant_id\": 3, \"event_time\": %d, \"prep_seconds\": 30, \"extra\": 1}"
            .formatted(now.toEpochMilli()));
    Path properties =
        Files.writeString(
            directory.resolve("client.properties"),
            "\uFEFFbootstrap.servers=" + broker.getAddress());
    Path log = directory.resolve("ingest.log");
    int metricsPort = TestBroker.findFreePort();
    Process process =
        startServer(
            cluster.getProcesses(),
            Map.of(),
            log,
            "--kafka-properties=" + properties,
            "--epoch-unit=ms",
            "--metrics-port=" + metricsPort);
    try {
      waitUntilCaughtUp(7);
      assertThat(readValue(1)).isEqualTo(10.0);
      assertThat(readValue(2)).isEqualTo(FeatureStatus.NOT_FOUND);
      assertThat(readValue(3)).isEqualTo(30.0);
      assertThat(readVector(3).getEventTimeMicros(0)).isEqualTo(Timestamps.toMicros(now));
      assertThat(cluster.runCommand("status").stdout())
          .contains("rejected 5 records", "partition 0 offset 5", "prep_seconds", "slow");
      assertThat(Files.readString(log))
          .contains(
              "partition 0 offset 1: invalid JSON",
              "offset 2: field event_time",
              "offset 3: header",
              "offset 4: created time",
              "\"extra\"");
      try (InputStream metrics =
          URI.create("http://127.0.0.1:" + metricsPort + "/metrics").toURL().openStream()) {
        assertThat(new String(metrics.readAllBytes(), UTF_8))
            .containsPattern("genlock_ingest_rejected_records_total\\{.*} 5")
            .containsPattern("genlock_ingest_rows_total\\{.*} 2");
      }

      startIngester(null);
      assertThat(process.waitFor(TIMEOUT)).isTrue();
      assertThat(process.exitValue()).isEqualTo(1);
      assertThat(Files.readString(log)).contains("WRITER_FENCED").doesNotContain("\tat ");
    } finally {
      process.destroyForcibly();
    }
    sendRow(0, 4, 40);
    waitUntilCaughtUp(8);
    assertThat(readValue(4)).isEqualTo(40.0);
    assertThat(getSourceStatus().at("/writers/0/rejected_record_count").asInt()).isEqualTo(5);
  }

  @Test
  void serverRoleWritesToAClusterWithTlsUnderAWriterToken() throws Exception {
    createTopic(1, Map.of());
    sendRow(0, 1, 10);
    String definitions = Files.readString(cluster.writeDefinitions(topic, "s"));
    ClusterOptions options =
        ClusterOptions.DEFAULT
            .withFreeBasePort()
            .withStoreNodeCount(1)
            .withSecure(true)
            .withJvmOptions(List.of("-XX:TieredStopAtLevel=1"));
    try (LocalCluster secure = LocalCluster.startTemporary(options);
        GenlockClient operator =
            GenlockClient.connect(secure.getStoreAddresses(), secure.getClientOptions())) {
      operator.callAdmin(
          new AdminRequest.Apply(
              List.of(new AdminRequest.DefinitionFile("view.yaml", definitions))));
      Path token = directory.resolve("token");
      CommandResult.runCommand(
              "token",
              "issue",
              "--credentials=" + secure.getDirectory().resolve("credentials"),
              "--name=ingest",
              "--role=writer:" + topic + "_stats",
              "-o",
              token)
          .assertSuccess();
      Map<String, String> environment = new HashMap<>(secure.getClientEnvironment());
      environment.put(ClientCredentials.TOKEN_FILE_VARIABLE, token.toString());

      Process process =
          startServer(
              secure,
              environment,
              directory.resolve("secure.log"),
              "--kafka-servers=" + broker.getAddress(),
              "--metrics-port=" + TestBroker.findFreePort());
      try {
        waitUntil(
            () ->
                assertThat(
                        operator
                            .callAdmin(new AdminRequest.GetStatus(null, null, null))
                            .sources()
                            .getFirst()
                            .writers())
                    .anyMatch(writer -> writer.positions().containsValue(1L)));
        waitUntil(
            () -> assertThat(operator.getView(topic, 1).state()).isEqualTo(GenerationState.READY));
        assertThat(
                operator
                    .openViewReader(topic, 1)
                    .getVector(Map.of("restaurant_id", 1))
                    .getDouble(0))
            .isEqualTo(10);
      } finally {
        process.destroyForcibly();
      }
    }
  }

  @Test
  void idleTopicStaysContinuousButAnUnreachableBrokerMakesTheSourceLag() throws Exception {
    createTopic(2, Map.of());
    KafkaIngester ingester = startIngester(null);
    waitUntilCaughtUp(0);
    waitUntilWatermarkPasses(Instant.now().plusSeconds(3));
    assertThat(getSourceStatus().path("gaps")).isEmpty();

    broker.stopServer();
    Instant stopTime = Instant.now();
    try {
      waitUntil(() -> assertThat(ingester.isReady()).isFalse());
      cluster
          .runCommand("promote", topic, manifest)
          .assertFailure(1, "GENERATION_NOT_MAINTAINED", "lagging");
      assertThat(getWatermark()).isBefore(stopTime);
    } finally {
      broker.startServer();
    }

    sendRow(1, 1, 10);
    waitUntilCaughtUp(1);
    assertThat(readValue(1)).isEqualTo(10.0);
    assertPromotable();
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
    assertThat(getSourceStatus().path("gaps"))
        .as("only records that were read or predate the writer expired")
        .isEmpty();
    second.close();

    sendRow(0, 3, 30);
    sendRow(0, 4, 40);
    deleteRecordsBefore(3);
    startIngester(null);
    waitUntilCaughtUp(4);

    assertThat(readValue(4)).isEqualTo(40.0);
    cluster
        .runCommand("promote", topic, manifest)
        .assertFailure(1, "gap", "skipped positions 2 to 3");
    Path snapshot = Files.writeString(directory.resolve("snapshot.jsonl"), formatRow(3, now, 30));
    cluster.runForJson(
        "load", topic + "_stats@1", snapshot, "--mode=replace", "--as-of=" + Instant.now());
    assertPromotable();
  }

  @Test
  void recreatedTopicIsAGapAndIsReadFromItsStart() throws Exception {
    createTopic(1, Map.of());
    sendRow(0, 1, 10);
    startIngester(null);
    waitUntilCaughtUp(1);

    producer.close();
    admin.deleteTopics(List.of(topic)).all().get();
    createTopic(1, Map.of());
    producer = broker.createProducer(Map.of());
    sendRow(0, 2, 20);
    sendRow(0, 3, 30);

    waitUntil(() -> assertThat(List.of(readValue(2), readValue(3))).containsExactly(20.0, 30.0));
    waitUntilWatermarkPasses(Instant.now());
    cluster.runCommand("promote", topic, manifest).assertFailure(1, "gap");
  }

  @Test
  void logThatEndsBeforeTheCheckpointIsAGapAndIsReadFromItsStart() throws Exception {
    createTopic(1, Map.of());
    sendRow(0, 1, 10);
    String partition =
        topic
            + "/"
            + admin.describeTopics(List.of(topic)).allTopicNames().get().get(topic).topicId()
            + "/0";
    client
        .openSession(client.openWriter(topic + "_stats", 1, null), "kafka")
        .checkpoint(Map.of(partition, 5L), null);

    startIngester(null);

    waitUntilCaughtUp(1);
    assertThat(readValue(1)).isEqualTo(10.0);
    cluster.runCommand("promote", topic, manifest).assertFailure(1, "skipped positions 1 to 5");
  }

  @Test
  void addedPartitionWhoseRecordsExpiredUnreadIsAGap() throws Exception {
    createTopic(1, Map.of());
    try (KafkaIngester _ = startIngester(null)) {
      waitUntilCaughtUp(0);
    }
    admin.createPartitions(Map.of(topic, NewPartitions.increaseTo(2))).all().get();
    sendRow(1, 1, 10);
    admin
        .deleteRecords(Map.of(new TopicPartition(topic, 1), RecordsToDelete.beforeOffset(1)))
        .all()
        .get();

    startIngester(null);

    waitUntilCaughtUp(1);
    cluster.runCommand("promote", topic, manifest).assertFailure(1, "skipped positions 0 to 1");
  }

  @Test
  void addedPartitionsAndTransactionsMakeNoGapAndAnOpenTransactionIsLag() throws Exception {
    createTopic(1, Map.of());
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
                  topic, 0, startMillis + 10 * version, "1", formatRow(1, now, version)))
          .get();
    }
    producer.send(new ProducerRecord<>(topic, 0, startMillis + 200, "2", (String) null)).get();
    producer
        .send(new ProducerRecord<>(topic, 0, startMillis + 300, "3", formatRow(3, now, 30)))
        .get();
    try (KafkaConsumer<String, String> consumer =
        new KafkaConsumer<>(
            Map.<String, Object>of("bootstrap.servers", broker.getAddress()),
            new StringDeserializer(),
            new StringDeserializer())) {
      consumer.assign(List.of(firstPartition));
      waitUntil(
          () -> {
            consumer.seekToBeginning(List.of(firstPartition));
            assertThat(consumer.poll(TIMEOUT).records(firstPartition).getFirst().offset())
                .isGreaterThan(1);
          });
    }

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
    cluster.runForJson("push", topic + "_stats@1", formatRow(1, now, 2));

    ingesters.add(KafkaIngester.start(client, createSettings("replay", null), meters));

    waitUntil(() -> assertThat(meters.get("genlock.ingest.rows").counter().count()).isEqualTo(10));
    assertThat(readValue(1)).isEqualTo(2.0);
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
    GenerationName source = new GenerationName(topic + "_stats", 1);
    Map<String, String> properties =
        new HashMap<>(Map.of("bootstrap.servers", broker.getAddress()));
    Runnable start =
        () ->
            KafkaIngester.start(
                client,
                new IngestSettings(source, null, "kafka", topic, null, 0, properties),
                meters);

    properties.put("fetch.min.bytes", "many");
    assertThatThrownBy(start::run).hasMessageContainingAll("fetch.min.bytes", "many");
    properties.put("auto.offset.reset", "latest");
    assertThatThrownBy(start::run).hasMessageContainingAll("auto.offset.reset", "latest");

    assertThat(getSourceStatus().path("writers")).isEmpty();
  }

  private Process startServer(
      LocalCluster target, Map<String, String> environment, Path log, String... options)
      throws IOException {
    List<String> command =
        JavaCommand.createCommand(List.of("-Xmx256m", "-XX:TieredStopAtLevel=1"));
    command.addAll(
        List.of(
            "server",
            "--role=ingest",
            "--source=" + topic + "_stats@1",
            "--topic=" + topic,
            "--stores=" + target.getStoreAddresses().getFirst()));
    command.addAll(List.of(options));
    ProcessBuilder builder =
        new ProcessBuilder(command).redirectErrorStream(true).redirectOutput(log.toFile());
    builder.environment().putAll(environment);
    return builder.start();
  }

  private void createTopic(int partitionCount, Map<String, String> configuration) throws Exception {
    admin
        .createTopics(
            List.of(new NewTopic(topic, partitionCount, (short) 1).configs(configuration)))
        .all()
        .get();
    await()
        .atMost(TIMEOUT)
        .ignoreExceptions()
        .until(
            () ->
                admin.listOffsets(Map.of(firstPartition, OffsetSpec.latest())).all().get().size()
                    == 1);
  }

  private void sendRow(int partition, long key, double value) throws Exception {
    sendValue(partition, formatRow(key, now, value));
  }

  private void sendValue(int partition, String value) throws Exception {
    producer.send(new ProducerRecord<>(topic, partition, null, value)).get();
  }

  private void deleteRecordsBefore(long offset) throws Exception {
    admin.deleteRecords(Map.of(firstPartition, RecordsToDelete.beforeOffset(offset))).all().get();
  }

  private IngestSettings createSettings(String writerName, @Nullable EpochUnit epochUnit) {
    return new IngestSettings(
        new GenerationName(topic + "_stats", 1),
        null,
        writerName,
        topic,
        epochUnit,
        IngestSettings.DEFAULT_MAX_CONSECUTIVE_REJECTIONS,
        Map.of("bootstrap.servers", broker.getAddress()));
  }

  private KafkaIngester startIngester(@Nullable EpochUnit epochUnit) {
    ingesters.add(KafkaIngester.start(client, createSettings("kafka", epochUnit), meters));
    return ingesters.getLast();
  }

  private FeatureVector readVector(long key) {
    return reader.getVector(Map.of("restaurant_id", key));
  }

  /** Returns the value, or the status of a missing one. */
  private Object readValue(long key) {
    FeatureVector vector = readVector(key);
    return Objects.requireNonNullElse(vector.getValue(0), vector.getStatus(0));
  }

  private JsonNode getSourceStatus() {
    return cluster
        .runWhenAvailable("status", "--json")
        .parseJson()
        .path("sources")
        .valueStream()
        .filter(source -> source.path("name").asString().equals(topic + "_stats"))
        .findFirst()
        .orElseThrow();
  }

  private Instant getWatermark() {
    JsonNode watermark = getSourceStatus().at("/writers/0/watermark");
    return watermark.isString() ? Instant.parse(watermark.asString()) : Instant.EPOCH;
  }

  private void waitUntilWatermarkPasses(Instant time) {
    waitUntil(() -> assertThat(getWatermark()).isAfter(time));
  }

  private void waitUntilCaughtUp(long expectedPositionSum) {
    Instant startTime = Instant.now();
    waitUntil(() -> assertThat(sumPositions(getSourceStatus())).isEqualTo(expectedPositionSum));
    waitUntilWatermarkPasses(startTime);
  }

  private void assertPromotable() {
    assertThat(getSourceStatus().path("gaps")).isEmpty();
    waitUntil(() -> cluster.runCommand("promote", topic, manifest).assertSuccess());
  }

  private static long sumPositions(JsonNode source) {
    return source.at("/writers/0/positions").valueStream().mapToLong(JsonNode::asLong).sum();
  }

  private static void waitUntil(ThrowingRunnable assertion) {
    await().pollInSameThread().atMost(TIMEOUT).untilAsserted(assertion);
  }
}
