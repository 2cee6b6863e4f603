package dev.genlock.protocol.control;

import dev.genlock.core.image.ImageDelta;
import dev.genlock.protocol.codec.MessageCodec;
import dev.genlock.protocol.transport.FrameType;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Consecutive deltas, or one whole image. If they are too large for one message, the sender encodes
 * this record once and announces it with {@link RegistryMessage.ImageOffer}. Each store node
 * fetches the bytes in parts, and then asks for a lease from the epoch that they lead to.
 *
 * @param timelineId see {@link RegistryPosition}
 */
public record ImageTransfer(List<ImageDelta> deltas, @Nullable String timelineId) {
  public static final int PART_BYTES = 64 << 10;

  /** The limit on a lease grant, and on the parts that a node has requested and not received. */
  public static final int WINDOW_BYTES = 4 * PART_BYTES;

  /** An event loop takes about a millisecond to decode and apply this many catalog entries. */
  private static final int MAX_INLINE_ENTRY_COUNT = 100;

  /**
   * Returns whether {@code deltas} have too many catalog entries to be encoded and decoded on an
   * event loop. Nodes and rosters do not count, because a failover must not wait for a transfer.
   * Nor does a whole image, whose receiver is not serving yet.
   */
  public static boolean hasManyEntries(List<ImageDelta> deltas) {
    return deltas.stream()
            .filter(delta -> delta.fromEpoch() != 0)
            .mapToLong(ImageDelta::countCatalogEntries)
            .sum()
        > MAX_INLINE_ENTRY_COUNT;
  }

  /** Returns the frame of an {@link RegistryMessage.ImageUpdate}, or null if it is too large. */
  public byte @Nullable [] tryEncodeUpdate() {
    return hasManyEntries(deltas)
        ? null
        : MessageCodec.tryEncodeVersioned(
            FrameType.MESSAGE, new RegistryMessage.ImageUpdate(this), WINDOW_BYTES);
  }
}
