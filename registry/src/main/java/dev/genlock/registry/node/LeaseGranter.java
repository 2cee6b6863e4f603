package dev.genlock.registry.node;

import dev.genlock.core.image.ClusterImage;
import dev.genlock.core.image.ImageDelta;
import dev.genlock.core.image.NodeInfo;
import dev.genlock.core.image.Roster;
import dev.genlock.core.image.Watermark;
import dev.genlock.protocol.control.DeltaHistory;
import dev.genlock.protocol.control.ImageTransfer;
import dev.genlock.protocol.control.ImageTransfers;
import dev.genlock.protocol.control.NodeMessage;
import dev.genlock.protocol.control.RegistryMessage;
import dev.genlock.protocol.control.RegistryPosition;
import dev.genlock.registry.state.RegistryState;
import dev.genlock.registry.time.ClusterClock;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Answers lease requests, each behind a barrier that began after the request arrived. */
final class LeaseGranter {
  /** Within one epoch, grants share their watermarks for this long. */
  private static final long WATERMARK_INTERVAL_MICROS = 100_000;

  private final RegistryState state;
  private final Proposer proposer;
  private final DeltaHistory history;
  private final ImageTransfers transfers;
  private final ClusterClock clock;
  private final Supplier<@Nullable Leader> findLeader;
  private final Supplier<List<Watermark>> listWatermarks;
  private final Map<Long, GrantFrame> framesByBaseEpoch = new HashMap<>();
  private RegistryPosition framePosition = RegistryPosition.NONE;
  private List<Watermark> watermarks = List.of();
  private long watermarkTimeMicros;

  LeaseGranter(
      RegistryState state,
      Proposer proposer,
      DeltaHistory history,
      ImageTransfers transfers,
      ClusterClock clock,
      Supplier<@Nullable Leader> findLeader,
      Supplier<List<Watermark>> listWatermarks) {
    this.listWatermarks = listWatermarks;
    this.findLeader = findLeader;
    this.state = state;
    this.proposer = proposer;
    this.history = history;
    this.transfers = transfers;
    this.clock = clock;
  }

  void requestLease(NodeConnection connection, NodeMessage.LeaseRequest request) {
    boolean urgent =
        request.urgent() || request.knownEpoch() != state.getImage().epoch() || connection.isNew();
    // A failed barrier needs no reply, because the node repeats its request.
    proposer.runAfterBarrier(urgent, () -> grantLease(connection, request), _ -> {});
  }

  private void grantLease(NodeConnection connection, NodeMessage.LeaseRequest request) {
    ClusterImage image = state.getImage();
    String rejection = findRejection(request, image);
    if (rejection != null) {
      connection.send(new RegistryMessage.Rejected(rejection));
      return;
    }
    Leader leader = findLeader.get();
    if (leader == null || !connection.isWritable()) {
      return;
    }
    RegistryPosition position =
        new RegistryPosition(state.getTimelines().findCurrentId(), image.epoch());
    discardOutdatedFrames(position);
    long baseEpoch = connection.selectBaseEpoch(request.knownEpoch(), clock.getTimeMicros());
    GrantFrame frame = framesByBaseEpoch.get(baseEpoch);
    if (frame == null) {
      RegistryMessage.ImageOffer offer =
          transfers.findOffer(history.hasDeltasAfter(baseEpoch, image) ? baseEpoch : 0, baseEpoch);
      if (offer != null) {
        connection.send(offer);
        return;
      }
      List<ImageDelta> deltas = history.getDeltas(baseEpoch, image);
      frame = GrantFrame.tryEncode(image.epoch(), deltas, position.timelineId(), watermarks);
      if (frame == null) {
        connection.send(transfers.startTransfer(new ImageTransfer(deltas, position.timelineId())));
        return;
      }
      framesByBaseEpoch.put(baseEpoch, frame);
    }
    leader.recordGrant(new Roster.Reader(request.nodeId(), request.incarnation()));
    connection.sendGrant(image.epoch(), frame.getFrame(request.requestId(), clock.getTimeMicros()));
  }

  private void discardOutdatedFrames(RegistryPosition position) {
    boolean isSamePosition = framePosition.equals(position);
    long nowMicros = clock.getTimeMicros();
    if (isSamePosition && Math.abs(nowMicros - watermarkTimeMicros) < WATERMARK_INTERVAL_MICROS) {
      return;
    }
    List<Watermark> current = listWatermarks.get();
    if (!isSamePosition || !current.equals(watermarks)) {
      framesByBaseEpoch.clear();
    }
    framePosition = position;
    watermarks = current;
    watermarkTimeMicros = nowMicros;
  }

  private @Nullable String findRejection(NodeMessage.LeaseRequest request, ClusterImage image) {
    NodeInfo node = image.nodes().get(request.nodeId());
    if (node == null) {
      return "node " + request.nodeId() + " is not a member of this cluster; it was removed";
    }
    if (node.incarnation() != request.incarnation()) {
      return "incarnation %d of node %s was superseded by incarnation %d at %s"
          .formatted(request.incarnation(), node.id(), node.incarnation(), node.peerAddress());
    }
    if (request.knownEpoch() > image.epoch()) {
      return new RegistryPosition(null, request.knownEpoch()).describeRefusal(node.id());
    }
    RegistryPosition position = request.position();
    if (position != null && !state.getTimelines().containsPosition(position, image.epoch())) {
      return position.describeRefusal(node.id());
    }
    return null;
  }
}
