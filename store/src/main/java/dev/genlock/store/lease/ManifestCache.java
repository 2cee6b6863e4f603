package dev.genlock.store.lease;

import dev.genlock.core.error.GenlockException;
import dev.genlock.core.image.ClusterImage;
import dev.genlock.core.image.DelegateTerm;
import dev.genlock.core.image.Deployment;
import dev.genlock.core.image.Roster;
import dev.genlock.core.image.Route;
import dev.genlock.protocol.admin.AdminCodec;
import dev.genlock.protocol.admin.AdminOptions;
import dev.genlock.protocol.admin.AdminRequest;
import dev.genlock.protocol.control.NodeMessage;
import dev.genlock.protocol.transport.EventLoop;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * A delegate's copies of the admitted manifests, from which a gateway opens a reader while the
 * registry is unreachable. The image names only their ids. If they exceed the memory limit, the
 * active manifests are kept first.
 */
final class ManifestCache {
  private static final long PAUSE_PER_FETCH_NANOS = 10_000_000;

  /** Requests that arrive together share the commit with which the registry precedes a query. */
  private static final int MAX_BATCH_SIZE = 50;

  /** Keeps the scans of a large catalog to about 1% of the loop's time. */
  private static final long SCAN_PAUSE_PER_ROUTE_NANOS = 10_000;

  /** No longer request can be a {@link AdminRequest.GetManifest} of an admitted manifest. */
  private static final int MAX_REQUEST_BYTES = 1024;

  private final EventLoop loop;
  private final long maxByteCount;
  private final BiConsumer<byte[], Consumer<byte @Nullable []>> callRegistry;
  private final Runnable onProgress;

  /** In the order of their fetches. An id stays until its manifest is held. */
  private SequencedSet<String> missingIds = new LinkedHashSet<>();

  private Map<String, byte[]> repliesById = new HashMap<>();
  private Map<String, Deployment> scannedDeployments = Map.of();
  private long scannedEpoch;
  private boolean isScanScheduled;
  private long nextScanNanos;
  private long byteCount;

  /** The requests of the current batch that have no reply yet. */
  private int fetchingCount;

  private long nextFetchNanos;

  /** {@code onProgress} must call {@link #followImage}, and report the backlog. */
  ManifestCache(
      EventLoop loop,
      long maxByteCount,
      BiConsumer<byte[], Consumer<byte @Nullable []>> callRegistry,
      Runnable onProgress) {
    this.loop = loop;
    this.onProgress = onProgress;
    this.maxByteCount = maxByteCount;
    this.callRegistry = callRegistry;
    nextScanNanos = loop.getNanoTime();
    nextFetchNanos = nextScanNanos;
  }

  /** Returns the manifest id that the encoded {@code request} asks for, or null for any other. */
  static @Nullable String findRequestedId(byte[] request) {
    try {
      return request.length <= MAX_REQUEST_BYTES
              && AdminCodec.decodeRequest(request).request()
                  instanceof AdminRequest.GetManifest query
          ? query.manifestId()
          : null;
    } catch (GenlockException _) {
      // The registry reports what is wrong with it.
      return null;
    }
  }

  /** Returns the registry's encoded reply for {@code manifestId}, if it is held. */
  byte @Nullable [] findReply(String manifestId) {
    return repliesById.get(manifestId);
  }

  NodeMessage.ManifestBacklog getBacklog() {
    return new NodeMessage.ManifestBacklog(
        scannedEpoch,
        byteCount >= maxByteCount
            ? Set.of()
            : missingIds.stream().map(String::hashCode).collect(Collectors.toSet()));
  }

  /**
   * Drops the manifests that {@code image} does not admit, and fetches the missing ones. Only a
   * delegate holds any.
   */
  @SuppressWarnings("ReferenceEquality") // An unchanged table keeps its instance.
  void followImage(ClusterImage image, Roster.Reader self) {
    List<Roster.Reader> members =
        image.getDelegateTerm().members().stream().map(DelegateTerm.Member::toProcess).toList();
    int memberIndex = members.indexOf(self);
    Map<String, Deployment> deployments =
        (memberIndex < 0 ? ClusterImage.EMPTY : image).deployments();
    long delayNanos = nextScanNanos - loop.getNanoTime();
    if (deployments != scannedDeployments && delayNanos <= 0) {
      long routeCount =
          deployments.values().stream().mapToLong(deployment -> deployment.routes().size()).sum();
      nextScanNanos = loop.getNanoTime() + routeCount * SCAN_PAUSE_PER_ROUTE_NANOS;
      Map<String, Deployment> previous = scannedDeployments;
      scannedDeployments = deployments;
      scanDeployments();
      prioritizeChanges(previous, memberIndex, members.size());
    }
    if (deployments == scannedDeployments) {
      scannedEpoch = memberIndex < 0 ? 0 : image.epoch();
    } else if (!isScanScheduled) {
      isScanScheduled = true;
      loop.schedule(
          delayNanos,
          () -> {
            isScanScheduled = false;
            onProgress.run();
          });
    }
    fetchNextBatch();
  }

  /**
   * Moves to the front the manifests that have been admitted or activated since {@code previous},
   * for which a reply waits. Each delegate starts at another offset, so that together they hold all
   * of them early.
   */
  private void prioritizeChanges(
      Map<String, Deployment> previous, int memberIndex, int memberCount) {
    if (missingIds.isEmpty()) {
      return;
    }
    List<String> changedIds = new ArrayList<>();
    for (Deployment deployment : scannedDeployments.values()) {
      Deployment before = previous.get(deployment.name());
      for (Route route : deployment.routes()) {
        String id = route.manifestId();
        if (missingIds.contains(id)
            && (id.equals(deployment.activeManifestId())
                ? before == null || !id.equals(before.activeManifestId())
                : !previous.isEmpty() && (before == null || before.findRoute(id) == null))) {
          changedIds.add(id);
        }
      }
    }
    Collections.rotate(changedIds, -changedIds.size() * memberIndex / memberCount);
    changedIds.reversed().forEach(missingIds::addFirst);
  }

  private void scanDeployments() {
    Set<String> ids = new LinkedHashSet<>();
    for (Deployment deployment : scannedDeployments.values()) {
      if (deployment.activeManifestId() != null) {
        ids.add(deployment.activeManifestId());
      }
    }
    int activeCount = ids.size();
    scannedDeployments
        .values()
        .forEach(deployment -> deployment.routes().forEach(route -> ids.add(route.manifestId())));
    Map<String, byte[]> previous = repliesById;
    repliesById = new HashMap<>();
    SequencedSet<String> previousMissingIds = missingIds;
    missingIds = new LinkedHashSet<>();
    byteCount = 0;
    int index = 0;
    for (String id : ids) {
      // Half of the memory stays free for active manifests that are still to be fetched.
      if (byteCount >= (index++ < activeCount ? maxByteCount : maxByteCount / 2)) {
        break;
      }
      byte[] reply = previous.get(id);
      if (reply == null) {
        missingIds.add(id);
      } else {
        addReply(id, reply);
      }
    }
    previousMissingIds.reversed().stream()
        .filter(missingIds::contains)
        .forEach(missingIds::addFirst);
  }

  private void fetchNextBatch() {
    if (fetchingCount > 0 || byteCount >= maxByteCount || loop.getNanoTime() - nextFetchNanos < 0) {
      return;
    }
    List<String> ids = missingIds.stream().limit(MAX_BATCH_SIZE).toList();
    fetchingCount = ids.size();
    for (String id : ids) {
      callRegistry.accept(
          AdminCodec.encodeRequest(new AdminRequest.GetManifest(id), AdminOptions.DEFAULT),
          reply ->
              handleReply(
                  id, reply == null || AdminCodec.isFailure(reply) ? null : reply, ids.size()));
    }
  }

  /** {@code reply} is null after a failure, which {@link #followImage} retries. */
  private void handleReply(String id, byte @Nullable [] reply, int batchSize) {
    boolean isNeeded = missingIds.remove(id);
    if (isNeeded && reply == null) {
      missingIds.addLast(id);
    } else if (isNeeded && reply != null && byteCount < maxByteCount) {
      addReply(id, reply);
    }
    if (--fetchingCount == 0) {
      long pauseNanos = batchSize * PAUSE_PER_FETCH_NANOS;
      nextFetchNanos = loop.getNanoTime() + pauseNanos;
      if (reply != null) {
        loop.schedule(pauseNanos, this::fetchNextBatch);
        onProgress.run();
      }
    }
  }

  private void addReply(String id, byte[] reply) {
    byteCount += repliesById.put(id, reply) == null ? reply.length : 0;
  }
}
