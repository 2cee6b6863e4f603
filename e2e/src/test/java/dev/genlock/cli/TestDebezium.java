package dev.genlock.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.sun.security.auth.module.UnixSystem;
import dev.genlock.testing.FreePorts;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** A real PostgreSQL server, and Kafka Connect with Debezium's connectors, on loopback. */
final class TestDebezium implements AutoCloseable {
  private static final Path LIBRARIES =
      Path.of("../tools/debezium/target/dependency").toAbsolutePath();

  private final Path directory;
  private final int databasePort = FreePorts.findPort();
  private final List<Process> processes = new ArrayList<>();

  TestDebezium(Path directory) throws Exception {
    this.directory = directory;
    assertThat(
            startDatabaseProgram("initdb", "-U", "postgres", "-A", "trust", "--no-sync").waitFor())
        .isZero();
    startDatabaseProgram(
        "postgres",
        "--port=" + databasePort,
        "--listen_addresses=127.0.0.1",
        "--unix_socket_directories=",
        "--wal_level=logical");
    await()
        .atMost(Duration.ofSeconds(60))
        .ignoreExceptions()
        .untilAsserted(() -> runSql("SELECT 1"));
  }

  static void assumeInstalled() {
    TestPrograms.assumeInstalled("postgres");
    assumeTrue(Files.isDirectory(LIBRARIES), "Debezium is not in " + LIBRARIES);
  }

  /** Returns the result rows of {@code sql}, with their values separated by {@code |}. */
  List<String> runSql(String sql) throws IOException, InterruptedException {
    Process process =
        new ProcessBuilder(
                "psql",
                "-qAtX",
                "--set=ON_ERROR_STOP=1",
                "postgresql://postgres@127.0.0.1:" + databasePort)
            .redirectErrorStream(true)
            .start();
    try (OutputStream input = process.getOutputStream()) {
      input.write(sql.getBytes(UTF_8));
    }
    List<String> lines = process.inputReader(UTF_8).lines().toList();
    assertThat(process.waitFor()).as("%s", lines).isZero();
    return lines;
  }

  /** Starts one connector for each entry. It writes table T to the topic {@code KEY.public.T}. */
  void startConnectors(String brokerAddress, Map<String, String> propertiesByName)
      throws IOException {
    List<String> command =
        new ArrayList<>(
            List.of(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx768m",
                "-XX:TieredStopAtLevel=1",
                "--class-path=" + LIBRARIES + "/*",
                "org.apache.kafka.connect.cli.ConnectStandalone"));
    command.add(
        writeProperties(
            "worker",
            """
            bootstrap.servers=%s
            listeners=http://127.0.0.1:%d
            offset.storage.file.filename=offsets
            plugin.discovery=service_load
            key.converter=org.apache.kafka.connect.json.JsonConverter
            value.converter=org.apache.kafka.connect.json.JsonConverter
            """
                .formatted(brokerAddress, FreePorts.findPort())));
    for (Map.Entry<String, String> connector : propertiesByName.entrySet()) {
      command.add(
          writeProperties(
              connector.getKey(),
              """
              name=%1$s
              topic.prefix=%1$s
              slot.name=%1$s
              publication.name=%1$s
              connector.class=io.debezium.connector.postgresql.PostgresConnector
              plugin.name=pgoutput
              database.hostname=127.0.0.1
              database.port=%2$d
              database.user=postgres
              database.password=unused
              database.dbname=postgres
              %3$s
              """
                  .formatted(connector.getKey(), databasePort, connector.getValue())));
    }
    startProcess("connect", command);
  }

  private String writeProperties(String name, String text) throws IOException {
    return Files.writeString(directory.resolve(name + ".properties"), text).toString();
  }

  /** PostgreSQL does not run as root, so root runs it in a user namespace. */
  private Process startDatabaseProgram(String program, String... options) throws IOException {
    List<String> command = new ArrayList<>();
    if (new UnixSystem().getUid() == 0) {
      command.addAll(List.of("unshare", "--user", "--map-user=1"));
    }
    command.addAll(List.of(program, "-D", "postgres"));
    command.addAll(List.of(options));
    return startProcess(program, command);
  }

  private Process startProcess(String name, List<String> command) throws IOException {
    processes.add(
        new ProcessBuilder(command)
            .directory(directory.toFile())
            .redirectErrorStream(true)
            .redirectOutput(directory.resolve(name + ".log").toFile())
            .start());
    return processes.getLast();
  }

  @Override
  public void close() {
    for (Process process : processes.reversed()) {
      process.descendants().forEach(ProcessHandle::destroyForcibly);
      process.destroyForcibly().onExit().join();
    }
  }
}
