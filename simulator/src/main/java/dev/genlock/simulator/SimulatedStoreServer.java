package dev.genlock.simulator;

import dev.genlock.core.definition.ViewDefinition;
import dev.genlock.core.image.Address;
import dev.genlock.core.image.ClusterImage;
import dev.genlock.core.image.LeaseTimes;
import dev.genlock.core.image.MemoryLimits;
import dev.genlock.core.row.KeyCodec;
import dev.genlock.core.row.KeyHash;
import dev.genlock.protocol.control.NodeCapabilities;
import dev.genlock.protocol.transport.EventLoop;
import dev.genlock.protocol.transport.Network;
import dev.genlock.simulator.machine.SimulatedDisk;
import dev.genlock.simulator.machine.SimulatedHost;
import dev.genlock.simulator.machine.SimulatedLoop;
import dev.genlock.simulator.machine.SimulatedProcess;
import dev.genlock.simulator.machine.WriteFault;
import dev.genlock.store.disk.ShardDisk;
import dev.genlock.store.lease.Lease;
import dev.genlock.store.materialization.generation.TransformCompiler;
import dev.genlock.store.materialization.write.WorkerPool;
import dev.genlock.store.node.StoreNode;
import dev.genlock.store.node.StoreNodeSettings;
import dev.genlock.store.round.FrameBudget;
import dev.genlock.store.scheduling.Handoff;
import dev.genlock.store.state.BatchLimits;
import dev.genlock.store.table.RowTable;
import dev.genlock.store.table.TableMemory;
import dev.genlock.transform.ViewTransform;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Runs a production {@link StoreNode}, with its real off-heap tables, on a simulated disk. */
final class SimulatedStoreServer implements Server {
  private static final int CLIENT_PORT = 1;
  private static final int PEER_PORT = 2;
  private static final int ZONE_COUNT = 3;

  /** The time in which a node frees a dropped table and reports that to the registry. */
  private static final long MEMORY_RELEASE_NANOS = 1_000_000_000;

  private static final long REPORT_POLL_NANOS = 10_000_000;
  private static final int FILLER_ROW_BYTES = 32 << 10;
  private static final long MAX_WARMUP_NANOS = 200_000_000;
  private static final long MAX_COMPILE_NANOS = 100_000_000;
  private static final long MAX_WORKER_NANOS = 20_000_000;
  static final long DEPARTURE_TIMEOUT_NANOS = 500_000_000;
  private static final long RESTART_DELAY_NANOS = 100_000_000;

  private Consumer<FrameBudget> setFrameBudget = _ -> {};

  /** Compiled transforms are immutable, so all simulations share them. */
  private static final Map<ViewDefinition, ViewTransform> TRANSFORMS = new ConcurrentHashMap<>();

  private final SimulatedCluster cluster;
  private final SimulatedHost host;
  private StoreNodeSettings settings;
  private final MeterRegistry meters = new SimpleMeterRegistry();

  /** A killed process may still be suspended inside a call, so its tables are freed at the end. */
  private final List<TableMemory> memories = new ArrayList<>();

  private final SortedMap<Double, Long> memoryFaultEndNanosByFraction = new TreeMap<>();

  /** Lengthens the warm-up of each later process. */
  long warmupNanos;

  private SimulatedDisk disk;
  private SimulatedDisk oldDisk;
  private int diskCount;
  private ClusterImage savedImage = ClusterImage.EMPTY;
  private Supplier<ClusterImage> newestImage = () -> ClusterImage.EMPTY;
  private Supplier<@Nullable Lease> newestLease = () -> null;
  private Supplier<OptionalLong> clusterTimeMicros = OptionalLong::empty;
  private Consumer<Runnable> announceStop = Runnable::run;
  private LongSupplier getTableBytes = () -> 0;

  SimulatedStoreServer(SimulatedCluster cluster, int number, List<Address> registryAddresses) {
    this.cluster = cluster;
    String name = "store-" + number;
    host = cluster.network.createHost(name);
    int batchBytes = cluster.shape.batchBytes();
    settings =
        new StoreNodeSettings(
            name,
            "zone-" + number % ZONE_COUNT,
            new Address(name, CLIENT_PORT),
            new Address(name, PEER_PORT),
            registryAddresses,
            cluster.memoryLimitBytes,
            new BatchLimits(4 * batchBytes, batchBytes, 4 * batchBytes, 8 * batchBytes),
            cluster.shape.frameBudget(),
            cluster.shape.visibility(),
            CAPABILITIES);
    disk = createDisk();
    oldDisk = disk.copy();
  }

  @Override
  public SimulatedHost getHost() {
    return host;
  }

  @Override
  public void setCapabilities(NodeCapabilities capabilities) {
    settings = settings.withCapabilities(capabilities);
  }

  @Override
  public void start() {
    SimulatedProcess process = host.startProcess();
    SimulatedLoop loop = process.createLoop();
    List<SimulatedLoop> shardLoops =
        cluster.shape.shardLoopCount() == 0
            ? List.of(loop)
            : Stream.generate(process::createLoop).limit(cluster.shape.shardLoopCount()).toList();
    List<EventLoop> readLoops =
        Stream.<EventLoop>generate(process::createLoop)
            .limit(cluster.shape.readLoopCount())
            .toList();
    Network sockets = cluster.network.attach(process);
    TableMemory memory = new TableMemory();
    ShardDisk shardDisk =
        disk.open(
            loop, shardId -> shardLoops.get(Handoff.getLoopIndex(shardId, shardLoops.size())));
    List<StoreNode.ShardLoop> groups =
        shardLoops.stream()
            .map(shardLoop -> createShardLoop(shardLoop, memory.createSibling()))
            .toList();
    getTableBytes = () -> groups.stream().mapToLong(group -> group.tables().getUsedBytes()).sum();
    TransformCompiler compiler =
        (view, onCompiled) ->
            loop.schedule(
                loop.getRandom().nextLong(MAX_COMPILE_NANOS),
                () ->
                    onCompiled.accept(
                        view.hasRelease1Limits()
                            ? ViewTransform.compile(view.definition(), true)
                            : TRANSFORMS.computeIfAbsent(view.definition(), ViewTransform::compile),
                        null));

    StoreNode.Host environment =
        new StoreNode.Host(
            loop,
            loop::execute,
            sockets,
            shardDisk,
            groups,
            compiler,
            meters,
            this::restartRejected);
    loop.execute(
        () -> {
          StoreNode node = new StoreNode(settings, environment);
          if (cluster.shape.shardLoopCount() > 0) {
            // The node is busy, half busy and idle in turn.
            node.setSpareCpuMeter(() -> cluster.scheduler.getNowNanos() / 3_000_000_000L % 3 / 2.0);
          }
          node.setLayoutSaver(
              onSaved -> {
                ClusterImage image = node.getImage();
                loop.schedule(
                    getDisk().getRemainingStallNanos() + cluster.shape.maxSyncNanos(),
                    () -> {
                      savedImage = image;
                      onSaved.run();
                    });
              });
          node.setWarmingUp(true);
          loop.schedule(
              warmupNanos + loop.getRandom().nextLong(MAX_WARMUP_NANOS),
              () -> node.setWarmingUp(false));
          try {
            node.start();
          } catch (SimulatedDisk.CorruptionException _) {
            // The node moves its data aside, and starts again with an empty disk.
            cluster.scheduler.schedule(
                0,
                () -> {
                  crash(false, RESTART_DELAY_NANOS);
                  replaceDisk(true);
                });
            return;
          }
          if (process.isRunning()) {
            newestImage = node::getImage;
            newestLease = node::getLease;
            clusterTimeMicros =
                () ->
                    process.isRunning() && node.getLease().epoch() > 0
                        ? OptionalLong.of(
                            node.getLease().getClusterTimeMicros(process.getNanoTime()))
                        : OptionalLong.empty();
            setFrameBudget = node::setFrameBudget;
            announceStop =
                onLeft ->
                    loop.execute(
                        () -> {
                          var _ = node.announceStop("planned").thenRun(onLeft);
                        });
            sockets.listen(settings.peerAddress(), List.of(loop), node::acceptPeer);
            sockets.listen(settings.clientAddress(), readLoops, node::acceptClient);
          }
        });
  }

  private StoreNode.ShardLoop createShardLoop(SimulatedLoop loop, TableMemory memory) {
    memories.add(memory);

    WorkerPool workers =
        (task, onDone) ->
            loop.schedule(
                loop.getRandom().nextLong(MAX_WORKER_NANOS),
                () -> {
                  task.run();
                  onDone.run();
                });
    return new StoreNode.ShardLoop(loop, memory, disk.openRowFiles(loop), workers);
  }

  @Override
  public void setWriteFault(@Nullable WriteFault fault) {
    disk.setWriteFault(fault);
  }

  /** Stops the process as a signal does: once it has left its shards, or after a timeout. */
  void stopGracefully(long downNanos) {
    SimulatedProcess process = host.findProcess();
    Runnable stop =
        () -> {
          if (process != null && process.isRunning()) {
            crash(false, downNanos);
          }
        };
    announceStop.accept(() -> cluster.scheduler.schedule(0, stop));
    cluster.scheduler.schedule(DEPARTURE_TIMEOUT_NANOS, stop);
  }

  Address getClientAddress() {
    return settings.clientAddress();
  }

  long getTableBytes() {
    return getTableBytes.getAsLong();
  }

  Address getPeerAddress() {
    return settings.peerAddress();
  }

  /** Returns the lease of the newest process. */
  Lease getLease() {
    return Objects.requireNonNull(newestLease.get());
  }

  /** Returns the estimate of cluster time, if a process runs and has had a lease. */
  OptionalLong findClusterTimeMicros() {
    return clusterTimeMicros.get();
  }

  /** Returns the epoch of the newest process's image. */
  long getEpoch() {
    return newestImage.get().epoch();
  }

  /** Returns the epoch under which the newest process answers reads. */
  long getServedEpoch() {
    return Objects.requireNonNull(newestLease.get()).epoch();
  }

  /** Returns the sum of a counter over all of the node's processes. */
  void setFrameBudget(FrameBudget budget) {
    setFrameBudget.accept(budget);
  }

  double getCount(String counterName, String... tags) {
    return meters.counter(counterName, tags).count();
  }

  /** Returns the newest image whose layout the node has waited to be saved. */
  ClusterImage getSavedImage() {
    return savedImage;
  }

  SimulatedDisk getDisk() {
    return disk;
  }

  /** Adds a table of no shard until the running process uses {@code fraction} of its memory. */
  void fillMemory(double fraction, long durationNanos) {
    TableMemory memory = memories.getLast();
    RowTable fillerTable = memory.createTable(0);
    byte[] row = new byte[FILLER_ROW_BYTES];
    for (long index = 0; getTableBytes.getAsLong() < fraction * cluster.memoryLimitBytes; index++) {
      byte[] key = KeyCodec.encodeInt64(index);
      fillerTable.put(KeyHash.compute(key, 0, key.length), key, 0, key.length, row, 0, row.length);
    }
    cluster.scheduler.trace(host.getName(), () -> "uses " + getTableBytes.getAsLong() + " bytes");
    cluster.scheduler.schedule(
        durationNanos,
        () -> {
          fillerTable.drop();
          awaitMemoryReport(
              Math.min(fraction, MemoryLimits.BACKGROUND_FRACTION), createRenewalCheck());
        });
    long endNanos = cluster.scheduler.takeTimestampNanos() + durationNanos + MEMORY_RELEASE_NANOS;
    memoryFaultEndNanosByFraction.merge(fraction, endNanos, Math::max);
  }

  /**
   * Extends a memory fault for as long as another fault keeps a live node from reporting its end.
   * The registry rightly decides by the newest report that it has. Writes do not depend on it.
   */
  private void awaitMemoryReport(double fraction, BooleanSupplier hasRenewed) {
    if (cluster.getImage().isLive(host.getName()) && !hasRenewed.getAsBoolean()) {
      long endNanos = cluster.scheduler.getNowNanos() + REPORT_POLL_NANOS;
      memoryFaultEndNanosByFraction.merge(fraction, endNanos, Math::max);
      cluster.scheduler.schedule(REPORT_POLL_NANOS, () -> awaitMemoryReport(fraction, hasRenewed));
    }
  }

  /**
   * Returns a check of whether the registry has granted a lease request that is sent from now on. A
   * delegate's grant does not count, because it carries no report.
   */
  private BooleanSupplier createRenewalCheck() {
    SimulatedProcess process = host.findProcess();
    Supplier<@Nullable Lease> currentLease = newestLease;
    long endNanos = process == null ? 0 : process.getNanoTime() + LeaseTimes.LEASE_NANOS;
    return () -> {
      Lease lease = newestLease.get();
      boolean hasRestarted = !newestLease.equals(currentLease);
      return lease != null
          && lease.epoch() > 0
          && (hasRestarted
              || (process != null
                  && lease.registryEndMicros() > lease.getClusterTimeMicros(endNanos)));
    };
  }

  boolean hasFilledMemory(double fraction, long sinceNanos) {
    return memoryFaultEndNanosByFraction.tailMap(fraction).values().stream()
        .anyMatch(endNanos -> endNanos >= sinceNanos);
  }

  /** Remembers the present contents of the disk for {@link #replaceDisk}. */
  void copyDisk() {
    oldDisk = disk.copy();
  }

  /** Gives the next process an empty disk or the last copy. No process may be running. */
  void replaceDisk(boolean empty) {
    disk = empty ? createDisk() : oldDisk.copy();
  }

  /** Frees the tables, and adds the node's own counters to those of the run. */
  void close() {
    memories.forEach(TableMemory::close);
    meters.forEachMeter(
        meter -> {
          if (meter instanceof Counter counter && counter.count() > 0) {
            String code = meter.getId().getTag("code");
            String name = meter.getId().getName().replace("genlock.", "");
            cluster.scheduler.addToCounter(
                code == null ? name : name + "." + code, (long) counter.count());
          }
        });
  }

  /** A service manager restarts a process that the registry told to stop. */
  private void restartRejected(String reason) {
    cluster.scheduler.incrementCounter("store.rejected");
    cluster.scheduler.trace(host.getName(), () -> "is rejected: " + reason);
    crash(false, RESTART_DELAY_NANOS);
  }

  private SimulatedDisk createDisk() {
    return new SimulatedDisk(
        cluster.scheduler,
        host.getName() + "-disk-" + ++diskCount,
        cluster.shape.maxSyncNanos(),
        cluster.shape.maxLogLength());
  }
}
