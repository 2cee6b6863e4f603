package dev.genlock.client.topology;

import dev.genlock.client.connection.ClientClock;
import dev.genlock.client.connection.ClientContext;
import dev.genlock.client.connection.LinkHealth;
import dev.genlock.client.connection.NodeLink;
import dev.genlock.core.error.ErrorCode;
import dev.genlock.core.error.GenlockException;
import dev.genlock.core.image.Address;
import dev.genlock.protocol.serving.ClientReply;
import dev.genlock.protocol.serving.ClientRequest;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Owns the subscription to one store node, the metadata node, which supplies topology and route
 * updates and cluster time, and relays administrative calls. Loop only, except where noted.
 *
 * <p>The metadata node is replaced by a random node, of another zone if possible, when it fails a
 * ping, and during a stall of writes by a node that has a newer image. No read depends on it: a
 * client with outdated routes is refused by the nodes that it reads from. The active model is known
 * only while it answers pings.
 */
public final class MetadataSubscription {
  private static final Logger LOG = LoggerFactory.getLogger(MetadataSubscription.class);
  private static final long PING_INTERVAL_NANOS = 500_000_000L;
  private static final long PING_TIMEOUT_NANOS = 1_000_000_000L;

  /** Longer than a node without contact to the registry holds the request. */
  private static final long RENEWAL_TIMEOUT_NANOS = 3_000_000_000L;

  private static final long EPOCH_CHECK_INTERVAL_NANOS = 250_000_000L;
  private static final long CATCH_UP_TIMEOUT_NANOS = 100_000_000L;
  private static final long MAX_SUBSCRIBE_TIMEOUT_NANOS = 8_000_000_000L;
  private static final long SEED_DURATION_NANOS = 60_000_000_000L;
  private static final long MIN_BACKOFF_NANOS = 20_000_000L;
  private static final long MAX_BACKOFF_NANOS = 1_000_000_000L;

  /** So many nodes, or all, must fail before one's refusal of the credentials counts for all. */
  private static final int REFUSAL_NODE_COUNT = 3;

  /** Receives the subscription's results. */
  public interface Listener {
    /** Called after the topology has been updated. */
    void onUpdateApplied(ClientReply.Update update);

    /** Called when a new metadata node is ready, or updates from the current one were missed. */
    void onSubscribed();

    /** A node with a lease on {@code epoch} had no unsent update after {@code sentLeaseNanos}. */
    void onUpdatesConfirmed(long epoch, long sentLeaseNanos);

    /** Returns whether the replies of most nodes are slow. */
    boolean isCongested();
  }

  private final ClientContext context;
  private final Topology topology;
  private final Listener listener;

  /** The nodes at which subscribing has failed since it last succeeded. */
  private final Set<Address> failedAddresses = new HashSet<>();

  /** The zones of {@link #failedAddresses}. */
  private final Set<String> failedZones = new HashSet<>();

  private volatile @Nullable NodeLink link;
  private @Nullable String clusterId;

  /** Invalidates the replies and timers of earlier subscriptions. */
  private long subscriptionNumber;

  /** The epoch of the last update, or -1 before the whole one. */
  private long updateEpoch = -1;

  /** The newest epoch that the metadata node has reported. */
  private long metadataEpoch;

  private int failureCount;
  private boolean requestingUpdate;
  private boolean requestingRenewal;

  /** The ids of the unanswered requests of {@link #sendWatchedRequest}. */
  private final TreeSet<Long> watchedRequestIds = new TreeSet<>();

  private long lastWatchedRequestId;
  private boolean epochCheckScheduled;
  private volatile boolean connected;
  private String lastFailure = "no store node has replied yet";

  public MetadataSubscription(ClientContext context, Topology topology, Listener listener) {
    this.context = context;
    this.topology = topology;
    this.listener = listener;
  }

  /** Thread-safe. */
  public boolean isConnected() {
    return connected;
  }

  /** Returns the link to the metadata node, or null while there is none. Thread-safe. */
  public @Nullable NodeLink findLink() {
    return connected ? link : null;
  }

  /** Returns the link to a random healthy node other than {@code excludedLink}, if there is one. */
  public @Nullable NodeLink findOtherLink(@Nullable NodeLink excludedLink) {
    List<NodeLink> others =
        topology.listMetadataNodeCandidates().stream()
            .filter(other -> other != excludedLink && other.isLive() && !other.health.isSuspect())
            .toList();
    return others.isEmpty() ? null : others.get(context.loop.getRandom().nextInt(others.size()));
  }

  public String getLastFailure() {
    return lastFailure;
  }

  /** Subscribes at the healthiest candidate, choosing at random among equals. */
  public void start() {
    if (context.isClosed()) {
      return;
    }
    long nowNanos = context.loop.getNanoTime();
    List<NodeLink> candidates = topology.listMetadataNodeCandidates();
    // After many failures the health records say little, so every candidate gets a chance.
    if (failureCount < candidates.size()) {
      LinkHealth best =
          Collections.min(candidates.stream().map(c -> c.getHealth(nowNanos)).toList());
      candidates = candidates.stream().filter(c -> c.getHealth(nowNanos) == best).toList();
      candidates = excludeFailedZones(candidates);
    }
    subscribe(candidates.get(context.loop.getRandom().nextInt(candidates.size())));
  }

  /**
   * Returns the {@code candidates} that are known to be outside {@link #failedZones}, or all if
   * there is none. An unused node of an unreachable zone counts as healthy, and costs a timeout.
   */
  private List<NodeLink> excludeFailedZones(List<NodeLink> candidates) {
    List<NodeLink> others =
        candidates.stream()
            .filter(other -> !other.getZone().isEmpty() && !failedZones.contains(other.getZone()))
            .toList();
    return failedZones.isEmpty() || others.isEmpty() ? candidates : others;
  }

  private void subscribe(NodeLink target) {
    subscriptionNumber++;
    link = target;
    updateEpoch = -1;
    metadataEpoch = 0;
    long timeoutNanos =
        Math.min(MAX_SUBSCRIBE_TIMEOUT_NANOS, PING_TIMEOUT_NANOS * (1 + failureCount / 3));
    send(
        new ClientRequest.Subscribe(!context.isSecondary),
        timeoutNanos,
        ClientReply.Update.class,
        update -> {
          if (clusterId != null && !clusterId.equals(update.clusterId())) {
            String message =
                "it belongs to cluster %s, but this client is bound to cluster %s; create a new client"
                    .formatted(update.clusterId(), clusterId);
            context.setClusterRefusal(
                new GenlockException(ErrorCode.CONFLICT, target.describeFailure(message)));
            failOver(target.describeFailure(message));
            return;
          }
          if (clusterId == null && !update.nodes().updated().stream().allMatch(topology::isSeed)) {
            schedule(
                context.computeBackoffNanos(0, SEED_DURATION_NANOS, SEED_DURATION_NANOS),
                this::moveToRandomNode);
          }
          clusterId = update.clusterId();
          context.setClusterRefusal(null);
          failedAddresses.clear();
          failedZones.clear();
          applyUpdate(update);
          sendPing(target, /* first= */ true);
        });
  }

  /**
   * Without this, all long-lived clients would stay subscribed at the few addresses they were
   * given.
   */
  private void moveToRandomNode() {
    NodeLink seed = findLink();
    List<NodeLink> candidates =
        topology.listMetadataNodeCandidates().stream()
            .filter(other -> other.isLive() && !other.health.isSuspect())
            .toList();
    if (seed == null || candidates.isEmpty()) {
      return;
    }
    NodeLink successor = candidates.get(context.loop.getRandom().nextInt(candidates.size()));
    if (successor != seed) {
      endSubscription("the subscription has moved to another node");
      subscribe(successor);
    }
  }

  private void sendPing(NodeLink target, boolean first) {
    ClientClock.Reading sent = context.clock.readLocalClocks();
    long sentLeaseNanos = context.loop.getLeaseNanoTime();
    send(
        new ClientRequest.Ping(),
        PING_TIMEOUT_NANOS,
        ClientReply.Pong.class,
        pong -> {
          metadataEpoch = Math.max(metadataEpoch, pong.epoch());
          context.observeEpoch(pong.epoch());
          context.clock.observeReply(pong.clusterTimeMicros(), sent);
          if (pong.updateEpoch() > updateEpoch) {
            subscribe(target);
            return;
          }
          failureCount = 0;
          schedule(PING_INTERVAL_NANOS, () -> sendPing(target, /* first= */ false));
          if (first) {
            connected = true;
            listener.onSubscribed();
          }
          listener.onUpdatesConfirmed(pong.epoch(), sentLeaseNanos);
        });
  }

  /**
   * Sends a request, and calls {@link #replaceIfOutdated} while it is unanswered. A node without
   * contact to the registry holds such a request, but answers pings for 3 s more.
   */
  void sendWatchedRequest(
      NodeLink target,
      ClientRequest.Body body,
      long timeoutNanos,
      Consumer<ClientReply.Body> onReply) {
    long id = ++lastWatchedRequestId;
    watchedRequestIds.add(id);
    try {
      target.sendRequest(
          body,
          timeoutNanos,
          reply -> {
            watchedRequestIds.remove(id);
            onReply.accept(reply);
          });
    } catch (RuntimeException e) {
      watchedRequestIds.remove(id);
      throw e;
    }
    scheduleEpochCheck();
  }

  private void scheduleEpochCheck() {
    if (epochCheckScheduled || watchedRequestIds.isEmpty() || context.isClosed()) {
      return;
    }
    epochCheckScheduled = true;
    long lastId = lastWatchedRequestId;
    context.loop.schedule(
        EPOCH_CHECK_INTERVAL_NANOS,
        () -> {
          epochCheckScheduled = false;
          if (watchedRequestIds.floor(lastId) != null
              && !context.isClosed()
              && !listener.isCongested()) {
            replaceIfOutdated();
          }
          scheduleEpochCheck();
        });
  }

  /**
   * Asks another node for its epoch, and subscribes there if the metadata node does not reach that
   * epoch. A metadata node that is paused or cut off from the registry would otherwise hide a
   * change of primary until a ping fails, which takes up to the lease time.
   */
  public void replaceIfOutdated() {
    NodeLink metadataNode = findLink();
    NodeLink other = metadataNode == null ? null : findOtherLink(metadataNode);
    if (other == null) {
      return;
    }
    long number = subscriptionNumber;
    other.sendRequest(
        new ClientRequest.Ping(),
        PING_TIMEOUT_NANOS,
        reply -> {
          if (number == subscriptionNumber
              && reply instanceof ClientReply.Pong pong
              && pong.epoch() > metadataEpoch) {
            awaitMetadataEpoch(pong.epoch(), other);
          }
        });
  }

  /**
   * Makes the metadata node send the changes of topology that it would defer until the next ping.
   */
  public void requestUpdate() {
    NodeLink metadataNode = findLink();
    if (metadataNode != null && !requestingUpdate) {
      requestingUpdate = true;
      metadataNode.sendRequest(
          new ClientRequest.Ping(), PING_TIMEOUT_NANOS, reply -> requestingUpdate = false);
    }
  }

  /** Like {@link #requestUpdate}, including the changes that the metadata node has yet to learn. */
  public void requestRenewedUpdate() {
    NodeLink metadataNode = findLink();
    if (metadataNode != null && !requestingRenewal) {
      requestingRenewal = true;
      metadataNode.sendRequest(
          new ClientRequest.RenewLease(),
          RENEWAL_TIMEOUT_NANOS,
          reply -> requestingRenewal = false);
    }
  }

  private void awaitMetadataEpoch(long epoch, NodeLink successor) {
    send(
        new ClientRequest.Ping(),
        PING_TIMEOUT_NANOS,
        ClientReply.Pong.class,
        pong -> metadataEpoch = Math.max(metadataEpoch, pong.epoch()));
    schedule(
        CATCH_UP_TIMEOUT_NANOS,
        () -> {
          if (metadataEpoch < epoch) {
            unsubscribe(
                "the metadata node is at epoch %d, but store node %s is at epoch %d"
                    .formatted(metadataEpoch, successor.address, epoch));
            subscribe(successor);
          }
        });
  }

  private <R extends ClientReply.Body> void send(
      ClientRequest.Body body, long timeoutNanos, Class<R> replyType, Consumer<R> onReply) {
    long number = subscriptionNumber;
    Objects.requireNonNull(link)
        .sendRequest(
            body,
            timeoutNanos,
            reply -> {
              if (number != subscriptionNumber) {
                return;
              }
              if (replyType.isInstance(reply)) {
                onReply.accept(replyType.cast(reply));
              } else if (body instanceof ClientRequest.Ping
                  && reply instanceof ClientReply.Failure failure
                  && failure.code() == ErrorCode.TIMEOUT
                  && timeoutNanos == PING_TIMEOUT_NANOS
                  && listener.isCongested()) {
                // Another metadata node would be as slow, and would have to send the whole
                // topology.
                send(body, MAX_SUBSCRIBE_TIMEOUT_NANOS, replyType, onReply);
              } else {
                failOver(reply instanceof ClientReply.Failure f ? f.message() : reply.toString());
              }
            });
  }

  private void schedule(long delayNanos, Runnable task) {
    long number = subscriptionNumber;
    context.loop.schedule(
        delayNanos,
        () -> {
          if (number == subscriptionNumber && !context.isClosed()) {
            task.run();
          }
        });
  }

  public void handleUpdate(NodeLink source, ClientReply.Update update) {
    if (source != link || updateEpoch < 0 || update.epoch() <= updateEpoch) {
      return;
    }
    if (update.fromEpoch() == updateEpoch || update.fromEpoch() == 0) {
      applyUpdate(update);
    } else {
      subscribe(source);
    }
  }

  private void applyUpdate(ClientReply.Update update) {

    context.setExpectedClusterId(update.clusterId());
    updateEpoch = update.epoch();
    metadataEpoch = Math.max(metadataEpoch, update.epoch());
    if (update.changesTopology()) {
      context.observeWriteEpoch(update.epoch());
    } else {
      context.observeEpoch(update.epoch());
    }
    topology.applyUpdate(update);
    listener.onUpdateApplied(update);
  }

  public void handleClosed(NodeLink source, String reason) {
    if (source == link) {
      failOver(source.describeFailure(reason));
    }
  }

  /**
   * Returns whether a subscription at {@code source} is pending, and other nodes have failed too.
   */
  public boolean isLastCandidate(NodeLink source) {
    return source == link
        && updateEpoch < 0
        && failedAddresses.size() + (failedAddresses.contains(source.address) ? 0 : 1)
            >= Math.min(REFUSAL_NODE_COUNT, topology.listMetadataNodeCandidates().size());
  }

  private void failOver(String reason) {
    if (link != null) {
      failedAddresses.add(link.address);
      failedZones.add(link.getZone());
    }
    unsubscribe(reason);
    schedule(
        context.computeBackoffNanos(failureCount++, MIN_BACKOFF_NANOS, MAX_BACKOFF_NANOS),
        this::start);
  }

  private void unsubscribe(String reason) {
    NodeLink previous = link;
    if (connected && !context.isClosed()) {
      LOG.info("subscribing at another store node: {}", reason);
    }
    endSubscription(reason);
    if (previous != null) {
      previous.markRefusing(context.loop.getNanoTime());
    }
  }

  private void endSubscription(String reason) {
    NodeLink previous = link;
    subscriptionNumber++;
    link = null;
    connected = false;
    lastFailure = reason;
    if (previous != null) {
      // Closing ends the node's subscription, so that it does not count this process twice.
      previous.close("it no longer supplies this client's updates");
    }
  }
}
