package dev.genlock.store.lease;

import dev.genlock.core.image.ClusterImage;
import dev.genlock.core.image.ImageDelta;
import dev.genlock.protocol.codec.MessageCodec;
import dev.genlock.protocol.control.DeltaHistory;
import dev.genlock.protocol.control.ImageTransfer;
import dev.genlock.protocol.control.NodeMessage;
import dev.genlock.protocol.control.RegistryMessage;
import dev.genlock.protocol.transport.EventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Holds the newest image that this node has received, on which it may have no lease yet. A large
 * transfer is decoded and applied off the loop, which keeps sending heartbeats meanwhile.
 */
final class ImageReceiver {
  private static final Logger LOG = LoggerFactory.getLogger(ImageReceiver.class);

  /** The history holds deltas with this many changed deployments, and at least one each. */
  private static final int MAX_HISTORY_WEIGHT = 2000;

  private final EventLoop loop;
  private final Executor decoder;
  private final Runnable onChangesApplied;
  private final DeltaHistory history = new DeltaHistory(MAX_HISTORY_WEIGHT);
  private @Nullable String timelineId;
  private Received received = new Received(ClusterImage.EMPTY, List.of());
  private @Nullable ImageDownload download;
  private boolean decoding;

  /** An image, and the deltas that lead to it from the leased one. */
  private record Received(ClusterImage image, List<ImageDelta> deltas) {
    /** Skips the deltas that are outdated or do not connect. */
    Received withDeltas(List<ImageDelta> newDeltas) {
      ClusterImage next = image;
      List<ImageDelta> applied = new ArrayList<>(deltas);
      for (ImageDelta delta : newDeltas) {
        if (connects(delta.fromEpoch(), delta.epoch(), next)) {
          next = next.apply(delta);
          if (delta.fromEpoch() == 0) {
            applied.clear();
          }
          applied.add(delta);
        }
      }
      return new Received(next, applied);
    }
  }

  /** {@code onChangesApplied} runs after changes that came without a lease. */
  ImageReceiver(EventLoop loop, Executor decoder, Runnable onChangesApplied) {
    this.loop = loop;
    this.decoder = decoder;
    this.onChangesApplied = onChangesApplied;
  }

  long getEpoch() {
    return received.image.epoch();
  }

  ClusterImage getImage() {
    return received.image;
  }

  /** Returns the timeline of the received image; see {@code RegistryPosition}. */
  @Nullable String getTimelineId() {
    return timelineId;
  }

  DeltaHistory getHistory() {
    return history;
  }

  /** Returns whether the received image is the one of {@code grant}, after adding its deltas. */
  boolean applyGrant(RegistryMessage.LeaseGrant grant) {
    setReceived(received.withDeltas(grant.deltas()), grant.timelineId());
    if (getEpoch() != grant.epoch()) {
      return false;
    }
    timelineId = grant.timelineId();
    return true;
  }

  /** Returns the deltas from the leased image to the received one, which is leased from now on. */
  List<ImageDelta> takeDeltas() {
    List<ImageDelta> deltas = received.deltas;
    received = new Received(received.image, List.of());
    return deltas;
  }

  /**
   * Handles an update, offer or part, and ignores other messages.
   *
   * @param isFromRegistry whether an offer replaces a download in progress. Several delegates offer
   *     the same changes.
   * @param send reaches the sender of {@code message}
   */
  void handleMessage(RegistryMessage message, boolean isFromRegistry, Consumer<NodeMessage> send) {
    switch (message) {
      case RegistryMessage.ImageUpdate(ImageTransfer changes) -> {
        if (setReceived(received.withDeltas(changes.deltas()), changes.timelineId())) {
          onChangesApplied.run();
        }
      }
      case RegistryMessage.ImageOffer offer -> handleOffer(offer, isFromRegistry, send);
      case RegistryMessage.ImagePart part -> handlePart(part);
      default -> {}
    }
  }

  /** Returns false if {@code next} is not newer. */
  private boolean setReceived(Received next, @Nullable String nextTimelineId) {
    long previousEpoch = getEpoch();
    if (next.image.epoch() <= previousEpoch) {
      return false;
    }
    for (ImageDelta delta : next.deltas) {
      if (delta.epoch() > previousEpoch && delta.fromEpoch() == 0) {
        history.clear();
      } else if (delta.epoch() > previousEpoch) {
        history.record(
            delta,
            1L + delta.deployments().updated().size() + delta.deployments().edits().size(),
            Long.MAX_VALUE);
      }
    }
    received = next;
    timelineId = nextTimelineId;
    download = null;
    return true;
  }

  private void handleOffer(
      RegistryMessage.ImageOffer offer, boolean isFromRegistry, Consumer<NodeMessage> send) {
    if (decoding || !connects(offer.fromEpoch(), offer.epoch(), received.image)) {
      return;
    }
    if (download == null
        || (download.getTransferId() != offer.transferId()
            && (isFromRegistry || download.isStalled()))) {
      download = new ImageDownload(loop, offer, send);
    }
    download.requestPartsIfStalled();
  }

  private void handlePart(RegistryMessage.ImagePart part) {
    if (download != null && download.addPart(part)) {
      byte[] bytes = download.getBytes();
      Received base = received;
      download = null;
      decoding = true;
      decoder.execute(() -> decodeTransfer(bytes, base));
    }
  }

  private void decodeTransfer(byte[] bytes, Received base) {
    try {
      ImageTransfer changes = MessageCodec.decode(bytes, ImageTransfer.class);
      List<ImageDelta> deltas = changes.deltas();
      Received result = base.withDeltas(deltas);
      loop.execute(
          () -> {
            decoding = false;
            boolean isBaseCurrent =
                getEpoch() == base.image.epoch() && received.deltas.size() == base.deltas.size();
            setReceived(isBaseCurrent ? result : received.withDeltas(deltas), changes.timelineId());
            onChangesApplied.run();
          });
    } catch (RuntimeException e) {
      LOG.error("cannot decode the registry's image; fetching it again", e);
      loop.execute(() -> decoding = false);
    }
  }

  private static boolean connects(long fromEpoch, long epoch, ClusterImage image) {
    return epoch > image.epoch() && (fromEpoch == image.epoch() || fromEpoch == 0);
  }
}
