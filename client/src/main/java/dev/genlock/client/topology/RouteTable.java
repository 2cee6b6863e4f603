package dev.genlock.client.topology;

import dev.genlock.client.connection.ClientContext;
import dev.genlock.client.connection.NodeLink;
import dev.genlock.protocol.serving.ClientReply;
import dev.genlock.protocol.serving.ClientRequest;
import dev.genlock.protocol.serving.RouteKey;
import dev.genlock.protocol.serving.RouteState;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Owns the routes of the open readers. Loop only. */
public final class RouteTable {
  private static final Logger LOG = LoggerFactory.getLogger(RouteTable.class);

  /** The client's reads, as far as routes concern them. */
  public interface Listener {
    void onRoutesResolved();

    long getReadCount();
  }

  private record Waiter(
      RouteEntry entry,
      long requestId,
      Runnable callback,
      @Nullable CompletableFuture<RouteState> lookup) {}

  private final ClientContext context;
  private final MetadataSubscription subscription;
  private final Listener listener;
  private final RouteResolver resolver;

  /** Confirming a refusal waits for the registry, which other routes must not queue behind. */
  private final RouteResolver refusalResolver;

  private final EpochLookup epochLookup;
  private final Map<RouteKey, RouteEntry> entries = new LinkedHashMap<>();

  /** The active routes of the deployments in which an open route is revoked. */
  private final Map<RouteKey, RouteState> replacementStates = new HashMap<>();

  private final List<Waiter> waiters = new ArrayList<>();
  private final Set<RouteKey> releasedKeys = new LinkedHashSet<>();
  private long lastRequestId;

  /** The metadata node sends every change of the routes that this or a later request resolved. */
  private long firstRegisteringRequestId;

  public RouteTable(ClientContext context, MetadataSubscription subscription, Listener listener) {
    this.context = context;
    this.subscription = subscription;
    this.listener = listener;
    resolver = new RouteResolver(context, subscription, this, listener);
    refusalResolver = new RouteResolver(context, subscription, this, listener);
    epochLookup = new EpochLookup(context, subscription);
  }

  public RouteEntry acquire(RouteKey key) {
    releasedKeys.remove(key);
    RouteEntry entry =
        entries.computeIfAbsent(
            key,
            unused -> new RouteEntry(new RouteState(key, -1, null, 0, List.of(), null), false));
    entry.referenceCount++;
    return entry;
  }

  public void release(RouteEntry entry) {
    if (entry.fixed || --entry.referenceCount > 0) {
      return;
    }
    entries.remove(entry.key);
    removeReplacement(entry.state);
    resolver.remove(entry);
    refusalResolver.remove(entry);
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
          RouteResolver.REQUEST_TIMEOUT_NANOS,
          reply -> {});
    }
    releasedKeys.clear();
  }

  /** Asks for the route at {@code minimumEpoch} or later, and returns the request's least id. */
  public long requestResolution(RouteEntry entry, long minimumEpoch) {
    entry.minimumEpoch = Math.max(entry.minimumEpoch, minimumEpoch);
    return enqueue(entry, true);
  }

  /** Passes an epoch that covers every change that was acknowledged before now. */
  public void requestCurrentEpoch(LongConsumer callback) {
    epochLookup.request(callback);
  }

  private long enqueue(RouteEntry entry, boolean urgent) {
    (entry.state.refusal() == null ? resolver : refusalResolver).enqueue(entry, urgent);
    return lastRequestId + 1;
  }

  long allocateRequestId() {
    return ++lastRequestId;
  }

  /**
   * Registers the route, and runs {@code callback} once its state is known. That is at once for the
   * replacement of a revoked route, whose callers are waiting.
   */
  public void resolve(RouteEntry entry, Runnable callback) {
    RouteState replacement = replacementStates.get(entry.key);
    if (replacement != null) {
      applyState(entry, replacement);
    }
    long requestId = enqueue(entry, false);
    if (replacement != null
        && entry.state.refusal() == null
        && entry.state.epoch() >= context.getRequiredEpoch()) {
      callback.run();
    } else {
      waiters.add(new Waiter(entry, requestId, callback, null));
    }
  }

  /**
   * Completes {@code result} with a current state that the metadata node has given after this call.
   * The caller must fail {@code result} at its deadline.
   */
  @SuppressWarnings("ReferenceEquality") // A waiter is identified by its future.
  public void lookUpState(RouteKey key, CompletableFuture<RouteState> result) {
    RouteEntry entry = acquire(key);
    requestState(entry, context.getRequiredEpoch(), result);
    CompletableFuture<RouteState> unused =
        result.whenComplete(
            (state, error) ->
                context.loop.execute(
                    () -> {
                      waiters.removeIf(waiter -> waiter.lookup == result);
                      release(entry);
                    }));
  }

  private void requestState(RouteEntry entry, long minEpoch, CompletableFuture<RouteState> result) {
    Runnable complete =
        () -> {
          RouteState state = entry.findCurrentState(context.loop, minEpoch);
          if (state == null) {
            requestState(entry, minEpoch, result);
          } else {
            result.complete(state);
          }
        };
    waiters.add(new Waiter(entry, enqueue(entry, true), complete, result));
  }

  /** Confirms the registered routes, after a ping has shown that no update is missing. */
  public void confirmRoutes(long epoch, long sentLeaseNanos) {
    for (RouteEntry entry : List.copyOf(entries.values())) {
      if (entry.isResolved(firstRegisteringRequestId)) {
        entry.confirmState(epoch, sentLeaseNanos);
        notifyListeners(entry);
      }
    }
  }

  /** Registers every route at a new metadata node. */
  public void resolveAll() {
    firstRegisteringRequestId = lastRequestId + 1;
    entries.values().forEach(entry -> enqueue(entry, false));
    resolver.scheduleRequest(0);
    refusalResolver.scheduleRequest(0);
  }

  void applyResolution(
      long requestId, long sentLeaseNanos, List<RouteEntry> batch, List<RouteState> states) {
    for (int i = 0; i < batch.size(); i++) {
      RouteEntry entry = batch.get(i);
      entry.resolvedRequestId = Math.max(entry.resolvedRequestId, requestId);
      applyState(entry, states.get(i));
      entry.confirmState(states.get(i).epoch(), sentLeaseNanos);
      notifyListeners(entry);
    }
    listener.onRoutesResolved();
    List<Waiter> ready = waiters.stream().filter(w -> w.entry.isResolved(w.requestId)).toList();
    waiters.removeIf(waiter -> waiter.entry.isResolved(waiter.requestId));
    ready.forEach(waiter -> waiter.callback.run());
  }

  public void applyUpdate(ClientReply.Update update) {
    if (update.routesOmitted()) {
      resolveAll();
    }
    for (RouteState state : update.routes()) {
      RouteEntry entry = entries.get(state.key());
      if (entry != null) {
        applyState(entry, state);
        notifyListeners(entry);
      }
    }
  }

  private void applyState(RouteEntry entry, RouteState state) {
    RouteState previous = entry.state;
    if (state.epoch() < previous.epoch() || entry.referenceCount == 0) {
      return;
    }
    context.observeEpoch(state.epoch());
    entry.state = state;
    if (state.refusal() == null) {
      entry.servedState = state;
    }
    removeReplacement(previous);
    if (state.replacement() != null) {
      replacementStates.put(state.replacement().key(), state.replacement());
    }
  }

  private void removeReplacement(RouteState state) {
    if (state.replacement() != null) {
      replacementStates.remove(state.replacement().key());
    }
  }

  /** Calls {@code listener} with the active manifest id, and with each later one. */
  public void addListener(RouteEntry entry, Consumer<String> listener) {
    entry.notifiedIdsByListener.put(listener, "");
    notifyListeners(entry);
  }

  public void removeListener(RouteEntry entry, Consumer<String> listener) {
    entry.notifiedIdsByListener.remove(listener);
  }

  /** A state that may be outdated is announced only after its next confirmation. */
  private void notifyListeners(RouteEntry entry) {
    RouteState state =
        entry.notifiedIdsByListener.isEmpty() ? null : entry.findCurrentState(context.loop, 0);
    if (state != null) {
      String activeId = Objects.requireNonNullElse(state.activeManifestId(), "");
      for (Map.Entry<Consumer<String>, String> notified : entry.notifiedIdsByListener.entrySet()) {
        if (!activeId.equals(notified.setValue(activeId)) && !activeId.isEmpty()) {
          notifyListener(notified.getKey(), activeId);
        }
      }
    }
  }

  private static void notifyListener(Consumer<String> listener, String activeManifestId) {
    try {
      listener.accept(activeManifestId);
    } catch (RuntimeException e) {
      LOG.error("an active manifest listener failed", e);
    }
  }
}
