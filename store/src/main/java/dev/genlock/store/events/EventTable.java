package dev.genlock.store.events;

import dev.genlock.core.row.EventKey;
import dev.genlock.core.row.KeyHash;
import dev.genlock.core.row.RowBlockWriter;
import dev.genlock.store.table.SourceTable;
import dev.genlock.store.table.Table;
import dev.genlock.store.table.TableDirectory;
import dev.genlock.store.table.TableFactory;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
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
    EventChange change = new EventChange(key, keyOffset, keyLength, row, rowOffset, rowLength);
    loadRecord(key, keyOffset, change.entityKeyLength, reader);
    changeKey(reader, List.of(change));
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
    if (!EventKey.isEventKey(key, keyOffset, keyLength)) {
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

  LargeKey getLargeKey(ChunkReader head, byte[] entityKey) {
    return keys.openKey(head.chunk, entityKey, 0, entityKey.length);
  }

  private LargeKey getLargeKey(ChunkReader head, EventChange change) {
    return keys.openKey(head.chunk, change.key, change.keyOffset, change.entityKeyLength);
  }

  /**
   * Applies {@code changes}, which descend strictly by identity, to the entity key whose record is
   * newly opened in {@code record}.
   */
  void changeKey(ChunkReader record, List<EventChange> changes) {
    EventChange first = changes.getFirst();
    bytesSinceReclaim += record.length;
    if (record.isHead() && !extendsHead(record, changes)) {
      mergeIntoChunks(getLargeKey(record, first), record, changes);
    } else {
      rowCount += writer.writeChanges(record, changes, 0, changes.size(), IGNORE_CHANGES);
      if (!record.isHead()) {
        saveSmallKey(first.key, first.keyOffset, first.entityKeyLength);
      } else if (fitsHead(writer.eventCount) && writer.length <= MAX_HEAD_BYTES) {
        System.arraycopy(record.chunk, 0, headRecord, 0, KeyReference.SIZE);
        KeyReference.incrementVersion(headRecord);
        saveHead(first.key, first.keyOffset, first.entityKeyLength);
      } else {
        appendToChunks(getLargeKey(record, first), record);
      }
    }
    if (bytesSinceReclaim >= REPLACED_BYTES_PER_RECLAIM) {
      bytesSinceReclaim = 0;
      memory.reclaim();
    }
  }

  /** Returns whether {@link #changeKey} will probably change the sealed chunks of a large key. */
  boolean predictSeal(ChunkReader record, List<EventChange> changes) {
    return record.isHead()
        && !(fitsHead(record.getEventCount() + changes.size()) && extendsHead(record, changes));
  }

  private boolean fitsHead(int eventCount) {
    return eventCount <= (summaries.allowsHeads() ? MAX_HEAD_EVENT_COUNT : 0);
  }

  /** Returns whether {@code changes} follow all sealed events, and about fit a chunk with head. */
  private static boolean extendsHead(ChunkReader head, List<EventChange> changes) {
    if (head.getEventCount() + changes.size() > ChunkReader.MAX_EVENT_COUNT
        || changes.getLast().identity.timeMicros <= KeyReference.getSealedMicros(head.chunk)) {
      return false;
    }
    int length = head.length;
    for (int index = 0; index < changes.size(); index++) {
      length += changes.get(index).rowLength;
    }
    return length <= ChunkWriter.MAX_CHUNK_BYTES;
  }

  /** Saves the reference in {@code headRecord} with the events in {@code writer}. */
  private void saveHead(byte[] key, int keyOffset, int keyLength) {
    int length = KeyReference.SIZE + writer.length;
    if (length > headRecord.length) {
      headRecord = Arrays.copyOf(headRecord, 2 * length);
    }
    System.arraycopy(writer.finishChunk(), 0, headRecord, KeyReference.SIZE, writer.length);
    long hash = KeyHash.compute(key, keyOffset, keyLength);
    entityKeys.put(hash, key, keyOffset, keyLength, headRecord, 0, length);
  }

  private void saveEmptyHead(LargeKey key) {
    if (key.eventCount >= TableSummaries.EAGER_EVENT_COUNT && !key.isResident()) {
      keys.retainKey(key);
    }
    KeyReference.write(headRecord, key);
    writer.begin();
    saveHead(key.entityKey, 0, key.entityKey.length);
  }

  /** Makes the events in {@code writer} the content of the entity key. */
  private void saveSmallKey(byte[] key, int keyOffset, int keyLength) {
    long hash = KeyHash.compute(key, keyOffset, keyLength);
    if (writer.eventCount == 0) {
      entityKeys.remove(hash, key, keyOffset, keyLength);
    } else if (writer.fitsChunk()) {
      entityKeys.put(hash, key, keyOffset, keyLength, writer.finishChunk(), 0, writer.length);
    } else {
      byte[] entityKey = Arrays.copyOfRange(key, keyOffset, keyOffset + keyLength);
      LargeKey largeKey = keys.createKey(entityKey);
      largeKey.sealedMicros = writer.newestMicros;
      largeKeyWriter.createChunks(largeKey);

      saveEmptyHead(largeKey);
      summaries.handleGrowth(largeKey, 0);
    }
  }

  /** Moves the events of the head of {@code key} to its sealed chunks and its summaries. */
  private void sealHead(LargeKey key) {
    key.tryLoadRecord(reader);
    if (reader.getEventCount() > 0) {
      mergeIntoChunks(key, reader, List.of());
    }
  }

  /** Seals the events in {@code writer}, which replace those of {@code head}. */
  private void appendToChunks(LargeKey key, ChunkReader head) {
    changeChunks(
        key,
        head,
        writer.newestMicros,
        () -> {
          summaries.insertEvents(key, largeKeyWriter.appendEvents(key));
          saveEmptyHead(key);
        });
  }

  /** Applies the events of {@code head}, and then {@code changes}, to the sealed chunks. */
  private void mergeIntoChunks(LargeKey key, ChunkReader head, List<EventChange> changes) {
    byte[] entityKey = key.entityKey;
    List<EventChange> merged = new ArrayList<>(head.getEventCount() + changes.size());
    while (head.readEvent()) {
      merged.add(EventChange.copyOf(entityKey, head.event));
      writer.changedByteCount -= merged.getLast().getEncodedLength(head.event);
    }
    merged.addAll(changes);
    EventChange.sortChanges(merged);
    changeChunks(
        key,
        head,
        merged.getFirst().identity.timeMicros,
        () -> {
          rowCount -= key.eventCount + head.getEventCount();
          largeKeyWriter.changeChunks(key, merged, summaries.beginChanges(key));
          summaries.finishChanges(key);
          rowCount += key.eventCount;
          if (!changes.isEmpty() && largeKeyWriter.tryMergeChunks(key)) {
            saveSmallKey(entityKey, 0, entityKey.length);
            key.removeChunks();
            summaries.removeSummaries(key);
            keys.removeKey(key);
          } else {
            saveEmptyHead(key);
          }
        });
  }

  /** Runs {@code change} under the key's lock. It seals no event after {@code newestMicros}. */
  private void changeChunks(LargeKey key, ChunkReader head, long newestMicros, Runnable change) {
    long oldEventCount = key.eventCount;
    long stamp = key.writeLock();
    try {
      key.sealedVersion = KeyReference.getVersion(head.chunk) + 1;
      key.sealedMicros = Math.max(key.sealedMicros, newestMicros);
      keys.changeChunks(key, change);
    } finally {
      key.unlockWrite(stamp);
    }
    bytesSinceReclaim += largeKeyWriter.getLoadedLength();
    summaries.handleGrowth(key, oldEventCount);
  }
}
