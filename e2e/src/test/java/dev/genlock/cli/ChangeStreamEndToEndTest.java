package dev.genlock.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.genlock.client.FeatureReader;
import dev.genlock.client.FeatureVector;
import dev.genlock.client.GenlockClient;
import dev.genlock.core.definition.GenerationName;
import dev.genlock.core.row.FeatureStatus;
import dev.genlock.core.row.Timestamps;
import dev.genlock.ingest.format.Envelope;
import dev.genlock.ingest.format.RecordFormat;
import dev.genlock.ingest.kafka.IngestSettings;
import dev.genlock.ingest.kafka.KafkaIngester;
import dev.genlock.ingest.kafka.MissingRevisionPolicy;
import dev.genlock.ingest.kafka.StopOverrides;
import dev.genlock.testing.FreePorts;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Streams a PostgreSQL table through Debezium, and compares the served rows with the table. */
class ChangeStreamEndToEndTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);
  private static final int KEY_COUNT = 60;
  private static final String FLATTEN =
      """
      transforms=flatten
      transforms.flatten.type=io.debezium.transforms.ExtractNewRecordState
      """;
  private static final String WITHOUT_SCHEMAS =
      """
      key.converter=org.apache.kafka.connect.json.JsonConverter
      key.converter.schemas.enable=false
      value.converter=org.apache.kafka.connect.json.JsonConverter
      value.converter.schemas.enable=false
      time.precision.mode=isostring
      decimal.handling.mode=double
      """;
  private static final String DELETE_MODE = "transforms.flatten.delete.tombstone.handling.mode=";
  private static final Map<String, String> CONNECTORS =
      Map.of(
          "whole", "",
          "whole_plain", WITHOUT_SCHEMAS + "tombstones.on.delete=false",
          "flat", FLATTEN + "time.precision.mode=microseconds",
          "flat_plain", FLATTEN + WITHOUT_SCHEMAS,
          "rewrite", FLATTEN + DELETE_MODE + "rewrite",
          "rewrite_tombstone", FLATTEN + WITHOUT_SCHEMAS + DELETE_MODE + "rewrite-with-tombstone",
          "tombstone", FLATTEN + DELETE_MODE + "delete-to-tombstone");

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path directory;

  private final Random random = new Random(20270109);
  private final Map<String, Process> ingestNodes = new HashMap<>();

  @AfterEach
  void stopIngestNodes() {
    ingestNodes.values().forEach(Process::destroyForcibly);
  }

  @Test
  void servedRowsEqualTheTableAfterRandomTransactions() throws Exception {
    TestDebezium.assumeInstalled();
    try (TestBroker broker = new TestBroker(directory);
        Admin admin = broker.createAdmin();
        TestCluster cluster = new TestCluster();
        GenlockClient client = cluster.connectClient();
        TestDebezium debezium = new TestDebezium(directory)) {
      debezium.runSql(
          """
          CREATE TABLE couriers (id bigint PRIMARY KEY, updated timestamptz NOT NULL, joined date,
            seen timestamp(3), rating numeric(6, 2), distance numeric, notes text);
          ALTER TABLE couriers ALTER notes SET STORAGE EXTERNAL, REPLICA IDENTITY FULL;
          """
              + createTransactions(30));
      for (String name : CONNECTORS.keySet()) {
        admin
            .createTopics(List.of(new NewTopic(name + ".public.couriers", 3, (short) 1)))
            .all()
            .get();
        applyDefinitions(cluster, name);
        startIngestNode(cluster, broker, name, "--envelope=debezium");
      }
      debezium.startConnectors(broker.getAddress(), CONNECTORS);
      // Some of these transactions commit while the connectors take their snapshots.
      await()
          .pollInSameThread()
          .atMost(TIMEOUT)
          .failFast(this::assertRunning)
          .until(
              () -> {
                debezium.runSql(createTransactions(5));
                return CONNECTORS.keySet().stream()
                    .noneMatch(name -> readRows(client, name).isEmpty());
              });
      debezium.runSql(createTransactions(300));
      for (String name : List.of("whole", "tombstone")) {
        ingestNodes.get(name).destroyForcibly().waitFor();
        startIngestNode(cluster, broker, name, "--envelope=debezium");
      }
      debezium.runSql(createTransactions(300));

      List<String> expected =
          debezium.runSql(
              """
              SELECT id, (extract(epoch FROM updated) * 1000000)::bigint,
                (extract(epoch FROM joined) * 1000000)::bigint, (extract(epoch FROM seen) * 1000000)::bigint,
                (rating * 100)::bigint, (distance * 1000)::bigint, length(notes)
              FROM couriers ORDER BY id""");
      assertThat(expected).hasSizeBetween(10, KEY_COUNT - 10);
      for (String name : CONNECTORS.keySet()) {
        await(name)
            .pollInSameThread()
            .atMost(TIMEOUT)
            .failFast(this::assertRunning)
            .untilAsserted(() -> assertThat(readRows(client, name)).isEqualTo(expected));
      }

      ingestNodes.get("flat_plain").destroyForcibly().waitFor();
      debezium.runSql(createTransactions(5));
      startIngestNode(cluster, broker, "flat_plain");
      assertThat(ingestNodes.get("flat_plain").waitFor(TIMEOUT.toSeconds(), TimeUnit.SECONDS))
          .isTrue();
      assertThat(directory.resolve("flat_plain.log")).content().contains("--envelope debezium");
    }
  }

  /** Each table has one large value, which an update of another column leaves unchanged. */
  @Test
  void largeValueIsKeptUnderAFullIdentityAndOtherwiseStopsTheNode() throws Exception {
    TestDebezium.assumeInstalled();
    String text = "(SELECT string_agg(md5(i::text), '') FROM generate_series(1, 200) i)";
    List<LargeColumn> columns =
        List.of(
            new LargeColumn("text", "string", text),
            new LargeColumn("bytea", "bytes", text + "::bytea"),
            new LargeColumn("varbit", "bytes", "repeat('10', 20000)::varbit"),
            LargeColumn.createArray("text", "string", "md5(i::text)"),
            LargeColumn.createArray("inet", "string", "'0.0.0.0'::inet + i"),
            LargeColumn.createArray("cuisine", "string", "'thai'::cuisine"),
            LargeColumn.createArray("bytea", "bytes", "md5(i::text)::bytea"),
            LargeColumn.createArray("bool", "bool", "i > 5"),
            LargeColumn.createArray("int", "int32", "i"),
            LargeColumn.createArray("bigint", "int64", "i"),
            LargeColumn.createArray("real", "float32", "i"),
            LargeColumn.createArray("float8", "float64", "i"),
            LargeColumn.createArray("timestamptz", "timestamp", "to_timestamp(i)"));
    try (TestBroker broker = new TestBroker(directory);
        Admin admin = broker.createAdmin();
        TestCluster cluster = new TestCluster();
        GenlockClient client = cluster.connectClient();
        TestDebezium debezium = new TestDebezium(directory)) {
      debezium.runSql("CREATE TYPE cuisine AS ENUM ('thai')");
      Map<String, LargeColumn> tables = new LinkedHashMap<>();
      for (int index = 0; index < columns.size(); index++) {
        tables.put("full" + index, columns.get(index));
        tables.put("default" + index, columns.get(index));
      }
      StringBuilder sources = new StringBuilder("sources:\n");
      StringBuilder views = new StringBuilder("views:\n");
      for (Map.Entry<String, LargeColumn> table : tables.entrySet()) {
        String name = table.getKey();
        debezium.runSql(table.getValue().formatTable(name, name.replaceAll("[0-9]", "")));
        String fields =
            "[{name: x, type: int64}, {name: large, type: %s}]".formatted(table.getValue().type());
        sources.append(
            "  - {name: %s_rows, entities: [courier], timestamp_field: commit_time, initial_load: none, max_lag: 10s, columns: %s}\n"
                .formatted(name, fields));
        views.append(
            "  - {name: %1$s, source: %1$s_rows, max_staleness: 2h, features: %2$s}\n"
                .formatted(name, fields));
      }
      String definitions = "entities: [{name: courier, key: id, type: int64}]\n" + sources + views;
      cluster.runForJson(
          "apply", Files.writeString(directory.resolve("large.yaml"), definitions), "--wait");
      admin
          .createTopics(
              tables.keySet().stream()
                  .map(name -> new NewTopic("shop.public." + name, 1, (short) 1))
                  .toList())
          .all()
          .get();
      debezium.startConnectors(broker.getAddress(), Map.of("shop", ""));

      for (String name : tables.keySet()) {
        try (KafkaIngester ingester = startIngester(client, broker, name, StopOverrides.NONE);
            FeatureReader reader = client.openViewReader(name, 1)) {
          Supplier<FeatureVector> readRow = () -> reader.getVector(Map.of("id", 1L));
          await(name).atMost(TIMEOUT).until(() -> readRow.get().getValue(1) != null);
          Object expected = readRow.get().getValue(1);

          debezium.runSql("UPDATE %s SET x = 2".formatted(name));

          if (name.startsWith("full")) {
            await(name)
                .atMost(TIMEOUT)
                .until(() -> Long.valueOf(2).equals(readRow.get().getValue(0)));
          } else {
            assertThat(ingester.getTermination())
                .as(name)
                .failsWithin(TIMEOUT)
                .withThrowableOfType(ExecutionException.class)
                .withMessageContaining("REPLICA IDENTITY FULL");
          }
          assertThat(readRow.get().getValue(1))
              .as(name)
              .usingRecursiveComparison()
              .isEqualTo(expected);
        }
      }
    }
  }

  /** {@code value} is SQL for more than 2 kB. */
  private record LargeColumn(String databaseType, String type, String value) {
    static LargeColumn createArray(String databaseType, String type, String element) {
      return new LargeColumn(
          databaseType + "[]",
          "list<" + type + ">",
          "(SELECT array_agg(%s) FROM generate_series(1, 3000) i)".formatted(element));
    }

    String formatTable(String name, String identity) {
      return """
          CREATE TABLE %1$s (id bigint PRIMARY KEY, x bigint, large %2$s);
          ALTER TABLE %1$s ALTER large SET STORAGE EXTERNAL, REPLICA IDENTITY %3$s;
          INSERT INTO %1$s VALUES (1, 1, %4$s)"""
          .formatted(name, databaseType, identity, value);
    }
  }

  static KafkaIngester startIngester(
      GenlockClient client, TestBroker broker, String table, StopOverrides overrides) {
    IngestSettings settings =
        new IngestSettings(
            new GenerationName(table + "_rows", 1),
            null,
            IngestSettings.DEFAULT_WRITER_NAME,
            "shop.public." + table,
            null,
            null,
            IngestSettings.DEFAULT_MAX_CONSECUTIVE_REJECTIONS,
            Map.of("bootstrap.servers", broker.getAddress()),
            RecordFormat.JSON,
            null,
            null,
            null,
            MissingRevisionPolicy.STOP,
            null,
            Envelope.DEBEZIUM,
            overrides);
    return KafkaIngester.start(client, settings, new SimpleMeterRegistry());
  }

  private void assertRunning() throws IOException {
    for (Map.Entry<String, Process> node : ingestNodes.entrySet()) {
      assertThat(node.getValue().isAlive())
          .as(Files.readString(directory.resolve(node.getKey() + ".log")))
          .isTrue();
    }
  }

  private String createTransactions(int transactionCount) {
    StringBuilder sql = new StringBuilder();
    for (int index = 0; index < transactionCount; index++) {
      sql.append("BEGIN;");
      for (int remaining = random.nextInt(1, 4); remaining > 0; remaining--) {
        sql.append(createStatement(random.nextInt(KEY_COUNT)));
      }
      sql.append("COMMIT;\n");
    }
    return sql.toString();
  }

  private String createStatement(int key) {
    String delete = "DELETE FROM couriers WHERE id = %d;".formatted(key);
    int number = random.nextInt(1, 100_000);
    // The event times are in no order, and most updates keep them.
    String insert =
        ("INSERT INTO couriers VALUES (%1$d, now() - interval '%2$d ms', date '2020-01-01' + %2$d / 100,"
                + " timestamp '2026-01-01' + interval '%2$d ms', -%2$d / 100.0, %2$d * 0.001,"
                + " repeat('x', 2000 + %2$d / 100)) ON CONFLICT DO NOTHING;")
            .formatted(key, number);
    return switch (random.nextInt(8)) {
      case 0, 1 -> delete;
      case 2 -> insert;
      case 3 -> delete + insert;
      case 4 ->
          "UPDATE couriers SET id = %2$d WHERE id = %1$d AND %2$d NOT IN (SELECT id FROM couriers);"
              .formatted(key, random.nextInt(KEY_COUNT));
      case 5 -> "UPDATE couriers SET joined = NULL, distance = NULL WHERE id = %d;".formatted(key);
      case 6 ->
          "UPDATE couriers SET updated = updated - interval '1 s' WHERE id = %d;".formatted(key);
      default -> "UPDATE couriers SET rating = %d / 100.0 WHERE id = %d;".formatted(number, key);
    };
  }

  private void applyDefinitions(TestCluster cluster, String name) throws IOException {
    String text =
        """
        entities:
          - {name: courier, key: id, type: int64}
        sources:
          - name: %1$s_rows
            entities: [courier]
            timestamp_field: updated
            initial_load: none
            max_lag: 1m
            columns:
              - {name: joined, type: timestamp}
              - {name: seen, type: timestamp}
              - {name: rating, type: float64}
              - {name: distance, type: float64}
              - {name: notes, type: string}
        views:
          - name: %1$s
            source: %1$s_rows
            max_staleness: 2h
            features:
              - {name: joined, type: timestamp, expression: joined}
              - {name: seen, type: timestamp, expression: seen}
              - {name: rating, type: float64, expression: rating * 100.0}
              - {name: distance, type: float64, expression: distance * 1000.0}
              - {name: notes, type: string, expression: notes}
        """
            .formatted(name);
    cluster.runForJson(
        "apply", Files.writeString(directory.resolve(name + ".yaml"), text), "--wait");
  }

  private void startIngestNode(
      TestCluster cluster, TestBroker broker, String name, String... options) throws IOException {
    List<String> command =
        ServerProcess.createCommand(
            cluster.getProcesses(),
            256,
            "--role=ingest",
            "--source=" + name + "_rows@1",
            "--topic=" + name + ".public.couriers",
            "--kafka-servers=" + broker.getAddress(),
            "--metrics-port=" + FreePorts.findPort());
    command.addAll(List.of(options));
    ingestNodes.put(name, ServerProcess.startProcess(command, directory.resolve(name + ".log")));
  }

  /** Returns the served rows in the form of the test's query. */
  private static List<String> readRows(GenlockClient client, String view) {
    List<String> rows = new ArrayList<>();
    try (FeatureReader reader = client.openViewReader(view, 1)) {
      for (long key = 0; key < KEY_COUNT; key++) {
        FeatureVector vector = reader.getVector(Map.of("id", key));
        if (vector.getStatus(0) == FeatureStatus.NOT_FOUND) {
          continue;
        }
        StringBuilder row = new StringBuilder(key + "|" + vector.getEventTimeMicros(0));
        for (int index = 0; index < vector.getFeatureCount(); index++) {
          row.append('|')
              .append(
                  switch (vector.getValue(index)) {
                    case null -> "";
                    case Instant time -> Timestamps.toMicros(time);
                    case Double number -> Math.round(number);
                    case Object text -> text.toString().length();
                  });
        }
        rows.add(row.toString());
      }
    }
    return rows;
  }
}
