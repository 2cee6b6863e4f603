package dev.genlock.client.topology;

import dev.genlock.client.connection.ClientContext;
import dev.genlock.client.connection.NodeLink;
import dev.genlock.protocol.serving.ClientReply;
import dev.genlock.protocol.serving.ClientRequest;
import dev.genlock.protocol.serving.RouteKey;
import dev.genlock.protocol.serving.RouteState;
import dev.genlock.protocol.transport.EventLoop;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Owns the routes of the open readers, and the requests that resolve them at the metadata node. One
 * request is in flight at a time. Loop only.
 *
 * <p>A mass rollout makes a process open hundreds of readers at once. While the client also reads,
 * their routes are resolved at about 1,000 a second, so that the loop keeps most of its time for
 * reads. Routes that reads wait for come first. See journal/rollout-cost.md.
 */
public final class RouteTable {
  private static final Logger LOG = LoggerFactory.getLogger(RouteTable.class);
  private static final long REQUEST_TIMEOUT_NANOS = 2_000_000_000L;
  private static final long EPOCH_CHECK_INTERVAL_NANOS = 250_000_000L;

  /** Each refusal costs the registry a barrier, so reads of a refused route must not spin. */
  private static final long PAUSE_NANOS = 20_000_000L;

  /** Bounds the time for which one reply, and the readers that it opens, delay reads. */
  private static final int MAX_KEYS_PER_REQUEST = 32;

  private static final int PACED_KEYS_PER_REQUEST = 8;
  private static final long PAUSE_PER_PACED_KEY_NANOS = 1_000_000L;

  /** The newest known state of one route. */
  public static final class Entry {
    final RouteKey key;

    /** True for a single view generation, whose route never changes. */
    public final boolean fixed;

    public final List<Consumer<String>> activeManifestListeners = new ArrayList<>();

    /** Readable from any thread. */
    public volatile RouteState state;

    private int referenceCount;
    private long sentRequestId;
    private long resolvedRequestId;
    private long minimumEpoch;

    public Entry(RouteState state, boolean fixed) {
      this.key = state.key();
      this.state = state;
      this.fixed = fixed;
    }

    /** Returns whether a request sent after {@code requestId} was issued has been answered. */
    public boolean isResolved(long requestId) {
      return resolvedRequestId >= requestId;
    }
  }

  private record Waiter(Entry entry, long requestId, Runnable callback) {}

  private final ClientContext context;
  private final MetadataSubscription subscription;
  private final Runnable onRoutesChanged;
  private final LongSupplier getReadCount;
  private final BooleanSupplier isCongested;
  private final Map<RouteKey, Entry> entries = new LinkedHashMap<>();
  private final Set<Entry> unresolvedEntries = new LinkedHashSet<>();

  /** The unresolved entries that reads wait for. */
  private final Set<Entry> urgentEntries = new LinkedHashSet<>();

  private final List<Waiter> waiters = new ArrayList<>();
  private final Set<RouteKey> releasedKeys = new LinkedHashSet<>();

  /** True while a request is scheduled or in flight. */
  private boolean busy;

  private long lastReadCount;
  private EventLoop.@Nullable Timer epochCheckTimer;

  public RouteTable(
      ClientContext context,
      MetadataSubscription subscription,
      Runnable onRoutesChanged,
      LongSupplier getReadCount,
      BooleanSupplier isCongested) {
    this.isCongested = isCongested;
    this.getReadCount = getReadCount;
    this.context = context;
    this.subscription = subscription;
    this.onRoutesChanged = onRoutesChanged;
  }

  public Entry acquire(RouteKey key) {
    releasedKeys.remove(key);
    Entry entry =
        entries.computeIfAbsent(
            key, unused -> new Entry(new RouteState(key, -1, null, 0, List.of(), null), false));
    entry.referenceCount++;
    return entry;
  }

  public void release(Entry entry) {
    if (entry.fixed || --entry.referenceCount > 0) {
      return;
    }
    entries.remove(entry.key);
    unresolvedEntries.remove(entry);
    urgentEntries.remove(entry);
    waiters.removeIf(waiter -> waiter.entry == entry);
    if (releasedKeys.isEmpty()) {
      context.loop.schedule(0, this::sendRelease);
    }
    releasedKeys.add(entry.key);
  }

  /** After a mass rollout many readers close together, and share this one request. */
  private void sendRelease() {
    NodeLink link = subscription.findLink();
    if (link != null && !releasedKeys.isEmpty() && !context.isClosed()) {
      link.sendRequest(
          new ClientRequest.ReleaseRoutes(List.copyOf(releasedKeys)),
          REQUEST_TIMEOUT_NANOS,
          reply -> {});
    }
    releasedKeys.clear();
  }

  /** Asks for the route at {@code minimumEpoch} or later, and returns the request's id. */
  public long requestResolution(Entry entry, long minimumEpoch) {
    entry.minimumEpoch = Math.max(entry.minimumEpoch, minimumEpoch);
    urgentEntries.add(entry);
    return enqueue(entry);
  }

  private long enqueue(Entry entry) {
    unresolvedEntries.add(entry);
    scheduleRequest(0);
    return entry.sentRequestId + 1;
  }

  /** Runs {@code callback} once a new request for the route has been answered. */
  public void resolve(Entry entry, Runnable callback) {
    waiters.add(new Waiter(entry, enqueue(entry), callback));
  }

  /** Registers every route at a new metadata node. */
  public void resolveAll() {
    unresolvedEntries.addAll(entries.values());
    scheduleRequest(0);
  }

  private void scheduleRequest(long delayNanos) {
    if (!busy && (delayNanos > 0 || !unresolvedEntries.isEmpty())) {
      busy = true;
      context.loop.schedule(delayNanos, this::sendRequest);
    }
  }

  private void sendRequest() {
    NodeLink link = subscription.findLink();
    long readCount = getReadCount.getAsLong();
    boolean paced = urgentEntries.isEmpty() && readCount != lastReadCount;
    lastReadCount = readCount;
    List<Entry> batch =
        Stream.concat(urgentEntries.stream(), unresolvedEntries.stream())
            .distinct()
            .limit(paced ? PACED_KEYS_PER_REQUEST : MAX_KEYS_PER_REQUEST)
            .toList();
    if (link == null || batch.isEmpty()) {
      busy = false;
      return;
    }
    long minimumEpoch = context.getRequiredEpoch();
    for (Entry entry : batch) {
      unresolvedEntries.remove(entry);
      urgentEntries.remove(entry);
      entry.sentRequestId++;
      minimumEpoch = Math.max(minimumEpoch, Math.max(entry.minimumEpoch, entry.state.epoch()));
      entry.minimumEpoch = 0;
    }
    List<RouteKey> keys = batch.stream().map(entry -> entry.key).toList();
    scheduleEpochCheck();
    link.sendRequest(
        new ClientRequest.ResolveRoutes(keys, minimumEpoch),
        REQUEST_TIMEOUT_NANOS,
        reply -> handleReply(batch, paced, reply));
  }

  /**
   * A metadata node without contact to the registry holds the request, but answers pings for 3 s
   * more.
   */
  private void scheduleEpochCheck() {
    epochCheckTimer =
        context.loop.schedule(
            EPOCH_CHECK_INTERVAL_NANOS,
            () -> {
              if (!context.isClosed()) {
                scheduleEpochCheck();
                if (!isCongested.getAsBoolean()) {
                  subscription.replaceIfOutdated();
                }
              }
            });
  }

  private void handleReply(List<Entry> batch, boolean paced, ClientReply.Body reply) {
    Objects.requireNonNull(epochCheckTimer).cancel();
    busy = false;
    if (!(reply instanceof ClientReply.Routes routes)) {
      List<Entry> retried = batch.stream().filter(entry -> entry.referenceCount > 0).toList();
      unresolvedEntries.addAll(retried);
      if (!paced) {
        urgentEntries.addAll(retried);
      }
      scheduleRequest(context.computeBackoffNanos(0, 4 * PAUSE_NANOS, 4 * PAUSE_NANOS));
      return;
    }
    boolean refused = routes.routes().stream().anyMatch(state -> state.refusal() != null);
    long pacingNanos =
        paced && urgentEntries.isEmpty() ? batch.size() * PAUSE_PER_PACED_KEY_NANOS : 0;
    scheduleRequest(refused ? PAUSE_NANOS : pacingNanos);
    for (int i = 0; i < batch.size(); i++) {
      batch.get(i).resolvedRequestId = batch.get(i).sentRequestId;
      applyState(batch.get(i), routes.routes().get(i));
    }
    onRoutesChanged.run();
    List<Waiter> ready = waiters.stream().filter(w -> w.entry.isResolved(w.requestId)).toList();
    waiters.removeIf(waiter -> waiter.entry.isResolved(waiter.requestId));
    ready.forEach(waiter -> waiter.callback.run());
  }

  public void applyUpdate(ClientReply.Update update) {
    if (update.routesOmitted()) {
      resolveAll();
    }
    for (RouteState state : update.routes()) {
      Entry entry = entries.get(state.key());
      if (entry != null) {
        applyState(entry, state);
      }
    }
  }

  private void applyState(Entry entry, RouteState state) {
    RouteState previous = entry.state;
    if (state.epoch() < previous.epoch()) {
      return;
    }
    context.observeEpoch(state.epoch());
    entry.state = state;
    String activeId = state.activeManifestId();
    if (activeId != null && !activeId.equals(previous.activeManifestId())) {
      List.copyOf(entry.activeManifestListeners).forEach(l -> notifyListener(l, activeId));
    }
  }

  public static void notifyListener(Consumer<String> listener, String activeManifestId) {
    try {
      listener.accept(activeManifestId);
    } catch (RuntimeException e) {
      LOG.error("an active manifest listener failed", e);
    }
  }
}
