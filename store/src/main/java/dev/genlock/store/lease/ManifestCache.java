package dev.genlock.store.lease;

import dev.genlock.core.error.GenlockException;
import dev.genlock.core.image.ClusterImage;
import dev.genlock.core.image.Deployment;
import dev.genlock.protocol.admin.AdminCodec;
import dev.genlock.protocol.admin.AdminOptions;
import dev.genlock.protocol.admin.AdminRequest;
import dev.genlock.protocol.transport.EventLoop;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A delegate's copies of the admitted manifests, from which a gateway opens a reader while the
 * registry is unreachable. The image names only their ids. If they exceed the memory limit, the
 * active manifests are kept first.
 */
final class ManifestCache {
  private static final long PAUSE_NANOS = 10_000_000;

  /** Keeps the scans of a large catalog to about 1% of the loop's time. */
  private static final long SCAN_PAUSE_PER_ROUTE_NANOS = 10_000;

  /** No longer request can be a {@link AdminRequest.GetManifest} of an admitted manifest. */
  private static final int MAX_REQUEST_BYTES = 1024;

  private final EventLoop loop;
  private final long maxByteCount;
  private final BiConsumer<byte[], Consumer<byte @Nullable []>> callRegistry;
  private final ArrayDeque<String> missingIds = new ArrayDeque<>();
  private Map<String, byte[]> repliesById = new HashMap<>();
  private Map<String, Deployment> scannedDeployments = Map.of();
  private long nextScanNanos;
  private long byteCount;
  private boolean isFetching;

  ManifestCache(
      EventLoop loop,
      long maxByteCount,
      BiConsumer<byte[], Consumer<byte @Nullable []>> callRegistry) {
    this.loop = loop;
    this.maxByteCount = maxByteCount;
    this.callRegistry = callRegistry;
    nextScanNanos = loop.getNanoTime();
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

  /** Drops the manifests that {@code image} does not admit, and fetches the missing ones. */
  @SuppressWarnings("ReferenceEquality") // An unchanged table keeps its instance.
  void followImage(ClusterImage image) {
    if (image.deployments() != scannedDeployments && loop.getNanoTime() - nextScanNanos >= 0) {
      scannedDeployments = image.deployments();
      long routeCount =
          scannedDeployments.values().stream()
              .mapToLong(deployment -> deployment.routes().size())
              .sum();
      nextScanNanos = loop.getNanoTime() + routeCount * SCAN_PAUSE_PER_ROUTE_NANOS;
      scanDeployments();
    }
    fetchNextManifest();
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
    missingIds.clear();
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
  }

  private void fetchNextManifest() {
    if (isFetching || missingIds.isEmpty() || byteCount >= maxByteCount) {
      return;
    }
    String id = missingIds.removeFirst();
    isFetching = true;
    callRegistry.accept(
        AdminCodec.encodeRequest(new AdminRequest.GetManifest(id), AdminOptions.DEFAULT),
        reply -> {
          isFetching = false;
          if (reply == null || AdminCodec.isFailure(reply)) {
            missingIds.addLast(id);
          } else {
            addReply(id, reply);
            loop.schedule(PAUSE_NANOS, this::fetchNextManifest);
          }
        });
  }

  private void addReply(String id, byte[] reply) {
    byteCount += repliesById.put(id, reply) == null ? reply.length : 0;
  }
}
