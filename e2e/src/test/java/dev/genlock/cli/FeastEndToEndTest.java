package dev.genlock.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.genlock.core.json.JsonCodec;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** Runs Feast's own clients over TLS, bound by a token. See docs/internals/feast-protocol.md. */
class FeastEndToEndTest {
  private static final Path TOOLS = Path.of("../tools/feast").toAbsolutePath();
  private static final String DEFINITIONS =
      """
      entities: [{name: courier, key: courier_id, type: int64}]
      sources:
        - {name: courier_stats, entities: [courier], timestamp_field: at, initial_load: none,
           max_lag: never, columns: COLUMNS}
        - {name: forecast, entities: [], timestamp_field: at, initial_load: none, max_lag: never,
           columns: [{name: rain, type: float64}]}
      views:
        - {name: courier_features, source: courier_stats, max_staleness: 2h, features: COLUMNS}
        - {name: weather, source: forecast, max_staleness: never,
           features: [{name: rain, type: float64}]}
      """
          .replace(
              "COLUMNS",
              "[{name: trips, type: int64}, {name: speed, type: float64},"
                  + " {name: vehicle, type: string}, {name: zones, type: list<int64>}]");
  private static final String FORECAST =
      "{'push_source_name':'forecast','df':{'at':['2020-01-01'],'rain':[1.5]}}";

  private static SecureGateway gateway;
  private static String manifestId;
  private static Path tokenFile;

  @TempDir Path directory;

  @BeforeAll
  static void startCluster() throws IOException {
    gateway = new SecureGateway();
    gateway.apply(DEFINITIONS);
    gateway.callAsAdmin("/feast/forecast/1/push", FORECAST);
    gateway.callAsAdmin(
        "/feast/courier_stats/1/push",
        """
        {'push_source_name':'courier_stats','df':{'courier_id':[1,2,3],
         'at':['%1$s','%1$s','2020-01-01'],'trips':[7,null,9],'speed':[1,2,3],
         'vehicle':['bike','car','van'],'zones':[[],[],[]]}}"""
            .formatted(Instant.now()));
    manifestId = gateway.promote("eta", "courier_features@1:*", "weather@1:*");
    tokenFile = gateway.issueToken("reader:eta/" + manifestId, "writer:courier_stats@1");
  }

  @AfterAll
  static void stopCluster() {
    gateway.close();
  }

  @Test
  void pythonClientWritesAndReads() throws Exception {
    String python = System.getenv("FEAST_PYTHON");
    assumeTrue(python != null, "FEAST_PYTHON does not name a Python that has Feast");

    List<String> output =
        runProgram(
            python,
            TOOLS.resolve("call_python_client.py"),
            gateway.cluster.getUrl().resolve("/feast"),
            gateway.cluster.getAuthority().getCaFile(),
            tokenFile,
            directory);

    JsonNode results = JsonCodec.getMapper().readTree(output.getLast());
    assertThat(results.path("features"))
        .isEqualTo(
            JsonCodec.getMapper()
                .readTree(
                    """
                    {"courier_id": [12, 11, 13, 99, 11],
                     "trips": [0, 9007199254740993, null, null, 9007199254740993],
                     "speed": [2.0, 0.1, null, null, 0.1],
                     "vehicle": [null, "bike", null, null, "bike"],
                     "zones": [[3], [1, 2], null, null, [1, 2]],
                     "rain": [1.5, 1.5, 1.5, 1.5, 1.5]}"""));
    assertThat(results.path("error").asString()).contains("other:x is not among");
  }

  @Test
  void javaClientReadsMissingValuesAsNull() throws Exception {
    Path libraries = TOOLS.resolve("target/dependency");
    assumeTrue(Files.isDirectory(libraries), "Feast's Java client is not in " + libraries);

    List<String> output =
        runProgram(
            Path.of(System.getProperty("java.home"), "bin", "java"),
            "-cp",
            libraries + "/*",
            TOOLS.resolve("CallJavaClient.java"),
            gateway.cluster.getUrl().getPort(),
            gateway.cluster.getAuthority().getCaFile(),
            tokenFile);

    assertThat(output)
        .containsExactly(
            "version 0.66.0",
            "1 PRESENT 7 bike 1.5",
            "2 NULL_VALUE null car 1.5",
            "3 OUTSIDE_MAX_AGE null null 1.5",
            "99 NOT_FOUND null null 1.5");
  }

  @Test
  void tokenBindsOnlyItsOwnManifestAndSource() throws IOException {
    String read = "{'entities':{'courier_id':[1]}}";
    String otherId = gateway.promote("eta", "weather@1:*");
    Path unboundToken = gateway.issueToken("reader:eta", "writer:forecast");

    assertThat(getStatus(tokenFile, "/feast/get-online-features", read)).isEqualTo(200);
    assertThat(getStatus(tokenFile, "/feast/eta/" + otherId + "/get-online-features", read))
        .isEqualTo(403);
    assertThat(getStatus(tokenFile, "/feast/forecast/1/push", FORECAST)).isEqualTo(403);
    assertThat(getStatus(tokenFile, "/feast/push", FORECAST)).isEqualTo(400);
    assertThat(getStatus(unboundToken, "/feast/get-online-features", read)).isEqualTo(400);
    assertThat(getStatus(unboundToken, "/feast/eta/" + manifestId + "/get-online-features", read))
        .isEqualTo(200);
    assertThat(getStatus(unboundToken, "/feast/push", FORECAST)).isEqualTo(400);
    assertThat(getStatus(unboundToken, "/feast/forecast/1/push", FORECAST)).isEqualTo(200);
  }

  private static int getStatus(Path token, String path, String body) {
    return gateway.send(token, path, body).statusCode();
  }

  private List<String> runProgram(Object... command) throws Exception {
    Path output = directory.resolve("stdout");
    Path errors = directory.resolve("stderr");
    Process process =
        new ProcessBuilder(Stream.of(command).map(Object::toString).toList())
            .redirectOutput(output.toFile())
            .redirectError(errors.toFile())
            .start();
    try {
      assertThat(process.waitFor(3, TimeUnit.MINUTES)).isTrue();
      assertThat(process.exitValue()).as(Files.readString(errors)).isZero();
      return Files.readAllLines(output);
    } finally {
      process.destroyForcibly();
    }
  }
}
