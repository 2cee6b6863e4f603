package dev.genlock.registry.node;

import dev.genlock.core.image.ImageDelta;
import dev.genlock.core.image.Watermark;
import dev.genlock.protocol.codec.MessageCodec;
import dev.genlock.protocol.control.ImageTransfer;
import dev.genlock.protocol.control.RegistryMessage;
import dev.genlock.protocol.transport.FrameType;
import java.nio.ByteBuffer;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An encoded lease grant that is sent to many nodes. It is encoded with two placeholders that CBOR
 * writes as 8-byte integers, and only those bytes are rewritten for each request.
 */
final class GrantFrame {
  private static final long REQUEST_ID_PLACEHOLDER = 0x7A5C_3E1F_6B4D_2C09L;
  private static final long TIME_PLACEHOLDER = 0x7A5C_3E1F_6B4D_2C0AL;
  private static final byte POSITIVE_HEADER = 0x1B;
  private static final byte NEGATIVE_HEADER = 0x3B;

  private final ByteBuffer frame;
  private final int requestIdOffset;
  private final int timeOffset;

  private GrantFrame(byte[] bytes) {
    frame = ByteBuffer.wrap(bytes);
    requestIdOffset = findInteger(REQUEST_ID_PLACEHOLDER);
    timeOffset = findInteger(TIME_PLACEHOLDER);
  }

  /** Returns null if the deltas are so large that they need an {@link ImageTransfer}. */
  static @Nullable GrantFrame tryEncode(
      long epoch,
      List<ImageDelta> deltas,
      @Nullable String timelineId,
      List<Watermark> watermarks) {
    if (ImageTransfer.hasManyEntries(deltas)) {
      return null;
    }
    RegistryMessage.LeaseGrant grant =
        new RegistryMessage.LeaseGrant(
            REQUEST_ID_PLACEHOLDER, epoch, TIME_PLACEHOLDER, deltas, timelineId, watermarks);
    byte[] bytes =
        MessageCodec.tryEncodeVersioned(FrameType.MESSAGE, grant, ImageTransfer.WINDOW_BYTES);
    return bytes == null ? null : new GrantFrame(bytes);
  }

  /** Returns the frame for one request, which is valid until the next call. */
  @SuppressWarnings("ByteBufferBackingArray") // The buffer wraps a whole array.
  byte[] getFrame(long requestId, long clusterTimeMicros) {
    putInteger(requestIdOffset, requestId);
    putInteger(timeOffset, clusterTimeMicros);
    return frame.array();
  }

  private int findInteger(long value) {
    int offset = 0;
    while (frame.get(offset) != POSITIVE_HEADER || frame.getLong(offset + 1) != value) {
      offset++;
    }
    return offset;
  }

  private void putInteger(int offset, long value) {
    frame.put(offset, value < 0 ? NEGATIVE_HEADER : POSITIVE_HEADER);
    frame.putLong(offset + 1, value < 0 ? ~value : value);
  }
}
