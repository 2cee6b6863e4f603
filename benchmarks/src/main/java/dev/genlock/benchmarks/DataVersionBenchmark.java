package dev.genlock.benchmarks;

import dev.genlock.core.row.LittleEndian;
import dev.genlock.core.row.RowBlockReader;
import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Times replace loads, a rollback, a restart, a rebuild, a backup and a restore on three store
 * nodes. It uses only the command line, so it measures any release. Backups verify every row.
 *
 * <p>Arguments: the {@code genlock} command, a new directory, the row count, the number of replace
 * loads, which is at least 2, and any further options of {@code cluster up}. {@code -Dshort=true}
 * omits the restore, and the backup and disk sizes before the rollback.
 */
public final class DataVersionBenchmark {
  private static final boolean IS_SHORT = Boolean.getBoolean("short");
  private static final int COLUMN_COUNT = 8;
  private static final int SHARD_COUNT = 12;
  private static final List<String> STORES = List.of("store-1", "store-2", "store-3");

  private final String genlock;
  private final Path directory;
  private final Path cluster;
  private final int rowCount;
  private final List<String> clusterOptions;

  private interface Step {
    void run() throws Exception;
  }

  private DataVersionBenchmark(String[] args) {
    genlock = args[0];
    directory = Path.of(args[1]);
    cluster = directory.resolve("cluster");
    rowCount = Integer.parseInt(args[2]);
    clusterOptions = List.of(args).subList(4, args.length);
  }

  public static void main(String[] args) throws Exception {
    DataVersionBenchmark benchmark = new DataVersionBenchmark(args);
    Files.createDirectory(benchmark.directory);
    try {
      benchmark.runSteps(Integer.parseInt(args[3]));
    } finally {
      benchmark.runCommand("cluster", "down", "--data-dir", benchmark.cluster);
    }
    deleteTree(benchmark.directory);
  }

  private void runSteps(int loadCount) throws Exception {
    startCluster();
    runCommand("apply", writeDefinitions(), "--wait");
    runCommand("keyspace", "pin", 1, "--shards", SHARD_COUNT);
    waitUntil("\"shard_count\":" + SHARD_COUNT + ",", "\"reshard_phase\":null", "keyspace", "list");
    for (int version = 1; version <= loadCount; version++) {
      Path file = writeSnapshot(version);
      timeStep("replace " + version, () -> runCommand("load", "s@1", file, "--mode", "replace"));
      if (!IS_SHORT && (version == 1 || version == loadCount)) {
        printSettledDiskSize();
      }
    }
    if (!IS_SHORT) {
      verifyRows(loadCount);
    }
    timeStep("rollback", () -> runCommand("source", "rollback", "s@1"));
    printSettledDiskSize();
    killNodes(STORES);
    timeStart("restart");
    killNodes(List.of("store-3"));
    deleteTree(cluster.resolve("store-3"));
    timeStart("rebuild");
    Path backup = verifyRows(loadCount - 1);
    if (IS_SHORT) {
      return;
    }

    runCommand("cluster", "down", "--data-dir", cluster);
    deleteTree(cluster);
    startCluster();
    timeStep("restore", () -> runCommand("restore", backup, "--erasures", backup));
    verifyRows(loadCount - 1);
  }

  private Path writeDefinitions() throws IOException {
    return Files.writeString(
        directory.resolve("features.yaml"),
        """
        entities: [{name: e, key: id, type: int64}]
        sources:
          - {name: s, entities: [e], timestamp_field: ts, initial_load: none, max_lag: never, columns: [%1$s]}
        views: [{name: v, source: s, max_staleness: never, features: [%1$s]}]
        """
            .formatted(formatColumns("{name: c%d, type: int64}")));
  }

  /** Column {@code c} of key {@code id} is {@code id * version + c}. */
  private Path writeSnapshot(int version) throws SQLException {
    Path file = directory.resolve("snapshot.parquet");
    try (var connection = DriverManager.getConnection("jdbc:duckdb:");
        var statement = connection.createStatement()) {
      statement.execute(
          "COPY (SELECT range AS id, '%s'::TIMESTAMPTZ AS ts, %s FROM range(%d)) TO '%s'"
              .formatted(
                  Instant.now(),
                  formatColumns("range * " + version + " + %1$d AS c%1$d"),
                  rowCount,
                  file));
    }
    return file;
  }

  private static String formatColumns(String format) {
    return IntStream.range(0, COLUMN_COUNT)
        .mapToObj(format::formatted)
        .collect(Collectors.joining(", "));
  }

  /** Returns a new backup, after checking that it holds exactly the rows of {@code version}. */
  private Path verifyRows(int version) throws Exception {
    Path backup = directory.resolve("backup");
    deleteTree(backup);
    timeStep("backup", () -> runCommand("backup", "--output", backup));
    BitSet keys = new BitSet();
    try (var files = Files.newDirectoryStream(backup, "*.rows")) {
      for (Path file : files) {
        verifyFile(file, version, keys);
      }
    }
    if (keys.nextClearBit(0) != rowCount || keys.length() != rowCount) {
      throw new IllegalStateException(keys.cardinality() + " keys; expected " + rowCount);
    }
    return backup;
  }

  private static void verifyFile(Path file, int version, BitSet keys) throws IOException {
    try (var input = new DataInputStream(new BufferedInputStream(Files.newInputStream(file)))) {
      for (int length = input.readInt(); length > 0; length = input.readInt()) {
        byte[] block = input.readNBytes(length);
        for (RowBlockReader row = new RowBlockReader(block); row.next(); ) {
          int key = (int) LittleEndian.getLong(block, row.getKeyOffset());
          for (int column = 0; column < COLUMN_COUNT; column++) {
            int offset = row.getEndOffset() - Long.BYTES * (COLUMN_COUNT - column);
            if (keys.get(key)
                || LittleEndian.getLong(block, offset) != (long) key * version + column) {
              throw new IllegalStateException("key " + key + " is repeated or has a wrong value");
            }
          }
          keys.set(key);
        }
      }
    }
  }

  private void timeStart(String name) throws Exception {
    System.out.printf("%s: %.1f s%n", name, startCluster());
  }

  /** Returns the seconds until a status that shows all replicas of every shard was requested. */
  private double startCluster() throws Exception {
    Stopwatch stopwatch = new Stopwatch();
    runCommand(
        Stream.concat(
                Stream.of("cluster", "up", "--registry-nodes", 1, "--data-dir", cluster),
                clusterOptions.stream())
            .toArray());
    while (true) {
      double seconds = stopwatch.getSeconds();
      if (printsTexts("\"under_replicated_count\":0,", "\"unavailable_count\":0,", "status")) {
        return seconds;
      }
    }
  }

  /** Returns once the registry has noticed the loss. */
  private void killNodes(List<String> nodeIds) throws Exception {
    for (String nodeId : nodeIds) {
      findProcess(nodeId).destroyForcibly();
    }
    Thread.sleep(3000);
  }

  /** Prints the size of one store's directory once it has not changed for 3 s, or after 30 s. */
  private void printSettledDiskSize() throws Exception {
    String previous = "";
    String size = "";
    for (int attempt = 0; attempt < 10 && (attempt == 0 || !size.equals(previous)); attempt++) {
      previous = size;
      Thread.sleep(3000);
      Process process = new ProcessBuilder("du", "-sm", cluster + "/store-1").start();
      size = readOutput(process).split("\\s", 2)[0];
    }
    System.out.println("disk: " + size + " MiB");
  }

  private void waitUntil(String firstText, String secondText, String... command) throws Exception {
    while (!printsTexts(firstText, secondText, command)) {
      Thread.sleep(100);
    }
  }

  private boolean printsTexts(String firstText, String secondText, String... command)
      throws Exception {
    String output = runCommand(Stream.concat(Stream.of(command), Stream.of("--json")).toArray());
    return output.contains(firstText) && output.contains(secondText);
  }

  private void timeStep(String name, Step step) throws Exception {
    Duration startCpuTime = measureStoreCpuTime();
    Stopwatch stopwatch = new Stopwatch();
    step.run();
    System.out.printf(
        "%s: %.1f s, %d s of store CPU%n",
        name, stopwatch.getSeconds(), measureStoreCpuTime().minus(startCpuTime).toSeconds());
  }

  private Duration measureStoreCpuTime() throws IOException {
    Duration total = Duration.ZERO;
    for (String nodeId : STORES) {
      total = total.plus(findProcess(nodeId).info().totalCpuDuration().orElseThrow());
    }
    return total;
  }

  private ProcessHandle findProcess(String nodeId) throws IOException {
    String processId =
        Files.readString(cluster.resolve("run/" + nodeId + ".pid")).split("\\s", 2)[0];
    return ProcessHandle.of(Long.parseLong(processId)).orElseThrow();
  }

  private String runCommand(Object... arguments) throws IOException, InterruptedException {
    List<String> command = new ArrayList<>(List.of(genlock));
    Stream.of(arguments).map(String::valueOf).forEach(command::add);
    Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
    String output = readOutput(process);
    if (process.waitFor() != 0) {
      throw new IllegalStateException(command + " failed: " + output);
    }
    return output;
  }

  private static String readOutput(Process process) throws IOException {
    return new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
  }

  private static void deleteTree(Path root) throws IOException {
    if (Files.exists(root)) {
      try (Stream<Path> paths = Files.walk(root)) {
        for (Path path : paths.sorted(Comparator.reverseOrder()).toList()) {
          Files.delete(path);
        }
      }
    }
  }
}
