package dev.genlock.store.events;

import dev.genlock.core.row.EventKey;
import dev.genlock.core.row.RowBlockReader;
import dev.genlock.store.table.KeyPrefetcher;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Collects the events of a log entry or a row block by entity key, and then applies those of each
 * key together. A key thus costs one lookup and one rewrite of each chunk for any number of events,
 * and a larger entry is cheaper per event. One thread uses it.
 */
public final class EventBatch {
  /** The keys whose cache misses overlap. */
  private static final int WINDOW_KEY_COUNT = 32;

  private static final int MIN_SLOT_COUNT = 64;
  private static final int MAX_RETAINED_RECORD_BYTES = 2 * ChunkWriter.MAX_CHUNK_BYTES;

  private final KeyPrefetcher rowPrefetcher;
  private final LargeKeyPrefetcher largeKeyPrefetcher = new LargeKeyPrefetcher();
  private final ChunkReader[] records = new ChunkReader[WINDOW_KEY_COUNT];
  private List<KeyChanges> keys = new ArrayList<>();

  /** An open-addressing index of {@link #keys}. */
  private @Nullable KeyChanges[] slots = new KeyChanges[MIN_SLOT_COUNT];

  public EventBatch(KeyPrefetcher rowPrefetcher) {
    this.rowPrefetcher = rowPrefetcher;
    Arrays.setAll(records, _ -> new ChunkReader());
  }

  /**
   * Adds the event at the position of {@code row}, whose buffer must not change before {@link
   * #applyChanges}. An empty row removes the event.
   */
  public void addRow(EventTable table, RowBlockReader row) {
    byte[] bytes = row.getBuffer();
    int keyOffset = row.getKeyOffset();
    int entityKeyLength = EventKey.getEntityKeyLength(bytes, keyOffset, row.getKeyLength());
    long hash = row.computeEntityKeyHash();
    int slot = findSlot(table, hash, bytes, keyOffset, entityKeyLength);
    KeyChanges key = slots[slot];
    if (key == null) {
      key = new KeyChanges(table, hash, bytes, keyOffset, entityKeyLength);
      keys.add(key);
      slots[slot] = key;
      if (2 * keys.size() > slots.length) {
        growIndex();
      }
    }
    key.addChange(
        new EventChange(bytes, keyOffset, row.getKeyLength(), entityKeyLength, row.getRowLength()));
  }

  /** Applies and forgets the added rows. */
  public void applyChanges() {
    if (keys.isEmpty()) {
      return;
    }
    List<KeyChanges> addedKeys = keys;
    keys = new ArrayList<>(addedKeys.size());
    slots = new KeyChanges[Math.max(MIN_SLOT_COUNT, 4 * Integer.highestOneBit(addedKeys.size()))];
    for (int start = 0; start < addedKeys.size(); start += WINDOW_KEY_COUNT) {
      int end = Math.min(start + WINDOW_KEY_COUNT, addedKeys.size());
      prepareKeys(addedKeys, start, end);
      for (int index = start; index < end; index++) {
        ChunkReader record = records[index - start];
        addedKeys.get(index).table.changeKey(record, addedKeys.get(index));
        if (record.chunk.length > MAX_RETAINED_RECORD_BYTES) {
          records[index - start] = new ChunkReader();
        }
      }
    }
  }

  private int findSlot(EventTable table, long hash, byte[] bytes, int keyOffset, int keyLength) {
    int mask = slots.length - 1;
    // The keys of one shard share some bits of their hashes.
    int slot = (int) ((hash * 0x9E3779B97F4A7C15L) >>> Integer.SIZE) & mask;
    for (KeyChanges key; (key = slots[slot]) != null; slot = (slot + 1) & mask) {
      if (key.hash == hash && key.table.equals(table) && key.hasKey(bytes, keyOffset, keyLength)) {
        break;
      }
    }
    return slot;
  }

  private void growIndex() {
    slots = new KeyChanges[4 * slots.length];
    for (KeyChanges key : keys) {
      slots[findSlot(key.table, key.hash, key.key, key.keyOffset, key.keyLength)] = key;
    }
  }

  /** Opens the records of the keys in a range, and prefetches what else their changes need. */
  private void prepareKeys(List<KeyChanges> addedKeys, int start, int end) {
    for (int index = start; index < end; index++) {
      rowPrefetcher.addKey(addedKeys.get(index).table, addedKeys.get(index).hash);
    }
    rowPrefetcher.flush();
    for (int index = start; index < end; index++) {
      KeyChanges key = addedKeys.get(index);
      ChunkReader record = records[index - start];
      key.table.loadRecord(key, record);
      if (key.table.predictSeal(record, key)) {
        largeKeyPrefetcher.addReference(record.chunk, key.table.largeKeys);
      }
    }
    largeKeyPrefetcher.flushWrites(rowPrefetcher);
  }
}
