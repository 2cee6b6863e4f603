package dev.genlock.store.events;

import dev.genlock.core.row.LittleEndian;
import dev.genlock.store.table.LookupBatch;

/**
 * The start of the record of a {@link LargeKey}. A chunk follows it, which is the key's
 * <i>head</i>: its few newest events, which are in neither its other chunks nor its summaries. Most
 * writes thus replace one short record, and touch nothing on the Java heap.
 *
 * <pre>
 * byte  0, with which no chunk starts
 * int   the slot in the {@link LargeKeyIndex} that the key had when it was last resident
 * int   the id of its {@link LargeKeySet}
 * long  the root of its {@link ChunkIndex}
 * long  the number of events in its sealed chunks
 * long  the version, which each change of the key's events increases
 * long  the {@link LargeKey#sealedVersion} that the head belongs to
 * long  a time after which only the head has events
 * </pre>
 */
final class KeyReference {
  private static final int SLOT_OFFSET = 1;
  private static final int SET_OFFSET = SLOT_OFFSET + Integer.BYTES;
  private static final int ROOT_OFFSET = SET_OFFSET + Integer.BYTES;
  private static final int EVENT_COUNT_OFFSET = ROOT_OFFSET + Long.BYTES;
  private static final int VERSION_OFFSET = EVENT_COUNT_OFFSET + Long.BYTES;
  private static final int SEALED_VERSION_OFFSET = VERSION_OFFSET + Long.BYTES;
  private static final int SEALED_TIME_OFFSET = SEALED_VERSION_OFFSET + Long.BYTES;
  static final int SIZE = SEALED_TIME_OFFSET + Long.BYTES;

  private KeyReference() {}

  /** {@code record} must have the first byte of a record of {@code length} bytes. */
  static boolean isPresent(byte[] record, int length) {
    return length > SIZE && record[0] == 0;
  }

  /**
   * Returns whether the record of a lookup has a reference, which is then in {@code output}. {@link
   * LookupBatch#findRow} gave {@code length}.
   */
  static boolean tryCopy(LookupBatch lookups, int lookup, int length, byte[] output) {
    if (length > SIZE) {
      lookups.copyRange(lookup, 0, SIZE, output);
    }
    return isPresent(output, length);
  }

  static void write(byte[] record, LargeKey key) {
    record[0] = 0;
    setSlot(record, key.slot);
    LittleEndian.putInt(record, SET_OFFSET, key.owner.id);
    LittleEndian.putLong(record, ROOT_OFFSET, key.rootId);
    LittleEndian.putLong(record, EVENT_COUNT_OFFSET, key.eventCount);
    LittleEndian.putLong(record, VERSION_OFFSET, key.sealedVersion);
    LittleEndian.putLong(record, SEALED_VERSION_OFFSET, key.sealedVersion);
    LittleEndian.putLong(record, SEALED_TIME_OFFSET, key.sealedMicros);
  }

  static void incrementVersion(byte[] record) {
    LittleEndian.putLong(record, VERSION_OFFSET, getVersion(record) + 1);
  }

  /** Returns a temporary object for the key of {@code record}. */
  static LargeKey read(byte[] record, LargeKeySet owner, byte[] entityKey) {
    LargeKey key = new LargeKey(owner, entityKey, getRootId(record));
    key.eventCount = LittleEndian.getLong(record, EVENT_COUNT_OFFSET);
    key.sealedVersion = getSealedVersion(record);
    key.sealedMicros = getSealedMicros(record);
    return key;
  }

  static void setSlot(byte[] record, int slot) {
    LittleEndian.putInt(record, SLOT_OFFSET, slot);
  }

  static int getSlot(byte[] record) {
    return LittleEndian.getInt(record, SLOT_OFFSET);
  }

  static int getSetId(byte[] record) {
    return LittleEndian.getInt(record, SET_OFFSET);
  }

  static long getRootId(byte[] record) {
    return LittleEndian.getLong(record, ROOT_OFFSET);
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
