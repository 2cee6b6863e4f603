package dev.genlock.store.lease;

import dev.genlock.protocol.control.ImageTransfer;
import dev.genlock.protocol.control.NodeMessage;
import dev.genlock.protocol.control.RegistryMessage;
import dev.genlock.protocol.transport.EventLoop;
import java.util.BitSet;
import java.util.function.Consumer;

/**
 * Fetches the bytes of one {@link ImageTransfer}, whose parts may be lost or arrive in any order.
 */
final class ImageDownload {
  private static final int WINDOW_PART_COUNT =
      ImageTransfer.WINDOW_BYTES / ImageTransfer.PART_BYTES;
  private static final long RETRY_NANOS = 1_000_000_000L;

  private final EventLoop loop;
  private final long transferId;
  private final Consumer<NodeMessage> send;
  private final byte[] bytes;
  private final int partCount;
  private final BitSet receivedParts = new BitSet();
  private int nextPart;
  private long progressNanos;

  ImageDownload(EventLoop loop, RegistryMessage.ImageOffer offer, Consumer<NodeMessage> send) {
    this.loop = loop;
    this.send = send;
    transferId = offer.transferId();
    bytes = new byte[offer.byteCount()];
    partCount = Math.ceilDiv(bytes.length, ImageTransfer.PART_BYTES);
    progressNanos = loop.getNanoTime() - RETRY_NANOS;
  }

  long getTransferId() {
    return transferId;
  }

  byte[] getBytes() {
    return bytes;
  }

  boolean isStalled() {
    return loop.getNanoTime() - progressNanos >= RETRY_NANOS;
  }

  /** Requests the first missing parts, unless one has arrived or was requested recently. */
  void requestPartsIfStalled() {
    if (isStalled()) {
      progressNanos = loop.getNanoTime();
      nextPart = 0;
      for (int count = 0; count < WINDOW_PART_COUNT; count++) {
        requestNextPart();
      }
    }
  }

  /** Returns true if {@code part} was the last missing one. */
  boolean addPart(RegistryMessage.ImagePart part) {
    int index = part.offset() / ImageTransfer.PART_BYTES;
    if (part.transferId() != transferId || receivedParts.get(index)) {
      return false;
    }
    System.arraycopy(part.bytes(), 0, bytes, part.offset(), part.bytes().length);
    receivedParts.set(index);
    progressNanos = loop.getNanoTime();
    requestNextPart();
    return receivedParts.nextClearBit(0) == partCount;
  }

  private void requestNextPart() {
    nextPart = receivedParts.nextClearBit(nextPart);
    if (nextPart < partCount) {
      send.accept(
          new NodeMessage.ImagePartRequest(transferId, nextPart++ * ImageTransfer.PART_BYTES));
    }
  }
}
