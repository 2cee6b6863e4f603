package dev.genlock.store.server;

import dev.genlock.protocol.process.Supervisor;
import dev.genlock.store.disk.DiskException;
import dev.genlock.store.disk.DiskStorage;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import java.lang.management.CompilationMXBean;
import java.lang.management.ManagementFactory;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.ToDoubleFunction;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A store process. After a disk failure it stops serving, reports the cause, and starts a new
 * incarnation: with a new disk id if the data is damaged, or once there is space if the disk was
 * full. The new incarnation catches up from its peers. Any other failure ends the server.
 */
public final class StoreServer implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(StoreServer.class);
  private static final long MIN_FREE_DISK_BYTES = 64 << 20;

  private final StoreSettings settings;
  private final MeterRegistry meterRegistry;
  private final @Nullable WarmupSettings warmup;
  private final Counter diskFailures;
  private final Supervisor supervisor;
  private final CompilationMonitor compilation = new CompilationMonitor();
  private volatile @Nullable StoreIncarnation incarnation;
  private boolean hasStarted;

  private StoreServer(
      StoreSettings settings, MeterRegistry meterRegistry, @Nullable WarmupSettings warmup) {
    this.warmup = warmup;
    this.settings = settings;
    supervisor = new Supervisor(settings.dataDirectory(), MIN_FREE_DISK_BYTES);
    this.meterRegistry = meterRegistry;
    diskFailures = meterRegistry.counter("genlock.store.disk.failures");
  }

  /** Returns at once. {@link #getTermination} reports a failure to start. */
  public static StoreServer start(StoreSettings settings, MeterRegistry meterRegistry) {
    return start(settings, meterRegistry, null);
  }

  /** Starts a server that runs {@code warmup}, if any, while it loads its disk. */
  public static StoreServer start(
      StoreSettings settings, MeterRegistry meterRegistry, @Nullable WarmupSettings warmup) {
    StoreServer server = new StoreServer(settings, meterRegistry, warmup);
    server.registerGauge("lease.remaining.seconds", node -> node.getLeaseRemainingNanos() / 1e9);
    server.registerGauge("epoch", StoreIncarnation::getEpoch);
    server.registerGauge("table.bytes", StoreIncarnation::getTableBytes);
    server.registerGauge("packet.cost.seconds", StoreIncarnation::getPacketCostSeconds);
    server.registerGauge("frame.budget", StoreIncarnation::getFramesPerSecond);
    server.registerGauge("disk.bytes", StoreIncarnation::getDiskBytes);
    server.registerGauge("disk.required.bytes", StoreIncarnation::getRequiredDiskBytes);
    server.registerGauge("memory.limit.bytes", _ -> settings.node().memoryLimitBytes());
    server.supervisor.start(server::runOnce);
    if (warmup != null) {
      server.sampleCompilation();
    }
    return server;
  }

  /** Returns whether the node is registered, holds a lease and has ended its warm-up. */
  public boolean isReady() {
    StoreIncarnation current = incarnation;
    return current != null && current.isReady();
  }

  /** Returns whether the node is so far caught up and warmed up that another node may stop. */
  public boolean canReplacePeer() {
    return hasAllReplicas() && (warmup == null || compilation.isSteady());
  }

  private boolean hasAllReplicas() {
    StoreIncarnation current = incarnation;
    return current != null && current.hasAllReplicas();
  }

  /** Completes when the server has stopped, exceptionally if it failed. */
  public CompletableFuture<@Nullable Void> getTermination() {
    return supervisor.getTermination();
  }

  @Override
  public void close() {
    supervisor.close();
  }

  private void registerGauge(String name, ToDoubleFunction<StoreIncarnation> getValue) {
    Gauge.builder(
            "genlock.store." + name,
            () -> {
              StoreIncarnation current = incarnation;
              return current == null ? 0 : getValue.applyAsDouble(current);
            })
        .register(meterRegistry);
  }

  /** Repeats itself until the compilers are steady or the server has stopped. */
  private void sampleCompilation() {
    CompilationMXBean compilers = ManagementFactory.getCompilationMXBean();
    compilation.recordSample(
        hasAllReplicas(), compilers == null ? 0 : compilers.getTotalCompilationTime());
    if (!compilation.isSteady() && !getTermination().isDone()) {
      CompletableFuture.delayedExecutor(
              CompilationMonitor.SAMPLE_INTERVAL_MILLIS, TimeUnit.MILLISECONDS)
          .execute(this::sampleCompilation);
    }
  }

  private void runOnce() throws Throwable {
    try {
      runIncarnation();
    } catch (DiskException e) {
      recoverFromDiskFailure(e);
    }
  }

  private void runIncarnation() throws Throwable {
    try (StoreIncarnation current = new StoreIncarnation(settings.credentials())) {
      current.start(settings, meterRegistry, hasStarted ? null : warmup);
      incarnation = current;
      hasStarted = true;
      supervisor.awaitUnlessClosed(current.getFailure());
      Throwable failure = current.getFailure().getNow(null);
      if (failure == null && !current.drainLoggedReads()) {
        LOG.warn("stopping with logged reads that no history node has collected");
      }
      current.announceStop(
          failure == null ? "the process was stopped" : String.valueOf(failure.getMessage()));
      if (failure != null) {
        throw failure;
      }
    } finally {
      incarnation = null;
    }
  }

  private void recoverFromDiskFailure(DiskException failure) {
    // A held lock or an unknown format version does not go away by waiting.
    if (!failure.isCorruption() && !hasStarted && supervisor.hasFreeSpace()) {
      throw failure;
    }
    diskFailures.increment();
    LOG.error("stopped serving: {}", failure.getMessage());
    if (failure.isCorruption()) {
      LOG.error(
          "moved the damaged data to {}; the node will copy its shards from its peers",
          DiskStorage.quarantine(settings.dataDirectory()));
    } else if (!supervisor.hasFreeSpace()) {
      LOG.error(
          "waiting until {} has {} MiB free", settings.dataDirectory(), MIN_FREE_DISK_BYTES >> 20);
    }
  }
}
