package dev.genlock.protocol.control;

import dev.genlock.core.image.ImageDelta;
import java.util.List;

/**
 * Deltas that are too large for a lease grant. The leader encodes this record once and announces it
 * with {@link RegistryMessage.ImageOffer}. Each store node fetches the bytes in parts, and then
 * asks for a lease from the epoch that they lead to.
 */
public record ImageTransfer(List<ImageDelta> deltas) {
  public static final int PART_BYTES = 64 << 10;

  /** The limit on a lease grant, and on the parts that a node has requested and not received. */
  public static final int WINDOW_BYTES = 4 * PART_BYTES;
}
