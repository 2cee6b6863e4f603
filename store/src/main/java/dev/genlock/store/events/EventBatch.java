package dev.genlock.store.events;

import dev.genlock.core.row.RowBlockReader;
import dev.genlock.store.table.KeyPrefetcher;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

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

  /** The changes of one entity key, whose hash is {@code hash}, in the order of their addition. */
  private record KeyChanges(EventTable table, long hash, List<EventChange> changes) {}

  private final KeyPrefetcher rowPrefetcher;
  private final LargeKeyPrefetcher largeKeyPrefetcher = new LargeKeyPrefetcher();
  private final ChunkReader[] records = new ChunkReader[WINDOW_KEY_COUNT];
  private List<KeyChanges> keys = new ArrayList<>();

  /** An open-addressing index of {@link #keys}. A slot holds an index plus 1, or 0 if empty. */
  private int[] slots = new int[MIN_SLOT_COUNT];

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
    EventChange change =
        new EventChange(
            bytes,
            row.getKeyOffset(),
            row.getKeyLength(),
            bytes,
            row.getRowOffset(),
            row.getRowLength());
    long hash = row.computeEntityKeyHash();
    int slot = findSlot(table, hash, change);
    if (slots[slot] == 0) {
      keys.add(new KeyChanges(table, hash, new ArrayList<>(2)));
      slots[slot] = keys.size();
    }
    keys.get(slots[slot] - 1).changes.add(change);
    if (2 * keys.size() > slots.length) {
      growIndex();
    }
  }

  /** Applies and forgets the added rows. */
  public void applyChanges() {
    if (keys.isEmpty()) {
      return;
    }
    List<KeyChanges> addedKeys = keys;
    keys = new ArrayList<>(addedKeys.size());
    slots = new int[Math.max(MIN_SLOT_COUNT, 4 * Integer.highestOneBit(addedKeys.size()))];
    for (int start = 0; start < addedKeys.size(); start += WINDOW_KEY_COUNT) {
      int end = Math.min(start + WINDOW_KEY_COUNT, addedKeys.size());
      prepareKeys(addedKeys, start, end);
      for (int index = start; index < end; index++) {
        ChunkReader record = records[index - start];
        addedKeys.get(index).table.changeKey(record, addedKeys.get(index).changes);
        if (record.chunk.length > MAX_RETAINED_RECORD_BYTES) {
          records[index - start] = new ChunkReader();
        }
      }
    }
  }

  private int findSlot(EventTable table, long hash, EventChange change) {
    int mask = slots.length - 1;
    // The keys of one shard share some bits of their hashes.
    int slot = (int) ((hash * 0x9E3779B97F4A7C15L) >>> Integer.SIZE) & mask;
    for (; slots[slot] != 0; slot = (slot + 1) & mask) {
      KeyChanges key = keys.get(slots[slot] - 1);
      if (key.hash == hash
          && key.table.equals(table)
          && key.changes.getFirst().hasSameEntityKey(change)) {
        break;
      }
    }
    return slot;
  }

  private void growIndex() {
    slots = new int[4 * slots.length];
    for (int index = 0; index < keys.size(); index++) {
      KeyChanges key = keys.get(index);
      slots[findSlot(key.table, key.hash, key.changes.getFirst())] = index + 1;
    }
  }

  /** Sorts the changes of the keys in a range, opens their records, and prefetches the rest. */
  private void prepareKeys(List<KeyChanges> addedKeys, int start, int end) {
    for (int index = start; index < end; index++) {
      rowPrefetcher.addKey(addedKeys.get(index).table, addedKeys.get(index).hash);
    }
    rowPrefetcher.flush();
    for (int index = start; index < end; index++) {
      KeyChanges key = addedKeys.get(index);
      EventChange.sortChanges(key.changes);
      EventChange first = key.changes.getFirst();
      ChunkReader record = records[index - start];
      key.table.loadRecord(first.key, first.keyOffset, first.entityKeyLength, record);
      if (key.table.predictSeal(record, key.changes)) {
        largeKeyPrefetcher.addReference(record.chunk, key.table.largeKeys);
      }
    }
    largeKeyPrefetcher.flushWrites(rowPrefetcher);
  }
}
