package dev.genlock.protocol.serving;

import dev.genlock.protocol.transport.MessageCodec;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The frame that {@link MessageCodec} produces for one kind of message, as constant bytes between
 * variable fields. A field is a CBOR head: an integer that is not negative, or, as the last field,
 * the length of a byte string, which is the payload. Immutable.
 */
final class FrameTemplate {
  /** Marks an integer field in the sample message. */
  static final int FIELD = 0x7A5C_3E1F;

  static final byte[] NO_PAYLOAD = new byte[0];
  private static final int MAJOR_TYPE_MASK = 0xE0;
  private static final int BYTE_STRING_TYPE = 0x40;

  /**
   * A head holds smaller values in its first byte. This and the next three announce 1 to 8 bytes.
   */
  private static final int ONE_BYTE_FOLLOWS = 24;

  private final byte[][] constants;
  private final int constantByteCount;
  private final int lastMajorType;

  /** The variable parts of a frame. */
  @SuppressWarnings("ArrayRecordComponent")
  record Match(long[] fields, byte[] payload) {}

  FrameTemplate(Object sample) {
    byte[] frame = MessageCodec.encodeFrame(sample);
    List<byte[]> parts = new ArrayList<>();
    int start = 0;
    int majorType = 0;
    for (int offset = 0; offset + Integer.BYTES < frame.length; offset++) {
      if (ByteBuffer.wrap(frame).getInt(offset + 1) == FIELD) {
        parts.add(Arrays.copyOfRange(frame, start, offset));
        majorType = frame[offset] & MAJOR_TYPE_MASK;
        start = offset + 1 + Integer.BYTES;
      }
    }
    parts.add(Arrays.copyOfRange(frame, start, frame.length));
    constants = parts.toArray(byte[][]::new);
    constantByteCount = parts.stream().mapToInt(part -> part.length).sum();
    lastMajorType = majorType;
  }

  /** Returns the value that marks the payload in the sample message. */
  static byte[] createPayloadField() {
    return ByteBuffer.allocate(Integer.BYTES).putInt(FIELD).array();
  }

  /** Returns null if a field is negative. The length of a payload is the last of {@code fields}. */
  byte @Nullable [] tryEncodeFrame(byte[] payload, long... fields) {
    int length = constantByteCount + payload.length;
    for (long value : fields) {
      if (value < 0) {
        return null;
      }
      length += 1 + countValueBytes(value);
    }
    byte[] frame = new byte[length];
    int offset = 0;
    for (int index = 0; index < fields.length; index++) {
      offset = putBytes(frame, offset, constants[index]);
      long value = fields[index];
      int byteCount = countValueBytes(value);
      long lowBits =
          byteCount == 0 ? value : ONE_BYTE_FOLLOWS + Integer.numberOfTrailingZeros(byteCount);
      frame[offset++] = (byte) (getMajorType(index) | lowBits);
      while (byteCount-- > 0) {
        frame[offset++] = (byte) (value >>> (Byte.SIZE * byteCount));
      }
    }
    putBytes(frame, putBytes(frame, offset, payload), constants[fields.length]);
    return frame;
  }

  /** Returns null unless the bytes from {@code offset} to {@code end} are exactly such a frame. */
  @Nullable Match matchFrame(byte[] buffer, int offset, int end) {
    long[] fields = new long[constants.length - 1];
    for (int index = 0; index < fields.length; index++) {
      if (constants[index].length >= end - offset || !hasConstant(buffer, offset, index)) {
        return null;
      }
      offset += constants[index].length;
      int lowBits = (buffer[offset++] & 0xFF) ^ getMajorType(index);
      int byteCount = lowBits < ONE_BYTE_FOLLOWS ? 0 : 1 << (lowBits - ONE_BYTE_FOLLOWS);
      if (lowBits > ONE_BYTE_FOLLOWS + 3 || byteCount > end - offset) {
        return null;
      }
      long value = byteCount == 0 ? lowBits : 0;
      while (byteCount-- > 0) {
        value = (value << Byte.SIZE) | (buffer[offset++] & 0xFF);
      }
      if (value < 0) {
        return null;
      }
      fields[index] = value;
    }
    long payloadLength = lastMajorType == BYTE_STRING_TYPE ? fields[fields.length - 1] : 0;
    int payloadEnd = end - constants[fields.length].length;
    if (payloadLength != payloadEnd - offset || !hasConstant(buffer, payloadEnd, fields.length)) {
      return null;
    }
    return new Match(
        fields, payloadLength == 0 ? NO_PAYLOAD : Arrays.copyOfRange(buffer, offset, payloadEnd));
  }

  private int getMajorType(int fieldIndex) {
    return fieldIndex == constants.length - 2 ? lastMajorType : 0;
  }

  private boolean hasConstant(byte[] buffer, int offset, int index) {
    byte[] constant = constants[index];
    return Arrays.equals(buffer, offset, offset + constant.length, constant, 0, constant.length);
  }

  private static int countValueBytes(long value) {
    if (value < ONE_BYTE_FOLLOWS) {
      return 0;
    }
    return value < (1 << 8) ? 1 : value < (1 << 16) ? 2 : value < (1L << 32) ? 4 : 8;
  }

  private static int putBytes(byte[] frame, int offset, byte[] bytes) {
    System.arraycopy(bytes, 0, frame, offset, bytes.length);
    return offset + bytes.length;
  }
}
