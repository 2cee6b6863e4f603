package dev.genlock.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.genlock.client.FeatureReader;
import dev.genlock.client.FeatureVector;
import dev.genlock.client.GenlockClient;
import dev.genlock.core.definition.ValueType;
import dev.genlock.core.row.FeatureStatus;
import dev.genlock.core.row.ValueCoercion;
import dev.genlock.ingest.kafka.KafkaIngester;
import dev.genlock.ingest.kafka.StopOverrides;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.json.JsonMapper;

/** Streams a PostgreSQL table with a column of each type under each replica identity. */
class ChangeStreamTypesEndToEndTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);
  private static final Pattern SKIP_OPTION = Pattern.compile("--skip-offset (\\d+:\\d+)");
  private static final int MAX_KEY = 6;
  private static final Map<String, String> IDENTITIES_BY_TABLE =
      new TreeMap<>(
          Map.of(
              "by_default", "DEFAULT",
              "by_full", "FULL",
              "by_index", "USING INDEX by_index_unique",
              "by_nothing", "NOTHING"));

  /** Each line has the fields of a {@link Column}, of which the last is optional. */
  private static final List<Column> COLUMNS =
      """
      bool           | bool      | true
      bit(1)         | bool      | 1              | %s = B'1'
      smallint       | int32     | -32768
      int            | int32     | -2147483648
      quantity       | int32     | 5
      bigint         | int64     | -9223372036854775808
      oid            | int64     | 4294967295     | %s::bigint
      numeric(20)    | int64     | 9223372036854775807
      time           | int64     | 24:00:00       | (extract(epoch FROM %s) * 1000000)::bigint
      interval       | int64     | 1 day 0.000001 s | (extract(epoch FROM %s) * 1000000)::bigint
      real           | float32   | 3.4028235e38
      real           | float32   | NaN
      float8         | float64   | 5e-324
      float8         | float64   | -Infinity
      numeric        | float64   | 1e-20
      numeric(6, 2)  | float64   | -12.34
      numeric(3, 5)  | float64   | 0.00123
      numeric(3, -2) | float64   | 12300
      money          | float64   | -1234.56       | %s::numeric
      text           | string    | é😀 "q" \\ x
      varchar(5)     | string    |
      char(5)        | string    | ab
      uuid           | string    | a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11
      json           | string    | {"a":  1}      | %s::text
      jsonb          | string    | null           | %s::text
      xml            | string    | <a/>
      cuisine        | string    | thai
      inet           | string    | 10.0.0.1/24
      macaddr        | string    | 08:00:2b:01:02:03
      int4range      | string    | [1,5)
      bytea          | bytes     | \\x00ff10      | encode(%s, 'base64')
      date           | timestamp | 0001-01-01
      timestamp      | timestamp | 9999-12-31 23:59:59.999999
      timestamp(3)   | timestamp | 1969-12-31 23:59:59.999
      timestamptz    | timestamp | 1500-03-01 01:02:03.000004+05:30
      bool[]         | list<bool>      | {t,f}
      smallint[]     | list<int32>     | {-32768,1}
      int[]          | list<int32>     | {}
      bigint[]       | list<int64>     | [0:1]={9223372036854775807,2}
      real[]         | list<float32>   | {0.1,NaN,Infinity}
      float8[]       | list<float64>   | {0.1,-Infinity}
      numeric[]      | list<float64>   | {1.5,-0.001}
      numeric(6,2)[] | list<float64>   | {1.5,-2}
      text[]         | list<string>    | {"a,b","","NULL"}
      uuid[]         | list<string>    | {a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11}
      cuisine[]      | list<string>    | {thai}
      bytea[]        | list<bytes>     | {abc}    | (SELECT array_agg(encode(e, 'base64')) FROM unnest(%s) e)
      date[]         | list<timestamp> | {2020-01-01,1500-03-01}
      timestamp[]    | list<timestamp> | {"1969-12-31 23:59:59.999999"}
      timestamptz[]  | list<timestamp> | {"2020-01-01 00:00:00.000001+02"}
      """
          .lines()
          .map(line -> line.split(" *\\| *", -1))
          .map(f -> new Column(f[0], ValueType.parse(f[1]), f[2], f.length > 3 ? f[3] : "%s"))
          .toList();

  /** {@code exportFormat} is SQL that converts the column {@code %s} for an export in JSON. */
  private record Column(String databaseType, ValueType type, String value, String exportFormat) {
    String getName() {
      return "c" + COLUMNS.indexOf(this);
    }
  }

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path directory;

  private final Map<String, KafkaIngester> ingesters = new TreeMap<>();
  private TestBroker broker;
  private GenlockClient client;
  private TestDebezium debezium;

  @Test
  void rowsEqualTheTableOrTheNodeStopsWithARemedyThatWorks() throws Exception {
    TestDebezium.assumeInstalled();
    try (TestBroker openBroker = new TestBroker(directory);
        TestCluster cluster = new TestCluster();
        GenlockClient openClient = cluster.connectClient();
        TestDebezium openDebezium = new TestDebezium(directory)) {
      broker = openBroker;
      client = openClient;
      debezium = openDebezium;
      try {
        startStreams(cluster);
        for (String table : IDENTITIES_BY_TABLE.keySet()) {
          checkChanges(cluster, table);
        }
      } finally {
        ingesters.values().forEach(KafkaIngester::close);
      }
    }
  }

  private void startStreams(TestCluster cluster) throws Exception {
    debezium.runSql("CREATE TYPE cuisine AS ENUM ('thai'); CREATE DOMAIN quantity AS int");
    try (Admin admin = broker.createAdmin()) {
      for (String table : IDENTITIES_BY_TABLE.keySet()) {
        debezium.runSql(
            """
            CREATE TABLE %1$s (id bigint PRIMARY KEY, version int NOT NULL, %2$s);
            CREATE UNIQUE INDEX %1$s_unique ON %1$s (id, version);
            ALTER TABLE %1$s REPLICA IDENTITY %3$s"""
                .formatted(
                    table,
                    joinColumns(column -> column.getName() + " " + column.databaseType()),
                    IDENTITIES_BY_TABLE.get(table)));
        insertRows(table, 1);
        admin.createTopics(List.of(new NewTopic("shop.public." + table, 1, (short) 1))).all().get();
      }
    }
    debezium.startConnectors(broker.getAddress(), Map.of("shop", ""));
    for (String table : IDENTITIES_BY_TABLE.keySet()) {
      String definitions =
          """
          entities: [{name: courier, key: id, type: int64}]
          sources:
            - {name: %1$s_rows, entities: [courier], timestamp_field: commit_time, initial_load: none,
               max_lag: never, columns: [%2$s]}
          views: [{name: %1$s, source: %1$s_rows, max_staleness: 2h, features: [%2$s]}]
          """
              .formatted(
                  table,
                  joinColumns(
                      column -> "{name: %s, type: %s}".formatted(column.getName(), column.type())));
      cluster.runForJson(
          "apply", Files.writeString(directory.resolve(table + ".yaml"), definitions), "--wait");
      startIngester(table, Set.of());
    }
  }

  private void checkChanges(TestCluster cluster, String table) throws Exception {
    awaitEqualRows(table);
    insertRows(table, 3);
    awaitEqualRows(table);
    if (table.equals("by_nothing")) {
      // PostgreSQL refuses updates and deletes of a published table without an identity.
      return;
    }
    debezium.runSql(
        """
        UPDATE %1$s SET version = 2, c0 = false WHERE id = 1;
        UPDATE %1$s SET id = 5 WHERE id = 3;
        DELETE FROM %1$s WHERE id = 2"""
            .formatted(table));
    awaitEqualRows(table);

    Set<StopOverrides.RecordId> skippedRecords = new HashSet<>();
    debezium.runSql("UPDATE %s SET c0 = true WHERE id = 4".formatted(table));
    if (!table.equals("by_full")) {
      debezium.runSql("ALTER TABLE %s REPLICA IDENTITY FULL".formatted(table));
      skipRefusedRecord(table, "REPLICA IDENTITY FULL", skippedRecords);
      Path export = Files.write(directory.resolve(table + ".jsonl"), exportRows(table));
      cluster.runForJson(
          "load", table + "_rows@1", export, "--mode=replace", "--as-of=" + Instant.now());
    }
    awaitEqualRows(table);
    debezium.runSql("UPDATE %s SET c0 = false WHERE id = 4".formatted(table));
    awaitEqualRows(table);

    // The event of the correction has the refused value in its old row.
    String name =
        COLUMNS.stream()
            .filter(column -> column.databaseType().equals("timestamp"))
            .findFirst()
            .orElseThrow()
            .getName();
    debezium.runSql(
        """
        UPDATE %1$s SET %2$s = 'infinity' WHERE id = 1;
        UPDATE %1$s SET %2$s = NULL WHERE id = 1"""
            .formatted(table, name));
    skipRefusedRecord(table, "field " + name, skippedRecords);
    awaitEqualRows(table);
  }

  /** Inserts a row of values with {@code key}, and a row of nulls with the next key. */
  private void insertRows(String table, int key) throws Exception {
    debezium.runSql(
        "INSERT INTO %1$s VALUES (%2$d, 1, %3$s); INSERT INTO %1$s VALUES (%2$d + 1, 1)"
            .formatted(table, key, joinColumns(column -> "'" + column.value() + "'")));
  }

  private void startIngester(String table, Set<StopOverrides.RecordId> skippedRecords) {
    ingesters.put(
        table,
        ChangeStreamEndToEndTest.startIngester(
            client,
            broker,
            table,
            new StopOverrides(
                skippedRecords, false, false, false, false, false, false, false, false)));
  }

  /** Restarts the stopped ingester, and adds the record that it names to {@code skippedRecords}. */
  private void skipRefusedRecord(
      String table, String expectedText, Set<StopOverrides.RecordId> skippedRecords) {
    KafkaIngester ingester = ingesters.get(table);
    String message =
        assertThat(ingester.getTermination())
            .as(table)
            .failsWithin(TIMEOUT)
            .withThrowableThat()
            .withMessageContaining(expectedText)
            .actual()
            .getMessage();
    ingester.close();
    Matcher option = SKIP_OPTION.matcher(message);
    assertThat(option.find()).as(message).isTrue();
    skippedRecords.add(StopOverrides.RecordId.parse(option.group(1)));
    startIngester(table, Set.copyOf(skippedRecords));
  }

  private List<String> exportRows(String table) throws Exception {
    return debezium.runSql(
        "SET timezone = 'UTC'; SELECT to_json(r) FROM (SELECT id, now() AS commit_time, %s FROM %s) r"
            .formatted(
                joinColumns(c -> c.exportFormat().formatted(c.getName()) + " AS " + c.getName()),
                table));
  }

  private void awaitEqualRows(String table) throws Exception {
    Map<String, String> expected = new TreeMap<>();
    for (String line : exportRows(table)) {
      Map<?, ?> row = JsonMapper.shared().readValue(line, Map.class);
      for (Column column : COLUMNS) {
        Object value = row.get(column.getName());
        expected.put(
            row.get("id") + " " + column,
            formatValue(value == null ? null : ValueCoercion.coerce(column.type(), value)));
      }
    }
    try (FeatureReader reader = client.openViewReader(table, 1)) {
      await(table)
          .pollInSameThread()
          .atMost(TIMEOUT)
          .failFast(() -> assertThat(ingesters.get(table).getTermination()).isNotDone())
          .untilAsserted(
              () -> assertThat(readValues(reader)).containsExactlyInAnyOrderEntriesOf(expected));
    }
  }

  private static Map<String, String> readValues(FeatureReader reader) {
    Map<String, String> values = new TreeMap<>();
    for (long key = 0; key <= MAX_KEY; key++) {
      FeatureVector vector = reader.getVector(Map.of("id", key));
      if (vector.getStatus(0) != FeatureStatus.NOT_FOUND) {
        for (int index = 0; index < COLUMNS.size(); index++) {
          values.put(key + " " + COLUMNS.get(index), formatValue(vector.getValue(index)));
        }
      }
    }
    return values;
  }

  private static String formatValue(Object value) {
    return switch (value) {
      case null -> "NULL";
      case byte[] bytes -> Arrays.toString(bytes);
      case List<?> elements ->
          elements.stream().map(ChangeStreamTypesEndToEndTest::formatValue).toList().toString();
      default -> "'" + value + "'";
    };
  }

  private static String joinColumns(Function<Column, String> formatColumn) {
    return COLUMNS.stream().map(formatColumn).collect(Collectors.joining(", "));
  }
}
