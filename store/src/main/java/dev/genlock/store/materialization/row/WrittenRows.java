package dev.genlock.store.materialization.row;

import dev.genlock.core.row.RowBlockReader;
import java.util.Arrays;

/**
 * Locates the newest source row of each key within the row block of the entry being built. It is an
 * open-addressing index into that block, where a key directly precedes its row.
 */
final class WrittenRows {
  private static final int FIELD_COUNT = 5;
  private static final int HASH = 0;
  private static final int SOURCE_ID = 1;
  private static final int KEY_LENGTH = 2;
  private static final int ROW_OFFSET = 3;
  private static final int ROW_LENGTH = 4;
  private static final int INITIAL_SLOT_COUNT = 128;

  /**
   * The offset of each slot's record, or 0 if it is empty. An entry starts with few slots in use,
   * so that a small one touches few cache lines.
   */
  private int[] slots = new int[INITIAL_SLOT_COUNT];

  private int slotCount = INITIAL_SLOT_COUNT;

  /** The fields of each key in order of insertion, after one unused record. */
  private int[] records = new int[(INITIAL_SLOT_COUNT / 2 + 1) * FIELD_COUNT];

  private int size;

  void clear() {
    slotCount = INITIAL_SLOT_COUNT;
    Arrays.fill(slots, 0, slotCount, 0);
    size = 0;
  }

  /** Returns the key's slot, or the empty slot for it. It is valid until the next change. */
  int findSlot(int sourceId, long keyHash, RowBlockReader key, byte[] block) {
    int hash = combine(sourceId, keyHash);
    for (int slot = hash & (slotCount - 1); ; slot = (slot + 1) & (slotCount - 1)) {
      int record = slots[slot];
      if (record == 0
          || (records[record + HASH] == hash
              && records[record + SOURCE_ID] == sourceId
              && Arrays.equals(
                  block,
                  records[record + ROW_OFFSET] - records[record + KEY_LENGTH],
                  records[record + ROW_OFFSET],
                  key.getBuffer(),
                  key.getKeyOffset(),
                  key.getKeyOffset() + key.getKeyLength()))) {
        return slot;
      }
    }
  }

  int getRowOffset(int slot) {
    return records[slots[slot] + ROW_OFFSET];
  }

  /** Returns -1 for an empty slot. */
  int getRowLength(int slot) {
    return slots[slot] == 0 ? -1 : records[slots[slot] + ROW_LENGTH];
  }

  void put(int slot, int sourceId, long keyHash, int keyLength, int rowOffset, int rowLength) {
    if (slots[slot] == 0) {
      size++;
      slots[slot] = size * FIELD_COUNT;
    }
    int record = slots[slot];
    records[record + HASH] = combine(sourceId, keyHash);
    records[record + SOURCE_ID] = sourceId;
    records[record + KEY_LENGTH] = keyLength;
    records[record + ROW_OFFSET] = rowOffset;
    records[record + ROW_LENGTH] = rowLength;
    if (2 * size == slotCount) {
      grow();
    }
  }

  private void grow() {
    slotCount *= 4;
    if (slotCount > slots.length) {
      slots = new int[slotCount];
      records = Arrays.copyOf(records, (slotCount / 2 + 1) * FIELD_COUNT);
    }
    Arrays.fill(slots, 0, slotCount, 0);
    for (int record = FIELD_COUNT; record <= size * FIELD_COUNT; record += FIELD_COUNT) {
      int slot = records[record + HASH] & (slotCount - 1);
      while (slots[slot] != 0) {
        slot = (slot + 1) & (slotCount - 1);
      }
      slots[slot] = record;
    }
  }

  private static int combine(int sourceId, long keyHash) {
    return (int) keyHash + sourceId * 0x9E3779B9;
  }
}
