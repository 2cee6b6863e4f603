package dev.genlock.store.lease;

import dev.genlock.core.image.ClusterImage;
import dev.genlock.core.image.ImageDelta;
import dev.genlock.protocol.codec.MessageCodec;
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

  private final EventLoop loop;
  private final Executor decoder;
  private final Runnable onTransferApplied;
  private Received received = new Received(ClusterImage.EMPTY, List.of());
  private @Nullable ImageDownload download;
  private boolean decoding;

  /** An image, and the deltas that lead to it from the leased one. */
  record Received(ClusterImage image, List<ImageDelta> deltas) {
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

  ImageReceiver(EventLoop loop, Executor decoder, Runnable onTransferApplied) {
    this.loop = loop;
    this.decoder = decoder;
    this.onTransferApplied = onTransferApplied;
  }

  long getEpoch() {
    return received.image.epoch();
  }

  /** Returns what {@code grant} is a lease on, or null if deltas before its own are missing. */
  @Nullable Received acceptGrant(RegistryMessage.LeaseGrant grant) {
    Received granted = received.withDeltas(grant.deltas());
    if (granted.image.epoch() < grant.epoch()) {
      return null;
    }
    if (granted.image.epoch() > getEpoch()) {
      download = null;
    }
    received = new Received(granted.image, List.of());
    return granted;
  }

  /** {@code send} reaches the registry node that made the offer. */
  void handleOffer(RegistryMessage.ImageOffer offer, Consumer<NodeMessage> send) {
    if (decoding || !connects(offer.fromEpoch(), offer.epoch(), received.image)) {
      return;
    }
    if (download == null || download.getTransferId() != offer.transferId()) {
      download = new ImageDownload(loop, offer, send);
    }
    download.requestPartsIfStalled();
  }

  void handlePart(RegistryMessage.ImagePart part) {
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
      List<ImageDelta> deltas = MessageCodec.decode(bytes, ImageTransfer.class).deltas();
      Received result = base.withDeltas(deltas);
      loop.execute(
          () -> {
            decoding = false;
            boolean isBaseCurrent =
                getEpoch() == base.image.epoch() && received.deltas.size() == base.deltas.size();
            received = isBaseCurrent ? result : received.withDeltas(deltas);
            onTransferApplied.run();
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
