package dev.genlock.registry.testing;

import dev.genlock.core.image.Address;
import dev.genlock.core.image.ClusterImage;
import dev.genlock.core.image.ImageDelta;
import dev.genlock.core.image.LeaseTimes;
import dev.genlock.core.image.NodeInfo;
import dev.genlock.core.image.Reshard;
import dev.genlock.core.image.Roster;
import dev.genlock.protocol.codec.MessageCodec;
import dev.genlock.protocol.control.NodeCapabilities;
import dev.genlock.protocol.control.NodeMessage;
import dev.genlock.protocol.control.NodeStatus;
import dev.genlock.protocol.control.RegistryMessage;
import dev.genlock.protocol.transport.Connection;
import dev.genlock.protocol.transport.EventLoop;
import dev.genlock.protocol.transport.FrameHandler;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;

/** A store process that speaks the control protocol and holds no data. */
public final class FakeStoreNode implements Connection {
  public static final long MEMORY_LIMIT_BYTES = 8L << 30;

  /** The load of a whole shard. */
  public record ShardLoad(long byteCount, long readRate, long writeRate) {}

  public final List<RegistryMessage> received = new ArrayList<>();
  public List<String> suspects = List.of();
  public long probeDelayMicros;
  public long memoryUsedBytes;
  public long statusDelayNanos;

  /** True to stop sending, with the connection left open. */
  public boolean silent;

  /** True to move the shards that it leads to their targets, as if copying took no time. */
  public boolean followsTargets;

  public Function<Roster, ShardLoad> getShardLoad = _ -> new ShardLoad(0, 0, 0);

  /** What it reports as a lease delegate. */
  public long pledgedEpoch;

  public long maxReportedEpoch = Long.MAX_VALUE;

  public List<Roster.Reader> grantees = List.of();
  public long wallErrorMicros;
  public boolean isLagging;

  /** The lead of this node's monotonic clock; 0 puts the node on the registry's machine. */
  public long monotonicOffsetNanos;

  private final TestRegistry registry;
  private final NodeMessage.Register registration;
  private final FrameHandler handler;
  private final Map<Integer, Long> readKeyCounts = new HashMap<>();
  private final Map<Integer, Long> writtenRowCounts = new HashMap<>();
  private ClusterImage image = ClusterImage.EMPTY;
  private long incarnation;
  private long nextRequestId;
  private long reportedNanos;
  private boolean killed;

  FakeStoreNode(TestRegistry registry, String nodeId, String zone, String diskId) {
    this.registry = registry;
    registration =
        new NodeMessage.Register(
            nodeId,
            registry.loop.getRandom().nextLong(),
            null,
            diskId,
            zone,
            new Address(nodeId, 1),
            new Address(nodeId, 2),
            MEMORY_LIMIT_BYTES,
            NodeCapabilities.OF_THIS_PROCESS);
    handler = registry.node.accept(this);
    registry.loop.schedule(
        registry.loop.getRandom().nextLong(LeaseTimes.RENEWAL_INTERVAL_NANOS), this::sendHeartbeat);
  }

  public NodeMessage.Register getRegistration() {
    return registration;
  }

  public long getIncarnation() {
    return incarnation;
  }

  public ClusterImage getImage() {
    return image;
  }

  public <T> List<T> getReceived(Class<T> type) {
    return received.stream().filter(type::isInstance).map(type::cast).toList();
  }

  public void kill() {
    if (!killed) {
      killed = true;
      handler.onClosed();
    }
  }

  public void sendMessage(NodeMessage message) {
    byte[] frame = MessageCodec.encodeFrame(message);
    handler.onFrame(frame, 0, frame.length);
  }

  /** Returns the id of the request. */
  public long requestLease() {
    return requestLease(false);
  }

  public long requestLease(boolean urgent) {
    sendMessage(
        new NodeMessage.LeaseRequest(
            nextRequestId,
            registration.nodeId(),
            incarnation,
            image.epoch(),
            memoryUsedBytes,
            suspects.stream()
                .map(nodeId -> new NodeMessage.Stall(nodeId, probeDelayMicros, probeDelayMicros))
                .toList(),
            List.of(),
            urgent));
    return nextRequestId++;
  }

  /** Proposes the current processes and disks of the named nodes. */
  public void propose(
      Roster roster,
      String primary,
      List<String> voters,
      List<String> durable,
      List<String> readers) {
    Map<String, NodeInfo> nodes = registry.getImage().nodes();
    sendMessage(
        new NodeMessage.ProposeRoster(
            roster.shardId(),
            roster.version(),
            primary,
            voters.stream().map(id -> new Roster.Voter(id, nodes.get(id).diskId())).toList(),
            durable,
            readers.stream()
                .map(id -> new Roster.Reader(id, nodes.get(id).incarnation()))
                .toList()));
  }

  private void sendHeartbeat() {
    if (killed) {
      return;
    }
    registry.loop.schedule(LeaseTimes.RENEWAL_INTERVAL_NANOS, this::sendHeartbeat);
    if (silent) {
      return;
    }
    if (incarnation == 0) {
      sendMessage(registration);
      return;
    }
    requestLease();
    sendDelegateReport(image.epoch());
    if (followsTargets) {
      image.rosters().values().stream()
          .filter(roster -> roster.primary().equals(registration.nodeId()))
          .forEach(this::proposeTarget);
    }
  }

  private void sendDelegateReport(long epoch) {
    if (!silent) {
      sendMessage(
          new NodeMessage.DelegateReport(
              new Roster.Reader(registration.nodeId(), incarnation),
              Math.min(epoch, maxReportedEpoch),
              pledgedEpoch == 0
                  ? List.of()
                  : Stream.ofNullable(registry.getImage().delegateTerms().floorKey(pledgedEpoch))
                      .toList(),
              grantees,
              new NodeMessage.ManifestBacklog(epoch, Set.of()),
              false));
    }
  }

  private void proposeTarget(Roster roster) {
    Reshard reshard = image.keyspaces().get(roster.keyspaceId()).reshard();
    if (reshard != null) {
      sendMessage(new NodeMessage.ReshardReady(roster.shardId(), reshard.phaseEpoch(), false));
    }
    Roster.Target target = roster.target();
    List<String> readers =
        Stream.concat(target.voters().stream(), roster.listSynchronousCaches().stream())
            .sorted()
            .toList();
    boolean reached =
        roster.primary().equals(target.primary())
            && roster.durable().equals(target.voters())
            && roster.readers().stream().map(Roster.Reader::nodeId).toList().equals(readers);
    if (!reached && readers.stream().allMatch(registry::isLive)) {
      propose(roster, target.primary(), target.voters(), target.voters(), readers);
    }
  }

  private void handleMessage(RegistryMessage message) {
    received.add(message);
    switch (message) {
      case RegistryMessage.Registered registered -> incarnation = registered.incarnation();
      case RegistryMessage.LeaseGrant grant -> {
        for (ImageDelta delta : grant.deltas()) {
          image = delta.epoch() > image.epoch() ? image.apply(delta) : image;
        }
        if (!grant.deltas().isEmpty()) {
          sendDelegateReport(image.epoch());
        }
      }
      case RegistryMessage.ImageUpdate update ->
          sendDelegateReport(update.changes().deltas().getLast().epoch());
      case RegistryMessage.StatusRequest request when !silent -> answerStatusRequest(request);
      case RegistryMessage.WallTimeQuery query when !silent ->
          sendMessage(
              new NodeMessage.WallTimeReply(
                  registration.nodeId(),
                  query.sentNanos(),
                  registry.loop.getNanoTime() + monotonicOffsetNanos,
                  registry.loop.getTrueTimeMicros() + wallErrorMicros));
      default -> {}
    }
  }

  private void answerStatusRequest(RegistryMessage.StatusRequest request) {
    NodeMessage reply = new NodeMessage.StatusReply(request.requestId(), 0, 1, createStatus());
    if (statusDelayNanos == 0) {
      sendMessage(reply);
    } else {
      registry.loop.schedule(statusDelayNanos, () -> sendMessage(reply));
    }
  }

  private NodeStatus createStatus() {
    long nowNanos = registry.loop.getNanoTime();
    List<NodeStatus.Shard> shards = new ArrayList<>();
    for (Roster roster : image.rosters().values()) {
      boolean isDelayedReplica =
          roster.isDelayed() && roster.target().hasCache(registration.nodeId());
      if (isDelayedReplica || roster.hasReader(registration.nodeId(), incarnation)) {
        ShardLoad load = getShardLoad.apply(roster);
        long readCount =
            load.readRate
                * (nowNanos - reportedNanos)
                / 1_000_000_000
                / (roster.readers().size() + roster.listDelayedReaders().size());
        long writtenCount = load.writeRate * (nowNanos - reportedNanos) / 1_000_000_000;
        shards.add(
            new NodeStatus.Shard(
                roster.shardId(),
                roster.term(),
                roster.primary().equals(registration.nodeId()),
                0,
                load.byteCount,
                readKeyCounts.merge(roster.shardId(), readCount, Long::sum),
                writtenRowCounts.merge(roster.shardId(), writtenCount, Long::sum),
                0,
                null,
                null,
                isDelayedReplica,
                false,
                isDelayedReplica && isLagging));
      }
    }
    reportedNanos = nowNanos;
    return new NodeStatus(image.epoch(), shards, List.of(), List.of(), List.of(), 0);
  }

  @Override
  public EventLoop getLoop() {
    return registry.loop;
  }

  @Override
  public void send(byte[] frame, int offset, int length) {
    RegistryMessage message =
        MessageCodec.decodeFrame(frame, offset, length, RegistryMessage.class);
    registry.loop.execute(
        () -> {
          if (!killed) {
            handleMessage(message);
          }
        });
  }

  @Override
  public boolean isWritable() {
    return !killed;
  }

  @Override
  public void close() {
    kill();
  }
}
