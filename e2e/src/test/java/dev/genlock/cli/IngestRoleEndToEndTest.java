package dev.genlock.cli;

import static dev.genlock.cli.TestCluster.formatRow;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpsConfigurator;
import com.sun.net.httpserver.HttpsServer;
import dev.genlock.client.GenlockClient;
import dev.genlock.core.image.GenerationState;
import dev.genlock.core.json.JsonCodec;
import dev.genlock.core.row.FeatureStatus;
import dev.genlock.core.row.Timestamps;
import dev.genlock.launcher.cluster.ClusterOptions;
import dev.genlock.launcher.cluster.LocalCluster;
import dev.genlock.protocol.admin.AdminRequest;
import dev.genlock.protocol.security.ClientCredentials;
import dev.genlock.protocol.security.NodeCredentials;
import dev.genlock.testing.FreePorts;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import org.apache.avro.LogicalTypes;
import org.apache.avro.Schema;
import org.apache.avro.SchemaBuilder;
import org.apache.avro.generic.GenericDatumWriter;
import org.apache.avro.generic.GenericRecordBuilder;
import org.apache.avro.io.EncoderFactory;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.junit.jupiter.api.Test;

/** Runs {@code server --role ingest} as a process: its options, log, metrics and exit code. */
class IngestRoleEndToEndTest extends KafkaFixture {
  @Test
  void compressedBacklogThatExceedsTheHeapIsRead() throws Exception {
    createTopic(1, Map.of());
    int recordCount = 1200;
    String padding = ", \"padding\": \"" + "a".repeat(900_000) + "\"}";
    try (KafkaProducer<String, String> compressing =
        broker.createProducer(Map.of("compression.type", "zstd"))) {
      for (int key = 0; key < recordCount; key++) {
        compressing.send(new ProducerRecord<>(topic, formatRow(key, now, 1).replace("}", padding)));
      }
    }
    Process process =
        startServer(
            cluster.getProcesses(),
            Map.of(),
            directory.resolve("backlog.log"),
            "--kafka-servers=" + broker.getAddress(),
            "--metrics-port=" + FreePorts.findPort());
    try {
      // Parsing 1 GB takes as long as the CPUs allow, so TIMEOUT applies to each checkpoint.
      for (long position = 0; position < recordCount; ) {
        long previousPosition = position;
        position =
            await()
                .atMost(TIMEOUT)
                .failFast(() -> !process.isAlive())
                .until(() -> sumPositions(getSourceStatus()), sum -> sum > previousPosition);
      }
      assertThat(sumPositions(getSourceStatus())).isEqualTo(recordCount);
      assertThat(readValue(recordCount - 1)).isEqualTo(1.0);
    } finally {
      process.destroyForcibly();
    }
  }

  @Test
  void sigtermCheckpointsExactlyTheSavedRows() throws Exception {
    createTopic(1, Map.of());
    Process process =
        startServer(
            cluster.getProcesses(),
            Map.of(),
            directory.resolve("sigterm.log"),
            "--kafka-servers=" + broker.getAddress(),
            "--metrics-port=" + FreePorts.findPort());
    Future<?> producing =
        ForkJoinPool.commonPool()
            .submit(
                () -> {
                  for (int key = 0; process.isAlive(); key++) {
                    sendRow(0, key, 1);
                  }
                  return null;
                });
    try {
      await().atMost(TIMEOUT).until(() -> sumPositions(getSourceStatus()) > 0);
      process.destroy();
      assertThat(process.waitFor(TIMEOUT)).isTrue();
    } finally {
      process.destroyForcibly();
    }
    producing.get();

    int position = (int) sumPositions(getSourceStatus());
    assertThat(readValue(position - 1)).isEqualTo(1.0);
    assertThat(readValue(position)).isEqualTo(FeatureStatus.NOT_FOUND);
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
                topic, 0, now.plusSeconds(1200).toEpochMilli(), null, formatRow(5, now, 50)))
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
    int metricsPort = FreePorts.findPort();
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
      assertThat(readValue(5)).isEqualTo(50.0);
      assertThat(readVector(3).getEventTimeMicros(0)).isEqualTo(Timestamps.toMicros(now));
      assertThat(cluster.runCommand("status").stdout())
          .contains("rejected 4 records", "partition 0 offset 5", "prep_seconds")
          .doesNotContain("slow");
      assertThat(Files.readString(log))
          .contains(
              "partition 0 offset 1: invalid JSON",
              "offset 2: field event_time",
              "offset 3: header",
              "\"extra\"")
          .doesNotContain("slow\"");
      try (InputStream metrics =
          URI.create("http://127.0.0.1:" + metricsPort + "/metrics").toURL().openStream()) {
        assertThat(new String(metrics.readAllBytes(), UTF_8))
            .containsPattern("genlock_ingest_rejected_records_total\\{.*} 4")
            .containsPattern("genlock_ingest_rows_total\\{.*} 3");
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
    assertThat(getSourceStatus().at("/writers/0/rejected_record_count").asInt()).isEqualTo(4);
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
              "--metrics-port=" + FreePorts.findPort());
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
            () ->
                assertThat(operator.getAdminClient().getView(topic, 1).state())
                    .isEqualTo(GenerationState.READY));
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
  void serverRoleReadsAvroOverTlsAndOAuthAndOutlastsTheSchemaRegistry() throws Exception {
    createTopic(1, Map.of());
    sendRowAt(-60_000, 1, 10);
    Schema schema =
        SchemaBuilder.record("Stats")
            .fields()
            .requiredLong("restaurant_id")
            .name("event_time")
            .type(LogicalTypes.timestampMillis().addToSchema(Schema.create(Schema.Type.LONG)))
            .noDefault()
            .optionalDouble("prep_seconds")
            .endRecord();
    ByteArrayOutputStream value = new ByteArrayOutputStream();
    value.write(new byte[] {0, 0, 0, 0, 7});
    new GenericDatumWriter<>(schema)
        .write(
            new GenericRecordBuilder(schema)
                .set("restaurant_id", 2L)
                .set("event_time", now.toEpochMilli())
                .set("prep_seconds", 19.99)
                .build(),
            EncoderFactory.get().directBinaryEncoder(value, null));
    try (var bytes =
        new KafkaProducer<>(
            Map.<String, Object>of("bootstrap.servers", broker.getAddress()),
            new ByteArraySerializer(),
            new ByteArraySerializer())) {
      bytes.send(new ProducerRecord<>(topic, value.toByteArray())).get();
    }
    String token = broker.issueToken("kafka");
    AtomicBoolean available = new AtomicBoolean();
    HttpsServer server =
        HttpsServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.setHttpsConfigurator(
        new HttpsConfigurator(
            NodeCredentials.read(broker.getCertificate().resolveSibling("node"))
                .createHttpsContext()));
    server.createContext(
        "/token", exchange -> sendJson(exchange, 200, Map.of("access_token", token)));
    server.createContext(
        "/schemas/ids/7",
        exchange -> {
          boolean authorized =
              ("Bearer " + token).equals(exchange.getRequestHeaders().getFirst("Authorization"));
          sendJson(
              exchange,
              authorized ? available.get() ? 200 : 503 : 401,
              Map.of("schema", schema.toString()));
        });
    server.start();
    String url = "https://127.0.0.1:" + server.getAddress().getPort();
    Path properties =
        Files.writeString(
            directory.resolve("oauth.properties"),
            """
            security.protocol=SASL_SSL
            ssl.truststore.type=PEM
            ssl.truststore.location=%1$s
            sasl.mechanism=OAUTHBEARER
            sasl.login.callback.handler.class=org.apache.kafka.common.security.oauthbearer.OAuthBearerLoginCallbackHandler
            sasl.jaas.config=org.apache.kafka.common.security.oauthbearer.OAuthBearerLoginModule required ssl.truststore.type="PEM" ssl.truststore.location="%1$s";
            sasl.oauthbearer.token.endpoint.url=%2$s/token
            sasl.oauthbearer.client.credentials.client.id=ingest
            sasl.oauthbearer.client.credentials.client.secret=secret
            schema.registry.ssl.truststore.type=PEM
            schema.registry.ssl.truststore.location=%1$s
            bearer.auth.credentials.source=SASL_OAUTHBEARER_INHERIT
            """
                .formatted(broker.getCertificate(), url));
    Path log = directory.resolve("oauth.log");
    Process process =
        startServer(
            cluster.getProcesses(),
            Map.of(),
            log,
            "--kafka-servers=" + broker.getSecureAddress(),
            "--kafka-properties=" + properties,
            "--format",
            "avro",
            "--schema-registry=" + url,
            "--start-from=" + now.minusSeconds(30),
            "--metrics-port=" + FreePorts.findPort());
    try {
      waitUntil(
          () -> assertThat(Files.readString(log)).contains("Waiting for the schema registry"));
      available.set(true);

      waitUntilCaughtUp(2);
      assertThat(List.of(readValue(1), readValue(2)))
          .containsExactly(FeatureStatus.NOT_FOUND, 19.99);
      assertThat(getSourceStatus().at("/writers/0/rejected_record_count").asInt()).isZero();
      assertThat(Files.readString(log)).doesNotContain(token, "=secret");
    } finally {
      process.destroyForcibly();
      server.stop(0);
    }
  }

  private static void sendJson(HttpExchange exchange, int status, Object body) throws IOException {
    exchange.sendResponseHeaders(status, 0);
    JsonCodec.getMapper().writeValue(exchange.getResponseBody(), body);
    exchange.close();
  }

  private Process startServer(
      LocalCluster target, Map<String, String> environment, Path log, String... options)
      throws IOException {
    List<String> command = createIngestCommand(target, topic);
    command.addAll(List.of(options));
    ProcessBuilder builder =
        new ProcessBuilder(command).redirectErrorStream(true).redirectOutput(log.toFile());
    builder.environment().putAll(environment);
    return builder.start();
  }
}
