package dev.genlock.protocol.control;

import dev.genlock.core.image.ImageDelta;
import dev.genlock.protocol.codec.MessageCodec;
import dev.genlock.protocol.transport.EventLoop;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The encoded {@link ImageTransfer}s that store nodes are fetching. All nodes at one epoch share a
 * transfer, and nodes that find no free slot wait for one. Encoding runs off the loop.
 */
public final class ImageTransfers {
  private static final Logger LOG = LoggerFactory.getLogger(ImageTransfers.class);
  private static final int MAX_TRANSFER_COUNT = 3;

  /** A node that fetches a transfer also asks for a lease four times a second. */
  private static final long IDLE_TIMEOUT_NANOS = 1_000_000_000L;

  private static final RegistryMessage.ImageOffer PENDING =
      new RegistryMessage.ImageOffer(0, 0, 0, 0);

  private final EventLoop loop;
  private final Executor encoder;
  private final Runnable onEncoded;
  private final List<Transfer> transfers = new ArrayList<>();

  private static final class Transfer {
    final long id;
    final long fromEpoch;
    final long epoch;
    byte @Nullable [] bytes;
    long usedNanos;

    Transfer(long id, long fromEpoch, long epoch) {
      this.id = id;
      this.fromEpoch = fromEpoch;
      this.epoch = epoch;
    }

    /** A transfer that would fit in a lease grant needs no slot once it is encoded. */
    boolean occupiesSlot() {
      return bytes == null || bytes.length > ImageTransfer.WINDOW_BYTES;
    }
  }

  public ImageTransfers(EventLoop loop, Executor encoder, Runnable onEncoded) {
    this.loop = loop;
    this.encoder = encoder;
    this.onEncoded = onEncoded;
  }

  /** Returns a transfer from {@code fromEpoch} that leads beyond {@code knownEpoch}, if any. */
  public RegistryMessage.@Nullable ImageOffer findOffer(long fromEpoch, long knownEpoch) {
    for (Transfer transfer : transfers) {
      if (transfer.fromEpoch == fromEpoch && transfer.epoch > knownEpoch) {
        transfer.usedNanos = loop.getNanoTime();
        return transfer.bytes == null
            ? PENDING
            : new RegistryMessage.ImageOffer(
                transfer.id, fromEpoch, transfer.epoch, transfer.bytes.length);
      }
    }
    return null;
  }

  /** Starts to encode {@code changes} if a slot is free, and returns the offer for the meantime. */
  public RegistryMessage.ImageOffer startTransfer(ImageTransfer changes) {
    if (transfers.stream().filter(Transfer::occupiesSlot).count() >= MAX_TRANSFER_COUNT) {
      return PENDING;
    }
    List<ImageDelta> deltas = changes.deltas();
    Transfer transfer =
        new Transfer(
            loop.getRandom().nextLong(),
            deltas.get(0).fromEpoch(),
            deltas.get(deltas.size() - 1).epoch());
    transfers.add(transfer);
    encoder.execute(() -> encodeTransfer(transfer, changes));
    return PENDING;
  }

  public void sendPart(Consumer<RegistryMessage> send, NodeMessage.ImagePartRequest request) {
    for (Transfer transfer : transfers) {
      byte[] bytes = transfer.bytes;
      if (transfer.id == request.transferId() && bytes != null) {
        transfer.usedNanos = loop.getNanoTime();
        int end = Math.min(bytes.length, request.offset() + ImageTransfer.PART_BYTES);
        send.accept(
            new RegistryMessage.ImagePart(
                transfer.id, request.offset(), Arrays.copyOfRange(bytes, request.offset(), end)));
      }
    }
  }

  /** Returns the epoch after which the fetching nodes will need deltas. */
  public long getOldestEpoch() {
    return transfers.stream().mapToLong(transfer -> transfer.epoch).min().orElse(Long.MAX_VALUE);
  }

  public void removeIdleTransfers() {
    long nowNanos = loop.getNanoTime();
    transfers.removeIf(
        transfer -> transfer.bytes != null && nowNanos - transfer.usedNanos > IDLE_TIMEOUT_NANOS);
  }

  private void encodeTransfer(Transfer transfer, ImageTransfer changes) {
    try {
      byte[] bytes = MessageCodec.encode(changes);
      loop.execute(
          () -> {
            transfer.bytes = bytes;
            transfer.usedNanos = loop.getNanoTime();
            onEncoded.run();
          });
    } catch (RuntimeException e) {
      LOG.error("Cannot encode the image of epoch {}", transfer.epoch, e);
      loop.execute(() -> transfers.remove(transfer));
    }
  }
}
