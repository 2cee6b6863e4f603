package dev.genlock.registry.server;

import com.google.common.collect.Maps;
import dev.genlock.core.error.ErrorCode;
import dev.genlock.core.error.GenlockException;
import dev.genlock.core.image.ClusterImage;
import dev.genlock.protocol.admin.NodesReply;
import dev.genlock.protocol.netty.NettyNetwork;
import dev.genlock.protocol.security.NodeCredentials;
import dev.genlock.protocol.transport.Connection;
import dev.genlock.protocol.transport.EventLoop;
import dev.genlock.protocol.transport.FrameHandler;
import dev.genlock.registry.catalog.ReplicatedCatalog;
import dev.genlock.registry.host.Catalog;
import dev.genlock.registry.host.CatalogHost;
import dev.genlock.registry.host.WorkQueue;
import dev.genlock.registry.migration.LogMigration;
import dev.genlock.registry.migration.PreviousRelease;
import dev.genlock.registry.node.RegistryNode;
import dev.genlock.registry.node.RegistryNodeSettings;
import dev.genlock.registry.ratis.CommittedLog;
import dev.genlock.registry.ratis.RatisLog;
import dev.genlock.registry.roster.ClusterSummary;
import dev.genlock.registry.time.ClusterClock;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A running registry node: its event loop, its service port and its Ratis server. */
public final class RegistryServer implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(RegistryServer.class);
  private static final long PUBLISH_INTERVAL_NANOS = 50_000_000L;

  /** What other threads may read of the node. */
  private record Status(
      boolean ready, boolean leading, ClusterImage image, long clockOffsetMicros) {}

  private final NettyNetwork network;
  private final EventLoop loop;
  private final CompletableFuture<Void> termination = new CompletableFuture<>();
  private final AtomicBoolean closed = new AtomicBoolean();
  private final Map<WorkQueue, ExecutorService> background =
      Maps.toMap(
          List.of(WorkQueue.values()),
          queue ->
              Executors.newSingleThreadExecutor(
                  Thread.ofPlatform()
                      .name("genlock-registry-" + queue.name().toLowerCase(Locale.ROOT))
                      .daemon()
                      .factory()));
  private final ExecutorService imageEncoder =
      Executors.newSingleThreadExecutor(
          Thread.ofPlatform().name("genlock-registry-image").daemon().factory());
  private final RatisLog log;
  private final RegistryNode node;
  private volatile Status status =
      new Status(false, false, ClusterImage.EMPTY, ClusterClock.UNKNOWN);

  private RegistryServer(
      RegistrySettings settings, NettyNetwork network, Function<CatalogHost, Catalog> createCatalog)
      throws IOException {
    if (LogMigration.hasOldFormat(CommittedLog.readFirstInput(settings.dataDirectory()))) {
      PreviousRelease.checkAvailable();
    }
    this.network = network;
    loop = network.createLoop("genlock-registry");
    network.setUncaughtExceptionHandler((_, error) -> fail(error));
    RegistryNodeSettings nodeSettings = settings.node();
    log =
        new RatisLog(
            new RatisLog.Settings(
                nodeSettings.address(),
                nodeSettings.registryAddresses(),
                settings.consensusPort(),
                settings.dataDirectory(),
                settings.format(),
                settings.skipRestartCheck(),
                RatisLog.DEFAULT_SNAPSHOT_INTERVAL,
                settings.credentials()),
            loop,
            network,
            this::fail);
    node =
        new RegistryNode(
            nodeSettings,
            loop,
            queue -> Objects.requireNonNull(background.get(queue)),
            imageEncoder,
            network,
            log,
            createCatalog);
  }

  /** Binds the service port and returns. The node joins the other registry nodes afterwards. */
  public static RegistryServer start(RegistrySettings settings) {
    return start(
        settings,
        host ->
            new ReplicatedCatalog(host, settings.rollbackWindow(), settings.credentials() != null));
  }

  /** As {@link #start(RegistrySettings)}, with gauges in {@code meters}. */
  public static RegistryServer start(RegistrySettings settings, MeterRegistry meters) {
    RegistryServer server = start(settings);
    server.registerGauges(meters);
    return server;
  }

  /** As {@link #start(RegistrySettings)}, with another catalog. */
  public static RegistryServer start(
      RegistrySettings settings, Function<CatalogHost, Catalog> createCatalog) {
    NettyNetwork network = new NettyNetwork(settings.credentials());
    try {
      RegistryServer server = new RegistryServer(settings, network, createCatalog);
      network.listen(settings.node().address(), List.of(server.loop), server::accept);
      NodeCredentials.useClusterTime(settings.credentials(), server::getClusterTimeMicros);
      server.node.start();
      server.log.start(server.node);
      server.loop.execute(server::publishStatus);
      return server;
    } catch (IOException e) {
      network.close();
      throw new GenlockException(
          ErrorCode.INVALID_ARGUMENT,
          "cannot open the data directory " + settings.dataDirectory() + ": " + e,
          e);
    } catch (RuntimeException e) {
      network.close();
      throw e;
    }
  }

  /** Returns true if the node is a voter, and leads or follows a leader. */
  public boolean isReady() {
    return status.ready && !termination.isDone();
  }

  public boolean isLeading() {
    return status.leading && !termination.isDone();
  }

  /** Returns a recent image of this node, which may lag the leader's. */
  public ClusterImage getImage() {
    return status.image;
  }

  /** Returns a future that completes when the node has stopped, exceptionally after a failure. */
  public CompletableFuture<Void> getTermination() {
    return termination.copy();
  }

  /** Returns when the node has stopped, also if another thread is stopping it. */
  @Override
  public synchronized void close() {
    if (closed.compareAndSet(false, true)) {
      try {
        log.close();
      } catch (IOException e) {
        LOG.warn("Could not close the log cleanly", e);
      }
      background.values().forEach(ExecutorService::shutdownNow);
      imageEncoder.shutdownNow();
      network.close();
      termination.complete(null);
    }
  }

  /** Stops the node, whose state can no longer be trusted. */
  private void fail(Throwable error) {
    if (!closed.get() && termination.completeExceptionally(error)) {
      LOG.error("The registry node stops", error);
      Thread.ofPlatform().name("genlock-registry-stop").start(this::close);
    }
  }

  private FrameHandler accept(Connection connection) {
    return log.wrapHandler(connection, node.accept(connection));
  }

  /** Returns the wall clock's time until cluster time is known. Thread-safe. */
  private long getClusterTimeMicros() {
    long offsetMicros = status.clockOffsetMicros;
    return offsetMicros == ClusterClock.UNKNOWN
        ? loop.getWallTimeMicros()
        : loop.getNanoTime() / 1000 + offsetMicros;
  }

  private void publishStatus() {
    long timeMicros = node.getClusterTimeMicros();
    long offsetMicros =
        timeMicros == ClusterClock.UNKNOWN ? timeMicros : timeMicros - loop.getNanoTime() / 1000;
    status =
        new Status(
            log.isVoter() && node.isReady(), node.isLeading(), node.getImage(), offsetMicros);
    loop.schedule(PUBLISH_INTERVAL_NANOS, this::publishStatus);
  }

  /** Publishes the state of the node and of the cluster in {@code meters}. */
  public void registerGauges(MeterRegistry meters) {
    Map<String, Supplier<Number>> gauges = new LinkedHashMap<>();
    gauges.put("leading", () -> isLeading() ? 1 : 0);
    gauges.put("epoch", () -> getImage().epoch());
    gauges.put("nodes.live", () -> countNodes(true));
    gauges.put("nodes.failed", () -> countNodes(false));
    gauges.put("shards.unavailable", () -> getShardHealth().unavailableCount());
    gauges.put("shards.under.replicated", () -> getShardHealth().underReplicatedCount());
    gauges.put("shards.moving", () -> getShardHealth().movingCount());
    gauges.forEach(
        (name, value) -> Gauge.builder("genlock.registry." + name, value).register(meters));
  }

  private long countNodes(boolean live) {
    return getImage().nodes().values().stream().filter(info -> info.live() == live).count();
  }

  private NodesReply.ShardHealth getShardHealth() {
    return ClusterSummary.countShards(getImage());
  }
}
