package dev.genlock.harness.valkey;

import dev.genlock.core.error.GenlockException;
import dev.genlock.core.row.RowBlockWriter;
import dev.genlock.core.row.Timestamps;
import dev.genlock.harness.bench.InitialRows;
import dev.genlock.harness.bench.Peer;
import dev.genlock.harness.fault.Commands;
import dev.genlock.harness.workload.RowEncoder;
import dev.genlock.harness.workload.Workload;
import dev.genlock.harness.workload.WorkloadDeployment;
import dev.genlock.harness.workload.WorkloadView;
import dev.genlock.protocol.netty.NettyNetwork;
import dev.genlock.protocol.transport.EventLoop;
import java.io.File;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * Valkey Cluster with three copies of the data. Each client reads from one copy of every shard, and
 * the clients are spread evenly over the copies.
 *
 * @param server the {@code valkey-server} or {@code redis-server} program, next to its command-line
 *     client
 * @param shardCount 0 for one process per server CPU
 * @param settings {@code name=value} pairs for the servers' configuration
 * @param secure whether all connections use TLS
 */
public record ValkeyPeer(Path server, int shardCount, List<String> settings, boolean secure)
    implements Peer {
  private static final int MAX_SHARD_COUNT = 32;
  private static final int LOAD_THREAD_COUNT = 4;

  public ValkeyPeer {
    if (!Files.isExecutable(server)) {
      throw GenlockException.invalidArgument(server + " is not an executable file");
    }
    server = server.toAbsolutePath();
    if (shardCount < 0 || shardCount > MAX_SHARD_COUNT) {
      throw GenlockException.invalidArgument(
          "the peer's shard count must be at most %d, but is %d"
              .formatted(MAX_SHARD_COUNT, shardCount));
    }
    for (String setting : settings) {
      if (!setting.matches("[a-z-]+=.*")) {
        throw GenlockException.invalidArgument(
            "a peer setting must be name=value, but is '" + setting + "'");
      }
    }
  }

  /** Searches PATH for Valkey, and then for Redis. */
  public static Optional<Path> findServer() {
    List<String> directories =
        List.of(System.getenv().getOrDefault("PATH", "").split(File.pathSeparator));
    return Stream.of("valkey-server", "redis-server")
        .flatMap(name -> directories.stream().map(directory -> Path.of(directory, name)))
        .filter(Files::isExecutable)
        .findFirst();
  }

  @Override
  public String getName() {
    return Commands.run(server.toString(), "--version").strip();
  }

  @Override
  public Instance start(
      Workload workload,
      List<Integer> serverCpus,
      NettyNetwork network,
      Consumer<String> progress) {
    int shards =
        shardCount > 0
            ? shardCount
            : Math.clamp(serverCpus.size() / ValkeyCluster.COPY_COUNT, 1, MAX_SHARD_COUNT);
    progress.accept("  %d shards with %d copies each".formatted(shards, ValkeyCluster.COPY_COUNT));
    RunningCluster instance =
        new RunningCluster(
            workload, new ValkeyCluster(server, shards, serverCpus, settings, secure), network);
    try {
      instance.load(progress);
      return instance;
    } catch (RuntimeException error) {
      instance.close();
      throw error;
    }
  }

  private static final class RunningCluster implements Instance {
    private final Workload workload;
    private final ValkeyCluster cluster;
    private final NettyNetwork network;
    private final HashSchema schema;
    private final List<ValkeyClient> clients = new CopyOnWriteArrayList<>();

    RunningCluster(Workload workload, ValkeyCluster cluster, NettyNetwork network) {
      this.workload = workload;
      this.cluster = cluster;
      this.network = network;
      schema = new HashSchema(workload);
    }

    void load(Consumer<String> progress) {
      InitialRows.writeAll(
          workload.getViews(),
          Timestamps.toMicros(Instant.now()),
          LOAD_THREAD_COUNT,
          this::openSink,
          progress);
      cluster.waitUntilReplicated();
    }

    @Override
    public CompletableFuture<ReadClient> openReadClient(
        EventLoop loop, int clientIndex, List<WorkloadDeployment> deployments) {
      return openClient(loop, clientIndex % ValkeyCluster.COPY_COUNT).thenApply(client -> client);
    }

    @Override
    public CompletableFuture<WriteClient> openWriteClient(EventLoop loop) {
      return openClient(loop, 0).thenApply(client -> client);
    }

    @Override
    public boolean promisesReadAfterWrite() {
      return false;
    }

    @Override
    public long getReadMessageCount() {
      return clients.stream().mapToLong(ValkeyClient::getReadMessageCount).sum();
    }

    @Override
    public List<ProcessHandle> getProcesses() {
      return cluster.getProcesses();
    }

    @Override
    public long getTableBytes() {
      return cluster.sumUsedMemoryBytes();
    }

    @Override
    public void close() {
      cluster.close();
    }

    private CompletableFuture<ValkeyClient> openClient(EventLoop loop, int copy) {
      ValkeyClient client =
          new ValkeyClient(cluster, schema, loop, workload.getSpec().reads().toTimeout());
      clients.add(client);
      return client.open(network, copy);
    }

    private InitialRows.Sink openSink() {
      EventLoop loop = network.createLoop("valkey-load");
      ValkeyClient client = openClient(loop, 0).join();
      return new InitialRows.Sink() {
        @Override
        public RowEncoder createEncoder(WorkloadView view) {
          return ValkeyClient.createEncoder(view);
        }

        @Override
        public void writeBlock(WorkloadView view, RowBlockWriter block) {
          CompletableFuture.supplyAsync(() -> client.writeBlock(view, block), loop::execute)
              .thenCompose(replies -> replies)
              .join();
        }

        @Override
        public void close() {
          // The connections end with the network.
        }
      };
    }
  }
}
