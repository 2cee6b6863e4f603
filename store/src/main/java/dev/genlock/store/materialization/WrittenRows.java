package dev.genlock.store.materialization;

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
  private static final int INITIAL_CAPACITY = 64;

  /** A slot is empty if its row length is 0. */
  private int[] slots = new int[INITIAL_CAPACITY * FIELD_COUNT];

  private int[] usedSlots = new int[INITIAL_CAPACITY / 2];
  private int size;

  void clear() {
    for (int i = 0; i < size; i++) {
      slots[usedSlots[i] + ROW_LENGTH] = 0;
    }
    size = 0;
  }

  /** Returns the key's slot, or the empty slot for it. It is valid until the next change. */
  int findSlot(int sourceId, long keyHash, RowBlockReader key, byte[] block) {
    int hash = combine(sourceId, keyHash);
    int keyLength = key.getKeyLength();
    for (int slot = getFirstSlot(hash); ; slot = (slot + FIELD_COUNT) % slots.length) {
      int rowOffset = slots[slot + ROW_OFFSET];
      if (slots[slot + ROW_LENGTH] == 0
          || (slots[slot + HASH] == hash
              && slots[slot + SOURCE_ID] == sourceId
              && Arrays.equals(
                  block,
                  rowOffset - slots[slot + KEY_LENGTH],
                  rowOffset,
                  key.getBuffer(),
                  key.getKeyOffset(),
                  key.getKeyOffset() + keyLength))) {
        return slot;
      }
    }
  }

  int getRowOffset(int slot) {
    return slots[slot + ROW_OFFSET];
  }

  /** Returns -1 for an empty slot. */
  int getRowLength(int slot) {
    return slots[slot + ROW_LENGTH] == 0 ? -1 : slots[slot + ROW_LENGTH];
  }

  void put(int slot, int sourceId, long keyHash, int keyLength, int rowOffset, int rowLength) {
    if (slots[slot + ROW_LENGTH] == 0) {
      usedSlots[size++] = slot;
    }
    slots[slot + HASH] = combine(sourceId, keyHash);
    slots[slot + SOURCE_ID] = sourceId;
    slots[slot + KEY_LENGTH] = keyLength;
    slots[slot + ROW_OFFSET] = rowOffset;
    slots[slot + ROW_LENGTH] = rowLength;
    if (size == usedSlots.length) {
      grow();
    }
  }

  private void grow() {
    int[] oldSlots = slots;
    slots = new int[2 * oldSlots.length];
    usedSlots = Arrays.copyOf(usedSlots, 2 * size);
    for (int i = 0; i < size; i++) {
      int slot = getFirstSlot(oldSlots[usedSlots[i] + HASH]);
      while (slots[slot + ROW_LENGTH] != 0) {
        slot = (slot + FIELD_COUNT) % slots.length;
      }
      System.arraycopy(oldSlots, usedSlots[i], slots, slot, FIELD_COUNT);
      usedSlots[i] = slot;
    }
  }

  private int getFirstSlot(int hash) {
    return (hash & (2 * usedSlots.length - 1)) * FIELD_COUNT;
  }

  private static int combine(int sourceId, long keyHash) {
    return (int) keyHash + sourceId * 0x9E3779B9;
  }
}
