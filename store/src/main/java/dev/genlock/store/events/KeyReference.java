package dev.genlock.store.events;

import dev.genlock.core.row.LittleEndian;

/**
 * The start of the record of a {@link LargeKey}. A chunk follows it, which is the key's
 * <i>head</i>: its few newest events, which are in neither its other chunks nor its summaries. Most
 * writes thus replace one short record, and touch nothing on the Java heap.
 *
 * <pre>
 * byte  0, with which no chunk starts
 * long  the handle in the {@link LargeKeyIndex}
 * long  the version, which each change of the key's events increases
 * long  the {@link LargeKey#sealedVersion} that the head belongs to
 * long  a time after which only the head has events
 * </pre>
 */
final class KeyReference {
  private static final int HANDLE_OFFSET = 1;
  private static final int VERSION_OFFSET = HANDLE_OFFSET + Long.BYTES;
  private static final int SEALED_VERSION_OFFSET = VERSION_OFFSET + Long.BYTES;
  private static final int SEALED_TIME_OFFSET = SEALED_VERSION_OFFSET + Long.BYTES;
  static final int SIZE = SEALED_TIME_OFFSET + Long.BYTES;

  private KeyReference() {}

  /** {@code record} must have the first byte of a record of {@code length} bytes. */
  static boolean isPresent(byte[] record, int length) {
    return length > SIZE && record[0] == 0;
  }

  static void write(byte[] record, LargeKey key) {
    record[0] = 0;
    LittleEndian.putLong(record, HANDLE_OFFSET, key.handle);
    LittleEndian.putLong(record, VERSION_OFFSET, key.sealedVersion);
    LittleEndian.putLong(record, SEALED_VERSION_OFFSET, key.sealedVersion);
    LittleEndian.putLong(record, SEALED_TIME_OFFSET, key.sealedMicros);
  }

  static void incrementVersion(byte[] record) {
    LittleEndian.putLong(record, VERSION_OFFSET, getVersion(record) + 1);
  }

  static long getHandle(byte[] record) {
    return LittleEndian.getLong(record, HANDLE_OFFSET);
  }

  static long getVersion(byte[] record) {
    return LittleEndian.getLong(record, VERSION_OFFSET);
  }

  static long getSealedVersion(byte[] record) {
    return LittleEndian.getLong(record, SEALED_VERSION_OFFSET);
  }

  static long getSealedMicros(byte[] record) {
    return LittleEndian.getLong(record, SEALED_TIME_OFFSET);
  }
}
