package dev.genlock.store.events;

import dev.genlock.core.row.EventKey;
import dev.genlock.core.row.KeyHash;
import dev.genlock.core.row.RowBlockWriter;
import dev.genlock.store.table.SourceTable;
import dev.genlock.store.table.Table;
import dev.genlock.store.table.TableDirectory;
import dev.genlock.store.table.TableFactory;
import java.util.Arrays;
import java.util.random.RandomGenerator;

/**
 * A table whose keys are {@link EventKey}s, and whose rows have the event times of their keys. It
 * ignores the hashes that it is given.
 *
 * <p>It publishes a table with one record for each entity key, so a read finds a key's events as it
 * finds a row. The record is the key's only {@linkplain ChunkReader chunk}, or a {@link
 * KeyReference} with the head of a {@link LargeKey}, whose <i>sealed</i> chunks are in a second
 * table.
 */
public final class EventTable implements SourceTable {
  /** A longer head is sealed less often, but each write copies it and each read may scan it. */
  private static final int MAX_HEAD_EVENT_COUNT = 16;

  private static final int MAX_HEAD_BYTES = 2 << 10;

  /**
   * Each event moves its chunk to a larger record. If all keys grow alike, as in a load, no chunk
   * reuses the old one, so the compaction must keep pace with the writes.
   */
  private static final int REPLACED_BYTES_PER_RECLAIM = 64 << 10;

  private static final ChunkWriter.ChangeListener IGNORE_CHANGES = (_, _, _) -> {};
  private static final EventChange[] NO_CHANGES = {};

  final TableSummaries summaries;
  private final LargeKeySet keys;
  private final SourceTable entityKeys;
  private final SourceTable chunks;
  private final TableFactory memory;
  final LargeKeyIndex largeKeys;
  private final EventScans scans;
  private final ChunkReader reader = new ChunkReader();
  private final ChunkWriter writer = new ChunkWriter();
  private final LargeKeyWriter largeKeyWriter = new LargeKeyWriter(writer);
  private byte[] headRecord = new byte[KeyReference.SIZE + ChunkReader.HEADER_SIZE];
  private long rowCount;

  /** No event is newer. */
  private long maxEventMicros = Long.MIN_VALUE;

  private int bytesSinceReclaim;

  /** Takes over the empty {@code entityKeys}, a table of {@code memory} that may be published. */
  public EventTable(
      SourceTable entityKeys, TableFactory memory, long seed, LargeKeyIndex largeKeys) {
    this.memory = memory;
    this.entityKeys = entityKeys;
    chunks = memory.createSourceTable(seed);
    this.largeKeys = largeKeys;
    keys = new LargeKeySet(entityKeys, chunks, largeKeys);
    summaries = new TableSummaries(keys, this::sealHead);
    scans = new EventScans(this, entityKeys);
  }

  @Override
  public void put(
      long hash,
      byte[] key,
      int keyOffset,
      int keyLength,
      byte[] row,
      int rowOffset,
      int rowLength) {
    byte[] bytes = Arrays.copyOfRange(key, keyOffset, keyOffset + keyLength + rowLength);
    System.arraycopy(row, rowOffset, bytes, keyLength, rowLength);
    int entityKeyLength = EventKey.getEntityKeyLength(bytes, 0, keyLength);
    KeyChanges changes =
        new KeyChanges(this, KeyHash.compute(bytes, 0, entityKeyLength), bytes, 0, entityKeyLength);
    changes.addChange(new EventChange(bytes, 0, keyLength, entityKeyLength, rowLength));
    loadRecord(changes, reader);
    changeKey(reader, changes);
  }

  @Override
  public void putUnshared(
      long hash,
      byte[] key,
      int keyOffset,
      int keyLength,
      byte[] row,
      int rowOffset,
      int rowLength) {
    put(hash, key, keyOffset, keyLength, row, rowOffset, rowLength);
  }

  @Override
  public boolean remove(long hash, byte[] key, int keyOffset, int keyLength) {
    long oldRowCount = rowCount;
    put(hash, key, keyOffset, keyLength, key, 0, 0);
    return rowCount < oldRowCount;
  }

  @Override
  public int copyRow(
      long hash, byte[] key, int keyOffset, int keyLength, byte[] output, int outputOffset) {
    if (!contains(hash, key, keyOffset, keyLength)) {
      return -1;
    }
    StoredEvent event = reader.event;
    if (event.getRowLength() <= output.length - outputOffset) {
      System.arraycopy(
          event.bytes, event.getRowOffset(), output, outputOffset, event.getRowLength());
    }
    return event.getRowLength();
  }

  @Override
  public boolean contains(long hash, byte[] key, int keyOffset, int keyLength) {
    if (!mayContain(key, keyOffset, keyLength)) {
      return false;
    }
    EventIdentity identity = EventIdentity.borrow(key, keyOffset, keyLength);
    int entityKeyLength = EventKey.getEntityKeyLength(key, keyOffset, keyLength);
    loadRecord(key, keyOffset, entityKeyLength, reader);
    if (reader.isHead() && identity.timeMicros <= KeyReference.getSealedMicros(reader.chunk)) {
      LargeKey largeKey = keys.openKey(reader.chunk, key, keyOffset, entityKeyLength);
      largeKey.tryLoadChunk(largeKey.getChunk(identity).id(), reader);
    }
    return reader.trySeek(identity);
  }

  /** Most events of a stream are newer than all that its earlier entries have written. */
  @Override
  public boolean mayContain(byte[] key, int keyOffset, int keyLength) {
    return EventKey.isEventKey(key, keyOffset, keyLength)
        && EventKey.getTimeMicros(key, keyOffset, keyLength) <= maxEventMicros;
  }

  @Override
  public long scan(long cursor, int maxBytes, int tableId, RowBlockWriter output) {
    return scans.scan(cursor, maxBytes, tableId, output);
  }

  /** Adds the newest row of each of {@code count} uniformly chosen entity keys. */
  @Override
  public void sample(RandomGenerator random, int count, int tableId, RowBlockWriter output) {
    scans.sample(random, count, tableId, output);
  }

  @Override
  public Table getPrefetchedTable() {
    return entityKeys;
  }

  @Override
  public long getRowCount() {
    return rowCount;
  }

  /** Returns the total length of the entity keys and chunks. */
  @Override
  public long getByteCount() {
    return entityKeys.getByteCount() + chunks.getByteCount();
  }

  @Override
  public long getEncodedByteCount() {
    return writer.changedByteCount;
  }

  @Override
  public void requestCompaction() {
    entityKeys.requestCompaction();
    chunks.requestCompaction();
  }

  @Override
  public void publishTo(TableDirectory directory, int tableId, long version, int dataVersionId) {
    entityKeys.publishTo(directory, tableId, version, dataVersionId);
  }

  @Override
  public void drop() {
    keys.getResidentKeys().forEach(summaries::removeSummaries);
    keys.drop();
    entityKeys.drop();
    chunks.drop();
    rowCount = 0;
    writer.changedByteCount = 0;
  }

  /** Opens the record of an entity key in {@code record}. */
  void loadRecord(byte[] key, int keyOffset, int keyLength, ChunkReader record) {
    long hash = KeyHash.compute(key, keyOffset, keyLength);
    record.tryLoad(entityKeys, hash, key, keyOffset, keyLength);
  }

  void loadRecord(KeyChanges key, ChunkReader record) {
    record.tryLoad(entityKeys, key.hash, key.key, key.keyOffset, key.keyLength);
  }

  LargeKey getLargeKey(ChunkReader head, byte[] entityKey) {
    return keys.openKey(head.chunk, entityKey, 0, entityKey.length);
  }

  /** Applies the changes of the entity key whose record is newly opened in {@code record}. */
  void changeKey(ChunkReader record, KeyChanges key) {
    EventChange[] changes = key.sortChanges();
    maxEventMicros = Math.max(maxEventMicros, changes[0].timeMicros);
    bytesSinceReclaim += record.length;
    if (record.isHead()) {
      changeLargeKey(record, key, changes);
    } else {
      rowCount += writer.writeChanges(record, changes, 0, changes.length, IGNORE_CHANGES);
      saveSmallKey(key.hash, key.key, key.keyOffset, key.keyLength);
    }
    if (bytesSinceReclaim >= REPLACED_BYTES_PER_RECLAIM) {
      bytesSinceReclaim = 0;
      memory.reclaim();
    }
  }

  /** Returns whether {@link #changeKey} will probably change the sealed chunks of a large key. */
  boolean predictSeal(ChunkReader record, KeyChanges key) {
    return record.isHead()
        && (record.getEventCount() + key.count > getMaxHeadEventCount()
            || key.oldestMicros <= KeyReference.getSealedMicros(record.chunk));
  }

  private int getMaxHeadEventCount() {
    return summaries.allowsHeads() ? MAX_HEAD_EVENT_COUNT : 0;
  }

  /** Gives the newest changes to {@code head}, and the others to the sealed chunks. */
  private void changeLargeKey(ChunkReader head, KeyChanges key, EventChange[] changes) {
    int headChangeCount = countHeadChanges(head, changes);
    if (headChangeCount > 0) {
      rowCount += writer.writeChanges(head, changes, 0, headChangeCount, IGNORE_CHANGES);
    } else {
      writer.copyChunk(head);
    }
    boolean fitsHead =
        writer.eventCount <= getMaxHeadEventCount() && writer.length <= MAX_HEAD_BYTES;
    if (fitsHead && headChangeCount == changes.length) {
      int length = copyHead();
      System.arraycopy(head.chunk, 0, headRecord, 0, KeyReference.SIZE);
      KeyReference.incrementVersion(headRecord);
      entityKeys.put(key.hash, key.key, key.keyOffset, key.keyLength, headRecord, 0, length);
    } else {
      LargeKey largeKey = keys.openKey(head.chunk, key.key, key.keyOffset, key.keyLength);
      changeChunks(largeKey, head, fitsHead, changes, headChangeCount);
    }
  }

  /**
   * Returns how many of the first {@code changes} follow all sealed events, or 0 unless they about
   * fit one chunk with {@code head}.
   */
  private static int countHeadChanges(ChunkReader head, EventChange[] changes) {
    long sealedMicros = KeyReference.getSealedMicros(head.chunk);
    int length = head.length;
    int count = 0;
    for (; count < changes.length && changes[count].timeMicros > sealedMicros; count++) {
      length += changes[count].rowLength;
      if (length > ChunkWriter.MAX_CHUNK_BYTES
          || head.getEventCount() + count == ChunkWriter.FILLED_EVENT_COUNT) {
        return 0;
      }
    }
    return count;
  }

  /** Copies the events in {@code writer} to {@code headRecord}, and returns that one's length. */
  private int copyHead() {
    int length = KeyReference.SIZE + writer.length;
    if (length > headRecord.length) {
      headRecord = Arrays.copyOf(headRecord, 2 * length);
    }
    System.arraycopy(writer.finishChunk(), 0, headRecord, KeyReference.SIZE, writer.length);
    return length;
  }

  private int copyEmptyHead() {
    writer.begin();
    return copyHead();
  }

  /** Saves the head in {@code headRecord} with a new reference to {@code key}. */
  private void saveLargeKey(LargeKey key, int recordLength) {
    if (key.eventCount >= TableSummaries.EAGER_EVENT_COUNT && !key.isResident()) {
      keys.retainKey(key);
    }
    KeyReference.write(headRecord, key);
    int keyLength = key.entityKey.length;
    long hash = KeyHash.compute(key.entityKey, 0, keyLength);
    entityKeys.put(hash, key.entityKey, 0, keyLength, headRecord, 0, recordLength);
  }

  /** Makes the events in {@code writer} the content of the entity key. */
  private void saveSmallKey(long hash, byte[] key, int keyOffset, int keyLength) {
    if (writer.eventCount == 0) {
      entityKeys.remove(hash, key, keyOffset, keyLength);
    } else if (writer.fitsChunk()) {
      entityKeys.put(hash, key, keyOffset, keyLength, writer.finishChunk(), 0, writer.length);
    } else {
      byte[] entityKey = Arrays.copyOfRange(key, keyOffset, keyOffset + keyLength);
      LargeKey largeKey = keys.createKey(entityKey);
      largeKey.sealedMicros = writer.newestMicros;
      largeKeyWriter.createChunks(largeKey);

      saveLargeKey(largeKey, copyEmptyHead());
      summaries.handleGrowth(largeKey, 0);
    }
  }

  /** Moves the events of the head of {@code key} to its sealed chunks and its summaries. */
  private void sealHead(LargeKey key) {
    key.tryLoadRecord(reader);
    if (reader.getEventCount() > 0) {
      writer.copyChunk(reader);
      changeChunks(key, reader, false, NO_CHANGES, 0);
    }
  }

  /**
   * Applies {@code changes} from {@code start} on to the sealed chunks, under the key's lock.
   * Before that it seals the new head in {@code writer}, unless that {@code fitsHead} and may stay.
   */
  private void changeChunks(
      LargeKey key, ChunkReader oldHead, boolean fitsHead, EventChange[] changes, int start) {
    long oldEventCount = key.eventCount;
    int changeCount = changes.length - start;
    long newestMicros = changeCount == 0 ? Long.MIN_VALUE : changes[start].timeMicros;
    // Every event of a head follows the sealed ones, and a key that may become small has no head.
    boolean keepsHead =
        fitsHead
            && newestMicros <= key.sealedMicros
            && oldEventCount - changeCount > LargeKeyWriter.MAX_MERGED_EVENT_COUNT;
    long stamp = key.writeLock();
    try {
      key.sealedVersion = KeyReference.getVersion(oldHead.chunk) + 1;
      keys.changeChunks(
          key,
          () -> {
            if (!keepsHead && writer.eventCount > 0) {
              summaries.insertEvents(key, largeKeyWriter.appendEvents(key));
            }
            int recordLength = keepsHead ? copyHead() : copyEmptyHead();
            if (changeCount > 0) {
              key.sealedMicros = Math.max(key.sealedMicros, newestMicros);
              rowCount -= key.eventCount;
              largeKeyWriter.changeChunks(key, changes, start, summaries.beginChanges(key));
              summaries.finishChanges(key);
              rowCount += key.eventCount;
            }
            if (changeCount > 0 && largeKeyWriter.tryMergeChunks(key)) {
              replaceBySmallKey(key);
            } else {
              saveLargeKey(key, recordLength);
            }
          });
    } finally {
      key.unlockWrite(stamp);
    }
    bytesSinceReclaim += largeKeyWriter.getLoadedLength();
    summaries.handleGrowth(key, oldEventCount);
  }

  /** Makes the events in {@code writer} the content of {@code key}, and removes its chunks. */
  private void replaceBySmallKey(LargeKey key) {
    int keyLength = key.entityKey.length;
    saveSmallKey(KeyHash.compute(key.entityKey, 0, keyLength), key.entityKey, 0, keyLength);
    key.removeChunks();
    summaries.removeSummaries(key);
    keys.removeKey(key);
  }
}
