package dev.genlock.store.replication;

import dev.genlock.core.image.ClusterImage;
import dev.genlock.core.image.ImageDelta;
import dev.genlock.core.image.NodeInfo;
import dev.genlock.core.image.Roster;
import dev.genlock.protocol.transport.Connection;
import dev.genlock.protocol.transport.EventLoop;
import dev.genlock.protocol.transport.FrameHandler;
import dev.genlock.protocol.transport.Network;
import dev.genlock.store.lease.RegistrySession;
import dev.genlock.store.replication.PeerMessage.Ack;
import dev.genlock.store.round.FrameBudget;
import dev.genlock.store.round.RoundPlan;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.List;
import java.util.stream.Stream;

/**
 * Exchanges messages with other store nodes. The waiting messages of all shards for one node share
 * a frame. A message that cannot be sent is dropped; its sender repeats it.
 */
public final class PeerLinks {
  private static final int FRAME_BYTES = 1 << 20;

  private final CopyBudget copyBudget;
  public final SilenceDetector silence =
      new SilenceDetector(nodeId -> send(nodeId, new PeerMessage.Ping()));

  private final EventLoop loop;
  private final RegistrySession session;
  private volatile FrameBudget budget;
  private final Listener listener;
  private final PeerConnections connections;
  private final FrameSender sender;
  private final RelayRouter router;
  private final RoundTripMeter roundTrips;
  private final FragmentAssembler fragments = new FragmentAssembler();
  private final PeerFrames frames = new PeerFrames();

  private final Counter sentFrames;
  private final Counter sentBytes;
  private volatile RoundPlan plan;
  private volatile double spareCpu;
  private boolean hasDelayedShards;
  private volatile double speedup = 1;

  /** Runs on the node loop. */
  public interface Listener {
    /** {@code origin} is the process that made the message, never a relay. */
    void onMessage(Roster.Reader origin, PeerMessage message);

    default void onFrameSent(String nodeId, int byteCount) {}

    default void onRoundTrip(String nodeId, RoundTrip roundTrip) {}
  }

  public PeerLinks(
      EventLoop loop,
      Network network,
      RegistrySession session,
      FrameBudget budget,
      MeterRegistry meters,
      Listener listener) {
    this.loop = loop;
    copyBudget = new CopyBudget(loop);
    this.session = session;
    this.budget = budget;
    this.listener = listener;
    plan = new RoundPlan(ClusterImage.EMPTY, "", budget);
    connections = new PeerConnections(loop, network, session, this::receiveFrame);
    sender = new FrameSender(loop, budget, this::getRoundPlan, this::writeFrames);
    router =
        new RelayRouter(
            loop, sender, this::getRoundPlan, this::encodeFrame, listener::onMessage, meters);
    roundTrips = new RoundTripMeter(loop.getNanoTime(), listener::onRoundTrip);
    sentFrames = meters.counter("genlock.store.peer.frames");
    sentBytes = meters.counter("genlock.store.peer.bytes");
  }

  /** Returns the handler of an accepted peer connection. */
  public FrameHandler createHandler(Connection connection) {
    return connections.accept(connection);
  }

  /** Returns whether the node sends entries to peers for which no commit may wait. */
  public boolean hasDelayedShards() {
    return hasDelayedShards;
  }

  /** Follows a new image, before the replicas do. */
  public void updateImage(ClusterImage image, List<ImageDelta> deltas) {
    if (deltas.stream().anyMatch(delta -> !delta.nodes().isEmpty() || !delta.rosters().isEmpty())) {
      plan = new RoundPlan(image, session.getSelf().nodeId(), budget);
      String selfId = session.getSelf().nodeId();
      hasDelayedShards =
          image.rosters().values().stream()
              .anyMatch(roster -> roster.isDelayed() && roster.findVoter(selfId) != null);
    }
  }

  public void setBudget(FrameBudget newBudget) {
    budget = newBudget;
    sender.setBudget(newBudget);
    if (session.getImage().epoch() > 0) {
      plan = new RoundPlan(session.getImage(), session.getSelf().nodeId(), newBudget);
    }
  }

  /** Thread-safe. */
  public FrameBudget getBudget() {
    return budget;
  }

  /** Returns up to {@code count} live nodes that follow {@code selfId} in the ring of ids. */
  public static List<String> listFollowingPeers(ClusterImage image, String selfId, int count) {
    return Stream.concat(
            image.nodes().tailMap(selfId, false).values().stream(),
            image.nodes().headMap(selfId, false).values().stream())
        .filter(NodeInfo::live)
        .limit(count)
        .map(NodeInfo::id)
        .toList();
  }

  /** Must be called every {@link ReplicaContext#TICK_NANOS}. */
  public void tick() {
    fragments.tick();
  }

  /** See {@link FrameBudget#computeSpeedup}. */
  public void setSpareCpu(double newSpareCpu) {
    spareCpu = newSpareCpu;
    speedup = budget.computeSpeedup(spareCpu);
    sender.setSpeedup(speedup);
  }

  double getSpareCpu() {
    return spareCpu;
  }

  double getSpeedup() {
    return speedup;
  }

  public CopyBudget getCopyBudget() {
    return copyBudget;
  }

  /** Thread-safe. */
  public RoundPlan getRoundPlan() {
    return plan;
  }

  /** See {@link Connection#getNetworkDelayNanos}. */
  public long getNetworkDelayNanos(String nodeId) {
    Connection connection = connections.findOrOpen(nodeId);
    return connection == null ? Long.MAX_VALUE : connection.getNetworkDelayNanos();
  }

  public void send(String nodeId, PeerMessage message) {
    sender.send(nodeId, message);
  }

  /** See {@link ShardLinks#sendForRead}. */
  void sendForRead(String nodeId, PeerMessage message) {
    sender.sendUnbudgeted(nodeId, message);
  }

  /** See {@link ShardLinks#multicast}. */
  void multicast(String nodeId, PeerMessage message) {
    if (!router.tryMulticast(nodeId, message)) {
      sender.send(nodeId, message);
    }
  }

  /** See {@link ShardLinks#reply}. */
  void reply(String primaryId, Ack ack) {
    router.sendAck(primaryId, ack);
  }

  byte[] encodeFrame(PeerMessage message) {
    frames.beginFrame(session.getClusterId(), session.getSelf());
    frames.add(message);
    return frames.copyFrame();
  }

  private int writeFrames(String nodeId, List<PeerMessage> messages) {
    Roster.Reader self = session.getSelf();
    if (nodeId.equals(self.nodeId())) {
      // This node is the relay of its own group, or a destination of what it relays.
      loop.execute(() -> messages.forEach(message -> receiveMessage(self, message)));
      return 0;
    }
    NodeInfo node = session.getImage().nodes().get(nodeId);
    Connection connection = connections.findOrOpen(nodeId);
    if (node == null || connection == null) {
      return 0;
    }
    if (plan.hasRelayedShards()) {
      connection.limitSendRate(budget.getRelayBytesPerSecond());
    }
    int frameCount = 0;
    for (int next = 0; next < messages.size(); frameCount++) {
      frames.beginFrame(
          session.getClusterId(),
          self,
          roundTrips.createTimestamps(nodeId, node.incarnation(), loop.getNanoTime()));
      while (next < messages.size() && frames.getFrameLength() < FRAME_BYTES) {
        frames.add(messages.get(next++));
      }
      sentFrames.increment();
      sentBytes.increment(frames.getFrameLength());
      listener.onFrameSent(nodeId, frames.getFrameLength());
      frames.sendFrame(connection);
    }
    return frameCount;
  }

  private void receiveFrame(PeerFrames.Frame frame) {
    roundTrips.recordFrame(frame.sender(), frame.timestamps(), loop.getNanoTime());
    frame.messages().forEach(message -> receiveMessage(frame.sender(), message));
  }

  private void receiveMessage(Roster.Reader peer, PeerMessage message) {
    switch (message) {
      case PeerMessage.Ping _ -> sender.send(peer.nodeId(), new PeerMessage.Pong());
      case PeerMessage.Pong _ -> silence.recordPong(peer.nodeId());
      case PeerMessage.Fragment fragment -> {
        byte[] frame = fragments.addFragment(peer, fragment);
        if (frame != null) {
          router.receive(peer, PeerFrames.decode(frame, 0, frame.length).messages().getFirst());
        }
      }
      default -> router.receive(peer, message);
    }
  }
}
