package dev.genlock.core.row;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.genlock.core.definition.ValueType;
import dev.genlock.core.error.GenlockException;

/**
 * The row key of one event. It is the event's identity, so the versions of an event are ordered,
 * copied and removed like those of any other row. {@link KeyHash} assigns it to the shard of its
 * entity key.
 *
 * <pre>
 * the entity key, as {@link KeyCodec} encodes it
 * long  the event time, in microseconds
 * the id: UTF-8, or an int64 in 8 bytes whose unsigned order is that of the numbers
 * long  a constant in the high 48 bits, and the length of the entity key in the others
 * </pre>
 *
 * {@link KeyCodec} refuses an entity key that ends with that constant.
 */
public final class EventKey {
  public static final int MAX_ID_SIZE = 255;

  /** The size of a key, apart from its entity key and its id. */
  public static final int OVERHEAD_SIZE = 2 * Long.BYTES;

  /** No UTF-8 text has the byte 0xFF. */
  private static final long MARKER = 0xFF9C_5E27_B4D1L;

  private EventKey() {}

  /** Returns the key of an event whose {@code id} is a Long or a String. */
  public static byte[] encode(byte[] entityKey, long timeMicros, Object id) {
    byte[] idBytes =
        id instanceof Long number
            ? KeyCodec.encodeInt64(Long.reverseBytes(number ^ Long.MIN_VALUE))
            : Utf8.encode((String) id);
    return encode(entityKey, timeMicros, idBytes, 0, idBytes.length);
  }

  /** Returns the key of an event whose id is encoded already. */
  public static byte[] encode(
      byte[] entityKey, long timeMicros, byte[] id, int idOffset, int idLength) {
    int length = entityKey.length + idLength + OVERHEAD_SIZE;
    if (idLength > MAX_ID_SIZE || length > KeyCodec.MAX_KEY_SIZE) {
      throw GenlockException.limitExceeded(
          "the event id has %d bytes and the key has %d; the limits are %d for the id and %d for both"
              .formatted(
                  idLength, entityKey.length, MAX_ID_SIZE, KeyCodec.MAX_KEY_SIZE - OVERHEAD_SIZE));
    }
    byte[] key = new byte[length];
    System.arraycopy(entityKey, 0, key, 0, entityKey.length);
    putIdentity(key, entityKey.length, timeMicros, id, idOffset, idLength);
    return key;
  }

  /** Returns the length of {@code key} after it has completed the entity key at its start. */
  public static int putIdentity(
      byte[] key, int entityKeyLength, long timeMicros, byte[] id, int idOffset, int idLength) {
    int length = entityKeyLength + idLength + OVERHEAD_SIZE;
    LittleEndian.putLong(key, entityKeyLength, timeMicros);
    System.arraycopy(id, idOffset, key, entityKeyLength + Long.BYTES, idLength);
    LittleEndian.putLong(key, length - Long.BYTES, MARKER << Short.SIZE | entityKeyLength);
    return length;
  }

  public static boolean isEventKey(byte[] key, int offset, int length) {
    if (length < OVERHEAD_SIZE) {
      return false;
    }
    long suffix = LittleEndian.getLong(key, offset + length - Long.BYTES);
    return suffix >>> Short.SIZE == MARKER && (suffix & 0xFFFF) <= length - OVERHEAD_SIZE;
  }

  /** Returns the length of the entity key that any row key starts with. */
  public static int getEntityKeyLength(byte[] key, int offset, int length) {
    return isEventKey(key, offset, length)
        ? LittleEndian.getUnsignedShort(key, offset + length - Long.BYTES)
        : length;
  }

  public static long getTimeMicros(byte[] key, int offset, int length) {
    return LittleEndian.getLong(key, offset + getEntityKeyLength(key, offset, length));
  }

  /** Returns the index in {@code key} at which the id starts. */
  public static int getIdOffset(byte[] key, int offset, int length) {
    return offset + getEntityKeyLength(key, offset, length) + Long.BYTES;
  }

  public static int getIdLength(byte[] key, int offset, int length) {
    return length - getEntityKeyLength(key, offset, length) - OVERHEAD_SIZE;
  }

  /** Returns the id as a Long or String, or throws if it is not a valid {@code idType}. */
  public static Object decodeId(ValueType idType, byte[] key, int offset, int length) {
    int idOffset = getIdOffset(key, offset, length);
    int idLength = getIdLength(key, offset, length);
    if (idType == ValueType.INT64 && idLength == Long.BYTES) {
      return Long.reverseBytes(LittleEndian.getLong(key, idOffset)) ^ Long.MIN_VALUE;
    }
    if (idType == ValueType.STRING
        && idLength <= MAX_ID_SIZE
        && Utf8.isValid(key, idOffset, idLength)) {
      return new String(key, idOffset, idLength, UTF_8);
    }
    throw GenlockException.invalidArgument(
        "malformed key: %d bytes are not an event id of type %s".formatted(idLength, idType));
  }
}
