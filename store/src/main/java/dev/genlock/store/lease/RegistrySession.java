package dev.genlock.store.lease;

import dev.genlock.core.image.Address;
import dev.genlock.core.image.ClusterImage;
import dev.genlock.core.image.ImageDelta;
import dev.genlock.core.image.LeaseTimes;
import dev.genlock.core.image.Roster;
import dev.genlock.protocol.codec.MessageCodec;
import dev.genlock.protocol.control.NodeMessage;
import dev.genlock.protocol.control.NodeStatus;
import dev.genlock.protocol.control.RegistryMessage;
import dev.genlock.protocol.control.RegistryPosition;
import dev.genlock.protocol.transport.Connection;
import dev.genlock.protocol.transport.EventLoop;
import dev.genlock.protocol.transport.Network;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * One process's relationship with the registry: it registers, renews the lease, keeps the image,
 * and relays administrative calls. The image advances only together with a lease on it. While the
 * registry is late, the {@link DelegateSession} supplies both.
 */
public final class RegistrySession implements NodeSession {
  private static final long MIN_REQUEST_INTERVAL_NANOS = 10_000_000;
  private static final long RETRY_NANOS = 50_000_000;

  /** The registry is late once its last grant is older than this, which a timely one prevents. */
  private static final long LATE_GRANT_AGE_NANOS = LeaseTimes.RENEWAL_INTERVAL_NANOS * 3 / 2;

  /**
   * Requests to a registry that is down are frequent, and only some of them query the delegates.
   */
  private static final long MIN_QUERY_INTERVAL_NANOS = LeaseTimes.RENEWAL_INTERVAL_NANOS * 3 / 4;

  /** A caller that waits for a renewal makes the node query the delegates after this long. */
  private static final long WAITER_QUERY_DELAY_NANOS = 30_000_000;

  private static final long RENEWAL_TIMEOUT_NANOS = 2_000_000_000L;
  private static final long ADMIN_TIMEOUT_NANOS = 60_000_000_000L;

  /** Replies to rollouts wait for a delegate's fetches, so it repeats a lost one soon. */
  private static final long MANIFEST_FETCH_TIMEOUT_NANOS = 5_000_000_000L;

  private final EventLoop loop;
  private final NodeMessage.Register registration;
  private final Listener listener;
  private final RegistryConnections connections;
  private final ImageReceiver receiver;
  private final ReferenceClocks referenceClocks;
  private final DelegateSession delegates;

  private final TreeMap<Long, SendTime> sendTimesByRequestId = new TreeMap<>();

  private final ArrayDeque<RenewalWaiter> renewalWaiters = new ArrayDeque<>();
  private final TreeMap<Long, AdminCall> adminCalls = new TreeMap<>();

  private volatile ClusterImage image = ClusterImage.EMPTY;
  private volatile RegistryPosition position = RegistryPosition.NONE;
  private final SavedLayout savedLayout = new SavedLayout(() -> image.epoch());
  private @Nullable HistoryCheck historyCheck;
  private boolean hasGrantSinceHistoryCheck;
  private Lease lease;
  private Roster.Reader self;
  private String clusterId = "";
  private long nextRequestId;
  private long lastRequestNanos;

  /** When the last request that the registry granted was sent, on the lease clock. */
  private long registryGrantNanos;

  /** The same for the grants of a majority of the delegates on the epoch of this process. */
  private long majorityGrantNanos;

  private long nextQueryNanos;

  /** When the last request was sent, and the first after a long pause, on the lease clock. */
  private long runningNanos;

  private long resumedNanos;
  private boolean started;
  private long timerDeadlineNanos;
  private EventLoop.@Nullable Timer timer;

  /** The store node's side of the session. */
  public interface Listener {
    void onRegistered(String clusterId);

    /** The lease was renewed. {@code deltas} lead from {@code previous} to the current image. */
    void onLease(ClusterImage previous, List<ImageDelta> deltas);

    void onRejected(String reason);

    NodeMessage.LeaseRequest createLeaseRequest(long requestId, boolean urgent);

    void collectStatus(RegistryMessage.StatusRequest request, Consumer<NodeStatus> callback);
  }

  private record RenewalWaiter(
      long firstRequestId, long sufficientEpoch, long deadlineNanos, Consumer<Boolean> callback) {}

  /**
   * A relayed request.
   *
   * @param address null if only the delegates were asked
   * @param manifestId not null if it asks for a manifest at the registry
   */
  private record AdminCall(
      @Nullable Address address,
      @Nullable String manifestId,
      long deadlineNanos,
      Consumer<byte @Nullable []> callback) {}

  public RegistrySession(
      EventLoop loop,
      Executor imageDecoder,
      Network network,
      List<Address> registryAddresses,
      NodeMessage.Register registration,
      Listener listener) {
    this.loop = loop;
    this.registration = registration;
    this.listener = listener;
    receiver = new ImageReceiver(loop, imageDecoder, this::handleChangesWithoutLease);
    delegates =
        new DelegateSession(
            loop,
            imageDecoder,
            network,
            receiver,
            Objects.requireNonNull(registration.capabilities()).heapBytes(),
            new DelegateOwner());
    self = new Roster.Reader(registration.nodeId(), 0);
    nextRequestId = loop.getRandom().nextLong(1, Long.MAX_VALUE / 2);
    lastRequestNanos = loop.getNanoTime();
    nextQueryNanos = lastRequestNanos;
    long leaseNowNanos = loop.getLeaseNanoTime();
    registryGrantNanos = leaseNowNanos;
    majorityGrantNanos = leaseNowNanos;
    runningNanos = leaseNowNanos;
    resumedNanos = leaseNowNanos - LeaseTimes.LEASE_NANOS;
    lease = new Lease(0, leaseNowNanos, leaseNowNanos, lastRequestNanos, 0, 0);
    connections =
        new RegistryConnections(
            loop,
            network,
            registryAddresses,
            new RegistryConnections.Listener() {
              @Override
              public void onMessage(Address sender, RegistryMessage message) {
                handleMessage(sender, message);
              }

              @Override
              public void onLost(Address address) {
                failAdminCalls(call -> address.equals(call.address));
                scheduleRequest(RETRY_NANOS);
              }
            });
    referenceClocks =
        new ReferenceClocks(
            loop, registryAddresses, connections::sendTo, () -> image.nodes().size());
  }

  /**
   * Registers with a registry whose history has {@code savedPosition}. Before this call no client
   * request can make the node register or load an image.
   */
  public void start(RegistryPosition savedPosition) {
    position = savedPosition;
    started = true;
    beginHistoryCheck();
    sendRequest();
  }

  /**
   * Runs before the registration, so that a refused node adds no entries that evict the evidence,
   * and after it, because the registration may create the evidence. It runs again when a lease
   * expires, as the registry may have been replaced.
   */
  private void beginHistoryCheck() {
    hasGrantSinceHistoryCheck = false;
    if (HistoryCheck.isNeeded(position)) {
      historyCheck = new HistoryCheck(position, nextRequestId);
    }
  }

  private void continueHistoryCheck(HistoryCheck.Result result) {
    if (result == HistoryCheck.Result.FAILED) {
      listener.onRejected(position.describeRefusal(self.nodeId()));
    } else if (result == HistoryCheck.Result.PASSED) {
      historyCheck = null;
      renewSoon();
    }
  }

  @Override
  public ClusterImage getImage() {
    return image;
  }

  /** Returns the epoch from which deltas are needed. The node may have no lease on it yet. */
  public long getReceivedEpoch() {
    return receiver.getEpoch();
  }

  /** Thread-safe, and never behind {@link #getImage}. */
  public RegistryPosition getPosition() {
    return position;
  }

  @Override
  public SavedLayout getSavedLayout() {
    return savedLayout;
  }

  @Override
  public Lease getLease() {
    return lease;
  }

  @Override
  public ReferenceClocks getReferenceClocks() {
    return referenceClocks;
  }

  @Override
  public boolean hasLease() {
    return lease.isValid(loop.getLeaseNanoTime());
  }

  @Override
  public long getClusterTimeMicros() {
    return lease.getClusterTimeMicros(loop.getNanoTime());
  }

  @Override
  public Roster.Reader getSelf() {
    return self;
  }

  @Override
  public String getClusterId() {
    return clusterId;
  }

  @Override
  public void send(NodeMessage message) {
    connections.send(message);
  }

  /** Handles a {@code FrameType.MESSAGE} frame that another store process sent to the peer port. */
  public void handlePeerFrame(Connection connection, byte[] buffer, int offset, int length) {
    delegates.handleRequest(
        connection, MessageCodec.decodeFrame(buffer, offset, length, NodeMessage.class));
  }

  @Override
  public void renewSoon() {
    scheduleRequest(MIN_REQUEST_INTERVAL_NANOS);
  }

  @Override
  public void runAfterRenewal(long sufficientEpoch, Consumer<Boolean> callback) {
    renewalWaiters.add(
        new RenewalWaiter(
            nextRequestId, sufficientEpoch, loop.getNanoTime() + RENEWAL_TIMEOUT_NANOS, callback));
    renewSoon();
  }

  @Override
  public void callAdmin(byte[] request, Consumer<byte @Nullable []> callback) {
    String manifestId = ManifestCache.findRequestedId(request);
    if (manifestId != null && isRegistryLate()) {
      // A late registry may only be slow.
      requestManifestFromDelegates(
          manifestId,
          reply -> {
            if (reply == null) {
              callRegistry(request, manifestId, ADMIN_TIMEOUT_NANOS, callback);
            } else {
              callback.accept(reply);
            }
          });
    } else {
      callRegistry(request, manifestId, ADMIN_TIMEOUT_NANOS, callback);
    }
  }

  private void callRegistry(
      byte[] request,
      @Nullable String manifestId,
      long timeoutNanos,
      Consumer<byte @Nullable []> callback) {
    long requestId = nextRequestId++;
    Address address = connections.sendAdminCall(new NodeMessage.AdminCall(requestId, request));
    adminCalls.put(
        requestId, new AdminCall(address, manifestId, loop.getNanoTime() + timeoutNanos, callback));
  }

  private void requestManifestFromDelegates(
      String manifestId, Consumer<byte @Nullable []> callback) {
    long requestId = nextRequestId++;
    adminCalls.put(
        requestId, new AdminCall(null, null, loop.getNanoTime() + LATE_GRANT_AGE_NANOS, callback));
    delegates.requestManifest(requestId, manifestId);
  }

  /** Makes the next request follow the last one by at most {@code intervalNanos}. */
  private void scheduleRequest(long intervalNanos) {
    if (!started) {
      return;
    }
    long deadlineNanos = lastRequestNanos + intervalNanos;
    if (timer != null) {
      if (timerDeadlineNanos - deadlineNanos <= 0) {
        return;
      }
      timer.cancel();
    }
    timerDeadlineNanos = deadlineNanos;
    timer = loop.schedule(Math.max(0, deadlineNanos - loop.getNanoTime()), this::sendRequest);
  }

  private void sendRequest() {
    long now = loop.getNanoTime();
    long leaseNowNanos = now + loop.getSuspendedNanos();
    timer = null;
    lastRequestNanos = now;
    if (leaseNowNanos - runningNanos > LeaseTimes.LEASE_NANOS) {
      resumedNanos = leaseNowNanos;
    }
    runningNanos = leaseNowNanos;
    scheduleRequest(LeaseTimes.RENEWAL_INTERVAL_NANOS);
    if (hasGrantSinceHistoryCheck && !lease.isValid(leaseNowNanos)) {
      beginHistoryCheck();
    }
    if (historyCheck != null) {
      connections.sendHeartbeat(historyCheck.createRequest(nextRequestId++));
    } else if (self.incarnation() == 0) {
      connections.sendHeartbeat(registration);
    } else {
      long requestId = nextRequestId++;
      sendTimesByRequestId
          .values()
          .removeIf(sent -> leaseNowNanos - sent.leaseNanos() > 10 * LeaseTimes.LEASE_NANOS);
      sendTimesByRequestId.put(requestId, new SendTime(leaseNowNanos, leaseNowNanos - now));
      boolean urgent = !renewalWaiters.isEmpty() || receiver.getEpoch() > image.epoch();
      connections.sendHeartbeat(listener.createLeaseRequest(requestId, urgent));
      sendDelegateReport();
      delegates.runMaintenance();
      queryDelegatesIfLate(requestId, urgent);
    }
    releaseRenewalWaiters(waiter -> now - waiter.deadlineNanos >= 0, false);
    failAdminCalls(call -> now - call.deadlineNanos >= 0);
  }

  private boolean isRegistryLate() {
    return loop.getLeaseNanoTime() - registryGrantNanos > LATE_GRANT_AGE_NANOS;
  }

  private void queryDelegatesIfLate(long requestId, boolean urgent) {
    if (isRegistryLate()) {
      adminCalls.forEach(
          (id, call) -> {
            if (call.manifestId != null) {
              delegates.requestManifest(id, call.manifestId);
            }
          });
      if (urgent || loop.getNanoTime() - nextQueryNanos >= 0) {
        queryDelegates();
      }
    } else if (!renewalWaiters.isEmpty()) {
      loop.schedule(
          WAITER_QUERY_DELAY_NANOS,
          () -> {
            if (renewalWaiters.stream().anyMatch(waiter -> waiter.firstRequestId <= requestId)) {
              queryDelegates();
            }
          });
    }
  }

  private void queryDelegates() {
    long nowNanos = loop.getNanoTime();
    long suspendedNanos = loop.getSuspendedNanos();
    nextQueryNanos = nowNanos + MIN_QUERY_INTERVAL_NANOS;
    // Only the registry gives a process its first image and cluster time.
    if (image.epoch() > 0) {
      delegates.sendQuery(nextRequestId++, new SendTime(nowNanos + suspendedNanos, suspendedNanos));
    }
  }

  private void sendDelegateReport() {
    NodeMessage report = delegates.createReport();
    if (report != null) {
      connections.send(report);
    }
  }

  private void handleChangesWithoutLease() {
    sendDelegateReport();
    renewSoon();
  }

  private void handleDelegateGrant(long requestId, DelegateRound round, boolean extendsEpochLease) {
    long nowNanos = loop.getNanoTime();
    Lease next = lease;
    if (isRegistryLate()) {
      OptionalLong timeMicros =
          round.findClusterTimeMicros(lease.getClusterTimeMicros(nowNanos), nowNanos);
      if (timeMicros.isPresent()) {
        next =
            next.withClusterTime(nowNanos, timeMicros.getAsLong())
                .withRequestSuspendedNanos(round.sendTime.suspendedNanos());
      }
    }
    if (next.omitsSuspension(round.sendTime.suspendedNanos())) {
      return;
    }
    long sentNanos = round.sendTime.leaseNanos();
    long deadlineNanos =
        extendsEpochLease ? sentNanos + LeaseTimes.LEASE_NANOS : next.deadlineNanos();
    adoptImage(
        next.withEpoch(round.epoch, deadlineNanos).extendReading(sentNanos),
        extendsEpochLease ? requestId : -1);
  }

  private void handleMessage(Address sender, RegistryMessage message) {
    switch (message) {
      case RegistryMessage.Registered registered -> {
        // An incarnation is the epoch of its registration, which follows all that the disk has
        // seen.
        if (self.incarnation() == 0 && registered.incarnation() <= position.epoch()) {
          listener.onRejected(position.describeRefusal(self.nodeId()));
        } else if (self.incarnation() == 0) {
          self = new Roster.Reader(self.nodeId(), registered.incarnation());
          clusterId = registered.clusterId();
          listener.onRegistered(clusterId);
          beginHistoryCheck();
          renewSoon();
        }
      }
      case RegistryMessage.Rejected rejected -> listener.onRejected(rejected.reason());
      case RegistryMessage.LeaseGrant grant -> {
        handleGrant(grant);
        failAdminCalls(call -> call.address != null && !call.address.equals(sender));
      }
      case RegistryMessage.ImageUpdate _,
          RegistryMessage.ImageOffer _,
          RegistryMessage.ImagePart _ ->
          receiver.handleMessage(message, true, request -> connections.sendTo(sender, request));
      case RegistryMessage.EpochNotice notice -> {
        if (notice.epoch() > image.epoch()) {
          renewSoon();
        }
      }
      case RegistryMessage.StatusRequest request ->
          listener.collectStatus(
              request, status -> sendStatus(sender, request.requestId(), status));
      case RegistryMessage.AdminResult result -> {
        AdminCall call = adminCalls.remove(result.requestId());
        if (call != null) {
          call.callback.accept(result.reply());
        } else if (historyCheck != null) {
          continueHistoryCheck(historyCheck.evaluateReply(result));
        }
      }
      case RegistryMessage.ClockReply reply -> referenceClocks.handleReply(sender, reply);
      case RegistryMessage.WallTimeQuery query ->
          connections.sendTo(
              sender,
              new NodeMessage.WallTimeReply(
                  self.nodeId(), query.sentNanos(), loop.getNanoTime(), loop.getWallTimeMicros()));

      case RegistryMessage.NotLeader _,
          RegistryMessage.Voters _,
          RegistryMessage.DelegateGrant _,
          RegistryMessage.CapabilitiesReport _ -> {}
    }
  }

  private void sendStatus(Address address, long requestId, NodeStatus status) {
    List<NodeStatus> parts = status.split();
    for (int index = 0; index < parts.size(); index++) {
      connections.sendTo(
          address, new NodeMessage.StatusReply(requestId, index, parts.size(), parts.get(index)));
    }
  }

  private void handleGrant(RegistryMessage.LeaseGrant grant) {
    SendTime sendTime = sendTimesByRequestId.remove(grant.requestId());
    if (sendTime == null) {
      return;
    }
    long previousEpoch = receiver.getEpoch();
    boolean isCurrent = receiver.applyGrant(grant);
    if (receiver.getEpoch() > previousEpoch) {
      sendDelegateReport();
    }
    if (!isCurrent) {
      return;
    }
    hasGrantSinceHistoryCheck = true;

    if (sendTime.leaseNanos() - registryGrantNanos > 0) {
      registryGrantNanos = sendTime.leaseNanos();
    }
    adoptImage(
        lease
            .withWatermarks(lease.watermarks().selectNewer(grant))
            .renew(
                grant.epoch(),
                sendTime.leaseNanos(),
                loop.getNanoTime(),
                loop.getSuspendedNanos(),
                grant.clusterTimeMicros())
            .withRequestSuspendedNanos(sendTime.suspendedNanos()),
        grant.requestId());
  }

  /**
   * Follows the received image under {@code newLease}.
   *
   * @param currentRequestId the image has every change that was acknowledged before this request
   */
  private void adoptImage(Lease newLease, long currentRequestId) {
    String timelineId = receiver.getTimelineId();
    long epoch = newLease.epoch();
    if (epoch > position.epoch()
        || (epoch == position.epoch()
            && position.timelineId() == null
            && (timelineId != null || position.timeMicros() == 0))) {
      position = new RegistryPosition(timelineId, epoch, newLease.anchorClusterTimeMicros());
    }
    ClusterImage previous = image;
    image = receiver.getImage();
    lease = newLease;
    listener.onLease(previous, receiver.takeDeltas());
    releaseRenewalWaiters(
        waiter -> waiter.firstRequestId <= currentRequestId || waiter.sufficientEpoch <= epoch,
        true);
  }

  private void releaseRenewalWaiters(Predicate<RenewalWaiter> condition, boolean renewed) {
    List<RenewalWaiter> released = renewalWaiters.stream().filter(condition).toList();
    renewalWaiters.removeIf(condition);
    released.forEach(waiter -> waiter.callback.accept(renewed));
  }

  private void failAdminCalls(Predicate<AdminCall> condition) {
    List<AdminCall> failed = adminCalls.values().stream().filter(condition).toList();
    adminCalls.values().removeIf(condition);
    failed.forEach(call -> call.callback.accept(null));
  }

  private final class DelegateOwner implements DelegateSession.Owner {
    @Override
    public Roster.Reader getSelf() {
      return self;
    }

    @Override
    public String getClusterId() {
      return clusterId;
    }

    @Override
    public boolean isRegistryLate() {
      return RegistrySession.this.isRegistryLate();
    }

    @Override
    public void callRegistry(byte[] request, Consumer<byte @Nullable []> callback) {
      RegistrySession.this.callRegistry(request, null, MANIFEST_FETCH_TIMEOUT_NANOS, callback);
    }

    @Override
    public void onManifest(RegistryMessage.AdminResult result) {
      AdminCall call = adminCalls.remove(result.requestId());
      if (call != null) {
        call.callback.accept(result.reply());
      }
    }

    @Override
    public boolean mayBeTakenForStopped() {
      return loop.getLeaseNanoTime() - runningNanos > LeaseTimes.LEASE_NANOS
          || (resumedNanos - registryGrantNanos > 0 && resumedNanos - majorityGrantNanos > 0);
    }

    @Override
    public void onMajorityGrant(SendTime sendTime) {
      if (sendTime.leaseNanos() - majorityGrantNanos > 0) {
        majorityGrantNanos = sendTime.leaseNanos();
      }
    }

    @Override
    public void sendReport() {
      sendDelegateReport();
    }

    @Override
    public void queryAgain() {
      queryDelegates();
    }

    @Override
    public void onGranted(long requestId, DelegateRound round, boolean extendsEpochLease) {
      handleDelegateGrant(requestId, round, extendsEpochLease);
    }
  }
}
