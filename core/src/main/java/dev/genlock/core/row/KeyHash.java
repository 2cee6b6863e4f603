package dev.genlock.core.row;

/**
 * The 64-bit hash of a canonical key. It assigns keys to shards, so it must never change.
 *
 * <p>The state starts from the length, and absorbs each 8-byte word through the SplitMix64
 * finalizer. That is a bijection, so two int64 keys never collide. It is not keyed, and so does not
 * resist keys that were chosen to collide.
 *
 * <p>The hash of an {@link EventKey} has the upper half of its entity key's, which selects the
 * shard.
 */
public final class KeyHash {
  private static final long GOLDEN_GAMMA = 0x9E3779B97F4A7C15L;

  private KeyHash() {}

  public static long compute(byte[] bytes, int offset, int length) {
    long hash = computeOfBytes(bytes, offset, length);
    return EventKey.isEventKey(bytes, offset, length)
        ? (computeOfEntityKey(bytes, offset, length) & -1L << Integer.SIZE) | hash >>> Integer.SIZE
        : hash;
  }

  /** Returns the hash of the entity key that any row key starts with, by which reads find it. */
  public static long computeOfEntityKey(byte[] bytes, int offset, int length) {
    return computeOfBytes(bytes, offset, EventKey.getEntityKeyLength(bytes, offset, length));
  }

  private static long computeOfBytes(byte[] bytes, int offset, int length) {
    if (length == Long.BYTES) {
      return computeInt64(LittleEndian.getLong(bytes, offset));
    }
    long state = GOLDEN_GAMMA * (length + 1L);
    int index = 0;
    for (; length - index > Long.BYTES; index += Long.BYTES) {
      state = mix(state ^ LittleEndian.getLong(bytes, offset + index));
    }
    long lastWord = 0;
    for (int shift = 0; index < length; index++, shift += Byte.SIZE) {
      lastWord |= (bytes[offset + index] & 0xFFL) << shift;
    }
    return mix(state ^ lastWord);
  }

  /** Returns the hash of {@code KeyCodec.encodeInt64(key)} without encoding it. */
  @SuppressWarnings("ConstantOverflow") // The multiplication is modulo 2^64.
  public static long computeInt64(long key) {
    return mix((GOLDEN_GAMMA * (Long.BYTES + 1L)) ^ key);
  }

  private static long mix(long value) {
    value = (value ^ (value >>> 30)) * 0xBF58476D1CE4E5B9L;
    value = (value ^ (value >>> 27)) * 0x94D049BB133111EBL;
    return value ^ (value >>> 31);
  }
}
