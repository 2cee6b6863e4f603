package dev.genlock.cli;

import static dev.genlock.cli.TestCluster.formatRow;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.genlock.client.ClientOptions;
import dev.genlock.client.FeatureReader;
import dev.genlock.client.FeatureVector;
import dev.genlock.client.GenlockClient;
import dev.genlock.client.WriterSession;
import dev.genlock.core.definition.GenerationName;
import dev.genlock.core.error.RefusalReason;
import dev.genlock.core.row.EpochUnit;
import dev.genlock.ingest.format.RecordFormat;
import dev.genlock.ingest.kafka.IngestSettings;
import dev.genlock.ingest.kafka.KafkaIngester;
import dev.genlock.ingest.kafka.MissingRevisionPolicy;
import dev.genlock.ingest.kafka.StopOverrides;
import dev.genlock.launcher.cluster.LocalCluster;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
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
import org.apache.kafka.clients.admin.ListOffsetsOptions;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.awaitility.core.ThrowingRunnable;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/**
 * Owns a real broker and cluster for each test class, and a topic, source and view for each test.
 */
abstract class KafkaFixture {
  static final Duration TIMEOUT = Duration.ofSeconds(60);

  @TempDir static Path directory;
  static TestCluster cluster;
  static TestBroker broker;
  static Admin admin;
  static GenlockClient client;
  private static int topicCount;

  final String topic = "topic" + ++topicCount;
  final TopicPartition firstPartition = new TopicPartition(topic, 0);
  final Instant now = Instant.now().truncatedTo(ChronoUnit.SECONDS);
  final SimpleMeterRegistry meters = new SimpleMeterRegistry();
  final List<KafkaIngester> ingesters = new ArrayList<>();
  final Map<String, String> kafkaProperties =
      new HashMap<>(Map.of("bootstrap.servers", broker.getAddress()));
  KafkaProducer<String, String> producer;
  FeatureReader reader;
  Path manifest;
  @Nullable URI schemaRegistryUrl;
  @Nullable Instant completeSince;
  StopOverrides overrides = StopOverrides.NONE;
  String inputTopic = topic;
  private String sourceOptions = "max_lag: 2s";
  RecordFormat format = RecordFormat.JSON;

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

  void createTopic(int partitionCount, Map<String, String> configuration) throws Exception {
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

  void sendRow(int partition, long key, double value) throws Exception {
    sendValue(partition, formatRow(key, now, value));
  }

  /** Sends a row of event time {@code now}, whose record timestamp is {@code skewMillis} later. */
  void sendRowAt(long skewMillis, long key, double value) throws Exception {
    long timestampMillis = now.toEpochMilli() + skewMillis;
    producer
        .send(new ProducerRecord<>(topic, 0, timestampMillis, null, formatRow(key, now, value)))
        .get();
  }

  String getFirstPartitionName() throws Exception {
    var description = admin.describeTopics(List.of(topic)).allTopicNames().get().get(topic);
    return topic + "/" + description.topicId() + "/0";
  }

  void sendValue(int partition, String value) throws Exception {
    producer.send(new ProducerRecord<>(topic, partition, null, value)).get();
  }

  void deleteRecordsBefore(long offset) throws Exception {
    admin.deleteRecords(Map.of(firstPartition, RecordsToDelete.beforeOffset(offset))).all().get();
  }

  IngestSettings createSettings(String writerName, @Nullable EpochUnit epochUnit) {
    return createSettings(1, writerName, epochUnit);
  }

  IngestSettings createSettings(int generation, String writerName, @Nullable EpochUnit epochUnit) {
    return createSettings(generation, writerName, epochUnit, null);
  }

  IngestSettings createSettings(
      int generation,
      String writerName,
      @Nullable EpochUnit epochUnit,
      @Nullable Instant startTime) {
    return new IngestSettings(
        new GenerationName(topic + "_stats", generation),
        null,
        writerName,
        inputTopic,
        null,
        epochUnit,
        IngestSettings.DEFAULT_MAX_CONSECUTIVE_REJECTIONS,
        Map.copyOf(kafkaProperties),
        format,
        schemaRegistryUrl,
        startTime,
        null,
        MissingRevisionPolicy.STOP,
        completeSince,
        null,
        overrides);
  }

  KafkaIngester startIngester(@Nullable EpochUnit epochUnit) {
    ingesters.add(KafkaIngester.start(client, createSettings("kafka", epochUnit), meters));
    return ingesters.getLast();
  }

  FeatureVector readVector(long key) {
    return reader.getVector(Map.of("restaurant_id", key));
  }

  /** Returns the value, or the status of a missing one. */
  Object readValue(long key) {
    FeatureVector vector = readVector(key);
    return Objects.requireNonNullElse(vector.getValue(0), vector.getStatus(0));
  }

  JsonNode getSourceStatus() {
    return getSourceStatus(1);
  }

  JsonNode getSourceStatus(int generation) {
    return cluster
        .runWhenAvailable("status", "--json")
        .parseJson()
        .path("sources")
        .valueStream()
        .filter(source -> source.path("name").asString().equals(topic + "_stats"))
        .filter(source -> source.path("generation").asInt() == generation)
        .findFirst()
        .orElseThrow();
  }

  Instant getWatermark() {
    JsonNode watermark = getSourceStatus().at("/writers/0/watermark");
    return watermark.isString() ? Instant.parse(watermark.asString()) : Instant.EPOCH;
  }

  void waitUntilWatermarkPasses(Instant time) {
    waitUntil(() -> assertThat(getWatermark()).isAfter(time));
  }

  void waitUntilCaughtUp(long expectedPositionSum) {
    Instant startTime = Instant.now();
    waitUntil(() -> assertThat(sumPositions(getSourceStatus())).isEqualTo(expectedPositionSum));
    waitUntilWatermarkPasses(startTime);
  }

  void assertPromotable() {
    waitUntil(() -> cluster.runCommand("promote", topic, manifest, "--dry-run").assertSuccess());
  }

  void assertRefused(RefusalReason expected) {
    assertRefused(manifest, expected);
  }

  /** A source may lag for a moment, which is then the reason. */
  void assertRefused(Path target, RefusalReason expected) {
    waitUntil(
        () -> {
          CommandResult result =
              cluster.runCommand("promote", topic, target, "--dry-run", "--timeout=0s", "--json");
          assertThat(result.exitCode()).isEqualTo(1);
          assertThat(result.parseJson().findValuesAsString("reason")).contains(expected.name());
        });
  }

  /** Asserts that {@code ingester} stops and names {@code tieOrder}, and then applies that line. */
  void applyTieOrderAfterStop(KafkaIngester ingester, String tieOrder) throws IOException {
    assertThat(ingester.getTermination())
        .failsWithin(TIMEOUT)
        .withThrowableThat()
        .withMessageContaining("tie_order: " + tieOrder);
    applyTieOrder(tieOrder);
  }

  void applyTieOrder(String tieOrder) throws IOException {
    sourceOptions = "max_lag: 2s\n    tie_order: " + tieOrder;
    Path file = cluster.writeDefinitions(topic, "s");
    Files.writeString(file, Files.readString(file).replace("max_lag: never", sourceOptions));
    client.requireEpoch(cluster.runForJson("apply", file).path("epoch").asLong());
  }

  /** Replaces the rows by {@code row}, as an export of {@code asOf}. */
  void loadSnapshot(int generation, String row, Instant asOf) throws IOException {
    Path snapshot = Files.writeString(directory.resolve(topic + ".jsonl"), row);
    cluster.runForJson(
        "load",
        topic + "_stats@" + generation,
        snapshot,
        "--mode=replace",
        "--max-delete-fraction=1",
        "--as-of=" + asOf);
  }

  Path createAddedColumnManifest() {
    Path file = directory.resolve(topic + "-new.json");
    cluster.runForJson("manifest", "create", topic + "@2:*", "-o", file);
    return file;
  }

  void sendRecord(Instant timestamp, int key, @Nullable String value) throws Exception {
    producer
        .send(
            new ProducerRecord<>(topic, 0, timestamp.toEpochMilli(), Integer.toString(key), value))
        .get();
  }

  /**
   * Saves a checkpoint without a resume state, as the migration leaves it of an earlier release.
   */
  void saveLegacyCheckpoint(Map<String, Long> positions) {
    saveLegacyCheckpoint(1, positions);
  }

  void saveLegacyCheckpoint(int generation, Map<String, Long> positions) {
    WriterSession session =
        client.openSession(client.openWriter(topic + "_stats", generation, null), "kafka", topic);
    session.setCompleteSince(WriterSession.BEGINNING);
    session.checkpoint(positions, null);
  }

  /** Returns the command of an ingest node that writes {@code topic} to {@code <topic>_stats@1}. */
  static List<String> createIngestCommand(LocalCluster target, String topic) {
    return ServerProcess.createCommand(
        target, 256, "--role=ingest", "--source=" + topic + "_stats@1", "--topic=" + topic);
  }

  static long sumPositions(JsonNode source) {
    return source.at("/writers/0/positions").valueStream().mapToLong(JsonNode::asLong).sum();
  }

  static void waitUntil(ThrowingRunnable assertion) {
    await().pollInSameThread().atMost(TIMEOUT).untilAsserted(assertion);
  }

  /** Creates generation 2 of the source and of the view, with the column {@code orders}. */
  void addColumn() throws IOException {
    Path file = cluster.writeDefinitions(topic, "s");
    Files.writeString(
        file,
        Files.readString(file)
            .replace("max_lag: never", sourceOptions)
            .replace("unit: s}\n", "unit: s}\n      - {name: orders, type: float64}\n")
            .replace("\"prep_seconds\"", "orders"));
    assertThat(cluster.runCommand("apply", file, "--wait").assertSuccess().stderr())
        .contains("is empty");
  }

  void waitUntilCompactedBefore(long offset) {
    waitUntil(() -> assertThat(fetchFirstOffset()).isGreaterThanOrEqualTo(offset));
  }

  /** Returns the offset before which every transaction of the first partition has ended. */
  long fetchStableOffset() throws Exception {
    ListOffsetsOptions options = new ListOffsetsOptions(IsolationLevel.READ_COMMITTED);
    return admin
        .listOffsets(Map.of(firstPartition, OffsetSpec.latest()), options)
        .partitionResult(firstPartition)
        .get()
        .offset();
  }

  long fetchFirstOffset() {
    return fetchFirstOffsetFrom(0);
  }

  long fetchFirstOffsetFrom(long minOffset) {
    try (KafkaConsumer<String, String> consumer =
        new KafkaConsumer<>(
            Map.<String, Object>of("bootstrap.servers", broker.getAddress()),
            new StringDeserializer(),
            new StringDeserializer())) {
      consumer.assign(List.of(firstPartition));
      consumer.seekToBeginning(List.of(firstPartition));
      consumer.seek(firstPartition, Math.max(minOffset, consumer.position(firstPartition)));
      return consumer.poll(TIMEOUT).records(firstPartition).getFirst().offset();
    }
  }
}
