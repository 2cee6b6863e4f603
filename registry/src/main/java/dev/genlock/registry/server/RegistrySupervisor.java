package dev.genlock.registry.server;

import dev.genlock.core.error.GenlockException;
import dev.genlock.protocol.process.Supervisor;
import dev.genlock.registry.ratis.DiskFailures;
import io.micrometer.core.instrument.MeterRegistry;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A registry process. After a disk failure it stops its server, reports the cause, and starts a new
 * one: at once after a failed write or sync, once there is space if the disk was full, or with a
 * new id if the data is damaged and other voters hold a copy. Any other failure ends it.
 */
public final class RegistrySupervisor implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(RegistrySupervisor.class);
  private static final long MIN_FREE_DISK_BYTES = 16 << 20;

  private RegistrySettings settings;
  private final MeterRegistry meters;
  private final Supervisor supervisor;
  private volatile @Nullable RegistryServer server;

  private RegistrySupervisor(RegistrySettings settings, MeterRegistry meters) {
    this.settings = settings;
    supervisor = new Supervisor(settings.dataDirectory(), MIN_FREE_DISK_BYTES);
    this.meters = meters;
  }

  /** Returns at once. {@link #getTermination} reports a failure to start. */
  public static RegistrySupervisor start(RegistrySettings settings, MeterRegistry meters) {
    RegistrySupervisor node = new RegistrySupervisor(settings, meters);
    node.supervisor.start(node::runOnce);
    return node;
  }

  /** Returns true if the node is a voter, and leads or follows a leader. */
  public boolean isReady() {
    RegistryServer current = server;
    return current != null && current.isReady();
  }

  /** Completes when the node has stopped, exceptionally if it failed. */
  public CompletableFuture<@Nullable Void> getTermination() {
    return supervisor.getTermination();
  }

  @Override
  public void close() {
    supervisor.close();
  }

  private void runOnce() throws IOException {
    try {
      runServer(settings);
    } catch (CompletionException | GenlockException failure) {
      recoverFromDiskFailure(failure);
    }
    settings = settings.withSkipRestartCheck(false);
  }

  private void runServer(RegistrySettings serverSettings) {
    // A gauge that is already registered would keep reading the previous server.
    meters.getMeters().stream()
        .filter(meter -> meter.getId().getName().startsWith("genlock.registry."))
        .forEach(meters::remove);
    try (RegistryServer current = RegistryServer.start(serverSettings, meters)) {
      server = current;
      supervisor.awaitUnlessClosed(current.getTermination());
    }
  }

  private void recoverFromDiskFailure(RuntimeException failure) throws IOException {
    Path directory = settings.dataDirectory();
    if (DiskFailures.isDamage(failure) && settings.node().registryAddresses().size() > 1) {
      LOG.error(
          "stopped serving: the data in {} is damaged: {}",
          directory,
          DiskFailures.describeCause(failure));
      LOG.error(
          "moved the damaged data to {}; the node will rejoin under a new id",
          DiskFailures.quarantine(directory));
    } else if (DiskFailures.isDiskFull(failure) || !supervisor.hasFreeSpace()) {
      LOG.error(
          "stopped serving: {} is full; waiting until it has {} MiB free",
          directory,
          MIN_FREE_DISK_BYTES >> 20);
    } else if (DiskFailures.isFailedWrite(failure)) {
      LOG.error(
          "stopped serving: cannot write to {}: {}",
          directory,
          DiskFailures.describeCause(failure));
    } else {
      throw failure;
    }
  }
}
