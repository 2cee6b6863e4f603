package dev.genlock.protocol.serving;

import dev.genlock.protocol.transport.MessageCodec;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The frame that {@link MessageCodec} produces for one kind of message, as constant bytes between
 * variable fields. A field is a CBOR head: an integer that is not negative, or the length of a
 * string, whose bytes follow it. Immutable.
 */
final class FrameTemplate {
  /** Marks an integer field in the sample message. */
  static final int FIELD = 0x7A5C_3E1F;

  /** Marks a text field, and in ASCII a byte string. It has the bytes of {@link #FIELD}. */
  static final String TEXT_FIELD = "z\\>\u001F";

  static final byte[][] NO_STRINGS = {};
  private static final int MAJOR_TYPE_MASK = 0xE0;
  private static final int INTEGER_TYPE = 0;

  /**
   * A head holds smaller values in its first byte. This and the next three announce 1 to 8 bytes.
   */
  private static final int ONE_BYTE_FOLLOWS = 24;

  private final byte[][] constants;
  private final int constantByteCount;
  private final int[] majorTypes;
  private final int stringCount;

  /** The variable parts of a frame. */
  @SuppressWarnings("ArrayRecordComponent")
  record Match(long[] fields, byte[][] strings) {}

  FrameTemplate(Object sample) {
    byte[] frame = MessageCodec.encodeFrame(sample);
    List<byte[]> parts = new ArrayList<>();
    int start = 0;
    IntStream.Builder types = IntStream.builder();
    for (int offset = 0; offset + Integer.BYTES < frame.length; offset++) {
      if (ByteBuffer.wrap(frame).getInt(offset + 1) == FIELD) {
        parts.add(Arrays.copyOfRange(frame, start, offset));
        types.add(frame[offset] & MAJOR_TYPE_MASK);
        start = offset + 1 + Integer.BYTES;
      }
    }
    parts.add(Arrays.copyOfRange(frame, start, frame.length));
    constants = parts.toArray(byte[][]::new);
    constantByteCount = parts.stream().mapToInt(part -> part.length).sum();
    majorTypes = types.build().toArray();
    stringCount = (int) Arrays.stream(majorTypes).filter(type -> type != INTEGER_TYPE).count();
  }

  /**
   * Returns null if a field is negative. {@code fields} includes the lengths of {@code strings}.
   */
  byte @Nullable [] tryEncodeFrame(byte[][] strings, long... fields) {
    int length = constantByteCount;
    for (byte[] string : strings) {
      length += string.length;
    }
    for (long value : fields) {
      if (value < 0) {
        return null;
      }
      length += 1 + countValueBytes(value);
    }
    byte[] frame = new byte[length];
    int offset = 0;
    int stringIndex = 0;
    for (int index = 0; index < fields.length; index++) {
      offset = putBytes(frame, offset, constants[index]);
      long value = fields[index];
      int byteCount = countValueBytes(value);
      long lowBits =
          byteCount == 0 ? value : ONE_BYTE_FOLLOWS + Integer.numberOfTrailingZeros(byteCount);
      frame[offset++] = (byte) (majorTypes[index] | lowBits);
      while (byteCount-- > 0) {
        frame[offset++] = (byte) (value >>> (Byte.SIZE * byteCount));
      }
      if (majorTypes[index] != INTEGER_TYPE) {
        offset = putBytes(frame, offset, strings[stringIndex++]);
      }
    }
    putBytes(frame, offset, constants[fields.length]);
    return frame;
  }

  /** Returns null unless the bytes from {@code offset} to {@code end} are exactly such a frame. */
  @Nullable Match matchFrame(byte[] buffer, int offset, int end) {
    long[] fields = new long[majorTypes.length];
    byte[][] strings = new byte[stringCount][];
    int stringIndex = 0;
    for (int index = 0; index < fields.length; index++) {
      if (constants[index].length >= end - offset || !hasConstant(buffer, offset, index)) {
        return null;
      }
      offset += constants[index].length;
      int lowBits = (buffer[offset++] & 0xFF) ^ majorTypes[index];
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
      if (majorTypes[index] != INTEGER_TYPE) {
        if (value > end - offset) {
          return null;
        }
        strings[stringIndex++] = Arrays.copyOfRange(buffer, offset, offset + (int) value);
        offset += (int) value;
      }
    }
    return constants[fields.length].length == end - offset
            && hasConstant(buffer, offset, fields.length)
        ? new Match(fields, strings)
        : null;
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
