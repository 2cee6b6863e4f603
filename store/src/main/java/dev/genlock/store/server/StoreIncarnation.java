package dev.genlock.store.server;

import dev.genlock.core.error.ErrorCode;
import dev.genlock.core.error.GenlockException;
import dev.genlock.core.image.Address;
import dev.genlock.protocol.control.RegistryPosition;
import dev.genlock.protocol.netty.NettyNetwork;
import dev.genlock.protocol.security.NodeCredentials;
import dev.genlock.protocol.transport.EventLoop;
import dev.genlock.store.disk.DiskStorage;
import dev.genlock.store.disk.RowFileDirectory;
import dev.genlock.store.file.MemoryRowFileIo;
import dev.genlock.store.lease.Lease;
import dev.genlock.store.node.StoreNode;
import dev.genlock.store.scheduling.Handoff;
import dev.genlock.store.scheduling.SpareCpuMeter;
import dev.genlock.store.scheduling.ThreadAffinity;
import dev.genlock.store.scheduling.ThreadPriority;
import dev.genlock.store.serving.JitWarmup;
import dev.genlock.store.table.TableMemory;
import io.micrometer.core.instrument.MeterRegistry;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The threads, sockets, disk and memory of one {@link StoreNode}. */
final class StoreIncarnation implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(StoreIncarnation.class);
  private static final long DEPARTURE_TIMEOUT_MILLIS = 500;

  /** The history node polls every 0.1 s, but may be restarting too. */
  private static final long LOG_DRAIN_TIMEOUT_SECONDS = 8;

  private final NettyNetwork network;
  private final EventLoop loop;
  private final List<TableMemory> memories = new ArrayList<>(List.of(new TableMemory()));
  private final WorkerThreads workers;
  private final CompletableFuture<Throwable> failure = new CompletableFuture<>();
  private volatile @Nullable DiskStorage disk;
  private final List<RowFileDirectory> archives = new CopyOnWriteArrayList<>();
  private volatile @Nullable StoreNode node;
  private @Nullable LayoutSaver layoutSaver;
  private volatile @Nullable PacketCostMeter packetCost;

  StoreIncarnation(@Nullable NodeCredentials credentials) {
    network = new NettyNetwork(credentials);
    loop = network.createLoop("genlock-node");
    workers = new WorkerThreads(loop, failure::complete);
  }

  /** Opens the disk, binds the ports, and starts the recovery. */
  void start(StoreSettings settings, MeterRegistry meterRegistry, @Nullable WarmupSettings warmup) {
    network.setUncaughtExceptionHandler((_, error) -> failure.complete(error));
    ThreadPriority.setSafepointPriority();
    loop.execute(() -> ThreadPriority.setPriority(ThreadPriority.Role.PROTOCOL_LOOP));
    DiskStorage storage = DiskStorage.open(settings.dataDirectory(), loop, failure::complete);
    disk = storage;
    Path temporaryPath = RowFileDirectory.createTemporaryDirectory(settings.dataDirectory());
    List<StoreNode.ShardLoop> shardLoops = new ArrayList<>();
    for (int index = 0; index < Math.max(1, settings.shardThreadCount()); index++) {
      shardLoops.add(createShardLoop(settings, temporaryPath, index));
    }
    storage.setShardLoops(
        shardId -> shardLoops.get(Handoff.getLoopIndex(shardId, shardLoops.size())).loop());
    StoreNode.Host host =
        new StoreNode.Host(
            loop,
            StoreIncarnation::startImageThread,
            network,
            storage,
            shardLoops,
            workers,
            meterRegistry,
            reason -> failure.complete(new GenlockException(ErrorCode.CONFLICT, reason)));
    StoreNode created =
        CompletableFuture.supplyAsync(() -> new StoreNode(settings.node(), host), loop::execute)
            .join();
    List<EventLoop> readLoops = createReadLoops(settings.readThreadCount());
    network.listen(
        new Address(settings.bindHost(), settings.node().peerAddress().port()),
        List.of(loop),
        created::acceptPeer);
    network.listenForClients(
        new Address(settings.bindHost(), settings.node().clientAddress().port()),
        readLoops,
        created::acceptClient);
    node = created;
    packetCost = new PacketCostMeter(created::setFrameBudget);
    NodeCredentials.useClusterTime(
        settings.credentials(), () -> getClusterTimeMicros(created.getLease()));
    RegistryPosition savedPosition = storage.readRegistryPosition();
    LayoutSaver saver =
        new LayoutSaver(
            created::getImage, created::getRegistryPosition, storage, failure::complete);
    layoutSaver = saver;
    loop.execute(
        () -> created.setLayoutSaver(onSaved -> saver.saveNow(() -> loop.execute(onSaved))));
    if (settings.shardThreadCount() > 0) {
      loop.execute(
          () -> created.setSpareCpuMeter(SpareCpuMeter.createForThisProcess()::measureSpareCpu));
    }
    loop.execute(() -> created.setImageListener(saver::savePositionSoon));
    CompletableFuture<Void> warmedUp =
        warmup == null
            ? CompletableFuture.completedFuture(null)
            : CompletableFuture.runAsync(
                () -> runWarmup(settings, warmup, storage),
                Thread.ofPlatform().name("genlock-warmup-start").daemon()::start);
    // On a single processor, the warm-up would delay the node's leases.
    Runnable beforeRegistration =
        Runtime.getRuntime().availableProcessors() == 1 ? warmedUp::join : () -> {};
    loop.execute(
        () -> {
          created.setWarmingUp(!warmedUp.isDone());
          var _ = warmedUp.thenRunAsync(() -> created.setWarmingUp(false), loop::execute);
          created.start(savedPosition, beforeRegistration);
        });
    // After a restart of all nodes, this overlaps the registry's start.
    var _ = warmedUp.thenRun(workers::loadCompiler);
  }

  private List<EventLoop> createReadLoops(int loopCount) {
    List<Integer> cpus =
        ThreadAffinity.selectLoopCpus(
            ThreadAffinity.readAllowedCpus(), loopCount, new SplittableRandom());
    List<EventLoop> readLoops = new ArrayList<>();
    for (int index = 0; index < loopCount; index++) {
      EventLoop readLoop = network.createLoop("genlock-read-" + index);
      readLoop.execute(() -> ThreadPriority.setPriority(ThreadPriority.Role.READ_LOOP));
      if (!cpus.isEmpty()) {
        int cpu = cpus.get(index);
        readLoop.execute(() -> ThreadAffinity.pinCurrentThread(cpu));
      }
      readLoops.add(readLoop);
    }
    return readLoops;
  }

  /** Leases and the reads of new routes wait for {@code task}, so it has a read loop's priority. */
  private static void startImageThread(Runnable task) {
    Thread.ofPlatform()
        .name("genlock-image")
        .daemon()
        .start(
            () -> {
              ThreadPriority.setPriority(ThreadPriority.Role.READ_LOOP);
              task.run();
            });
  }

  private StoreNode.ShardLoop createShardLoop(
      StoreSettings settings, Path temporaryPath, int index) {
    EventLoop shardLoop =
        settings.shardThreadCount() == 0 ? loop : network.createLoop("genlock-shard-" + index);
    shardLoop.execute(() -> ThreadPriority.setPriority(ThreadPriority.Role.PROTOCOL_LOOP));
    archives.add(
        new RowFileDirectory(
            settings.dataDirectory(), temporaryPath, shardLoop, failure::complete));
    if (index > 0) {
      memories.add(memories.getFirst().createSibling());
    }
    return new StoreNode.ShardLoop(
        shardLoop, memories.getLast(), archives.getLast(), workers.createPool(shardLoop));
  }

  /** Returns the wall clock's time before the first lease. */
  private long getClusterTimeMicros(Lease lease) {
    return lease.epoch() == 0
        ? loop.getWallTimeMicros()
        : lease.getClusterTimeMicros(loop.getNanoTime());
  }

  /** The warm-up's node is never started, so it reads only the ids of {@code storage}. */
  private void runWarmup(StoreSettings settings, WarmupSettings warmup, DiskStorage storage) {
    try {
      JitWarmup.run(
          warmup.timeLimit(),
          settings.credentials(),
          (warmupLoop, warmupNetwork, warmupMemory) ->
              new StoreNode(
                      settings.node(),
                      new StoreNode.Host(
                          warmupLoop,
                          warmupLoop::execute,
                          warmupNetwork,
                          storage,
                          List.of(
                              new StoreNode.ShardLoop(
                                  warmupLoop,
                                  warmupMemory,
                                  new MemoryRowFileIo(warmupLoop),
                                  workers.createPool(warmupLoop))),
                          workers,
                          warmup.meterRegistry(),
                          _ -> {}))
                  .getClientService());
    } catch (RuntimeException error) {
      LOG.warn("the warm-up failed, so the first reads will be slow", error);
    }
  }

  /** Completes with the first error after which this incarnation must not continue. */
  CompletableFuture<Throwable> getFailure() {
    return failure;
  }

  /** Returns whether the node holds a lease, and may become a reader. */
  boolean isReady() {
    StoreNode current = node;
    return current != null && !current.isWarmingUp() && getLeaseRemainingNanos() > 0;
  }

  boolean hasAllReplicas() {
    StoreNode current = node;
    return current != null && isReady() && current.hasAllReplicas();
  }

  long getLeaseRemainingNanos() {
    StoreNode current = node;
    return current == null
        ? 0
        : Math.max(0, current.getLease().deadlineNanos() - loop.getLeaseNanoTime());
  }

  long getEpoch() {
    StoreNode current = node;
    return current == null ? 0 : current.getLease().epoch();
  }

  double getPacketCostSeconds() {
    PacketCostMeter meter = packetCost;
    return meter == null ? 0 : meter.getCostNanos() / 1e9;
  }

  int getFramesPerSecond() {
    StoreNode current = node;
    return current == null ? 0 : current.getFrameBudget().framesPerSecond();
  }

  long getTableBytes() {
    StoreNode current = node;
    return current == null ? 0 : current.getTableBytes();
  }

  long getRequiredDiskBytes() {
    StoreNode current = node;
    return current == null ? 0 : current.getRequiredDiskBytes();
  }

  long getDiskBytes() {
    DiskStorage storage = disk;
    return storage == null || archives.isEmpty()
        ? 0
        : storage.getUsedBytes() + archives.getFirst().measureFiles();
  }

  /**
   * Returns whether the history node collected the queued logged reads in time. Serving continues.
   */
  boolean drainLoggedReads() {
    StoreNode current = node;
    return current == null
        || CompletableFuture.supplyAsync(
                current.getClientService()::drainLoggedReads, loop::execute)
            .thenCompose(drained -> drained.thenApply(_ -> true))
            .completeOnTimeout(false, LOG_DRAIN_TIMEOUT_SECONDS, TimeUnit.SECONDS)
            .join();
  }

  /** Tells the registry why the node stops, and waits briefly until it has left its shards. */
  void announceStop(String reason) {
    StoreNode current = node;
    if (current != null && getEpoch() > 0) {
      CompletableFuture.supplyAsync(() -> current.announceStop(reason), loop::execute)
          .thenCompose(departure -> departure)
          .completeOnTimeout(false, DEPARTURE_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS)
          .join();
    }
  }

  @Override
  public void close() {
    node = null;
    if (packetCost != null) {
      packetCost.close();
    }
    network.close();
    workers.close();
    if (layoutSaver != null) {
      layoutSaver.close();
    }
    // The archive files go first, while the storage still holds the directory's lock.
    try (var _ = disk) {
      archives.forEach(RowFileDirectory::close);
    } finally {
      memories.forEach(TableMemory::close);
    }
  }
}
