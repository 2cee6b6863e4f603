package dev.genlock.harness.valkey;

import dev.genlock.core.error.ErrorCode;
import dev.genlock.core.error.GenlockException;
import dev.genlock.harness.fault.Commands;
import dev.genlock.launcher.cluster.ClusterOptions;
import dev.genlock.launcher.cluster.CpuShares;
import dev.genlock.launcher.cluster.Directories;
import dev.genlock.launcher.credentials.Authority;
import dev.genlock.protocol.security.NodeCredentials;
import io.netty.handler.ssl.SslContext;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The processes of a temporary Valkey Cluster on loopback: each shard has a primary, two replicas
 * and an equal range of hash slots. Persistence is off.
 */
final class ValkeyCluster implements AutoCloseable {
  static final int COPY_COUNT = 3;
  static final String HOST = "127.0.0.1";

  private static final int SLOT_COUNT = 16384;
  private static final int BUS_PORT_OFFSET = ClusterOptions.PORT_COUNT / 2;
  private static final Duration START_TIMEOUT = Duration.ofSeconds(60);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

  private final Path server;
  private final int shardCount;
  private final int basePort = ClusterOptions.DEFAULT.withFreeBasePort().basePort();
  private final Path directory;
  private final @Nullable Authority authority;
  private final @Nullable SslContext sslContext;
  private final List<Process> processes = new CopyOnWriteArrayList<>();
  private final Thread cleanupHook = new Thread(this::destroy, "valkey-cleanup");

  /**
   * Starts the cluster. {@code settings} are {@code name=value} pairs that override the defaults.
   */
  ValkeyCluster(
      Path server, int shardCount, List<Integer> cpus, List<String> settings, boolean secure) {
    this.server = server;
    this.shardCount = shardCount;
    try {
      directory = Files.createTempDirectory("genlock-valkey-");
    } catch (IOException error) {
      throw new UncheckedIOException(error);
    }
    authority = secure ? Authority.create(directory.resolve("credentials"), List.of()) : null;
    sslContext = authority == null ? null : authority.getAdminCredentials().getNettyContext();
    Runtime.getRuntime().addShutdownHook(cleanupHook);
    try {
      for (int port : getPorts()) {
        processes.add(
            launch(
                port,
                CpuShares.selectCpus(cpus, port - basePort, shardCount * COPY_COUNT),
                settings));
      }
      formCluster();
    } catch (RuntimeException error) {
      close();
      throw error;
    }
  }

  /** Returns the TLS context that Genlock's clients would use, or null without TLS. */
  @Nullable SslContext getSslContext() {
    return sslContext;
  }

  int getShardCount() {
    return shardCount;
  }

  /** Copy 0 is the primary. */
  int getPort(int shard, int copy) {
    return basePort + shard * COPY_COUNT + copy;
  }

  int getShard(int slot) {
    return slot * shardCount / SLOT_COUNT;
  }

  List<ProcessHandle> getProcesses() {
    return processes.stream().map(Process::toHandle).toList();
  }

  long sumUsedMemoryBytes() {
    return IntStream.of(getPorts()).mapToLong(port -> readInfoField(port, "used_memory")).sum();
  }

  /** Returns when every replica has applied all that its primary has. */
  void waitUntilReplicated() {
    for (int shard = 0; shard < shardCount; shard++) {
      long primaryOffset = getReplicationOffset(getPort(shard, 0));
      for (int copy = 1; copy < COPY_COUNT; copy++) {
        int port = getPort(shard, copy);
        waitUntil(port, "catch up", () -> getReplicationOffset(port) >= primaryOffset);
      }
    }
  }

  @Override
  public void close() {
    destroy();
    try {
      Runtime.getRuntime().removeShutdownHook(cleanupHook);
    } catch (IllegalStateException shutdownInProgress) {
      // The hook is running, and finds nothing left to delete.
    }
  }

  private int[] getPorts() {
    return IntStream.range(basePort, basePort + shardCount * COPY_COUNT).toArray();
  }

  private Process launch(int port, List<Integer> cpus, List<String> settings) {
    List<String> command = CpuShares.createCommandPrefix(cpus);
    command.add(server.toString());
    List<String> allSettings =
        new ArrayList<>(
            List.of(
                "bind=" + HOST,
                "port=" + port,
                "cluster-enabled=yes",
                "cluster-port=" + (port + BUS_PORT_OFFSET),
                "cluster-config-file=nodes-" + port + ".conf",
                "save=",
                "appendonly=no",
                "repl-diskless-sync-delay=0",
                "repl-diskless-load=swapdb",
                // A listpack is scanned for each field, so hashes of many views are better as
                // tables.
                "hash-max-listpack-entries=0",
                "hash-max-listpack-value=4096"));
    if (authority != null) {
      Path nodeDirectory = authority.getNodeDirectory();
      allSettings.addAll(
          List.of(
              "port=0",
              "tls-port=" + port,
              "tls-cluster=yes",
              "tls-replication=yes",
              "tls-auth-clients=no",
              "tls-ca-cert-file=" + authority.getCaFile(),
              "tls-cert-file=" + nodeDirectory.resolve(NodeCredentials.CERTIFICATE_FILE),
              "tls-key-file=" + nodeDirectory.resolve(NodeCredentials.KEY_FILE)));
    }
    allSettings.addAll(settings);
    for (String setting : allSettings) {
      String[] parts = setting.split("=", 2);
      command.addAll(List.of("--" + parts[0], parts[1]));
    }
    try {
      return new ProcessBuilder(command)
          .directory(directory.toFile())
          .redirectErrorStream(true)
          .redirectOutput(getLogFile(port))
          .start();
    } catch (IOException error) {
      throw new GenlockException(ErrorCode.UNAVAILABLE, "cannot start " + server + ": " + error);
    }
  }

  private void formCluster() {
    for (int port : getPorts()) {
      waitUntil(port, "start", () -> call(port, "ping").equals("PONG"));
    }
    for (int port : getPorts()) {
      call(port, "cluster meet %s %d %d".formatted(HOST, basePort, basePort + BUS_PORT_OFFSET));
    }
    for (int shard = 0; shard < shardCount; shard++) {
      int firstSlot = Math.ceilDiv(shard * SLOT_COUNT, shardCount);
      int endSlot = Math.ceilDiv((shard + 1) * SLOT_COUNT, shardCount);
      call(getPort(shard, 0), "cluster addslotsrange " + firstSlot + " " + (endSlot - 1));
    }
    for (int shard = 0; shard < shardCount; shard++) {
      String replicate = "cluster replicate " + call(getPort(shard, 0), "cluster myid");
      for (int copy = 1; copy < COPY_COUNT; copy++) {
        int port = getPort(shard, copy);
        waitUntil(port, "find its primary", () -> call(port, replicate).equals("OK"));
      }
    }
    for (int port : getPorts()) {
      waitUntil(
          port,
          "join the cluster",
          () ->
              call(port, "cluster info").contains("cluster_state:ok")
                  && !call(port, "info replication").contains("master_link_status:down"));
    }
  }

  private long getReplicationOffset(int port) {
    return readInfoField(port, "master_repl_offset");
  }

  private long readInfoField(int port, String name) {
    return Long.parseLong(call(port, "info").replaceFirst("(?s).*\n" + name + ":(\\d+).*", "$1"));
  }

  /** Returns the reply, or the error message of the command-line client. */
  private String call(int port, String command) {
    String client = server.getFileName().toString().replace("-server", "-cli");
    List<String> words =
        new ArrayList<>(
            List.of(server.resolveSibling(client).toString(), "-h", HOST, "-p", "" + port));
    if (authority != null) {
      words.addAll(List.of("--tls", "--cacert", authority.getCaFile().toString()));
    }
    words.addAll(List.of(command.split(" ")));
    try {
      return Commands.run(words.toArray(String[]::new)).strip();
    } catch (GenlockException notListening) {
      return notListening.getMessage();
    }
  }

  private void waitUntil(int port, String expectedState, BooleanSupplier condition) {
    long deadlineNanos = System.nanoTime() + START_TIMEOUT.toNanos();
    while (!condition.getAsBoolean()) {
      if (System.nanoTime() - deadlineNanos > 0 || !processes.get(port - basePort).isAlive()) {
        throw new GenlockException(
            ErrorCode.UNAVAILABLE,
            "%s on port %d did not %s. Its log:\n%s"
                .formatted(server, port, expectedState, readLog(port)));
      }
      LockSupport.parkNanos(POLL_INTERVAL.toNanos());
    }
  }

  private File getLogFile(int port) {
    return directory.resolve(port + ".log").toFile();
  }

  private String readLog(int port) {
    try {
      return Files.readString(getLogFile(port).toPath());
    } catch (IOException error) {
      return error.toString();
    }
  }

  private synchronized void destroy() {
    processes.forEach(Process::destroyForcibly);
    processes.forEach(process -> process.onExit().join());
    Directories.deleteTree(directory);
  }
}
