package dev.genlock.store.lease;

import dev.genlock.core.image.ClusterImage;
import dev.genlock.core.image.DelegateTerm;
import dev.genlock.core.image.LeaseTimes;
import dev.genlock.core.image.Roster;
import dev.genlock.protocol.codec.MessageCodec;
import dev.genlock.protocol.control.NodeMessage;
import dev.genlock.protocol.control.RegistryMessage;
import dev.genlock.protocol.transport.Connection;
import dev.genlock.protocol.transport.EventLoop;
import dev.genlock.protocol.transport.Network;
import java.util.TreeMap;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One process's exchange with the lease delegates: it queries them, and answers as one. See {@link
 * DelegateTerm}.
 */
final class DelegateSession {
  private static final int MANIFEST_HEAP_DIVISOR = 16;

  private final EventLoop loop;
  private final ImageReceiver receiver;
  private final Owner owner;
  private final Delegate delegate;
  private final DelegateConnections connections;
  private final ManifestCache manifests;
  private final TreeMap<Long, DelegateRound> roundsByRequestId = new TreeMap<>();

  /** When {@link #createReport} last found the registry late. */
  private long registryLateNanos;

  /** The registry session of this process. */
  interface Owner {
    Roster.Reader getSelf();

    String getClusterId();

    boolean isRegistryLate();

    /**
     * Returns whether this process was paused for longer than a lease, and has had no grant of the
     * registry or of a majority of the delegates since. An operator may have confirmed that it has
     * stopped, so it must grant nothing.
     */
    boolean mayBeTakenForStopped();

    /**
     * A majority knows of no later epoch than that of the query sent at {@code sendTime}. Without
     * one of its members, the others are too few to have confirmed one by having stopped.
     */
    void onMajorityGrant(SendTime sendTime);

    void queryAgain();

    /** Sends {@link #createReport} to the registry. */
    void sendReport();

    /** See {@link RegistrySession#callAdmin}. */
    void callRegistry(byte[] request, Consumer<byte @Nullable []> callback);

    void onManifest(RegistryMessage.AdminResult result);

    /** A majority has granted the received image. This is repeated for each further grant. */
    void onGranted(long requestId, DelegateRound round, boolean extendsEpochLease);
  }

  DelegateSession(
      EventLoop loop,
      Executor imageEncoder,
      Network network,
      ImageReceiver receiver,
      long heapBytes,
      Owner owner) {
    this.loop = loop;
    this.receiver = receiver;
    this.owner = owner;
    registryLateNanos = loop.getNanoTime() - LeaseTimes.LEASE_NANOS;
    manifests =
        new ManifestCache(
            loop, heapBytes / MANIFEST_HEAP_DIVISOR, owner::callRegistry, owner::sendReport);
    delegate = new Delegate(loop, imageEncoder, receiver);
    connections = new DelegateConnections(loop, network, receiver::getImage, this::handleReply);
  }

  /** Must be called with each heartbeat. */
  void runMaintenance() {
    long nowNanos = loop.getLeaseNanoTime();
    roundsByRequestId
        .values()
        .removeIf(round -> nowNanos - round.sendTime.leaseNanos() > LeaseTimes.LEASE_NANOS);
    connections.refreshConnections(owner.getSelf());
    delegate.removeIdleTransfers();
  }

  /** Asks the delegates for a manifest. Each that holds it causes an {@link Owner#onManifest}. */
  void requestManifest(long requestId, String manifestId) {
    byte[] reply = manifests.findReply(manifestId);
    if (reply == null) {
      sendToDelegates(new NodeMessage.ManifestQuery(requestId, manifestId));
    } else {
      loop.execute(() -> owner.onManifest(new RegistryMessage.AdminResult(requestId, reply)));
    }
  }

  private void sendToDelegates(NodeMessage message) {
    for (DelegateTerm.Member member : receiver.getImage().getDelegateTerm().members()) {
      if (!member.toProcess().equals(owner.getSelf())) {
        connections.send(member.toProcess(), message);
      }
    }
  }

  /** Starts to fetch the manifests of the received image, and describes this delegate. */
  NodeMessage.@Nullable DelegateReport createReport() {
    manifests.followImage(receiver.getImage(), owner.getSelf());
    if (owner.isRegistryLate()) {
      registryLateNanos = loop.getNanoTime();
    }
    return delegate.createReport(
        owner.getSelf(),
        manifests.getBacklog(),
        loop.getNanoTime() - registryLateNanos < LeaseTimes.LEASE_NANOS);
  }

  /** A process that is marked failed asks nobody, so that its lease ends and its clients leave. */
  void sendQuery(long requestId, SendTime sendTime) {
    ClusterImage image = receiver.getImage();
    Roster.Reader self = owner.getSelf();
    if (!image.isLive(self)) {
      return;
    }
    DelegateTerm term = image.getDelegateTerm();
    DelegateRound round = new DelegateRound(image.epoch(), term, sendTime);
    roundsByRequestId.put(requestId, round);
    NodeMessage.DelegateQuery query = createQuery(requestId);
    sendToDelegates(query);
    RegistryMessage.DelegateGrant own = term.hasMember(self) ? tryGrant(query) : null;
    if (own == null) {
      round.addClockReading(loop.getWallTimeMicros(), loop.getNanoTime(), 0);
    } else {
      loop.execute(() -> handleGrant(own));
    }
  }

  /** Handles a message that another store process has sent to the peer port. */
  void handleRequest(Connection connection, NodeMessage message) {
    if (message instanceof NodeMessage.ImagePartRequest request) {
      delegate.sendPart(connection, request);
    } else if (message instanceof NodeMessage.ManifestQuery query) {
      byte[] reply = manifests.findReply(query.manifestId());
      if (reply != null && connection.isWritable()) {
        connection.send(
            MessageCodec.encodeFrame(new RegistryMessage.AdminResult(query.requestId(), reply)));
      }
    } else if (message instanceof NodeMessage.DelegateQuery query
        && query.clusterId().equals(owner.getClusterId())
        && connection.isWritable()) {
      RegistryMessage.DelegateGrant grant = tryGrant(query);
      if (grant != null) {
        connection.send(MessageCodec.encodeFrame(grant));
      }
      if (query.epoch() < receiver.getEpoch()) {
        delegate.sendChanges(connection, query.epoch());
      } else if (query.epoch() > receiver.getEpoch() && owner.isRegistryLate()) {
        // The requester may be the only store node that has the registry's last change.
        connections.send(query.process(), createQuery(0));
      }
    }
  }

  private RegistryMessage.@Nullable DelegateGrant tryGrant(NodeMessage.DelegateQuery query) {
    return owner.mayBeTakenForStopped() ? null : delegate.tryGrant(query, owner.getSelf());
  }

  private NodeMessage.DelegateQuery createQuery(long requestId) {
    return new NodeMessage.DelegateQuery(
        requestId, owner.getClusterId(), owner.getSelf(), receiver.getEpoch());
  }

  private void handleReply(Roster.Reader sender, RegistryMessage message) {
    if (message instanceof RegistryMessage.DelegateGrant grant) {
      handleGrant(grant);
    } else if (message instanceof RegistryMessage.AdminResult result) {
      owner.onManifest(result);
    } else {
      receiver.handleMessage(message, false, request -> connections.send(sender, request));
    }
  }

  private void handleGrant(RegistryMessage.DelegateGrant grant) {
    DelegateRound round = roundsByRequestId.get(grant.requestId());
    if (round == null
        || round.epoch != receiver.getEpoch()
        || !round.tryAddGrant(grant, loop.getNanoTime(), loop.getLeaseNanoTime())) {
      return;
    }
    if (grant.coversEpoch()) {
      if (round.hasMajority()) {
        owner.onMajorityGrant(round.sendTime);
      }
      delegate.recordActivation(
          round.hasFullQuorumOfPledges() ? round.epoch : grant.activatedEpoch());
    }
    if (round.hasFullQuorum() && owner.isRegistryLate() && delegate.tryPledge()) {
      owner.queryAgain();
    }
    if (round.hasReaderMajority()) {
      owner.onGranted(
          grant.requestId(),
          round,
          round.hasFullQuorum() || (round.hasMajority() && delegate.isActivated()));
    }
  }
}
