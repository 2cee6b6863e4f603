package dev.genlock.cli;

import static org.awaitility.Awaitility.await;

import dev.genlock.client.FeatureBatch;
import dev.genlock.client.FeatureReader;
import dev.genlock.client.GenlockClient;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.StringJoiner;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.commons.io.file.PathUtils;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;

/**
 * Times an ingest node that copies a backlog of JSON records into a temporary cluster, and checks
 * every row. The arguments are the number of records, and then one {@code genlock} command for each
 * run, such as {@code "taskset -c 0-7 ./genlock"}.
 */
final class KafkaBenchmark {
  private static final String TOPIC = "rows";
  private static final int PARTITION_COUNT = 8;
  private static final int COLUMN_COUNT = 10;
  private static final int KEYS_PER_READ = 1000;

  private final int recordCount;
  private final TestBroker broker;

  private KafkaBenchmark(int recordCount, TestBroker broker) {
    this.recordCount = recordCount;
    this.broker = broker;
  }

  public static void main(String[] arguments) throws Exception {
    Path directory = Files.createTempDirectory("kafka-benchmark");
    try (TestBroker broker = new TestBroker(directory)) {
      KafkaBenchmark benchmark = new KafkaBenchmark(Integer.parseInt(arguments[0]), broker);
      benchmark.produceRecords();
      for (String command : List.of(arguments).subList(1, arguments.length)) {
        try (TestCluster cluster = new TestCluster()) {
          benchmark.measureIngestion(cluster, command);
        }
      }
    } finally {
      PathUtils.deleteDirectory(directory);
    }
  }

  private static double computeValue(int key, int column) {
    return Math.floorMod(key * 2654435761L + column * 40503L, 1_000_000) / 100.0;
  }

  private void produceRecords() throws Exception {
    try (Admin admin = broker.createAdmin()) {
      admin.createTopics(List.of(new NewTopic(TOPIC, PARTITION_COUNT, (short) 1))).all().get();
    }
    Instant startTime = Instant.now().minus(Duration.ofMinutes(10));
    try (KafkaProducer<String, String> producer =
        broker.createProducer(Map.of("batch.size", "262144", "linger.ms", "20"))) {
      for (int key = 0; key < recordCount; key++) {
        StringJoiner fields = new StringJoiner(",", "{", "}");
        fields.add("\"id\":" + key);
        fields.add("\"event_time\":\"" + startTime.plusNanos(1000L * key) + "\"");
        for (int column = 0; column < COLUMN_COUNT; column++) {
          fields.add("\"value_" + column + "\":" + computeValue(key, column));
        }
        producer.send(
            new ProducerRecord<>(
                TOPIC, key % PARTITION_COUNT, Integer.toString(key), fields.toString()));
      }
    }
  }

  private static void applyDefinitions(TestCluster cluster) throws Exception {
    String columns =
        IntStream.range(0, COLUMN_COUNT)
            .mapToObj("{name: value_%d, type: float64}"::formatted)
            .collect(Collectors.joining(", "));
    String definitions =
        """
        entities: [{name: customer, key: id, type: int64}]
        sources: [{name: stats, entities: [customer], timestamp_field: event_time, initial_load: none, max_lag: 1m, columns: [%1$s]}]
        views: [{name: stats_view, source: stats, max_staleness: 1d, features: [%1$s]}]
        """
            .formatted(columns);
    Path file = cluster.getProcesses().getDirectory().resolve("definitions.yaml");
    cluster.runForJson("apply", Files.writeString(file, definitions), "--wait");
  }

  private void measureIngestion(TestCluster cluster, String command) throws Exception {
    applyDefinitions(cluster);
    String commandLine =
        "%s server --role=ingest --source=stats@1 --topic=%s --kafka-servers=%s --stores=%s"
            .formatted(
                command,
                TOPIC,
                broker.getAddress(),
                cluster.getProcesses().getStoreAddresses().getFirst());
    Process node = new ProcessBuilder(commandLine.split(" ")).inheritIO().start();
    try (GenlockClient client = cluster.connectClient();
        FeatureReader reader = client.openViewReader("stats_view", 1)) {
      // The first tenth is the warm-up.
      int warmupCount = recordCount / 10;
      waitUntilSaved(reader, warmupCount);
      long startNanos = System.nanoTime();
      Duration startCpuTime = node.info().totalCpuDuration().orElseThrow();
      waitUntilSaved(reader, recordCount);
      double seconds = (System.nanoTime() - startNanos) / 1e9;
      Duration cpuTime = node.info().totalCpuDuration().orElseThrow().minus(startCpuTime);
      checkRows(reader);
      int measuredCount = recordCount - warmupCount;
      System.out.printf(
          "%s: %.0f rows/s, %.1f us of CPU per row%n",
          command, measuredCount / seconds, cpuTime.toNanos() / 1e3 / measuredCount);
    } finally {
      node.destroy();
      node.waitFor();
    }
  }

  /** Waits for the last record of each partition among the first {@code count}. */
  private static void waitUntilSaved(FeatureReader reader, int count) {
    await()
        .pollInterval(Duration.ofMillis(20))
        .atMost(Duration.ofHours(1))
        .until(
            () ->
                IntStream.range(count - PARTITION_COUNT, count)
                    .allMatch(key -> reader.getVector(Map.of("id", key)).getValue(0) != null));
  }

  private void checkRows(FeatureReader reader) {
    for (int firstKey = 0; firstKey < recordCount; firstKey += KEYS_PER_READ) {
      int keyCount = Math.min(KEYS_PER_READ, recordCount - firstKey);
      FeatureBatch batch =
          reader.getVectors(
              IntStream.range(firstKey, firstKey + keyCount)
                  .mapToObj(key -> Map.of("id", key))
                  .toList());
      for (int index = 0; index < keyCount; index++) {
        for (int column = 0; column < COLUMN_COUNT; column++) {
          Object value = batch.getVector(index).getValue(column);
          if (!Objects.equals(value, computeValue(firstKey + index, column))) {
            throw new AssertionError(
                "key %d has %s in column %d".formatted(firstKey + index, value, column));
          }
        }
      }
    }
  }
}
