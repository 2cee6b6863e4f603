package dev.genlock.client.topology;

import dev.genlock.client.connection.ClientContext;
import dev.genlock.client.connection.NodeLink;
import dev.genlock.protocol.serving.ClientReply;
import dev.genlock.protocol.serving.ClientRequest;
import dev.genlock.protocol.serving.RouteKey;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Resolves routes at the metadata node, with one request in flight at a time. Loop only.
 *
 * <p>A mass rollout makes a process open hundreds of readers at once. While the client also reads,
 * their routes are resolved at about 1,000 a second, so that the loop keeps most of its time for
 * reads. Routes that reads wait for come first. See journal/rollout-cost.md.
 */
final class RouteResolver {
  static final long REQUEST_TIMEOUT_NANOS = 2_000_000_000L;

  /** Each refusal costs the registry a barrier, so reads of a refused route must not spin. */
  static final long PAUSE_NANOS = 20_000_000L;

  /** Bounds the time for which one reply, and the readers that it opens, delay reads. */
  private static final int MAX_KEYS_PER_REQUEST = 32;

  private static final int PACED_KEYS_PER_REQUEST = 8;
  private static final long PAUSE_PER_PACED_KEY_NANOS = 1_000_000L;

  private final ClientContext context;
  private final MetadataSubscription subscription;
  private final RouteTable table;
  private final RouteTable.Listener listener;
  private final Set<RouteEntry> unresolvedEntries = new LinkedHashSet<>();

  /** The unresolved entries that reads wait for. */
  private final Set<RouteEntry> urgentEntries = new LinkedHashSet<>();

  /** True while a request is scheduled or in flight. */
  private boolean busy;

  private long lastReadCount;

  RouteResolver(
      ClientContext context,
      MetadataSubscription subscription,
      RouteTable table,
      RouteTable.Listener listener) {
    this.context = context;
    this.subscription = subscription;
    this.table = table;
    this.listener = listener;
  }

  void enqueue(RouteEntry entry, boolean urgent) {
    unresolvedEntries.add(entry);
    if (urgent) {
      urgentEntries.add(entry);
    }
    scheduleRequest(0);
  }

  void remove(RouteEntry entry) {
    unresolvedEntries.remove(entry);
    urgentEntries.remove(entry);
  }

  void scheduleRequest(long delayNanos) {
    if (!busy && (delayNanos > 0 || !unresolvedEntries.isEmpty())) {
      busy = true;
      context.loop.schedule(delayNanos, this::sendRequest);
    }
  }

  private void sendRequest() {
    NodeLink link = subscription.findLink();
    long readCount = listener.getReadCount();
    boolean paced = urgentEntries.isEmpty() && readCount != lastReadCount;
    lastReadCount = readCount;
    List<RouteEntry> batch =
        Stream.concat(urgentEntries.stream(), unresolvedEntries.stream())
            .distinct()
            .limit(paced ? PACED_KEYS_PER_REQUEST : MAX_KEYS_PER_REQUEST)
            .toList();
    if (link == null || batch.isEmpty()) {
      busy = false;
      return;
    }
    long minimumEpoch = context.getRequiredEpoch();
    for (RouteEntry entry : batch) {
      remove(entry);
      minimumEpoch = Math.max(minimumEpoch, Math.max(entry.minimumEpoch, entry.state.epoch()));
      entry.minimumEpoch = 0;
    }
    List<RouteKey> keys = batch.stream().map(entry -> entry.key).toList();
    long requestId = table.allocateRequestId();
    long sentLeaseNanos = context.loop.getLeaseNanoTime();
    subscription.sendWatchedRequest(
        link,
        new ClientRequest.ResolveRoutes(keys, minimumEpoch),
        REQUEST_TIMEOUT_NANOS,
        reply -> handleReply(requestId, sentLeaseNanos, batch, paced, reply));
  }

  private void handleReply(
      long requestId,
      long sentLeaseNanos,
      List<RouteEntry> batch,
      boolean paced,
      ClientReply.Body reply) {

    busy = false;
    if (!(reply instanceof ClientReply.Routes routes)) {
      scheduleRequest(context.computeBackoffNanos(0, 4 * PAUSE_NANOS, 4 * PAUSE_NANOS));
      batch.stream()
          .filter(entry -> entry.referenceCount > 0)
          .forEach(entry -> enqueue(entry, !paced));
      return;
    }
    boolean refused = routes.routes().stream().anyMatch(state -> state.refusal() != null);
    long pacingNanos =
        paced && urgentEntries.isEmpty() ? batch.size() * PAUSE_PER_PACED_KEY_NANOS : 0;
    scheduleRequest(refused ? PAUSE_NANOS : pacingNanos);
    table.applyResolution(requestId, sentLeaseNanos, batch, routes.routes());
  }
}
