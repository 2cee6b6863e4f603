package dev.genlock.protocol.transport;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/** Unaligned little-endian access to byte arrays, for the hand-encoded frames. */
public final class LittleEndian {
  private static final VarHandle CHARS = createHandle(char[].class);
  private static final VarHandle INTS = createHandle(int[].class);
  private static final VarHandle LONGS = createHandle(long[].class);

  private LittleEndian() {}

  private static VarHandle createHandle(Class<?> arrayType) {
    return MethodHandles.byteArrayViewVarHandle(arrayType, ByteOrder.LITTLE_ENDIAN);
  }

  public static int getUnsignedShort(byte[] bytes, int offset) {
    return (char) CHARS.get(bytes, offset);
  }

  public static void putUnsignedShort(byte[] bytes, int offset, int value) {
    CHARS.set(bytes, offset, (char) value);
  }

  public static int getInt(byte[] bytes, int offset) {
    return (int) INTS.get(bytes, offset);
  }

  public static void putInt(byte[] bytes, int offset, int value) {
    INTS.set(bytes, offset, value);
  }

  public static long getLong(byte[] bytes, int offset) {
    return (long) LONGS.get(bytes, offset);
  }

  public static void putLong(byte[] bytes, int offset, long value) {
    LONGS.set(bytes, offset, value);
  }
}
