package dev.genlock.registry.catalog.coordinator;

import dev.genlock.core.error.GenlockException;
import dev.genlock.core.image.ClusterImage;
import dev.genlock.protocol.admin.AdminRequest;
import dev.genlock.protocol.control.NodeCapabilities;
import dev.genlock.registry.catalog.state.CatalogState;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Refuses a command, before it is logged, if it would grow the catalog beyond what the smallest
 * node's heap allows. Sizes differ between releases, so the state machine must not depend on them.
 *
 * <p>The size is measured in the background. Admitted commands add their estimated growth to it,
 * and it is measured again before any refusal.
 */
final class CatalogQuota {
  /** A store node that is far behind holds two images and one encoded copy. */
  private static final int STORE_HEAP_DIVISOR = 6;

  /** A registry node also holds the encoded copies of snapshots and image transfers. */
  private static final int REGISTRY_HEAP_DIVISOR = 8;

  /**
   * Erasures have a share of their own, so that they and the definitions never block each other.
   */
  private static final int ERASURE_HEAP_DIVISOR = 24;

  /**
   * Archives have a share of their own too. Each takes this much in each replica, besides its rows.
   */
  private static final int ARCHIVE_HEAP_DIVISOR = 5;

  private static final int ARCHIVE_REPLICA_BYTES = 400;

  /** Keeps an encoded snapshot or image, each one array, far below 2 GiB. */
  private static final long MAX_REGISTRY_BYTES = 512L << 20;

  /** Leaves half of the limit to the definitions in use, within their share. */
  private static final int ENDED_RECORD_DIVISOR = 8;

  /** Parsing takes up to 32 bytes for each character, and may use half of the heap. */
  private static final int TEXT_HEAP_DIVISOR = 64;

  /** Replicas and rollbacks change the size without an estimate. */
  private static final long MAX_MEASUREMENT_AGE_NANOS = 10_000_000_000L;

  /** The part of the limit that a kind of command may fill. */
  enum Share {
    /** Leaves room for the rollouts and writers of what is defined already. */
    DEFINITIONS(75),
    OPERATIONS(100);

    private final int percent;

    Share(int percent) {
      this.percent = percent;
    }
  }

  private final LeaderContext leader;
  private final CatalogMeter meter = new CatalogMeter();
  private @Nullable CatalogSize measured;
  private @Nullable CompletableFuture<Void> measurement;
  private long measuredNanos;

  /**
   * The growth of all commands that were admitted, of those that have ended, and of those measured.
   */
  private CatalogSize admittedGrowth = CatalogSize.ZERO;

  private CatalogSize endedGrowth = CatalogSize.ZERO;
  private CatalogSize measuredGrowth = CatalogSize.ZERO;

  CatalogQuota(LeaderContext leader) {
    this.leader = leader;
  }

  /** Runs {@code command} if {@code growth} fits, and else fails with LIMIT_EXCEEDED. */
  <T> CompletableFuture<T> admitGrowth(
      CatalogSize growth, Share share, Supplier<CompletableFuture<T>> command) {
    if (growth.equals(CatalogSize.ZERO)) {
      return command.get();
    }
    if (measured != null && findRefusal(measured, growth, share) == null) {
      if (leader.host.getLoop().getNanoTime() - measuredNanos > MAX_MEASUREMENT_AGE_NANOS) {
        var _ = measureCatalog();
      }
      return runReserved(growth, command);
    }
    return measureCatalog()
        .thenCompose(
            _ -> {
              String refusal = findRefusal(Objects.requireNonNull(measured), growth, share);
              if (refusal != null) {
                throw GenlockException.limitExceeded(refusal);
              }
              return runReserved(growth, command);
            });
  }

  /**
   * Refuses a request that would give the smallest store node more archives than its heap allows.
   */
  void checkArchives(AdminRequest<?> request) {
    ClusterImage image = leader.host.getImage();
    Map.Entry<String, Long> store = findSmallestHeap(leader.host.listStoreCapabilities());
    long limit = store.getValue() / ARCHIVE_HEAP_DIVISOR / ARCHIVE_REPLICA_BYTES;
    long count = CatalogGrowth.countArchiveReplicas(request, image);
    if (count > limit && count > CatalogGrowth.countArchiveReplicas(null, image)) {
      throw GenlockException.limitExceeded(
          "%s would hold %d archives, one for each replaced data version and replica; its heap allows %d. Shorten the registry's --rollback-window, use fewer shards, or raise that node's --memory"
              .formatted(store.getKey(), count, limit));
    }
  }

  /**
   * Returns a thread-safe counter of the characters in one request. The counter throws
   * LIMIT_EXCEEDED once the total exceeds the smallest registry heap divided by {@link
   * #TEXT_HEAP_DIVISOR}.
   */
  LongConsumer createTextCounter() {
    Map.Entry<String, Long> smallest = findSmallestHeap(leader.host.listRegistryCapabilities());
    long maxLength = smallest.getValue() / TEXT_HEAP_DIVISOR;
    AtomicLong totalLength = new AtomicLong();
    return length -> {
      if (totalLength.addAndGet(length) > maxLength) {
        throw GenlockException.limitExceeded(
            "the files have at least %d characters, counting the text of each YAML alias, but the heap of %s allows %d in one request; apply them in parts"
                .formatted(totalLength.get(), smallest.getKey(), maxLength));
      }
    };
  }

  private <T> CompletableFuture<T> runReserved(
      CatalogSize growth, Supplier<CompletableFuture<T>> command) {
    CompletableFuture<T> result = command.get();
    admittedGrowth = admittedGrowth.plus(growth);
    return result.whenComplete((_, _) -> endedGrowth = endedGrowth.plus(growth));
  }

  private CompletableFuture<Void> measureCatalog() {
    if (measurement == null || measurement.isDone()) {
      CatalogState state = leader.stateMachine.getState();
      ClusterImage image = leader.host.getImage();
      CatalogSize includedGrowth = endedGrowth;
      measurement =
          leader
              .runInBackground(() -> meter.measureSize(state, image))
              .thenAccept(
                  size -> {
                    measured = size;
                    measuredGrowth = includedGrowth;
                    measuredNanos = leader.host.getLoop().getNanoTime();
                  });
    }
    return measurement;
  }

  private @Nullable String findRefusal(CatalogSize size, CatalogSize growth, Share share) {
    CatalogSize total = size.plus(admittedGrowth.minus(measuredGrowth)).plus(growth);
    Map.Entry<String, Long> store = findSmallestHeap(leader.host.listStoreCapabilities());
    long storeLimit = store.getValue() / STORE_HEAP_DIVISOR / 100 * share.percent;
    if (growth.storeBytes() > 0 && total.storeBytes() > storeLimit) {
      return describeExcess(store.getKey(), total.storeBytes(), growth.storeBytes(), storeLimit);
    }
    Map.Entry<String, Long> registry = findSmallestHeap(leader.host.listRegistryCapabilities());
    Map.Entry<String, Long> smallest = store.getValue() <= registry.getValue() ? store : registry;
    long erasureLimit = smallest.getValue() / ERASURE_HEAP_DIVISOR;
    if (growth.erasureBytes() > 0 && total.erasureBytes() > erasureLimit) {
      return "all erasures would take %d bytes of the heap of %s; the limit is %d. Run 'genlock erasures drop', or raise that node's --memory"
          .formatted(total.erasureBytes(), smallest.getKey(), erasureLimit);
    }
    long registryLimit = computeRegistryLimit(registry.getValue()) / 100 * share.percent;
    return growth.registryBytes() > 0 && total.registryBytes() > registryLimit
        ? describeExcess(
            registry.getKey(), total.registryBytes(), growth.registryBytes(), registryLimit)
        : null;
  }

  /** Returns how much of retired generations gc keeps, and how much of closed writer sessions. */
  long getMaxEndedRecordBytes() {
    return computeRegistryLimit(findSmallestHeap(leader.host.listRegistryCapabilities()).getValue())
        / ENDED_RECORD_DIVISOR;
  }

  private static long computeRegistryLimit(long heapBytes) {
    return Math.min(MAX_REGISTRY_BYTES, heapBytes / REGISTRY_HEAP_DIVISOR);
  }

  private static String describeExcess(String node, long totalBytes, long addedBytes, long limit) {
    return ("the change adds %d bytes to the catalog, which would then take %d bytes of the heap of"
            + " %s; the limit is %d. Retire unused generations and deployments, revoke unused"
            + " manifests, run 'genlock gc', or raise that node's --memory")
        .formatted(addedBytes, totalBytes, node, limit);
  }

  private static Map.Entry<String, Long> findSmallestHeap(
      Map<String, @Nullable NodeCapabilities> nodes) {
    Map.Entry<String, Long> smallest = Map.entry("any node", Long.MAX_VALUE);
    for (Map.Entry<String, @Nullable NodeCapabilities> node : nodes.entrySet()) {
      NodeCapabilities capabilities = node.getValue();
      if (capabilities != null && capabilities.heapBytes() < smallest.getValue()) {
        smallest = Map.entry(node.getKey(), capabilities.heapBytes());
      }
    }
    return smallest;
  }
}
