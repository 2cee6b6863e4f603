package dev.genlock.store.lease;

import dev.genlock.core.image.ClusterImage;
import dev.genlock.core.image.DelegateTerm;
import dev.genlock.core.image.Roster;
import dev.genlock.protocol.codec.MessageCodec;
import dev.genlock.protocol.control.DeltaHistory;
import dev.genlock.protocol.control.ImageTransfer;
import dev.genlock.protocol.control.ImageTransfers;
import dev.genlock.protocol.control.NodeMessage;
import dev.genlock.protocol.control.RecentGrants;
import dev.genlock.protocol.control.RegistryMessage;
import dev.genlock.protocol.transport.Connection;
import dev.genlock.protocol.transport.EventLoop;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * Answers the queries of processes whose registry grants are late; see {@link DelegateTerm}. It
 * never extends an epoch lease below the epoch that it has received. Every process answers, and a
 * requester counts only the members of its own term.
 */
final class Delegate {
  private final EventLoop loop;
  private final ImageReceiver receiver;
  private final ImageTransfers transfers;
  private final RecentGrants grants = new RecentGrants();

  /** The first epochs of the terms of the received image in which this process has pledged. */
  private final Set<Long> pledgedTerms = new TreeSet<>();

  private long pledgedEpoch;
  private long activatedEpoch;

  /** The last {@link RegistryMessage.ImageUpdate}, which most requesters need alike. */
  private @Nullable EncodedUpdate lastUpdate;

  @SuppressWarnings("ArrayRecordComponent")
  private record EncodedUpdate(long fromEpoch, long epoch, byte[] frame) {}

  Delegate(EventLoop loop, Executor imageEncoder, ImageReceiver receiver) {
    this.loop = loop;
    this.receiver = receiver;
    transfers = new ImageTransfers(loop, imageEncoder, () -> {});
  }

  /** Returns the grant for {@code query}, or null if the requester may have missed its failure. */
  RegistryMessage.@Nullable DelegateGrant tryGrant(
      NodeMessage.DelegateQuery query, Roster.Reader self) {
    boolean coversEpoch = query.epoch() >= receiver.getEpoch();
    if (!coversEpoch && mayHaveChangedNode(query)) {
      return null;
    }
    grants.recordGrant(query.process(), loop.getNanoTime());
    return new RegistryMessage.DelegateGrant(
        query.requestId(),
        self,
        coversEpoch,
        pledgedEpoch,
        activatedEpoch,
        loop.getWallTimeMicros());
  }

  /** Returns whether a change that the requester lacks may concern its own node. */
  private boolean mayHaveChangedNode(NodeMessage.DelegateQuery query) {
    ClusterImage image = receiver.getImage();
    DeltaHistory history = receiver.getHistory();
    return !image.isLive(query.process())
        || !history.hasDeltasAfter(query.epoch(), image)
        || history.getDeltas(query.epoch(), image).stream()
            .flatMap(delta -> delta.nodes().updated().stream())
            .anyMatch(node -> node.id().equals(query.process().nodeId()));
  }

  /** Sends the changes after {@code knownEpoch}, or offers them if they are large. */
  void sendChanges(Connection connection, long knownEpoch) {
    ClusterImage image = receiver.getImage();
    if (lastUpdate == null
        || lastUpdate.fromEpoch != knownEpoch
        || lastUpdate.epoch != image.epoch()) {
      DeltaHistory history = receiver.getHistory();
      RegistryMessage.ImageOffer offer =
          transfers.findOffer(
              history.hasDeltasAfter(knownEpoch, image) ? knownEpoch : 0, knownEpoch);
      if (offer != null) {
        connection.send(MessageCodec.encodeFrame(offer));
        return;
      }
      ImageTransfer changes =
          new ImageTransfer(history.getDeltas(knownEpoch, image), receiver.getTimelineId());
      byte[] frame = changes.tryEncodeUpdate();
      if (frame == null) {
        connection.send(MessageCodec.encodeFrame(transfers.startTransfer(changes)));
        return;
      }
      lastUpdate = new EncodedUpdate(knownEpoch, image.epoch(), frame);
    }
    connection.send(lastUpdate.frame);
  }

  void sendPart(Connection connection, NodeMessage.ImagePartRequest request) {
    transfers.sendPart(part -> connection.send(MessageCodec.encodeFrame(part)), request);
  }

  void removeIdleTransfers() {
    transfers.removeIdleTransfers();
  }

  /** Returns what the registry needs to confirm epochs, or null if no term names {@code self}. */
  NodeMessage.@Nullable DelegateReport createReport(
      Roster.Reader self, NodeMessage.ManifestBacklog manifests, boolean needsPledge) {
    ClusterImage image = receiver.getImage();
    pledgedTerms.retainAll(image.delegateTerms().keySet());
    return image.delegateTerms().values().stream().noneMatch(term -> term.hasMember(self))
        ? null
        : new NodeMessage.DelegateReport(
            self,
            image.epoch(),
            List.copyOf(pledgedTerms),
            List.copyOf(grants.getGrantees(loop.getNanoTime())),
            manifests,
            needsPledge);
  }

  /** Pledges in the term of the received image. Returns false if it had done so before. */
  boolean tryPledge() {
    ClusterImage image = receiver.getImage();
    if (pledgedEpoch >= image.getDelegateTerm().firstEpoch()) {
      return false;
    }
    pledgedEpoch = image.epoch();
    pledgedTerms.add(image.getDelegateTerm().firstEpoch());
    return true;
  }

  /** Records that a full quorum of pledged members has granted {@code epoch}. */
  void recordActivation(long epoch) {
    activatedEpoch = Math.max(activatedEpoch, epoch);
  }

  /** Returns whether a majority suffices to extend the lease on the received image. */
  boolean isActivated() {
    ClusterImage image = receiver.getImage();
    return activatedEpoch >= image.getDelegateTerm().firstEpoch()
        && activatedEpoch <= image.epoch();
  }
}
